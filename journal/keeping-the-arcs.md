# Keeping the arcs

## The problem

About 97% of a lake's rows are last night's, and they were all routed again. To keep them, a partition must end with exactly what a reread would give it. But nearly all that training sees is relative to tonight:
node numbers, degrees, tempered weights, the reserved pairs, and hubs' samples.

## The choices

Each holder keeps raw arcs, and derives the rest every night. We weighed the alternatives on paper, and built none of them.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Numbers | Tonight's, as ever. Arcs name rows of a table of nodes, which the shards translate. | Stable numbers | A holder must hear its neighbours' grades and owners anyway. Stable numbers would have to be published, or decide no bit, and landmarks and samples rely on ranks. |
| Deletions | Each arc has the tag of its split, and dropped tags are filtered out. | Negative rows | No split's edges are kept or routed twice, and no deletion can fail to find its row. |
| Hubs | All their arcs are kept. A giant's are spread over all holders, by the head's shard and the time. | A sample with a reserve | A reserve runs out when a hub shrinks, which would cost a reread. A hash of the row would also keep all of its repeats or none. |
| Moves | Raw arcs follow their node a night late, by `forward`. | With the trainable arcs | They are written once a night. The same step serves giants that come and go, a fresh cut, and another number of partitions. |
| Storage | Rewritten by each run | A base with deltas | Any dropped file may be an erasure, whose bytes must go that night, and a sliding window drops files every night. |

Two cases would still swamp a holder. Equal rows between two giants all hash alike, so a split counts them and sends one. And hubs gather in a few partitions, which train
only samples of them, so a node with over 2,048 edges is held by a partition that its shard chooses, and sends its sample every night.

A giant's sample is drawn slice by slice, and each slice counts by its rows and not by their weight. So one literal weight that outweighs a whole giant would dominate only its slice.

## What it costs

Nanoseconds of CPU for each row of the lake of 10 M, with 3% of it new, on a busy machine.

| `call_roll` | `route` | `forward` | `collect` | `revise` | `assign`, `note_owners` | `pack` | All |
|---|---|---|---|---|---|---|---|
| 6 | 10 | 34 | 211 | 115 | 20 | 84 | 480 |

By arithmetic, three readings and one writing of the arcs, with four passes over the trainable ones, need about 100. No function has over a tenth of the whole.
A fresh night pays for the keeping: on 20 M rows without times, the steps up to `pack` went from 1.21 to 1.40 µs a row.

The kept arcs and their nodes take 14.6 bytes a row, and their second copy is sent every night.

With the other stages' changes, at bb42f9aa, the second continued night of `chain --edges 10e6` missed two of its three targets. Each figure is one run, on a busy machine.

| | CPU µs a row | Bytes a row | Barriers |
|---|---|---|---|
| 6f955a3 | 5.5 | 353 | 50 |
| Now | 3.5 | 170 | 20 |
| Target | 2.2 | 100 | 20 |

Of those bytes, the index has 55, the cut and the packing 15, training 56, and publishing 44. So small a lake has few splits, and parses far more than 3% again.

## What we tried

- **Sorting equal pairs in a second pass** cost 63 ns a row (5515872e). The spare bits of the sort key now settle nearly all ties, and NumPy's SIMD sort of those keys takes 10.
- **Sorting dropped arcs to the end**, to save one copy of each column, measured the same: 207 against 211.
- **Unaligned loads and joined writes in the bit packing** were a quarter faster by themselves, which is about 1% of a night. They were left out.
- **Deriving the trainable arcs again in `pack`** would let its output have one copy. By arithmetic that saves 6.5 bytes a row for 80 ns, and it was not built.

## All the changes together, at 300 M rows

`synth --lake --edges 300e6` on an AMD EPYC of 32 cores, alternating three runs of each commit. The first pair ran on a busier host.

| Wall seconds | 6f955a3 | 9f1850b9 | Ratio of the medians: wall; CPU |
|---|---|---|---|
| A fresh night | 224, 219, 219 | 171, 161, 183 | 0.78; 0.70 |
| The next night | 212, 202, 164 | 132, 111, 114 | 0.56; 0.62 |
| An hour's refresh, over that old night | | 65, 59, 55 | 0.29; 0.29 |
| An export | 45, 46, 37 | 52, 49, 44 | 1.08; 0.99 |

The next night's own recall was .191 and .199. The home took 19 GB and 31. Every target was missed.

## The first night after a fresh one, and memory

The night above is the first after a fresh one. It alone finds the cache by shard, and moves every arc. On 20 M rows `forward` and `collect` then took 506 ns and 54 bytes a row, and 300 and 21 on the night after.
On real machines with 1.28 B rows that first night's index cost as much as a fresh one's, and `collect` took 2.9 GB where a task may have 2.

| Peak bytes of the heap for each of a task's 2.5 M rows | `survey_kept` | `forward` | `collect` |
|---|---|---|---|
| Before | 227 | 177 | 302 |
| At afa93e4a | 42 | 130 | 133 |

The survey now unpacks 131,072 arcs at a time, and the other two drop each column as they use it. We hoped that blocks which fit the processor's cache would be faster too. They were not: 159 and 165 ns before, 169 and 189 after, with a filter of 1 MB that each block evicted, and which is now an eighth of that.
A fresh night could move the arcs itself, but would pay a tenth more even if no night followed. It could leave no cache, but then the first night took 3.8 µs a row and not 3.1.

What else a continued night gained, by the profile of single runs, in ns a row:

| Change | Before | After |
|---|---|---|
| `forward` unpacks only the arcs of nodes that have moved | 56 | 32 |
| An age is looked up by a float's upper bits, with no search | 16 | 4 |
| `set_aside` visits the tails in order of owner, so nothing is scattered afterwards (with the ages) | 226 | 167 |
| Imprints and signatures are merged with SIMD | 55 | 41 |

Stashing the trainable arcs would save 6 of a night's 150 to 195 bytes a row, and reading the directory's blobs whole 7 ns. Neither was built.

## At 300 M rows again

The same lake, alternating on a noisy host. Time ran out, so e68e9f4f has only two runs, and one of its last two rows.

| Wall seconds | 6f955a3 | e68e9f4f | Ratio of the medians: wall; CPU |
|---|---|---|---|
| A fresh night | 190, 230, 193 | 178, 207 | 1.00; 0.78 |
| The next night | 160, 249, 221 | 132, 93 | 0.51; 0.47 |
| The night after, over that old night | | 110 | 0.50; 0.44 |
| An hour's refresh, likewise | | 68 | 0.31; 0.11 |

The fresh night is worse than at 9f1850b9, and kept only 18 to 20 cores busy. The next night's own recall is .195, and was .199 there.
The [larger tasks](larger-tasks.md) came in between, and may be the cause of both. That was not tested.
