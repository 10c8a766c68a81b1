# A deadline stood still in an outage (hi4)

**Found by** an outside record of clients under faults.

**How it showed.** A cluster lost power. Its client exited 1 when the deadline passed. The cluster came back, and published the run.

**The cause.** Only leaders counted time, and the client could leave no note.

**The fix.** Every coordinator notes on its disk when each run's time began, by its own clocks. A new leader adds what was not counted before it drives anything. A repeat of the run's ID is not charged for an outage before it.

| Option | Why not |
|---|---|
| An end by the wall clock, in the record | A coordinator with a wrong clock would fail every run |
| The time since a coordinator last saw a leader | After a power cut, etcd shows the dead leader again |

Two machines' wall clocks are compared only by a coordinator that was away when the run was submitted, and has seen nobody count since. If its clock is hours ahead, the run fails, and can be resumed.

**The cost.** Each coordinator reads the queue every 2 s, and writes a small file as often while a deadline runs.

**The tests** are in `tests/cluster/test_timekeeper.py`.
