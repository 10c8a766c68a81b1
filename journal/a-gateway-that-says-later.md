# A gateway that says "later"

[Six hundred real nodes](six-hundred-nodes.md) have their own entry.

## The problem

600 sound nodes never formed a cluster on 200 real machines ([jv1](bugs/jv1-a-large-fleet-never-formed.md)). A gateway could answer 4,000 polls a second, but only about 200 new connections, and every timeout made a new one.

## What an outside test had tried

With stand-ins on one machine, where the four gateways share one core. So a stand-in counts for four nodes.

| Change | 150 stand-ins | 300 |
|---|---|---|
| None | Never | |
| Refuse or queue the crowd's reads | Never: the handshake comes first | |
| Workers believe a hint | Never, and they reached the scheduler before the leader did | |
| Drop callers that have gone | 52 s | Never |
| An eighth port for the members | 50 s | Never |
| Patient clients | 48 s, three elections | 58 s, two |
| All that helped | 36 s | 54 s, and 450 never |

## What we chose

[docs/catalog.md](../docs/catalog.md#crowds) has the rules.

- **A badge in the hello, and no port.** An eighth port needs new firewalls, and collides where nodes share a host. The hello's list of protocols is in the clear, and servers of 0.6 ignore it. The caller's address would not do, since nodes may share one.
- **"Later", and not patience.** A patient client cannot tell a busy gateway from a dead one, so every failover would slow. An answer within a second tells them apart. A gateway whose own work is stuck says "no leader", so that an outage is not taken for a crowd.
- **One event loop.** With a thread for each connection, the members' calls would wait for the GIL behind thousands. A new caller needs a turn in the same line as those inside, so the longer that is, the fewer are let in.
- **Leases' proofs in a header.** A gateway of 0.6 refuses a field that it does not know.

## What failed on the way

- The first loop used asyncio's own loop and h11, and a read cost 1.3 ms of CPU. With uvloop and a parser of a dozen lines it cost 0.7, on the same busy machine. Side by side with 0.6, a quorum read then cost the gateways 15.8 ms for 14.5, and a commit 77 for 82.
- With the gateways cured, the scheduler was next. The leader's client timed out behind 150 joins. When it was connected beforehand, its probe still waited behind them, and standbys relieved one leader after another. A join costs the scheduler about 20 ms on the busy machine, of which two handshakes take half.
- Hints that were retried at all four members for ten seconds starved the stand-ins' own cores. Each member is now asked once.
- Ready in 60 s is not shown for the larger scenes below, and 600 whole stand-ins could not be run: they need more than the six cores that were free.

## Figures

One run each, on a machine whose other load made everything two to three times as slow. The changes were not measured one by one.

| Scene | Stands for | Formed after | Elections | Connections for each node | After the leader's death |
|---|---|---|---|---|---|
| 150 stand-ins | 600 | 93 s | 1 | 17 | One election |
| 300 | 1,200 | 74 s | 1 | 23 | 40 s, one election, and 0.6 connections for each node |
| 600 with no supervisor and no Dask | 2,400 | 100 s | 1 | 29, with the refused ones | It was paused. All knew the next within 12 s, with one election and 0.9 connections each |

1,200 readers, which stand for 4,800, were let go from a barrier. All got their holds, the last after 95 s, and the leader kept its term. Each cost the gateways 85 ms.

## What stands in the way

- Dask's scheduler takes the joins in one thread, so a failover's time grows with the fleet.
- New stores list their disks through several gateways, which race for the head of the chain. On a starved catalog that gave as few as three listings a second.
