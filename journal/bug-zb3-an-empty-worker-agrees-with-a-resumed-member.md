# An empty worker agrees with a member that is resumed with its memory (zb3)

**Found by** an outside test of [the change that made workers witnesses](bug-x7-kn16-only-stores-were-witnesses.md).

**How it shows.** C is paused while A and B confirm an upload. The only worker is replaced by an empty one, B stops, and A is resumed from before the upload. `graphs` exits 0 without it, and a further upload is confirmed. The model finds it too.

**The cause.** A witness with no mark records any. A, C and the worker have the same memories and disks as if B had died before the upload, so this is the proof of x7 again.

**Weighed, and not built:** an empty worker hears nothing until all three members have answered it. That would close this, but then no new worker could join the witnesses while a member is down, which brings back all of [zb1](bug-zb1-replaced-workers-stopped-the-catalog.md) and [zb2](bug-zb2-an-upgrade-with-a-member-down.md). Taking no workers as witnesses loses the same commit, as x7.

**So it stays open.** `cluster init` and `cluster status` now warn if workers are the witnesses, and the documents ask for a fourth machine that keeps its disk.

**The tests** are the expected failure `test_a_replaced_worker_lets_no_resumed_member_answer`, and `test_init_and_status_warn_if_workers_are_the_witnesses`.
