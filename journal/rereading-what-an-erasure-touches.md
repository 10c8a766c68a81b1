# Rereading what an erasure touches

## The problem

The night after an `erase` read all its input, and our user erases someone every day. It should cost at most 1.3 of a usual night, with the bits of `--reread`, and leave no erased id or arc in the cache.

## The options

| Option | Why not, or what it gives |
|---|---|
| Drop the erased nodes' arcs from the cache, and read nothing | The arcs are easy. But each split also leaves facts that decide bits or verdicts: its milestones, its samples by day, the sum of its rows' hashes and its first times. A sample's limit cannot be doubled again, a milestone stands for rows that are not kept, and the sum needs weights that the arcs have only rounded. Facts that still counted the erased rows would keep their hashes |
| A filter of each split's ids, which the driver asks | No step is needed. But it is about 1.5 bytes a row, to be copied on every night |
| `erase` looks the ids up, while it has them | The night may continue another run than was current then |
| **Three steps find the splits, and those are read again** | Chosen. Such a split is like one whose file was rewritten, which the cache has always coped with |

`find_erased` tests each shard's kept keys, `trace_erased` reads the origins of just those nodes' own arcs, and `drop_stale` plans the night again with those splits among the new ones.
The number of splits to read decides the plan, so this has to be a replan. It is one that keeps the run's work, so the run does not count as started again. The spec gains a bit for each split.

## What it costs

These are single runs in one process on a loaded machine, where equal nights differed by an eighth. The lake had 3 M rows, and was cut into 1,092 splits, about as many as one of 1.3 B rows has. So small a split costs several times as much for each row as a real one.

| The third night, after erasing | Splits read | CPU seconds |
|---|---|---|
| Nobody, twice | 39 | 11.6, 13.0 |
| One shopper, twice | 41, 40 | 13.1, 12.4 |
| Three | 50 | 14.2 |
| Ten | 179 | 21.0 |
| Anyone, before this change | 1,092 | Not timed. The fresh night took 63, with the compiler |

On a fleet the search adds three barriers. It was not timed there.

## What still stands in the way

- **The aim is met for a few people a day, and not for dozens.** Each erased row costs its split, so r rows among s splits leave about exp(-r/s) of the cache. At 1.6 rows a split the night reads everything, as it did. Only the first option would mend that, and it needs facts that can be subtracted.
- The first erasure in a graph without times still costs the whole cache, whose splits were not sampled.
- Once anything is erased, local files are copied on every night, as before.
