# Keeping the links and the cores busy

**Problem.** Production's links have 1 Gbit/s. The aim was 0.65 of commit 06aeb96's time on such links, and 0.8 on fast ones, at no cost in quality.
**Both are missed:** at 4 B edges we reached [0.80 and about 0.92](#at-4-b-edges).

We tried designs on a quarter of that: `synth --edges 1e9 --seed 31 --hub-share 0.03` in 256 partitions, on 15 machines of 4 cores, so that each task and each
machine had the same load. These are single runs on virtual machines, whose traffic goes through tunnels that use their cores.

## The trace

06aeb96 took 211 s with fast links, and 322 s with each machine held to 1 Gbit/s both ways. The sampler now counts the bytes that a machine sends.
The table gives them as the seconds for which they would fill such a link.

| Steps | Link, s | Tasks' CPU, s a core | Wall with fast links, s | ... at 1 Gbit/s |
|---|---|---|---|---|
| `parse` to `collect` | 36 | 16 | 49 | 64 |
| The votes and `assign` | 12 | 5 | 13 | 22 |
| `pack` to `train` | 18 | 19 | 30 | 41 |
| Four rounds of the stitch | 74 | 41 | 78 | 139 |
| Publishing and the search index | 21 | 7 | 20 | 36 |

A machine sends 20 GB, or 300 bytes for each edge of its share. A round of the stitch gathers eight rows for every node. Second copies of scratch are over a quarter of the bytes.

**Wrong guess:** that tasks fetch together and then compute together, so that the link idles half of the time. They do so only in a step's first wave.
After that a machine sends a steady 100 MB/s, of which a tenth is sent twice because the cap drops packets. The last fifth of a step is its tail.
So there is little wait to hide, and the time follows the bytes.

## More in flight

| Design | At 1 Gbit/s | With fast links | Kept? |
|---|---|---|---|
| Eight slots on four cores | The first two rounds took 34 and 41 s, against 32 and 33. Reads passed for late and were sent again, which [has been mended](many-small-machines.md) | | No |
| ... and one read at a time on a machine, by a file lock | Rounds of 29 to 31 s, against 32 to 34. The other steps gained nothing | | No |
| Six slots and that lock, with two-bit gathers | 269 s from the first task to the last, against about 290 | | No |
| Six slots alone | 230 and 236 s, against 244* | 171 and 172 s, against 182 | As advice |
| A task goes before the rest of the step that it reads (729609d) | From the first `pack` to the stitch: 30 s, against 35* | 26 s, against 27 | Yes |

\* Here only what a machine sends was capped. These runs were side by side on different machines, which differ by up to a tenth.

Six slots gain a twentieth, and need half as much memory again, which the page cache would lose. So the default stays at one for each core. The lock was a
throwaway patch. A few per cent do not pay for a queue in which one stuck read holds up a machine.

## Fewer bytes

- **The index no longer has the vectors sent back** (224d947). A partition divides its own nodes into cells, and still has their vectors. That saves 7 of the link's seconds.
- **A gathered row carries about 1.3 bytes besides its own**, and not 8: see [many small machines](many-small-machines.md).
- **[The better cut](a-better-cut.md)** at first gathered 16% more rows on this graph, which none of the small graphs had shown. It has been mended.

**Two bits a number in the first three rounds** (5f8465d and 6a9fc93, removed by b9420e7) took those rounds from 33 s to 24 at 1 Gbit/s. On gowalla-val it first seemed
free, once its levels kept a vector's length and not its cosines. More graphs said otherwise. Cells are means of three seeds.

| Rounds in two bits | gowalla-val | 14 copies of it | words, NDCG | market, `link` | yelp, `community` |
|---|---|---|---|---|---|
| None | .2004 | .1935 | .3274 | .7118 | .4713 |
| The first two | .2000 | .1920 | .3248 | .7115 | .4659 |
| The first three | .1992 | .1906 | .3232 | .7105 | .4661 |
| None, but a hub keeps 256 arcs and not 1,024 | .1998 | .1948 | .3088 | .7106 | .4706 |

A tenth of the time for up to 1.5% of a score is a trade that we had ruled out, and yelp fell under its floor on one seed. Turning the vectors by another rotation
in each round, so that the errors would not repeat, gained nothing. Three bits lost nothing on gowalla-val, but would save only 7 of the link's 160 s, by arithmetic.

**Not built.** One copy of scratch is against the design. Sending only what has changed since the last round needs each reader to keep that round's rows, and codes of
varying length. One gather for a whole machine saves 7% on 600 machines, by an earlier model.

## Fewer replies at once

On 60 machines a capped night took half as long again as on 15, with the same load on each, and its stitch sent a third more bytes than with fast links.
A task asked all 60 stores at once for a megabyte each. Four tasks did so on every machine, the queue before its link overflowed, and TCP sent the rest again.
On 15 machines that had cost only a tenth, which is how we overlooked it. We changed the limit between the rounds of one run, since the rounds are alike.

| A round of the stitch at 1 Gbit/s: wall s, and the link's | 64 requests at once | 10 | 4 | 2 |
|---|---|---|---|---|
| 15 machines, eight slots | 28.4, 18.2 | | 25.4, 16.3 | 24.7, 15.8 |
| 60 machines, four slots | 51.3, 28.4 | 31.2, 20.3 | About 33, in a round that overlaps another step | |

A flat limit of ten would be no code at all, but a read of 600 tiny sections would then take 60 round trips. That is arithmetic, and we did not time it.
So a read now keeps about 4 MB in flight, in 8 to 64 requests.

**What that broke.** With many silent stores a read asks all the others, and now did so eight at a time. A reviewer measured 941 s for a read from 15 silent stores, against 135 s before.
So the limit is lifted as soon as one of a read's requests is late or fails. The nights below were calm, and ran before that mend.

On 15 machines, eight slots with four requests each took 275 s, where four slots with 64 took 297 s. Both gave the same digest.

## At 4 B edges

`synth --edges 4e9 --hub-share 0.01` has a hub of 40 M edges. It ran in 1,024 partitions on 60 machines of 4 cores. **These are single runs, and not three a side.**

| Links | Seed | 06aeb96, s | Later, s | Ratio | Aim |
|---|---|---|---|---|---|
| 1 Gbit/s | 32 | 429.6 | 342.1, at 6be0ae0 | **0.80** | 0.65 |
| ... with the limits that were tried above | 32 | | 368.5 | | |
| ... with 64 requests at once, on other machines | 31 | | 602, of which 448 from the first task to the last, at dce91df | | |
| Fast | 31 | 277.9 | 255.7 at dce91df; 337 when the command had first to compile | **0.92** | 0.8 |

The run's own Recall@20 is .229 on seed 32. On seed 31 it rose from .212 to .226. The worst alignment errors were .18 and .14.
A last run with fast links was lost with the machine that ran the command, for a reason that we could not learn. Its tasks went on without that machine, and had reached the stitch after 115 s.

Of the 340 s at 1 Gbit/s, a link is full for 184 and the tasks compute for 86. Those two still add up rather than overlap, in part, and each of 18 large steps has a tail of
several seconds. The aim was 279 s. Eight slots might give 320. The rest would need fewer barriers, which here means training on staler vectors.

## 600 machines of one core: missed

4 B edges took **678 s** at 2e5864a, in one run. No fault was planned, but the test network supplied them: at each of our looks, one to eight machines had lost links to hundreds of others.

- **A plain all-to-all did not finish there**, so we could not subtract its cost from ours. A script of bare sockets, without TLS, was to connect every host to every other,
  meet at a barrier, and then exchange messages. It never passed the barrier. Of the ten hosts that reported, four had connected in 3 s, two in 20, and four had given up on some peers after 60.
- **A lost blob cost 220 s.** In the second vote, one blob of scratch could not be reached, and was taken for lost. Its inputs had been freed, so the run began again at `parse`.
  Scratch is recomputed at once by design, and never waited for. To keep that rule and save the time, the driver would have to call the work off when the blob turns up again.
- **The rest was waiting for stragglers.** Of a core's 664 s, tasks used 77, the store 42, and the tunnels, the kernel, the host and Dask's worker 190. It idled for 356.
  Two thirds of the 30,000 late requests named the same 20 stores, and every exchange waits for its slowest store.

The leader never changed, as it had four times in [the last such run](the-real-night.md). We did not go on to a run with planned crashes, and so have no digest to compare.
The next things to try are that, and telling all tasks to avoid a store that many of them find late. Each process now finds that out for itself, every 15 s.

## Crashes on small machines

We tried the crashes on 30 machines of one core instead, at b0411de, with the same load on each: 200 M edges with a hub of 30 M, in 64 partitions.
A fresh night took 128 s, so by that measure our 600 machines lost 550 s to their number and their network. These are single runs of the next night.

| Faults | Seconds | Digest |
|---|---|---|
| None | 122 | 0d447dfc |
| A power loss every 20 s, eight in all, each for 5 s | 150 | The same |
| Those go on, and the leader is cut off from all the others for 54 s | 169 | The same |

`verify` then found two sound copies of every blob of the first night and of both troubled ones. The leader had one core, which was 99% busy when we looked, so give it several.
The first night also warned that it would be held, and was not: its watcher had compared it with itself at the moment of publication. That has been mended.
