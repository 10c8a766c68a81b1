# What a member that is resumed with its memory can still do

**The problem.** Four weaknesses of [the catalog](a-quorum-of-marks.md) were known, two of which lose commits. Each got a second attempt, since [the proof for kn15](bugs/kn15-an-empty-machine-vouched-for-a-snapshot.md) had turned out to be wrong.
None was mended then. [K3](bugs/k3-a-resumed-leader-overwrote-the-last-copy.md) has been since, and [any fourth machine](bugs/x7-kn16-only-stores-were-witnesses.md) is now a witness.

## Four members lose a commit only with a second fault (K3)

**Found by** the model. It has never been seen on real processes.

Let A be resumed, and every other member keep its disk and obey the rules. They may be slow, cut off or restarted at will.

1. A confirmed commit is in the data and the marks of three members. So two sound ones have it, B and C.
2. etcd never takes back an entry that it has applied. It loses one only if a leader sends it a whole database.
3. It accepts that only if the database is further on in the log than all that it has committed, and is sent one only if it lacks entries that the leader has dropped. So C can be overwritten only after A's side has committed entries without it.
4. Those take etcd's majority, three of four, so B must have acknowledged them. B can do so, since Raft compares terms and not contents. But it is then not behind, is sent no database, and keeps the commit.
5. To overwrite B as well, A's side needs C in its majority. But C's data now contradicts its mark, so its supervisor stops its etcd, and it is replaced only once three others answer alike, which B prevents.

So B keeps the commit, and its mark makes a restore choose it. To lose it, B's disk must go too, or C's supervisor must stall for thousands of entries while its etcd runs on. Either is a fault of a second machine.
The model agrees, with no rule that rests on time: of a resumed member and a replaced disk, neither loses a commit alone (`test_nothing_confirmed_is_lost_or_answered_stale`), and both together do. It takes step 5's stop to be immediate.

Even both faults are not enough while A's own supervisor runs, since B or C tells it within a second that it has gone back. Meanwhile A's side gets no commit past its first read, so only leases and probes add to its log.

Three members with stores apart have only B. The second fault there is that B is out of reach for those thousands of entries, while A's supervisor stalls.

**A second reader found that this is no full proof.** Step 5 rests on time, since a supervisor notices only when it next reads. Step 4 fails for a snapshot from while a member was joining, which has fewer voters. And the last way below may be a fix.

| Way to mend it | Why not |
|---|---|
| Tell etcd to take no database | That is also how a member that lags catches up |
| Refuse it at the peer port | The proxy passes encrypted bytes. [That was tried](bugs/x7d-a-snapshot-with-memory.md) |
| Keep a hard link to the database that etcd replaces | Not built. It would have to be renewed before each mark that follows a sound replacement or a defragmentation, and a restore reads logs alone. This is the way to go on |

## Three machines (x7d)

[The proof](../docs/limits.md#a-cluster-of-our-own) holds. That of kn15 fell because a disk goes back only with a restart, which its member can see. A machine that is resumed sees nothing.

C could refuse to go on with A alone after it has been out of touch, if the others waited that long before they went on without it. That would cover a C that was cut off, or stopped by a signal.
It would not cover a suspended machine, whose clock stands still. It would also make answers rest on clocks, and stop the catalog whenever a stall meets a death. It was not built.

So `cluster init` warns of this layout. The only safe rule for it is to need all three, and then the loss of any one machine stops every night and every reader.

The same reader notes that this proof and the next are for three machines in all. Only stores are witnesses, so the weakness also holds beside any number of workers, which could be witnesses too. That was not built.

## Two of three machines after a power cut (kn16)

The proof holds here too, although both have restarted and know it. If any two may go on after a cut, A and B do, and confirm a commit. A's disk is then rolled back, and A and C start with the bytes that the cut left.
No clock helps, since a cut may last for any time. Letting only the pairs with one chosen member go on fails when that one is rolled back.

## Two against two (K25)

A's side and the two that have the commit each lack a quorum. Going on means dropping the data of two members of four, which is what `cluster restore` does, in a new epoch, after it has asked every witness.
Members that did so by themselves would need to agree on who restores, with no catalog to agree in. So it stays a command.
