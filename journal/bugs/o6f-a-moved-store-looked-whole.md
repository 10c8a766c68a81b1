# o6f: a store's old machine was counted for its new one

**Found by** a tester of the operator's tools.

**How it showed.** A store got a new host and an empty disk, and its old machine was left on. `cluster status` was soon clear, though the new disk had no blob. After a second such move, blobs were lost.

**Cause.** Since [o6d](o6d-a-new-store-was-never-counted.md) the leader asked for marks at the latest addresses, while it counted copies at those that it had first learnt.

**Fix.** It asks for a store's mark only at the address where it counts.

**Test.** `test_the_copies_on_a_stores_old_machine_are_not_counted_for_its_new_one`.

**Cost.** After a move the warning stays until the coordinators are restarted, which the runbook asks for anyway.
