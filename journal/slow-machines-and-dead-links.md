# Slow machines and dead links

One machine of 60 with a link of 10 Mbit/s doubled the time of a run. Every task reads from every store, and a task process
[turns to the other copy](storage-failover.md) only after 2 s. It then forgives the store after a short penalty, because a slow store
still answers probes. So every process paid those 2 s again and again, and the slow machine kept getting tasks too.

## What we built

**The cluster avoids a slow machine.** A task's outcome names the stores that it waited for longest. The schedule adds those
seconds up, letting them fade within a few seconds. It avoids a machine when all of these hold:

- The others spend more slots on waiting for it than it has. Below that, the machine does more good than harm.
- Three workers have each waited 1.5 s for it. One worker's own link may be the slow one.
- It stands out from the rest. When every store is overloaded, avoiding one adds to the load on the others.

Its tasks then start elsewhere at once, it gets no more, and every request tells tasks to use its copies last. That lasts for a minute, and
doubles each time. It is only a preference, so a wrong verdict costs time and never data. A new run or a new leader finds out afresh.

**A put is late sooner.** A put allowed 10 s for its first copy. When that copy is on the task's own disk, the remote one now gets the 2 s of a second copy.

**A relay goes around a dead link.** A task that could reach neither copy of a blob failed after 15 s, and every task of an exchange
needs every blob. Now, when a store misses a request and then a probe, the process asks two other nodes to connect to it, and sends the
waiting requests through the first that can. Readers may not use a relay, because it goes on with a node's certificate.

We did not build a shorter timeout for all requests, which would duplicate reads whenever the cluster is merely busy.

## Measurements

`synth --edges 300e6 --seed 5 --hub-share 0.01` on 60 virtual machines of one core, each a store and a worker, with three more for the catalog and the
coordinators. Their traffic goes through tunnels. Before is commit 9a29b7d, and after is 0354830. These are single runs, and all have the same digest.
With no fault, the later commit took 60 s, or 64 s as the first run after a start. We did not time the earlier one without a fault.

| Fault | Before, s | After, s | After, against 60 s |
|---|---|---|---|
| One link of 10 Mbit/s | 126, a first run | 65 | 1.08 |
| ... from the middle of the run | | 70, a first run | 1.16 |
| One disk of 2 MiB/s and 50 operations a second | 78 | 66 | 1.09 |
| Eight dead links, between two machines and four others | 68 | 63 | 1.05 |

In the last row, one of the two machines was avoided, so that row does not show the relay at work. We later cut the four links between two pairs
of 16 machines of 4 cores, at 1.07 B edges and commit 845833e. Nobody was avoided, no task failed, and the run took 122 s, against 123 s. We did not
count the requests that were relayed.

## What went wrong

**Healthy machines were avoided.** At first a wait of 0.5 s made a worker a witness. On the 16 machines, that avoided a healthy machine
three times in three runs without a fault, and it happened once among the 60. Those of the 16 were busy, and the host was taking 13% to 20% of their
time. In two of the three cases no task had waited more than 1.8 s for all its stores together, whereas with each real fault at least four had waited 2.2 s.
So the threshold is now 1.5 s. **We have not repeated the runs on real machines with it**, and the third case, which came in a run's last seconds
with six slots on four cores, would probably happen again.

A link that dies in the middle of a reply is not relayed until the next request, so with no other copy in reach that attempt still fails after 15 s.
The coordinator uses no relay: it gives way to a standby that can reach the stores.

## Relays stay, in a simpler form

We meant to delete relays with our own engine. But the checker leaves each worker only one of three stores, and a saved partition needs two. With relays turned off
(`python -m tests.faults plant FOLDER no-relay`), no run got through in 245 s. With them, every promise was kept.

A relay is now an ordinary HTTP tunnel, and libcurl is its client. The task's TLS passes through unread, so the relay needs neither a client's certificate nor a list of nodes.
That is why the stores on someone else's workers can relay too.
