# lc1: `cancel` left the input that a run's first try had copied

**Who found it.** An outside test of the operator's tools.

**How it showed.** It exited 0, and a killed try's snapshot stayed.

**Cause.** Once the run had a record, only that record's space was looked at.

**Fix.** It answers for every space that was begun under the ID.

**Cost.** For two minutes after such a try was killed, `cancel` exits 1 and says to wait.

**Test.** `test_cancel_deletes_what_an_earlier_try_has_left`.
