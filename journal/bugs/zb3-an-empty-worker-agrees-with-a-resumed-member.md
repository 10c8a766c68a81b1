# An empty worker agrees with a member that is resumed with its memory (zb3)

**Found by** an outside test of [the change that made workers witnesses](x7-kn16-only-stores-were-witnesses.md).

**How it shows.** C is paused while A and B confirm an upload. The only worker is replaced by an empty one, B stops, and A is resumed from before the upload. `graphs` exits 0 without it, and a further upload is confirmed. The model finds it too.

**The cause.** A witness with no mark records any. A, C and the worker have the same memories and disks as if B had died before the upload, so this is the proof of x7 again.

**Weighed, and not built:** an empty worker hears nothing until all three members have answered it. That would close this, but then no new worker could join the witnesses while a member is down, which brings back all of [zb1](zb1-replaced-workers-stopped-the-catalog.md) and [zb2](zb2-an-upgrade-with-a-member-down.md). Taking no workers as witnesses loses the same commit, as x7.

Nor is the first worker made a fourth member. It may have no etcd, and a spot machine that is off would use up the one loss that four members outlast.

**The safe default.** At first `cluster init` only warned. Now it refuses this layout without `--accept-risk`, by the same rule as three machines, which is `risk_of`. It writes nothing before that.
No `cluster init` that the documents show is refused, and nor is a layout of the outside checker's or the benchmarks'. The row for three members in docs/zones.md does cover it, and says so.

**The cost.** A script that sets up three members with all the stores, and workers apart, needs the flag or a fourth machine.

**It stays open** for clusters that have this layout, or get it by the flag or by an edit of `cluster.toml`. They keep running, and `cluster status` warns.

**The tests** are the expected failure `test_a_replaced_worker_lets_no_resumed_member_answer`, and `test_init_refuses_and_status_warns_if_workers_are_the_witnesses`.
