# tb5: a tight core hid its ring

**Who found it.** An outside test of tables, groups and the server.

**How it showed.** Adding a seed from each ring's core left 14 of 16 other seeds in no group.

**Cause.** A group that shared any node with a better one was dropped whole.

**Fix.** That is done only if under a quarter of it is left, with no seed. Otherwise it replaces the groups that it contains. If one reaches beyond it, its other members are listed, if there are three.

**Cost.** A core is no longer listed by itself.

**Test.** `test_a_ring_outlasts_its_tighter_core_and_a_group_that_overlaps_it`.
