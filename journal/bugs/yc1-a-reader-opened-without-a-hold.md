# yc1: a reader that was cut off as it opened had no hold

**Who found it.** An outside test of the core under faults, at a16345f2.

**How it showed.** `open` succeeded, three runs were published during a cut of 89 s, and the reader then got `BlobLostError`.

**Cause.** Any failure to take the hold was taken for a full catalog, or one that may only be read.

**Fix.** A reader goes on without a hold only if the catalog still answers it afterwards. Otherwise `open` fails, as it would have a moment earlier.

**Cost.** One more read when a reader may not write.

**Test.** `test_a_reader_that_is_cut_off_as_it_opens_gets_no_unheld_run`.
