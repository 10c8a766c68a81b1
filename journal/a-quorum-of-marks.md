# A catalog that outlasts a machine which goes back in time

**The problem.** Two majorities of three may share one member. If that one is resumed from a snapshot with its memory while another is down, a confirmed commit is lost:
[x7d](bugs/x7d-a-snapshot-with-memory.md) showed it, and proved that three machines cannot prevent it. Two stalls had the same root. Every restart replaced the member, so that no old disk could vote,
and a power cut during that left two voters. And after a power cut two machines of three could not tell their disks from snapshots.

**The choice** is four members, a quorum of three, a chain of commits and marks. [docs/catalog.md](../docs/catalog.md) has the rules.

## The options

| Option | What became of it |
|---|---|
| A fourth member, and nothing else | Safe against an old disk. But a resumed leader reuses its term, and Raft compares only terms. Real etcd then split two against two, and a model gave a stale answer once the leader sent its database |
| Four members, three alike, a chain and local marks | Safe in the model. But an old disk votes, which we promise that it never does |
| **The same, and witnesses hear each mark before it is shown** | Chosen. It is the old heartbeat with the head in place of a count, so three members use the same protocol |
| Archive each commit on four witnesses, and restore automatically | It is Paxos, written by us, beside etcd. Not built |

## The model

`tests/cluster/catalog_model.py` uses the product's own `Panel` and `Mark`. It abstracts etcd to something that may do more than Raft does, which keeps it small enough to include replacement and restore.
It has two commits, and only one member goes back, once. It does not have leases, the gateway's retries or the start of a new epoch.

| Layout | Goes back with | States | Result |
|---|---|---|---|
| Four | Disk; memory | 31,901; 88,139 | Safe |
| Four, and another's disk is replaced | Disk; memory | 92,393; 132,149 | Safe, the second if a mark is repeated in time |
| Five, quorum four, one commit | Memory | 13,921 | Safe |
| Three machines | Disk | 164,823 | Safe |
| Three machines | Memory | | A stale answer, as proved |
| Three members, and one or three stores apart | Disk | 11,407; 42,291 | Safe |
| The same | Memory | 18,708; 72,640 | No stale answer. The last copy can be overwritten, unless a member that no witness hears stops in time |

What it changed:

- **Five members need a quorum of four.** With three they are no better than three members. So five now outlast one loss, and it takes six for two.
- **A replacement must first confirm a new commit.** A lost disk is also a lost witness. Without the commit, another member's old disk later found nobody who remembered it.
- **A restore must count members.** After a split, two heads have one number, and the highest mark alone may name the wrong one. If as many have marked each, the restore refuses: the model's verdict at first depended on the order of a set.
- **A resumed member and a lost disk together can lose a commit,** if the resumed side overwrites the third copy first. etcd sends a database only to a member that is thousands of entries behind,
  and each majority has a witness that knows. So the repeated mark is a rule, as is stopping when too few hear it. That is the one place where time matters.
- **Three machines need the listeners and the former listeners,** of all the old guards, and nothing else to be safe from one old disk.

## Decisions in the code

- **The gateway commits, and not the client.** All commits compete for one key. A distant client would lose every race to the coordinator, as [in a bucket](bugs/g4-a-distant-writer-never-wins.md).
- **Every commit without a lease is chained.** The old list of lasting prefixes left out deletions, notes and whatever was added later. That makes the other commits dearer.
- **A blind write of the head** would need no race. But two members whose histories had parted would then show the same head again after the next commit.
- **A restart only restarts etcd.** An old disk is found by its mark, and one that has only lost an acknowledgement makes etcd panic, after which it is replaced. So a restart no longer leaves two voters, and the code that took a lost voter's identity back is gone.
  If two disks of three are lost at once, it now takes `cluster restore`.
- **Three members with stores apart ask their witnesses for every answer.** Existing clusters are like that, and it keeps a resumed member from answering. A check in the door had failed, since it tried to protect Raft. This protects only the answer.

## Wrong guesses

- A read was first one transaction, of the range and the head. A full etcd refuses every transaction, so a full catalog could not be read. It is two calls now.
- A member first told its witnesses as soon as it started. A disk from a later, abandoned history then left marks that its replacement could not follow. It now tells them once etcd has a quorum, and a replacement commits until it is past them.
- Workers at first polled for the leader through a quorum. A read costs each of three gateways 4 ms of CPU here, and a fleet polls 200 times a second, which would have kept their interpreters busy. Each worker now polls one member, drawn at random, and asks a quorum only when that tells of a change.
- A gateway at first built on its own last commit if that was under half a second old, and so saved a read: 76 ms in place of 103 on a busy machine. But a commit could then be applied just after the witnesses had gone, and nothing could be read until they were back. It was taken out.
- A commit compared only the head's revision. A member on a rival chain can have another head at the same revision, and so would have got the others' head back without their data. The model had assumed that it cannot. The value is compared too.
- A witness took marks of any epoch. A member resumed from before a restore, and one that had slept through it, were then a quorum of the earlier epoch. The model has no second epoch, and a reader of the code found both of these.
- The head had no checksum. A bit that flipped in its number would have been marked for good.

## Cost

Medians in milliseconds, from `python -m benchmarks catalog` or a script with the same calls, on one shared machine of about 20 cores. It was never idle, so compare only rows of one load.

| Load average | Version | Stores | Lasting commit | Other commit | Leased commit | Read | Renewal |
|---|---|---|---|---|---|---|---|
| About 30 | Before, three members | 3 | 62 | 5 | 4 | 6 | 5 |
| About 30 | After, four members | 3 | 72 | 93 | 82 | 14 | 13 |
| About 150 | Before | 3 | 149 | 11 | 8 | 15 | 20 |
| About 150 | After | 3 | 199 | 233 | 179 | 82 | 52 |
| About 150 | After | 16 | 171 | 206 | 218 | 67 | 47 |

So every commit now costs what a lasting one did, or somewhat more, and neither it nor a read grows with the stores. The second row is from when a read was one transaction.
A read takes 4 ms of CPU in each gateway, and a commit 20 to 30, most of it probably in Python's HTTP clients. A night of 500,000 edges made 29 and 37 commits, so nothing more was done about it.

## A second reader

Someone who wrote none of this read the code against the model, and then ran faults drawn at random on real processes, while two clients counted up one key and a third compared each scan with all that had been confirmed or read. Reading found every bug, and the random faults none.

| Found | Seen on real processes | Mended by |
|---|---|---|
| One gateway makes a whole commit. So a copy of the cluster that still named one member of the original wrote to the original | The original lost its runs, and gained the copy's | A client names its members, and a gateway refuses it unless most are its own. Asking a quorum for the epoch first would not depend on names, but costs each client a read, and a failed commit after each restore |
| A clone of a machine has the original's `cluster.toml`, so its disk is not "from another host" | The two removed each other's identity every few seconds | A member starts only if its own address leads to its own process |
| The model lets no empty member vouch, but the code went on whenever all members answered | Three members gave a stale answer after a power cut, with one snapshot, one volume missing, and the stores yet to boot | After a power cut the stores must vouch. Applied at all times, that stopped a running member from going on beside an empty one while the stores were off, which a test requires. The model also shows that three members cannot outlast a lost disk with a rollback at all, so the rest is a limit |
| A hold does not advance the head, so nothing followed it in the log, and a lagging folder ranked as high | A restore dropped the last hold | An entry follows each commit under a lease, and the revision breaks a tie |

The same reading found the two last wrong guesses on heads and epochs above, and the holes in the stores' fence in journal/epochs.md.

A client whose `cluster.toml` still listed three of four members believed two that answered alike, so it could be answered stale.
It now tells each gateway how many it needs alike, and a gateway refuses a number below its own quorum. One passes, since that is a worker's poll for a hint.
Counting the members that a client names would not do: a member that is being replaced names only the other three, and needs them all.
