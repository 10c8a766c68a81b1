# k48: the full size needs over 2 GiB a core (open)

**Who found it.** An outside reading of the history up to 9a4aec29.

**How it shows.** For 40 B edges, `plan` gives 2.41 GiB a core, where `task_memory_gib` is 2. In d1e1a70b its test was eased from 2 to 2.5. That is an estimate: we did not run that size.

**Cause.** That commit doubled the estimate's bytes for a shard's edge, from 105 to 210. The layout keeps a task's data within the setting, at 1.91 GiB, but does not count the 0.5 of its process.

**Fix.** None. By `plan`, a setting of 1.5 gives 1.45 GiB a core. As a default it would double the shards, and so quadruple the parts of their shuffles, at a size that we cannot run.

**Test.** `test_the_full_size_needs_under_two_gib_a_core`, which is expected to fail.
