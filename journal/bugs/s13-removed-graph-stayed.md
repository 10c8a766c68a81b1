# s13: a removed graph stayed on a store that was down

**Who found it.** The outside review of 3bd8dba.

**How it showed.** `graphs --remove` exited 0, and the store kept its copies for ever.

**The cause.** Retention deletes only spaces that the catalog has a note about, and the removal left none.

**The fix.** The removal first notes each part's space as freed. A note harms no space that a graph still owns. The last 10,000 notes of graphs are kept, apart from those of runs.

**The test.** `test_retention_frees_what_the_removal_of_a_graph_could_not_reach`.

**The cost.** One commit for each hundred parts.
