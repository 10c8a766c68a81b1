# A full log failed a published night (us5)

**Found by** an outside test of nights on Dask.

**How it showed.** With a full temporary folder, `run` published and exported, and then exited 1 with tracebacks.

**The cause.** Closing the log flushed it, which raised.

**The fix.** A log's file drops what cannot be written, be it on opening, writing or closing.

**The test** is `test_a_log_on_a_full_disk_fails_no_command`.
