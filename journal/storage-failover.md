# Telling a paused storage node from a busy one

A paused node and an overloaded one both say nothing. A short timeout turns a busy cluster into errors, and a
long one makes every call wait for a paused node. We use two clocks. [A later entry](many-small-machines.md) changes when the first runs, and the penalty.

- After 2 s without progress a request is *late*. The client asks the next node too, and leaves the first
  request running. Whichever answers first counts. A trickle is not progress.
- Only after 15 s of utter silence (60 s for a put or a scrub) does the request fail.

A late or failed node is *silent* until it answers a probe in the background. Reads and writes try it last, and
audits leave it out, unless a blob would otherwise be declared lost: that verdict can discard a saved
partition, so it waits. A node with a slow or full disk answers probes at once, so it also serves a penalty
that doubles from 1 s to 32 s. The first draft had one notion of suspect for both. A merely busy node would
then have been left out of audits for its whole penalty, and repair would have copied all that it held.

A put waits five times as long before it calls its first copy late, and gives the second copy 2 s plus twice
what the first took. When every disk is slow, a third copy would only slow them more.

With one of three nodes paused, on loopback:

| | First | Next |
|---|---|---|
| Read 500 blobs | 2.11 s | 0.005 s |
| Put 20 small blobs | 2.28 s | 0.044 s |

Auditing 20,000 references took 0.5 s. Repairing the paused node's share of 500 small blobs took 0.3 s.

## Where copies go

A reference names no node, so repair never rewrites a receipt. Everyone derives a blob's order of nodes from a
hash ring with 256 points a node. Rendezvous hashing balances better, but costs nodes x blobs hashes, 12
million for one of production's shuffle reads. A reader tries the first four nodes one by one, and then all the
others at once. `delete` tells only those four, so a copy that strayed further waits for the sweep.

## Limits

- Repair passes through the caller, four whole blobs at a time. That keeps nodes ignorant of each other, but
  one machine's network bounds how fast a large disk is replaced.
- A late put that finishes after all leaves a third copy until the next scrub.
