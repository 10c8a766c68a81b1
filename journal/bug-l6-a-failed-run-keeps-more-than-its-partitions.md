# l6: a failed run keeps more than its saved partitions (open)

**Who found it.** The tester who [checked the frozen list](checking-the-frozen-list.md), under P58.

**How it showed.** A run of a million edges was killed just before its publication, and then made room. Beside 3.5 MB of saved partitions it kept 8 kB from `set_random_exam`,
and 16.5 MB of shards and search index. A run that fails before it writes its shards keeps only what `set_random_exam` left. No data is lost, and no answer is wrong.

**The cause.** Only the snapshot and the scratch are given up. A step whose output will be published writes to a precious space.

**Why it is open.** A sweep cannot be fenced, and a resumed run publishes from those very spaces. So to sweep them would be [s4](bug-s4-late-sweep-of-a-snapshot.md) again, with a published run at stake.
They would need new names at each resume, and their receipts would have to go. But a command of 0.3 resumes a run under the old names. This was only thought through, and not built: it risks data to gain room, which `cancel` frees safely.

**The test.** `test_a_failed_run_gives_up_what_it_would_have_published`, which is expected to fail.
