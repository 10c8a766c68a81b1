# op7: 0.4 published into a second catalog in a restored home

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** After the advised clean-up, 0.4 confirmed a run that no reader of the new version got.

**Cause.** Only the fence in the first `catalog/` kept 0.4 out, and the clean-up deleted it. Even with the fence, 0.4 saw damage, and advised `adopt`, which removes it.

**Fix.** A restore puts [the barrier](../keeping-older-releases-out.md) in the first `catalog/`, the advice now keeps that folder, and each `run` puts it back if it has gone. In a folder, `catalog.sqlite` also becomes a folder, at which every earlier release fails, so the old clean-up is safe there too. In a bucket 0.4 reads nothing else that could stop it. So whoever deletes `catalog/` there against the advice is unguarded until the next `run`.

**Cost.** One listing for each run in a restored home.

**Test.** `test_no_older_release_begins_again_in_a_restored_home_that_was_tidied`, `test_a_restore_into_a_folder_of_0_3_shuts_that_version_out`.
