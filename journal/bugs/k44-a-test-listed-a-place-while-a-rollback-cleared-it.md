# k44: a test listed a place while a rollback cleared it

**Who found it.** CI, once.

**How it showed.** `test_a_rollback_stops_an_export_which_its_open_reader_can_then_repeat[s3-True]` failed.

**Cause.** The rollback runs in the leader's thread, and the client raises as soon as it sees that commit. The test then listed the place and fetched each object, while the rollback deleted the hidden draft. It also looked before the late mark had been tried. This was read from the code, and not reproduced.

**Fix.** The test waits for the leader's thread before it looks. So it is also stricter.

**Cost.** None.

**Test.** That one.
