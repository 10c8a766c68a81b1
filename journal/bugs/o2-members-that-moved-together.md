# o2: catalog members whose hosts changed together never had a quorum again

**Who found it.** A tester of the operator's tools.

**How it showed.** All three members got new hosts in one edit of `cluster.toml`, and were restarted in turn, as the runbook says. Each then waited for a quorum for good,
and `cluster resume` could not help. With two moved, the catalog ran, but the loss of the third stopped it.

**The cause.** etcd calls its peers at the addresses in its own list, and changing that takes a quorum. Only a rejoin changed an address, and that needs the other two to be running.

**The fix.** A member that resumes from its disk looks for peers that etcd lists elsewhere than `cluster.toml` does. It opens etcd's own stream of Raft messages at the peer's new address,
and hands each message to its own etcd (`membership/moves.py`). Raft then elects a leader as ever, and each member corrects its own entry. The old addresses need not exist any more.
The rules for which disk may vote are unchanged, and the peer checks the catalog and both identities before it sends anything.

**Not taken.** `--force-new-cluster` drops whatever lies beyond one disk's saved commit index, which may be a confirmed commit. Rewriting the addresses in the log depends on etcd's files.
Joining the others at their old addresses works only while those last, and only from where they can be reached.

**The tests.** `tests/cluster/test_moves.py`. In the first, only one of the two members that return has the last commit.

**The cost.** A resumed member reads its own list three times a second. We now rely on two paths of etcd's protocol between peers, which were tried with 3.4 only.
The catalog pauses from the restart of the second member until the third is back, or a few seconds if stores are witnesses. Only messages are passed on, and no whole copies: so if a member is
thousands of commits behind, it does not make the quorum for a move, and the third must be started too. Neither is a move combined with [the return of a lost voter](x6-two-voters.md).
