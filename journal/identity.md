# Whose store, whose catalog, whose disk

**The problem.** An outside test lost published runs in four ways that the checker did not try. Three catalog machines
booted without their volumes, founded a new catalog, and retention swept every blob. A second cluster that listed the
same stores did the same in 4 s. Two store names that led to one machine counted as two copies. And a catalog disk
from a volume snapshot kept its seal, voted with a member that lagged, and erased a published run. In each case a
part of the system took the absence of contrary evidence for proof.

The options below were weighed by reasoning. Only those marked as taken were built.

## What may be deleted

| Option | Verdict |
|---|---|
| Wait some days before sweeping an unknown space | Only delays the loss. |
| Stamp each store with its catalog's identity | **Taken.** It stops a blank or foreign catalog, but not a restored one, which has the same identity. |
| Also stamp the catalog's revision, and refuse a lower one | A restored catalog goes on counting, and soon passes the mark. |
| Sweep a space without a record only if the catalog has a note for it | **Taken.** It needs no comparison of states, so it also protects stores that have no stamp yet. |

A note is written before a snapshot is taken, and another when a run is erased. The first covers the snapshot's own
space alone, because a backup of the catalog may well be made while the night's snapshot is being taken. The price is
that unknown spaces stay until someone runs `adopt --delete-unknown`.

The identity is a random key in the catalog, made on first use, so an upgraded catalog needs no migration. It is not in
the credentials or in `cluster.toml`, since a copied home was one of the faults. A stamp has a checksum, and a corrupt
one counts as none. Otherwise a flipped bit would lock the rightful catalog out.

A store's name travels in each request and is checked by the store. A certificate for each name would prove no more,
because every node holds the CA's key.

## Founding

[The earlier design](etcd-membership.md) founded a catalog whenever all members were empty, and was proud of having no flag that
could be lost. That was the wrong way round: losing a flag costs one command, and founding by mistake cost every run.

A command alone would be the safest, but it adds a step to every first start. A token alone would come back with each
redeployment of the home. So `cluster init` writes a token, each member removes it once it has joined a catalog, and it is
believed only if most of the witnessing stores answer and no witness has seen a catalog. `cluster found` is for all other cases.

## A disk from a snapshot

Nothing on the disk can tell a snapshot from a power cut, so the evidence has to be elsewhere.

| Option | Verdict |
|---|---|
| Without a quorum, resume only if every member answers | A power cut that one machine does not survive would need a person. Kept as the fallback. |
| Stores keep the highest revision, written before each commit is acknowledged | Every commit would wait for the stores and fail with them, and we would have to read etcd's log format. |
| The same, written in the background | Misses whatever was committed just before the crash, which is the likeliest loss. |
| Each member counts a heartbeat a second on its disk, and tells witnesses | **Taken.** It misses only a snapshot that was *taken* just before the crash, and costs the commits nothing. |

The witnesses are the other members and the first three stores. A member writes its count before it tells anyone, so a
disk that is behind any witness is old, and loses its seal. While some member is silent, a disk resumes only with proof
of the opposite: a majority of the witnesses were listening at its last heartbeat, and enough answer now to include one of them.
Without that proof it waits and says so, and `cluster resume` overrides it.

## Readers and the quota

The gateway checked only how a hold's key began and ended. It now matches the whole key, and bounds the value, the
number of holds, the length of a lease and the rate of writes. The client also reads a key that is not UTF-8, since one
may be there from before. In a test with a quota of 8 MiB, writes of 1 MiB raised NOSPACE, and the members cleared it unaided.

## What remains

- The rules for resuming have since changed, and commits now wait for the witnesses: see [x7](bugs/x7-snapshot-of-a-stopped-machine.md).
- A snapshot that includes the machine's memory resumes a running etcd, which nothing checks.
- Two stores in different folders of one physical disk cannot be told from two machines. A local cluster relies on that.
- A store with no stamp goes to the first catalog that writes to it. If that is the wrong one, nothing is deleted,
  `cluster status` warns, and `adopt` puts it right.
