# jp13: a text file that kept growing was never read

**Who found it.** An outside test of the inputs, and another of the clients (jc10).

**How it showed.** No row was served, and nothing was said.

**Cause.** Text that was written in the last two seconds was passed over, with no bound.

**Fix.** After five seconds it is taken up to its last line break. Each version inherits the one before.

**Cost.** The whole file is read at each look.

**Test.** `test_text_that_keeps_growing_is_taken_up_to_its_last_line`.
