# jc16: a rotten step was not made again

**Who found it.** An outside test of the clients.

**How it showed.** One bit flipped in a step's vectors in a folder. Further steps were taken, and scans went on failing.

**Cause.** The follower's audit only compared sizes, and nothing scrubs a folder or a bucket.

**Fix.** There the audit reads the last step's vectors: all of them for `run --incremental`, and for `follow` the 256 MiB that have gone unread the longest.

**Cost.** Those reads: once for each `--incremental`, and at most once a minute for `follow`.

**Test.** `test_a_rotten_step_is_made_again`.
