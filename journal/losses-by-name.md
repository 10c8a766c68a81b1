# Only an operator gives a blob up, and by name

**The problem.** A night did without a blob once the stores' histories proved it lost: a list of every start of every disk, a file of holders on each, and write-offs by store. Each proof was patched in turn (kn13, op3, we1, ta3).
It still gave up what a resumed store had had (sw1), and waited for stores that had only restarted (op4). Those two pull in opposite directions, on disks that look the same.

| Option | Verdict |
|---|---|
| The catalog has the holders of each blob | Sound, but a commit for every repair and trim |
| Go on by itself if all the copies are there and damaged | A repair may have put a further one on a disk that is late. That is sw1 again, with one more fault |
| Go on without, and hold the night | The same ID would have other vectors than if the disk had come a minute sooner |
| **`cluster lost` names the blobs, and `cluster accept-loss` takes the names** | Taken |

A blob is surely lost if it is named and has no sound copy now. So a copy that returns is used at once, and the leader then drops the name. The keys are those of 0.5's write-offs, which therefore hold.
One with an unreadable copy was conditional there, and now counts as not given up. `cluster write-off` only ends the wait for a volume.

**What went:** the holders' files and their two routes, the list of starts with the leader's pass over it, and the write-off's verdicts.

**kn29.** What can be made again with the same bytes waits for no operator: scratch, the cache, a snapshot and a run's own partitions. The cache's index used to, and no longer does.
The previous run's vectors cannot be, since they depend on every night before. Two replaced stores of four now lose none of them. With two copies the night waits, which the limits say.

**Two other uses of the old proof** now believe the disks that are there, once all of them answer.

- A refresh fails if a blob that it shares is on none. It used to be published while the loss was unproved.
- An abandoned upload is deleted if no disk has either of its confirmations. The list only put that off until the leader's next pass, 5 s later, and a disk that returns brings its own confirmation with its copies.

## Cancel

`cancel` exited 0 though two silent stores (wb2) or a completion (wb5) had made it keep everything. It now lists the spaces on every node after its sweep, for up to 5 s, and exits 1 unless all answer and none is the run's.
That also showed that a run which was cancelled during its snapshot kept the copy of its input, since nothing tied that space to its ID. The submission now notes it.

It has no address for the scratch on Dask's or Ray's workers, or on another machine that ran for a bucket. So a driver notes those *keepers* in the catalog, and whoever clears one strikes it off.
`cancel` exits 1 while any is listed. `--scheduler` takes a turn, whose end clears the workers, and `--machines-gone` is the operator's word for those that have left.
A worker counts as cleared if its store answered before the engine closed and not after. One that joined in the last quarter of a second of a killed driver is not listed.

wb5 took `adopt --delete-unknown`, which gives up every unknown run at once. `cancel --unpublished` deletes the completion of the one that is named, and the ordinary rule then frees its work.

## The fault tests that were replaced

| Was | Is |
|---|---|
| `test_write_offs.py`: outlasts the other stores; turns up again; no run keeps it; inputs of a table | The same scenes in `test_accepted_losses.py` |
| ... after a power cut; stores taken out, repeated; `copies` raised; an earlier holder replaced; op4 | `test_one_acceptance_frees_the_night_and_can_be_repeated`. The verdict no longer reads `copies` or holders |
| ... a third store that went back; started from a snapshot; sw1 | `test_writing_stores_off_spares_what_another_had_before_it_went_back` |
| ... waited for until both disks are written off | `test_only_the_named_blobs_that_have_no_copy_are_given_up` |
| ... three of an unreadable copy | `test_an_unreadable_copy_is_waited_for_until_its_blob_is_named`, `test_nothing_is_deleted_and_a_copy_that_returns_is_used` |
| kn29 | `test_two_disks_that_are_lost_together_lose_nothing_and_stop_no_night` |
| `test_a_cluster_whose_stores_all_answer_does_not_wait_for_what_none_of_them_has` | `test_a_cluster_goes_on_without_damaged_blobs_once_they_are_named`. The night now waits first |
| `test_failing_disks.py`, `late_volumes.py`, `test_a_night_waits_for_two_disks_that_went_together` | The same scenes. Every "not lost" stands, and "lost" now takes the name, or is asked of `on_no_disk` |
| A store remembers an earlier version's blobs; restarted stores can tell of a loss; a missing disk is dropped; a fleet's restart costs few commits | None: they tested the holders and the list of starts |
| `test_a_graph_is_spared_while_the_stores_that_may_confirm_it_are_away` | The same, less the assertion that a dead upload also stays until the leader's pass |
| wb2, wb5, and exit 0 in `test_unknown_runs.py` | `test_cancelling.py`, and exit 1 wherever work is kept |
| Both checkers: a cancel exits 1 only without a catalog | Also during any fault, if it says that it took effect. It then counts as proof that the run is cancelled |

## Tried by an outside test

Each scene was run once on real processes, with a graph of 40,000 edges.

| Scene | Result |
|---|---|
| Two stores are killed and wiped together, at six points from the snapshot to the completion: four times of four stores, and four times of six in three zones | Every night ended with the digest of an undisturbed one, and `verify` passed once they were replaced |
| A cluster of 0.5 on four machines, each a member and a store, is started by this version | Every blob had three copies by the time that `cluster up` returned |
| Two of those, one a coordinator, lose their disks during a night | Nothing was lost, and the digest was the same. The catalog waited for `cluster restore`, as two of four members must |
| A night is published on two stores, which then fall silent. An older backup is restored, and three more nights pass | No blob of the forgotten nights was deleted |
| Three of four disks go, the loss is accepted, and one disk returns | A fresh run waited for nobody. The continued night waited, and went on once the blobs were named. After the return `verify` passed, and a night continued the mended run |
| `cancel` at three steps of a night of a million edges, once with the leader paused | Nothing reappeared in the next 8 s |

**Found and mended:**

- The keepers and `--unpublished`, above.
- `run` and `upload` did not warn of missing third copies.
- A copy that was in the way was removed although the other two had only been listed, if they were too slow to be read. Both might have been rotten.
- Four parallel repairs each counted the same room, and overdrew the margin. The test of the margin passed only by that overdraft, and failed when it was too large. It now asserts the margin to within one blob, and both sides of the mark for being cramped.
- A cancelled run's tasks got only 5 s to stop, so a busy machine could fail `cancel` with no fault. They get 30 s.

**Left.** The workers that share a large repair each count the same room, so they may still overdraw a margin until the leader's next trim. `cancel` lists what is on the disks, and does not wait for a task that has yet to write. Retention deletes that.

**Verdicts.**

| On | Verdict |
|---|---|
| wb5's proof | It holds: the two histories leave the same bytes, so only an operator can tell |
| kn29 | Mended with four stores. With three, two replaced ones still stop the night. Those vectors cannot be computed again, so waiting is the rule, and the limits say so |
| Copies that are all corrupt wait too | Right, since a repair may have put another on a disk that is late. Only the previous run waits for a name. A saved partition still waits while a store is away, as it did |
| `verify` exits 1 for a third copy that cannot be made | Right. It is the gate for taking a store out, and `copies = 2` ends it |
| Both checkers allow exit 1 during a fault | As strict as the new promise allows. It takes the words that the run is cancelled, and counts as proof of that. The checker for Dask and Ray now does likewise, for scratch after a fault during that run |
| The assertion that left `test_confirmations.py` | It held only until the test's own next line, and said that a dead upload stays. That the confirmed one stays is still asserted |
| The four tests with no successor | They asked only that a loss be inferred, or that the list of starts be cheap. The issue forbids the first, and the list has gone |

`test_cancel_frees_what_a_killed_driver_has_parked` now expects exit 1, since its workers have left with their disks. It asserts the same of the home.

**A second reader checked those three changes.** The margin's test is stricter: it takes 73,705 bytes where it took 70,000, and the overdraft was mended in the source. The parked driver's exit 1 is the new rule, and that test now also wants exit 0 with `--machines-gone`. The checker for Dask and Ray was too lax, since a past fault of the bucket alone excused scratch. It no longer does, and forged records try both sides.

## `verify` after a short pause

The zones' fault test failed once with three copies. A zone was paused for 8 s, a blob went to three stores in the two other zones, and a `verify` that began 4 s after
the pause called the home unsound. The leader had moved the copy 2 s after that `verify` ended. With two copies a pause had left nothing to repair.

Counting two zones as enough would hide a blob that cannot outlast a zone and one more disk, and excusing it in the checker would ease the test. So `verify` now gives the leader up to 20 s,
if every store answers and a blob is saved but lacks an extra copy. It then reads that blob's copies again, and still exits 0 only if all are there.
