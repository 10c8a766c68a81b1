# cl1: a write-off left out the inputs of a table

**Who found it.** A reading of the fix of [yb3](yb3-the-inputs-of-a-table-were-not-repaired.md) gave the lead, which was reproduced on a real cluster.

**How it showed.** Every copy of an open table's inputs was deleted, and `cluster write-off` gave none of them up. With only one of two lost holders written off, it did not say that a blob was still awaited.

**Cause.** The command went through the blobs of runs and stored graphs. The leader wants more than those, and drops no missing disk while one that it wants has no copy and is not given up.

**Fix.** The command takes the leader's own list, `Inventory.all_kept`.

**Cost.** It also asks the stores for their spaces, and for the contents of those that no record names.

**Test.** `test_a_write_off_covers_the_inputs_of_a_table`.
