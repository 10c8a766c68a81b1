# zc1: one rollback locked a shared home's other users out

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** An operator with a umask of 077 made this version's first write. Every night and reader of the others was then refused.

**Cause.** The fix of uc8 made `pointers/` by the writer's umask.

**Fix.** It gets the users and the mode of the catalog's own folder.

**Cost.** None.

**Test.** `test_the_pointers_are_for_the_catalogs_users_whatever_the_umask`.
