# One gather a night

**The problem.** On 200 machines of one core, `train` and the three rounds of a continued night took 58 s of 176. The aim was half of that. **It is missed:** what was changed here should gain 4 to 6 s, by arithmetic.

## Where those seconds went

These are the means of 512 tasks, in a calm third night of fc58339e on such machines. Its kernels were built for AVX2, so computing took about twice as long as in [the fleet's table](the-fleets-table.md).

| Seconds a task | In all | Its own CPU time | Reading | Putting | Written, bytes a row |
|---|---|---|---|---|---|
| `train` | 0.8 | 0.3 | 0.1 | 0.4 | 3.5 |
| `stitch-1` | 2.1 | 0.6 | 1.3 | 0.1 | 3.5 |
| `stitch-2` | 1.2 | 0.5 | 0.5 | 0.1 | 4.6 |
| `last_stitch` | 8.6 | 3.8 | 1.8 | 2.1 | 49 |

Three fifths of what `last_stitch` wrote was the halo for the next night: about 77 MB, or 1.1 M rows for a partition of 135,000 nodes. It was synced, although nobody misses it. Last night's had left the page cache, and came from the disk.
A halo is 8 rows a node there, and 3 to 4.5 on the lakes that one machine can hold. So a profile of those understates whatever passes over the halo.

## The choice

Each round used to gather the rows that it lacked, and only the last looked into last night's halo. To ask every store costs a task about as much for a few rows as for all.
Now the first round makes the whole halo, from last night's and one gather, and leaves it as a spare. The later rounds take rows from that, and gather them as before if it is gone. The last leaves only the rows that the early rounds saw or were sent.

The rounds still set only the rows that they ask for, since `scatter_stranded` samples those that are set. So no bit has changed on a night on which every partition passes at its first attempt.
A partition that is retrained saves other rows for its steady nodes too. It used to send those after the first round, which would now be too late. So `train` compares those rows, and its facts name the blob in which they are as before. Nobody recalls the rows of any other.
At first we only asked whether it had needed a second attempt. A second reader found that narrower than the old guard, which had compared the rows whatever the cause.

| Each by itself | Before | After |
|---|---|---|
| Gathers in the stitch, on a lake of 8 M rows in 32 partitions | 2, or up to 5 if nodes forget | 1 |
| ... their bytes a row | 4.7 | 3.7 |
| ... bytes a row written to the task's own disk | 32 | 36 |
| A spare is not synced | 77 MB a partition | None. Not timed |
| `find` hashes only the known words, in slots of four bytes, and has no branch for a word that is in its first slot. `renumber` is built on it: 2 M targets among 1.3 M rows | 51 ms | 31 ms |
| ... a halo among last night's | 48 ms | 20 ms |
| ... the sources of 2 M edges among the members | 18 ms | 10 ms |
| ... 35,000 among 1.3 M, as in `pack` | 38 ms | 10 ms |
| `poses` prefetches each head's factor, and twice as far ahead: 4.5 M arcs | 50 to 60 ms | 19 to 25 ms |

The times are the least of five or seven, with random arrays of the fleet's sizes, on a machine whose load was three times its cores.

**The costs.** A partition keeps a quarter more from night to night, and holds two nights' halos from the first round on, and not only in the last.
A disk that has no room for the spare now gathers the whole halo twice. So does a partition that loses its spare in a crash, unless it does the first round again.

## What was not done

**One round fewer halves what a night finds of takeovers.** This is `benchmarks changes` on Gowalla's validation split, with 16 partitions and the seeds 10, 11 and 12.

| | Three rounds | The first two in one task, with no exchange between | Two rounds |
|---|---|---|---|
| Takeovers | .514, .600, .542 | .229, .292, .257 | .225, .296, .238 |
| A new market | .083, .094, .097 | .062, .066, .071 | .064, .068, .066 |
| Growing accounts | .122, .119, .119 | .120, .118, .120 | .120, .123, .121 |

So it is the exchange that counts, and not the epochs. That round costs the fleet 8 to 11 s, and stays. The trials set `LEAST_COSINE_OF_AN_EARLY_ROW` to -1, and `CONTINUED_STITCHES` to 2 with that cosine at 0.97.

The rest is arithmetic.

| Option | It would gain | Why not |
|---|---|---|
| Save only the rows that `train` has changed | 3 bytes a row | The others must still be there to gather, as scratch, which takes another step |
| Leave `shown` out of the memory, where it mostly repeats the saved partition | 6 bytes a row | It changes what is published |
| One copy of the finished vectors | 7.6 bytes a row | Others gather them, and would wait for the last round to be done again |
| Stash the memory, and put it in a step that fills idle slots | 2 to 3 s | A crash before that step would repeat all the rounds of its partitions, one after another |
| Columns of bytes as views of what was read | 5 ms for a halo, measured | Too little |
| A compact table for `poses` | Nothing, measured | Making it costs what it saves |

## What stands in the way

- **Bytes.** These steps send about 45 a row. Of those, 23 are the memory's further copies, 7.6 the finished vectors' and 7.2 the saved partitions'. Each is a promise or a format.
- **Barriers.** There are four, one for each exchange, and each round's slowest machine has three partitions.
- **CPU time.** The profile of a whole night is flat: no line has over 3%, but for the creation of files. That took 0.35 ms each on an ext4 from which many had just been deleted, and is about 2%.
- **Rewired nodes now wake sooner,** at a strain of 0.03, for the sake of growing accounts. That makes the last round a quarter dearer than at 0.075: 137, 146 and 150 ms against 117, 116 and 118, in turns, on 4 M rows in 8 partitions.
  It is about as much as the stitch has risen since f82213be on one machine, from 100 CPU seconds to 114 at 88 M rows. A folder as the home keeps no halo, so the one gather has no part in that.
