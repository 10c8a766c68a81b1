# o4: a reader that may not write lost its run in a copied or restored folder

**Who found it.** A tester of the operator's tools.

**How it showed.** Retention deleted the run of an open reader, which then got an error. Either `catalog/` had been restored under it, or the home had been copied from a bucket.

**The cause.** [Its mark](g21-a-reader-that-cannot-write.md) is a lock on `catalog/readers`. A restore replaces that file, and a bucket has none.

**The fix.** The reader locks the home folder too, and marks again every ten seconds. Retention makes the file if it is missing.

**The test.** `test_its_run_stays_in_a_folder_whose_catalog_was_copied`.

**The cost.** One more descriptor. NFS keeps a folder's locks to one machine, so there a reader on another machine is covered only ten seconds after the file is back. NFS was not tried.
