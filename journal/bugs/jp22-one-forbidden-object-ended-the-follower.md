# jp22: one object that may not be read ended the follower

**Who found it.** An outside test of the inputs.

**How it showed.** It exited 2.

**Cause.** A refusal was not caught with a file's other faults.

**Fix.** The object is set aside, and is tried at each look. A refused listing still ends the command.

**Cost.** None.

**Test.** `test_an_object_that_may_not_be_read_is_taken_once_it_may`.
