# What 0.7 leaves open

The ids are those of the outside tests of f82213be, and of the tests of its fixes. A star marks one with a test that is expected to fail.

## Losses

- **K8** has no proved cause. One lead is mended, and the fault test now counts copies on the disks. Lost power was not tried with that counter.
- **kn19\* (K2):** a bucket that was copied back by hand passes unrefused if it has no record of its URL, or was copied after a killed command and put back without its unchanged objects. No code was tried.
- **lf6\*:** a block-level clone of a folder at the same path inherits the owner of outputs, and so does a copy of one's own etcd under the same names. Its `keep` can delete the original's. No code was tried, and the etcd has no test.
- By the code: a catalog that went back with all its witnesses, and then on until its leader sends a whole database, overwrites a later disk. A failed night that is resumed does not write a lost list of files again.

## Wrong answers and leaks

- **jk10\*:** a write can land in a bucket after `cancel`. [The options](a-second-reading-of-0-7.md#a-write-that-lands-after-cancel-jk10) were not tried.
- **lg6\*:** `follow` can count under a tenth of a slowly compacted file twice.
- **jg2\*, jg5\*, jg6\*:** a reader's keys of a bucket or a cluster reach every blob. A checkpoint or a file that is swapped just after our check gets past it.
- **jp1\*:** above 20 M nodes, `erase` only warns of an id in other mixed capitals.
- **jn5\*, js3\*:** rows that vanish from a table without times count as erased. Lists may lose to plain cosines by under two standard errors.
- With no test, and by the code: lh4 returns if too few stores are up during a restore. In a bucket, `rollback` checks only the blobs' sizes. An erased id in a file's own name stays, and a step that first brings an erased attribute's folder may go unreported.
  A backup of a full home is not noted. `upload` leaves out a column such as `Weight`, which a run would refuse. Outputs that an upgrade has already called rolled back (lc6) stay so.
- With a window of three days, the replays hold 136 of 160 wrecks. [0.6 held more](a-second-reading-of-0-7.md#the-wrecks), but only with those days' sound nights.
- The runs' own recall at 88 M rows is [1.4% below 0.6's](a-night-on-200-machines.md#one-machine), for no known cause.

## Holds, waits and crashes

lf3\*, lh5, lb11, ld7, jk9, jk21, K34 (the cache is still all or nothing, after 30 s), and the rest of jv4, js11, jn8, ju12 and la5. The earlier expected failures stay, but for au10.
K50 is mended only for a few people a day, since each erased row costs its whole split. [Every target for speed](a-night-on-200-machines.md) is missed.
Items 5, 6 and 8 of the review of the design, and the three states of a machine, are not begun. Nor are K89, K90, K91, K94 and K79.

## Not shown

- 2,400 nodes formed only as stand-ins with no supervisor and no Dask. 4,800 readers are shown only at a quarter of the size.
- The erased list was not timed at 10 M ids. The scripts js2, js5 and jh13 now need `--allow-unknown`, and held as copies with it, js2 with 40 readers for 160.
- jg1's script was never seen to exit 0, though its requests are refused. Those of lb3 and lb7 were not run after their fixes. js11's and jk17's held only as edited copies.
- Most scripts were run on their fixer's branch, and only about twenty on the merged code. Most new tests were not run against f82213be, where the scripts show their bugs.
- The floors of Gowalla's ten nights, gowalla-50, the words and the markets were not measured again. K21 is only partly mended.
- `test_upgrading_every_machine_in_turn_loses_no_run` once missed a warning of `cluster status`, on a very busy machine. [The likely cause](bugs/cluster-status-dropped-warnings-in-silence.md) is mended, but that run's folders were deleted unread, so it is not proved.
- The checker in tests/outside still counts an export that a rollback stopped (jk7) as a reader that was turned away. No test there meets the case.
- No outside test has seen the fixes of lf1 to lf4, lf6, lf7, lf9, lf10, lg1 to lg5, lh1 to lh3, ma1 and mb1 to mb3, or the checks on bad nights. Those of the later disk, the repairs and EIO were only read.
- The changes for speed met an outside test only on tiny graphs, and not on Dask, Ray, a bucket, full disks or paused stores. No slow link or cut rack was timed after them, nor 600 nodes. The 38 bytes of stashes for an edge were not measured again.
- Two leads: a queued night's excerpts keep the old `Pinned.before`, so its verdicts may differ from `--reread`'s. And steps that are made again with no rows left seem to stay doubled.

## What the fixes cost

- The source grew from 81,900 lines to about 89,000. It was meant not to grow. `following/follower.py` should be split.
- The format is 7. `keep` leaves the outputs of 0.6 to be deleted by hand.
- Steps and repeated commands wait for silent stores. A dead store's third copies wait 1 to 10 minutes. A call may wait five minutes for a busy catalog.
- Real repeats of rows are served 30 s later. A step's mean delay was 9.2 s for 8, on a busy machine.
- A continued night of 3 M rows took 12.2 CPU seconds, for 11.8 to 12.3, in single runs. Recall on the real graphs that were run moved by 0.001 at most.
- `rollback`, `pin` and `promote` first read the whole run. A task is raced after 5 s at the earliest, and the test of a lone straggler waits 6 s for that, where it waited 3.
