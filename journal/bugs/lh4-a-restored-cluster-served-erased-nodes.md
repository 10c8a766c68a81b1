# lh4: a restored cluster served erased nodes

**Who found it.** An outside test of the erased list.

**How it showed.** After the members' disks were lost, `cluster restore FILE --accept-loss` served nodes that had been erased since the backup. That lasted about 3 s, and for good if the command was killed then.

**Cause.** The command started the catalog, and only then took the later erasures from the stores.

**Fix.** It takes them while the members are halted, and the new epoch begins with the whole list, as a restored folder does. The stores need no catalog for a write in their own epoch. The command still asks again afterwards, and says so if a store was silent. `adopt` had the same order, and now takes the list right after the stores, before its sweeps.

A key that said "the list is still owed" was the other option. Every reader and writer would have had to know it, and a killed command would have left a cluster that serves nothing.

**Cost.** The members stay halted for one more listing of the stores. If too few stores are up to take a segment then, the old window is back. `adopt` still has one of a few requests, in which no run exists yet.

**Test.** `test_a_restored_catalog_has_the_later_erasures_from_its_first_answer`.
