# Nothing could be exported without hard links

**Who found it.** The outside review of 3bd8dba.

**How it showed.** With `link` made to fail, the run was published and then exited 2.

**Cause.** A finished file was put in place only by a link.

**Fix.** If links are refused, a data file is renamed, and the claim is made with `O_EXCL`.

**Test.** `test_a_folder_needs_no_hard_links`, in `tests/export/test_places.py`. We mounted no such file system.

**Cost.** There, a crash while the claim is written may leave an empty `_EXPORT`, which refuses the place until someone deletes it.
