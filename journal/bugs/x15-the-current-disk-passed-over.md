# x15: the only current disk was passed over and deleted

**Who found it.** The outside review of 3bd8dba.

**How it showed.** One member lagged, one was restored from files, and a `chmod -R` broke the third's seal. The restored one voted, and a run was lost.

**The cause.** Both disks were merely "suspect", and the order of `cluster.toml` chose. The witnesses knew which was old, but a report could not say so.

**The fix.** A disk that a witness shows to be old is *condemned*, by a file, and its member reports that. Every other disk is chosen before it, and it votes
only after `cluster resume`. The one exception is a catalog whose disks are all old, which someone has restored as a whole, and for which waiting gains nothing.

**Tests.** `test_a_current_disk_that_lost_its_seal_votes_before_an_old_copy`, `test_an_old_disk_votes_only_on_request_and_after_every_other_copy`.

**Cost.** One field. If one disk is old and another is old or empty, the catalog waits for an operator.
