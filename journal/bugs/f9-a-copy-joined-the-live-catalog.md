# f9: a copy of a cluster's disks joined the live catalog (open in part)

**Who found it.** Two testers of the fixes to the catalog's members.

**How it showed.** A home was copied, given new hosts in its `cluster.toml`, and started beside the live cluster. The live members crashed, stalled or had their disks set aside in eight tries of nine.
In two, with one live machine down, `graphs --remove` in the copy removed the graph from the original.

**The cause.** The copied etcds keep their identities and the live peers' addresses, so they join the live Raft group as doubles. [o2](o2-members-that-moved-together.md)'s correction of moved hosts then rewrites the live list,
without asking whether the member still runs at its old address. The tester's script also exits 1 on 3bd8dba, three times of three, and an etcd crashed in one of those.

**The fix.** Before a member resumes, it reads the members' addresses from etcd's log and snapshots (see [f11](f11-a-reader-planted-an-address.md)), and asks who answers at those that `cluster.toml` does not have (`membership/doubles.py`).
If a member answers there with the same catalog, and as another process at its new host too, no etcd is started. A member that has moved is in one place only, so a move goes on as before.
But a copy needs most members to resume and the original needs most to run, so one of them is in both. The member then waits until it is restarted or given `cluster resume`, and looks again.

**The tests.** `test_a_copy_of_the_catalogs_disks_at_other_addresses_leaves_the_live_one_alone`, which no longer depends on a race: the copy may run no etcd at all.
`test_a_member_that_is_yet_to_move_is_not_taken_for_a_double` guards the other side.
A second reader found the replacements not quite as strict as the first tests, which watched the original for a fixed time. So those are back, as plain tests:
`test_a_live_catalog_keeps_its_members_for_a_minute_beside_a_copy_of_its_disks` and `test_a_copy_of_two_disks_that_went_on_while_the_original_was_down_leaves_it_alone`.

**The cost.** A member that resumes reads its log once more, up to 320 MB. While that names an address that is gone, it waits up to 1.5 s longer.
An old machine that is left running after a move keeps the moved members from resuming, until it is stopped. We rely on how etcd writes a member's address; if that changes, the test fails.

**A copy of some disks.** A copy that is started while the original is down or out of reach is exactly a move, and goes on as one. If it lacked a member, it kept calling that member's old address, and the original's followed it on its return.
Now a member that corrects its own address first takes away that of any other which `cluster.toml` has elsewhere too, and which answers at neither place. That changes no vote.
In a real move the absent member joins as a new one, or calls the others and corrects its own address. It costs each moving member up to 3.5 s for each absent one.
The tests are `test_a_copy_of_two_disks_stops_calling_the_third_member_of_an_original_that_is_down` and `test_a_member_that_was_left_behind_makes_a_quorum_with_one_that_moved`.

**Still open.** That does not help if the copy's `cluster.toml` leaves the third member where it was, or if the original returns before the copy is [ready](f18-a-copy-is-ready-while-it-calls-its-original.md).
In the first case the third member also witnesses the copy's heartbeats, so the other originals then take their disks for old ones, and wait.
The copy cannot mend that case. Its disks, its file and every answer that it gets are those of two members that really moved while the third was down, and those must call the third.
Nor can the third refuse it: the copy has the certificates, the catalog's ID and the Raft identities of the originals, and behind NAT the caller's address says nothing.
What is left is for the copy to stop when its originals answer again, which comes too late whenever it reaches the third first, or a new ID for the catalog at each move, which etcd gives only by restoring one member's snapshot.
That would lose a last commit that only another member has, in every real move. Neither was built.
`test_a_copy_of_two_disks_that_names_the_originals_third_member_leaves_it_alone` is expected to fail. It lets the third member witness the copy before another original starts, so it is no race.
