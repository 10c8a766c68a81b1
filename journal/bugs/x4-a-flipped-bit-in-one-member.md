# x4: one flipped bit in one member deleted the current run

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A bit in one member's database gave readers yesterday's run. Another made `restarts` 1 in the run's record, and retention then
deleted every shard. A rolling restart copied the leader's rot to every member.

**The cause.** etcd checks nothing that it reads from its database, and a read came from one member. A sweep kept only what the receipts that it found listed.

**The fix.**

- A read is believed when two members give the same keys, values and revisions (`storage/etcd_members.py`). The gateway does that for the readers of
  your own etcd. A commit of something lasting is read back in the same way, since each member judges it by its own copy.
- A sweep reads a complete run's manifest first. If the receipts do not list all that it names, only scratch is deleted. This holds in every kind of home.
- Every 30 s each member compares etcd's hash of its data with the others'. One that a majority contradicts condemns its disk and rejoins.
- A member that rejoins compares its new copy before it gives up its old identity. If it was sent the leader's database, another member must bear that out.
  Otherwise it resumes from its own disk, which breaks the tie.

A checksum in each value was weighed and not taken. It sees no key that has gone missing, covers no value that is already there, and older nodes could not
read it, which would end rolling upgrades. The log of a bucket's catalog already has zlib's checksum on each commit, and a gap in it raises.

**Tests.** `test_a_bit_that_flips_in_one_member_changes_no_answer`, `test_a_published_run_outlives_damage_to_what_the_catalog_says_of_it`,
`test_a_member_whose_copy_has_rotted_replaces_it`, `test_the_leaders_rot_does_not_spread_to_a_member_that_rejoins`.

**Cost.** Each read is made twice, side by side. A client must reach two members. Each member hashes its data three times in 30 s. No format changed.
If one member has rotted while another is down, the damaged keys cannot be read until that returns. If it returns empty, and the log is too short to
build a third copy from, it waits for an operator. With fewer than three `endpoints` of your own etcd, reads are not compared.
