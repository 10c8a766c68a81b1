# A repeated removal took a new graph of the same name

**Who found it.** An outside test of the operator's tools gave it as a lead, from the code. A unit test then showed it.

**How it showed.** A removal failed after its commit, another client stored a graph under that name, and the removal's retry deleted that one.

**Cause.** `graphs --remove` repeats all its steps after a lost answer, and each try listed the parts afresh.

**Fix.** Every try removes only the parts that the first one saw.

**Cost.** None.

**Test.** `test_a_removal_that_is_repeated_after_a_lost_answer_spares_a_new_graph`.
