# A resumed leader overwrote the last copy of a commit (k3, K3)

**Found by** the model. The test below is the first to show it on real processes.

**How it showed.** C was paused while A and B confirmed a commit. B was paused, and A was resumed from a snapshot of its memory. The etcds of A and C ran on while their supervisors stalled.
Thousands of entries later B woke and was sent their database. No database then had the commit, and `cluster restore` refused. In the model, four members lose it too if another disk is replaced.

**The cause.** etcd renames a leader's database over its own, without asking. Only rules that rest on time kept that from happening, and [the proof that it takes two faults](../what-a-resumed-member-can-do.md) had gaps.

**The fix.** A member shows only what is in a file to which it holds a hard link, `shown.db`. A restore reads that file if the log leads to less. Nothing here counts voters or seconds.

| Detail | Why |
|---|---|
| The link moves to a new database only once that has been checked against the mark | Catching up and defragmenting replace the file too, and the old one's room must be freed |
| An entry passes through the log before that check | Just after the rename, etcd still reads the old file |
| A read is repeated if the file was replaced before its mark was made | It might show what only a file that was never linked has |
| `--backend-batch-limit=1` | etcd otherwise writes its database 100 ms late, and relies on the log that it is about to drop |
| The file is parsed by us | We know no way to have every version of etcd open a database without its log |

**What it leaves.** What is put under a lease is not chained, so a database that lacks only such keys passes the check.

**The cost.** etcd syncs its database at each write. A commit's time was not measured. A test that backs up and restores 60 MB took 52 s against 51 s, once, side by side on a busy machine. The catalog's file system must have hard links.

**The tests** are in `tests/cluster/test_kept_database.py`. The model's three scenes that needed a prompt stop now hold without one (18,708, 72,640 and 203,257 states).
