# x5: a catalog with one voter published runs

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A firewall kept the other members from joining the founder. A run was published and verified, and was lost with that one machine.

**The cause.** The founder served clients at once, and nothing counted the voters.

**The fix.** The founder writes the key `forming` before anyone can join, and every commit expects it to be absent. A member deletes it once all the members
of `cluster.toml` vote. A majority would not do, because two voters of three cannot lose one either. Clients wait up to a minute for that, the members say whom
they wait for, and `cluster status` warns of any member that has no vote. The key marks the exception, so an older catalog, which lacks it, goes on as it was.

**Test.** `test_a_new_catalog_commits_nothing_until_every_member_votes`.

**Cost.** A first start waits for its slowest member. A commit whose expectation fails takes one more read.
