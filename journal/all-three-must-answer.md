# All three members must answer

**The problem.** Three members had a quorum of two, and two such quorums may share only a member that has gone back. Witnesses made up for that: stores, coordinators or workers
in their place, or on three machines a list of *listeners*. Two layouts still lost confirmed commits (x7, zb3), and five stalls came from the special rules (kn10, kn16, we5, zb1, qb1).

## The options

The plan was to keep the quorum of two where three stores are apart from the members, if the model showed that safe. It does not. These are searches of `catalog_model.py` at e68a9a18, for three members and three stores:

| Faults | Result | States |
|---|---|---|
| One goes back with its disk | Safe | 42,291 |
| One goes back with its memory | Safe | 72,640 |
| With its disk, and a store is emptied | Safe | 2,662, for one commit |
| With its memory, and a store is emptied | **A stale answer** | 2,976, for one commit |
| With its disk, and a second member loses its disk | **A lost commit** | Found after 11,396 |
| With its memory, and a second member loses its disk | **Both** | 3,668, for one commit |

The earlier tests had searched only the first two rows for this layout. Four members pass the last two, and need no store.
Having all three stores hear each mark would mend the fourth row, at the price of stopping whenever a member and a store are down. Nothing mends the fifth: the commit was on two disks, and both are gone.
A quorum that depends on the list of stores would also change when a store is added, and differ between machines while `cluster.toml` is being handed out.

## The choice

`quorum_of` has no exception, so three members need all three. The model finds no fault in that, with one gone back, a second replaced, and every store emptied again and again.
Listeners, stand-ins, asking afresh and `--accept-risk` are gone. `cluster init`, `cluster up`, `cluster status` and each node's start warn, and say how to add a fourth.

The bare rule would have made every lost or rotten disk wait for an operator, since a member is replaced only after a quorum of the others has confirmed a commit. Among three, each confirmed commit is on both others,
so it is enough that they show the same head, and that it covers the lost member's marks. For the same reason a disk starts if all three answer and one other is sound.

**What it costs.** A cluster of three members that had stores apart used to go on without one, and now waits until it is given a fourth. Three zones need six members.
Commits that 0.5 confirmed with two are on all three only once the third has caught up, so such a cluster is upgraded while all are up.

## The tests that changed

These ran on three members with a quorum of two. They keep their names and now run on four, where the member that lags, the one that has gone back and one more would be a quorum:
those of `test_membership.py`, `test_catalog_safety.py`, `test_memory_snapshots.py` and `test_member_disk.py` that write while a member is away.
Rejoining, rot and a crash at each step still run on three. The outside recorder's layouts have a fourth member, and `test_cut_network.py` has the same faults on `together`, which is `three` and that member.

| Removed or changed | Successor |
|---|---|
| x7 and zb3; `..._three_members_with_stores_apart_answer_nothing_stale_either`, `..._found_out_by_no_witness`, `test_a_worker_exposes_a_member_...`, `..._does_not_answer_for_one_that_is_only_silent`, `..._whose_only_listener_is_lost_...`, `test_nothing_is_committed_that_too_few_witnesses_would_know_of` | `test_nothing_is_confirmed_without_one_so_a_resumed_member_undoes_nothing`, with and without stores apart |
| `test_workers_may_lose_their_marks`, `test_three_machines_cannot_outlast_...`, and the model's scenes of three | `test_three_members_lose_nothing_whichever_witness_is_emptied`, which adds a replaced member |
| kn16, we5; `test_two_machines_of_three_wait_after_a_power_cut_and_say_what_for` | `test_two_wait_after_a_power_cut_and_go_on_by_themselves_beside_an_empty_third` |
| `test_a_power_cut_that_one_member_does_not_survive_needs_its_witnesses`, `test_with_a_worker_two_members_go_on_after_a_power_cut` | `test_a_power_cut_that_one_member_does_not_survive_needs_no_store`, on four |
| `test_two_members_take_a_new_witness_while_the_third_is_down` | `test_the_disks_of_0_5_open_and_a_fourth_member_is_added_as_the_warning_says` |
| `test_one_of_three_machines_is_replaced_...`, `test_two_machines_of_three_outlive_restarts_...`, `test_a_power_cut_during_a_restart_of_one_of_three_...`, `test_an_empty_member_does_not_spare_...` | Renamed, and on four |
| `test_vouching.py` | `test_a_quorum_must_answer_and_no_empty_member_or_store_vouches`, `test_an_old_disk_and_an_empty_one_outvote_nobody` |
| `test_a_commit_outlasts_a_resumed_leader_that_overwrites_its_last_copy` | The same, but the third member lacks the commit because it went back too |
| `test_losing_a_disk_while_there_are_two_voters_loses_nothing` | The same, but the commit comes before the rejoin, during which none passes now |
| `test_a_snapshot_from_just_before_a_commit_is_known_to_be_old` | The same, asking the members that must hear, and not the stores |
| `test_a_client_that_lists_three_of_four_members_is_told_to_update_its_file` | The same for four of five. A client that lists three now needs all three, which is a quorum of four |
| kn10, zb1, qb1; the zones' tests of three members | None, since three no longer outlast a loss. The warning is tested, and six members outlast a zone |

## Tried by an outside test

**The proof holds.** The model of 0.5 gave the lost commit again for three members and three stores, and four members pass the same faults, and a resumed member beside an emptied store. Three that must all answer pass with three commits too.
On real processes, one of three was resumed with its memory while a second came back empty, in either order of waking. No answer was given, and `cluster restore` kept every commit. A fourth was added as the warning says, on a new machine and beside an empty disk, and the catalog then outlasted a loss.

The successors above were read against their originals, and ease no limit. `test_idle_callers.py` had been kept on three members because it once failed on four. That was [a bug of the proxy](bugs/x10b-strangers-crowd-etcd.md), and it runs on four now.

A second reader found that test's crowd, limits and assertions unchanged by the move.

## The proof, in short

C is paused, and a snapshot is taken of the running A. In one history B then dies, and A and C wake. In another, A and B first confirm a commit,
and then B dies and A is resumed from the snapshot. A and C have the same memories and disks in both, and hear the same silence, and a resumed machine's clock need not jump. So if they go on in the first, they lose the commit in the second.
Other machines could tell them of it, but only while those keep their disks, and could not give it back if B's disk is lost.
