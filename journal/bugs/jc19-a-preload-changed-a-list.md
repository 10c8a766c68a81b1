# jc19: a preload changed a list

**Who found it.** An outside test of the clients.

**How it showed.** Eight of ten best sellers differed.

**Cause.** Ties at a list's end went by places, which with steps depend on what is in memory.

**Fix.** With steps, an exact search goes on to the end of such a tie, and the id decides.

**Cost.** A tie costs another scan for each fourfold of its length.

**Test.** `test_ties_do_not_go_by_what_is_in_memory`.
