# x3b: anyone could hold the lock for compiling

**Found by** a tester of security.

**How it showed.** Another user locked `compiling.lock`, and a run that had to compile hung in silence, past its deadline.

**Cause.** The file could be read by anyone, and the wait had no limit.

**Fix.** Each user has a lock that nobody else can open. After three minutes a process compiles without it, since the holder may be paused.

**Test.** `test_nobody_else_can_take_the_lock_for_compiling_and_a_paused_holder_is_passed`, `test_kernels_are_loaded_although_a_paused_process_has_the_lock`.

**Cost.** Where compiling takes over three minutes, processes repeat each other's work.

**Open until [start-up](../start-up.md) was changed.** A run's deadline does not cut this wait, or the compiling, short: beside a paused holder, on a busy machine, one of 30 s was published after 414. That breaks P57.
The command loads its kernels before it submits, and the clock starts with the submission. No fix was built. Compiling cannot be interrupted, and a run is always recorded before it fails, which takes the pipeline.
To count the time alone would fail the run just as late. `test_the_time_that_it_takes_to_compile_counts_towards_the_deadline` is expected to fail.
