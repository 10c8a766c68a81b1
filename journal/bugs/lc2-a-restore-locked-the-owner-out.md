# lc2: a restore by another user locked the home's owner out

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `sudo graphquilt restore`, the owner's runs and rollbacks were denied.

**Cause.** The new generation's folders had the operator's owner and umask, and all below took after them.

**Fix.** Before the switch, each file and folder takes after its namesake in the generation that it replaces.

**Cost.** One more pass over the restored files.

**Test.** `test_a_restored_folder_is_for_the_same_users_whoever_restores_it`.
