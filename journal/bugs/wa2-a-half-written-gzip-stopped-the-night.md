# wa2: the next day's half-written `.csv.gz` stopped the night

**Who found it.** An outside test of the fixes to input.

**How it showed.** Exit 2, for a truncated stream outside the window.

**Cause.** The fix of uf1 found `date` within `updated_by`, and did not take a cut stream for an unfinished file.

**Fix.** The name must be a whole word, and the file must unpack.

**Cost.** Such a file is unpacked twice, until the cache knows it.

**Test.** `test_compressed_text_outside_the_window_may_be_half_written`.
