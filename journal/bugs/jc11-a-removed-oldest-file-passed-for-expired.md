# jc11: `--incremental` took a removed oldest file for an expired one

**Who found it.** An outside test of the clients.

**How it showed.** A person's file was removed from a table with `keep = "forever"`, and the person kept the vector.

**Cause.** Steps had a rule for expiry of their own.

**Fix.** `following.removals` asks the night's, `Reach.expiries`.

**Cost.** A lake that drops old days faster than time passes gets a night.

**Test.** `test_an_oldest_file_that_has_not_expired_makes_a_night`.
