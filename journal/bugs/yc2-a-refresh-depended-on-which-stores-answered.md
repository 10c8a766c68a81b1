# yc2: what a refresh published depended on which stores answered

**Who found it.** A reading of the code gave the lead. It was reproduced with real commands, and a fault in the task's reads. An outside test found it too.

**How it showed.** Two attempts at one task of `publish` gave different results if one could not reach a shared blob. The vectors were the same, but the driver takes any difference for a machine that computes wrongly.
Looking further showed worse: if a shared blob was lost after that task, the refresh was published without it, and the command exited 0.

**Cause.** A blob that could not be read was restored into the refresh's own space, and the result named it there. And the driver's last count of copies covers only a run's own blobs.

**Fix.** The blob is put back under its own name, which mends last night's run too. The last task checks that every shared part is there, so a later loss is handled like any other loss of the previous run.

**Cost.** One audit of three blobs for each partition, which reads no data.

**Tests.** `test_what_a_refresh_publishes_does_not_depend_on_which_stores_answer` and `test_a_refresh_is_not_published_without_a_blob_that_it_shares`.
