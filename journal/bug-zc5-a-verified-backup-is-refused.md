# zc5: a backup by 0.4 was refused only once it had been verified

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** `restore` asked for `--is-whole`, which a backup should not need.

**Cause.** `verify` holds the run, which commits. The log is then no longer as `backup` left it, and 0.4 notes no end.

**How it was settled.** Not by accepting that backup. A backup by 0.4 cannot be told from a cut copy ([uc7](bug-uc7-a-cp-that-was-cut-short-was-restored.md)), so the mistake was to accept the unverified one. Every such backup now takes `--is-whole`, and the upgrade steps say so.
To pass over commits that only concern leases would have let more cut copies pass, since a night begins with such commits.

**Cost.** A script that restores an older backup needs the flag.

**Test.** `test_a_backup_by_0_4_takes_the_users_word_whether_or_not_it_was_verified`.
