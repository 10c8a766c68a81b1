# le1: a rollback misses a writer whose path was used on another disk

**Who found it.** An outside test left it as a lead. It was then reproduced within one process, not on a cluster.

**How it showed.** Groups were paused at their mark. The same run's groups were finished in another folder under the same path. `rollback` succeeded, and so did the first writer, whose `_SUCCESS` stayed.

**Cause.** Since wc2, a writer that has marked forgets the run's other unrecorded deliveries to that path.

**Fix.** None yet. Forgetting only those whose drafts are in sight would bring wc2 back, since a try that was killed after its mark leaves no draft. A delivery needs to carry the stamp of its place, which changes its format.
One that carries the inode and the time of the place's `_EXPORT` was built [with the fix of au9](au9-a-later-rollback-only-warns.md), and not taken. It missed recorded exports, and made a rollback fail if a killed try's place had been emptied and written again.

**Cost.** None.

**Test.** `tests/known_bugs/test_deliveries.py`, which is expected to fail.
