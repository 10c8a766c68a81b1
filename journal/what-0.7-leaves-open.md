# What 0.7 leaves open

The ids are those of the outside tests of f82213be, and of the tests of its fixes. A star marks one with a test that is expected to fail.

## Losses

- **K8** has no proved cause. One lead is mended, and the fault test now counts copies on the disks. Lost power was not tried with that counter.
- **K2:** a bucket that was copied back by hand passes unrefused if it has no record of its URL, or was copied after a killed command and put back without its unchanged objects.
- A block-level clone of a folder at the same path inherits the owner of outputs, and so does a copy of one's own etcd under the same names. Its `keep` can delete the original's.
- By the code, a read that gets EIO from every copy at once still says that the blob is lost. No step is dropped for that.
- A night's list of files is repaired only once its tasks are done. Two stores that are replaced in turn during one night can take both copies.
- By the code, a catalog that went back with all its witnesses does not set a later disk aside once it has made more commits than it lost: `Joining.prepare` takes a higher head for proof. That probably failed `test_a_catalog_that_went_back_with_all_its_witnesses_keeps_a_later_disk` once, on a busy machine. Keeping each disk whose very head no witness has was tried. Three tests of the catalog's members then failed, for causes not yet known, so it is not in.
- Merged segments of the erased list are not repaired, though an unfinished night may name one.

## Wrong answers and leaks

- **lh4:** `cluster restore` of lost disks serves later-erased nodes for seconds, and for good if it is killed then.
- **jk11\*, jk8\*, jk10\*, lf8\*:** an erased id in a folder's name, `upload`'s unread columns, a write that lands after `cancel`, and an export from a full home. No fix was tried.
- **lf5\*, lc6\*:** `rollback` takes a corrupt run, and the outputs of runs that 0.5 deleted count as rolled back.
- `follow` counts a compaction twice if its originals stay for over 30 s, and it either splits them and adds many rows, or is first seen beside them with the same time of writing.
- A reader's keys of a bucket or a cluster still reach every blob. A checkpoint or a file that is swapped just after our check gets past jg5's and jg6's fixes.
- Rows that vanish from a table without times count as erased, so their nodes still lose their vectors. Lists may lose to plain cosines by under two standard errors.
- With a window of three days, the replays hold 134 of 160 wrecks, where 0.6 held 145. They hold 3 of 106 sound nights, for 25. Nobody has checked that the 11 fell on nights which 0.6 held in any case. `benchmarks holds` was not run.

## Holds, waits and crashes

lf3\*, lh5, lb11, ld7, jk9, jk21, jv4, K34 (the cache is still all or nothing, after 30 s), K50, and the rest of js11, jn8, ju12 and la5. The earlier expected failures stay, but for au10.
Items 5, 6 and 8 of the review of the design, and the three states of a machine, are not begun. Nor are K89, K90, K91, K94 and K79.

## Not shown

- 2,400 nodes formed only as stand-ins with no supervisor and no Dask. 4,800 readers are shown only at a quarter of the size.
- The erased list was not timed at 10 M ids. The scripts js2, js5 and jh13 now need `--allow-unknown`, and held as copies with it, js2 with 40 readers for 160.
- jg1's script was never seen to exit 0, though its requests are refused. Those of lb3 and lb7 were not run after their fixes. js11's and jk17's held only as edited copies.
- Most scripts were run on their fixer's branch, and only about twenty on the merged code. Most new tests were not run against f82213be, where the scripts show their bugs.
- The floors of Gowalla's ten nights, gowalla-50, the words and the markets were not measured again. K21 is only partly mended.
- `test_upgrading_every_machine_in_turn_loses_no_run` once missed a warning of `cluster status`, on a very busy machine. The cause is not known.
- The checker in tests/outside still counts an export that a rollback stopped (jk7) as a reader that was turned away. No test there meets the case.
- No outside test has seen the fixes of lf1 to lf10, lg1 to lg5 and lh1 to lh3, or the checks on bad nights.

## What the fixes cost

- The source grew from 81,900 lines to about 87,600. It was meant not to grow. `following/follower.py` should be split.
- The format is 7. `keep` leaves the outputs of 0.6 to be deleted by hand.
- Steps and repeated commands wait for silent stores. A dead store's third copies wait 1 to 10 minutes. A call may wait five minutes for a busy catalog.
- Real repeats of rows are served 30 s later. A step's mean delay was 9.2 s for 8, on a busy machine.
- A continued night of 3 M rows took 12.2 CPU seconds, for 11.8 to 12.3, in single runs. Recall on the real graphs that were run moved by 0.001 at most.
- Nothing was timed alternately against 0.6.
