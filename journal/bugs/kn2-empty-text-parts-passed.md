# kn2: a failed write of CSV parts was published

**Who found it.** A reading of the project's own records, then shown on real processes.

**How it showed.** Two of four parts had 0 bytes, and the run had 1,000 of 2,000 shoppers.

**Cause.** Plain text of 0 bytes always counted as a part with no rows.

**Fix.** The rule for Parquet now covers every file that is named like data, or like a part that has bytes: it takes a `_SUCCESS` or a manifest. Empty markers with other names are still ignored.

**Cost.** A writer of empty parts must leave a `_SUCCESS`.

**Test.** `test_text_of_no_bytes_is_an_empty_part_only_once_the_write_has_ended`.
