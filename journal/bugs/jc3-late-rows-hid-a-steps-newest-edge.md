# jc3: late rows hid a step's newest edge

**Who found it.** An outside test of the clients.

**How it showed.** `compare` scored a step on rows that it had taken.

**Cause.** As in ju9: what lay a day after the step's median was ignored.

**Fix.** That of ju9. A step also records the latest date that it does not believe, which `compare` heeds as it does a night's.

**Cost.** None.

**Test.** `test_late_rows_fade_and_hide_no_newer_one`.
