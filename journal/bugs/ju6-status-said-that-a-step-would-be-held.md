# ju6: `status` said that a published step would be held

**Who found it.** An outside test of two weeks of the teams' work.

**How it showed.** "this run will be held, because 529 rows wait".

**Cause.** A step's warning went through the wording for a night's concerns.

**Fix.** It is printed as it is.

**Cost.** None.

**Test.** `test_each_file_with_enough_rows_has_its_own_verdict`.
