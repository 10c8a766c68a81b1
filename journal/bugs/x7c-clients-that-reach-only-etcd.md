# x7c: a client that could reach only etcd's port could no longer commit

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** `rollback` and `synth store://` failed on a machine whose way to the catalog's machines carried only etcd's port. They had worked in 0.3.

**The cause.** The fix of [x7](x7-snapshot-of-a-stopped-machine.md) has a client call the members' supervisors around each lasting commit.

**The fix.** If most of them do not answer, the client writes the key `asking-witnesses`. Each member looks at that twice a second, has its disk witnessed in the same way,
and writes the key's revision under `witnessed/`. The client goes on when a majority has.

**The test.** `test_a_client_that_reaches_only_the_catalogs_port_has_its_commits_witnessed_too`.

**The cost.** Such a client waits 10 s once, and then a second for each lasting commit, or more if its packets are dropped and not refused. It needs members of this version.
A commit that cannot be witnessed fails after 20 s and not 10. Each member makes two more small reads a second.
