# x11: another local user had a published run deleted

**Who found it.** The outside review of 3bd8dba.

**How it showed.** On a guest Dask or Ray they made the scratch folder first, with `.incoming` linked to a run's shards, and the store emptied it.

**Cause.** The folder's name is predictable, and one that existed was accepted.

**Fix.** `paths.private_folder` accepts only a real folder of our own that others cannot write. Otherwise it takes the name with a number, which a later store finds again.

**Test.** `test_a_scratch_folder_that_another_user_could_have_prepared_is_passed_over`.

**Cost.** One listing of the parent. A parent that all may write and that is not sticky, like a pod's `emptyDir`, is still accepted, and security.md says so.
