# x2c: another user's file in the kernels' cache ran a command

**Found by** a tester of security.

**How it showed.** With a read-only installation, and `HOME=/tmp` or an empty `XDG_CACHE_HOME`, Numba unpickled an index that another user had planted.

**Cause.** Only our own last resort was checked for its owner and mode, and not the folder that Numba chose.

**Fix.** Any cache but the installation's, or the one that `NUMBA_CACHE_DIR` names, must be safe from others all the way from the root, and is never found by way of the current folder. Otherwise the private temporary folder is used.

**Test.** `test_numbas_own_choice_is_not_used_if_someone_else_could_fill_it`, `test_no_cache_in_the_current_folder_is_used`.

**Cost.** One more compilation where the cache was unsafe.

**Found later,** by a tester who tried to break the fix. At first `NUMBA_CACHE_DIR` was checked too. Kubernetes gives a container a `/tmp` of mode 0777, so every process of the image compiled for itself.
A folder that was named is now believed: `test_a_cache_that_was_named_is_used_in_a_containers_own_temporary_folder`.
