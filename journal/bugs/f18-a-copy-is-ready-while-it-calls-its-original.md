# f18: a copy is `ready` while it still calls its original

**Who found it.** A tester who tried to break the fixes of f9 and f13.

**How it showed.** A copy of two disks was resumed at new hosts while the original was suspended. The original woke as soon as the copy was `ready`, and its third member followed the copy. If it woke 15 s later, it did not.

**The cause.** A member is `ready` before `Moves` has corrected etcd's list. And it drops the addresses of absent members only once, when it corrects its own.

**The fix.** A member that has resumed is not `ready` until etcd's list has its own address, and none that was left behind, and it drops those until then.
Calls that etcd had begun to a suspended original were still open for ten seconds after that, so it waits for twelve more. It votes and serves meanwhile.
It drops no address once it is ready. That might be of a member that has moved under a later `cluster.toml`, and is only slow to answer.

**The tests.** `test_a_copy_is_ready_only_once_it_has_stopped_calling_an_original_that_is_suspended` and `test_a_copy_that_has_its_own_address_listed_still_drops_that_of_an_original`.

**The cost.** Members that move together are `ready` about 15 s later. An original that answers before the copy is `ready` looks like a member that is yet to move: see [f9](f9-a-copy-joined-the-live-catalog.md).

**Found later,** by a tester who tried to break the fix. If the copy's third machine answered, but was empty and could not join, the original's address stayed in the list.
An empty machine cannot be that member moving, so the address is now dropped: `test_a_copy_drops_the_old_address_of_a_member_whose_new_machine_is_empty`.

**Still open.** Another tester gave that machine a copied disk, and a taken port. The other two are then `ready` with the original's address in their list, and keep it when the third is stopped.
Nothing tells that member from one that is slow to move, and two sound members must become `ready` without it. No further fix was tried.
`test_a_copy_is_not_ready_while_it_lists_the_original_for_a_member_that_cannot_start` is expected to fail.
