# Probes that kept stores silent

**The problem.** On 250 machines of two cores, a continued night of 10 B rows broke down with no fault at all. In `pack` and `read_last_night`, a few busy stores were late. Within a minute about 30 gave no answer,
some 650 tasks had failed, and the driver took a part of the cache for lost. So the night read all its input again. The fresh night had shown the same in small, with five failed tasks.

**How we knew.** We looked at two of those stores. The host of one was taking 60% of its cores, which explains why it was late at first. The other had its cores, and its store used most of one for a minute while it sent next to nothing.
It had accepted 20,600 connections and made 7,700, and its kernel had turned 16,700 away.

**The cause, as we read it.** A process that finds a store late marks it silent, and pings it until it answers. Each ping makes a new connection, with a TLS handshake, and is given up after 2 s.
Every task reads from every store, so all 750 processes mark the same store, and each then pings it every 0.25 to 2.25 s. That is at least 330 handshakes a second, which is about what such a store can do.
So no ping is answered in time, and the store stays silent. Its readers turn to the other copies, whose stores become late in turn. We did not count the handshakes by their origin.

**Our wrong guess** was that the hosts were to blame, since the first store that we looked at was so starved.

| Option | Why or why not |
|---|---|
| Back off after each miss | The first rounds are the storm, and a small cluster would notice a return later |
| Keep the probe's connection | A ping that is given up closes it |
| One prober for each machine | It saves a factor of three here, and still grows with the fleet |
| **Probe less often, in proportion to the stores, at random moments** | A store gets about as many probes in any fleet. Up to eight stores nothing changes |

On 250 stores a process now waits 4 to 12 s. A late store is avoided for 15 s in any case, and is still asked when no other has the blob. A dead link's relay is found that much later.

A diagnostic search was reading from every store when the storm began, and may have helped to start it.
