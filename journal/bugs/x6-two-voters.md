# x6: after the moment with two voters, the catalog never formed again

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A member stopped between the removal of its old identity and the promotion of its new one, and another's disk was lost. Two sound copies
remained, and neither waiting nor any command gave a quorum.

**The cause.** One voter of two can neither lead nor admit a new member.

**The fix.** With two voters every commit is on both, so the one that is left lacks nothing. The lost voter therefore starts empty *under its old identity*,
votes for the other, and is sent the log. `membership/lost_voters.py` allows that only if exactly half of the voters are left, every machine answers, and
the learner knows of no promotion. A rejoin also passes one more entry after the removal, so that every disk knows of it.

Promoting first was weighed and not taken. It gives four voters of which one is dead, so the loss of the rejoining machine *alone* would stop the catalog.
`--force-new-cluster` drops the last commits.

**Test.** `test_losing_a_disk_while_there_are_two_voters_loses_nothing`.

**Cost.** One commit in each rejoin. The lost machine must come back, or be replaced by an empty one.
