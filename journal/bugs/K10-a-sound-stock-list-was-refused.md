# K10: a sound stock list was refused until the next

**Who found it.** A reading of the project's own records.

**How it showed.** What had sold out stayed on offer, and the next list was taken even if it was cut too.

**Cause.** The doubt ended by a second guess, and never by time.

**Fix.** A list that looks cut is doubted for 45 seconds, and the second guess has gone.

**Cost.** One that really was cut is then served.

**Test.** `test_a_list_that_looks_cut_is_doubted_only_for_a_while`.
