# Zones

**The problem.** Placement knew only names. On 600 stores, the loss of one rack's disks destroyed some published blob 92 to 100 times in 100. Tonight's run ID could then never finish, and a first night stood still for 15 minutes.

## Where the second copy goes

The figures are for 600 stores and 12,000 blobs, so an even share is 40 copies.

| Stores in each zone | Blobs lost with the first zone, before | Copies on a store, if the second goes to the next store by hash in another zone | ... round the circle |
|---|---|---|---|
| 15 of 40 | 46 | 36 to 45 | 40 |
| 200, 200, 200 | 1,273 | 32 to 55 | 40 |
| 280, 200, 120 | 2,572 | 28 to 57, and a third more in the smallest zone than in the largest | 40 |
| 400, 120, 80 | 5,299 | 22 to 82 | 27 to 60, where 60 is the least possible |

The stores stand in a circle, zone by zone, and the second copy is a step further on that is at least as long as the largest zone, either way round. Every store takes the same step in one lap, so the load is exact.
With no zones the largest has one store, and this is the old formula: a test pins the order of 0.4, so nothing moves. The first copy never depends on the zones. Finding a blob's holders takes 14 µs, where it took 13.

## Counting, in place of a mover

A separate job could have looked for copies that share a zone. Instead such copies count as one. Repair, `verify`, the count before a partition is saved and the warnings of `cluster status` then needed nothing new.
Only trimming did: the copy that is left over may lie anywhere, so it now asks every store.

A copy is discounted only if a store of another zone answers that it lacks the blob. Otherwise a cluster of two zones, or three copies in three zones, would stop for as long as one zone is down.
With three zones or more a precious blob is never acknowledged in fewer than two. Scratch always is, since it can be made again.

## The catalog

Its quorum is larger than a majority, so the usual advice for etcd is wrong here. Five members need four, and cannot lose a zone that has two. In three zones only three or six members will do.
Three also need most of their witnesses, so those are now taken from the zones in turn. Six keep all that four promise, and are the default. The warning is not a table of layouts: it asks the members' own rule whether it would hold without each zone.
A weak layout is warned of and not refused, since zones that are added to a cluster of four members still protect its blobs.

## Under faults

`python -m tests.faults record OUT --zones 3 --seed 1` ran 23 runs and 7,683 lookups through nine faults of whole zones, two of them lost with their disks until a run had got through, and eleven others. It broke no rule.

Then, of 15 machines that were each a store and a worker, one zone was paused in mid-night, three times. Each night had the calm digest, no lookup took half a second, and the pause cost 6 to 40 s on a busy machine. The logs showed three things that were sized for one lost machine:

- Tasks were told to avoid at most 20 stores, and none that went before their leader came. Every task's process then waited 2 s for each other one. They are now told of all that the leader cannot reach. Late requests fell from 171 to 126.
- A worker that repaired waited 15 s for the silent stores whenever a blob had been freed meanwhile, and held its slot. Only the driver now waits, and only for blobs that are still wanted.
- The workers had 60 s for a repair, and the driver did the rest. By arithmetic, a third of a fleet that holds 8 TB would have left it 2 TB, or five hours. Repairs now go in rounds of 64 GiB, precious blobs first.

None of this has run on real machines.

## Sure losses

An empty disk and a late volume look the same, so a *sure* loss takes an operator's write-off. That stays so for the previous run, since doing without it changes the vectors.
But tonight's partitions come out with the same bytes, so a wrong guess costs only work. They are trained again as soon as every store has a disk and none has them.

A run that has saved partitions, and needs lost blobs of the previous run, still fails once. Someone may have a backup, and starting again throws the partitions away. A repeated command starts again, so a job system gets there unaided.

## Stalls

- **A leader that was cut off from the stores** was relieved only once its heartbeat stopped. In three cuts on three machines that took 14, 61 and 18 s, since small steps need no store of the leader. It can finish no run, so it now goes after 10 s whatever its tasks do.
  In five more cuts it went after 11 to 16 s. A new run got through after 31 to 110 s, the last behind two queued nights at a load of 130.
- **A Ray node that was paused as a run ended** kept its scratch. The first try let the store clear up after its parent's end, and failed: Ray kills an actor's children. A grandchild now does it, if the home has no driver's directions.
- **Readers that cannot hold, and the room of a run that failed late,** went to docs/limits.md. The latter could be freed if no manifest was written. That needs new spaces and receipts for each resumption, to be safe from a late sweep, and gains only what `cancel` does.
