# mb2: `upload --keep` made an edge of the second line of a field that it left out

**Who found it.** An outside test of the fix of [jk8](jk8-upload-stored-columns-that-no-run-reads.md).

**How it showed.** A run refuses a CSV with addresses of two lines. After `upload --keep src`, it published the shopper `12 Elm Street`.

**Cause.** The upload overwrote fields before anything had parsed them. Its stars hid open quotes from the run's scan, and likewise comments, second headers and spaces after delimiters.

**Fix.** Text that is to lose columns first goes through a run's own scan, and any fault refuses the upload before a byte is stored.

**Cost.** Such text is read twice. If it needs `--max-bad-rows` or `--csv-delimiter`, it can only be stored whole, or run where it is.

**Test.** `test_an_upload_refuses_the_faults_that_its_stars_would_hide`.
