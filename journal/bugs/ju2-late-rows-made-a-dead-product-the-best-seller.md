# ju2: late rows made a dead product the best seller

**Who found it.** An outside test of two weeks of the teams' work.

**How it showed.** 150 rows of eight weeks ago put a product first. The next night ranked it 1,952nd.

**Cause.** A step counted every row as brand new.

**Fix.** It fades a row by the night's half-life, and an old first edge brings less of a head start.

**Cost.** None.

**Test.** `test_late_rows_fade_and_hide_no_newer_one`.
