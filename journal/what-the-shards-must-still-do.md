# What the shards must still do

## The problem

A usual night brings 4% of a lake's rows, yet the shards' steps took 0.65 CPU µs and 34 bytes for each row of the window. The aim was 0.3 µs and 8 bytes, by work in proportion
to tonight's keys. A fresh night's index was to take half of its time. **Both aims are missed,** and the steps still pass over every kept arc and every node.

Unless they say otherwise, the figures are for a lake of 31 M rows with UUIDs, in 64 shards and partitions, with the steps run as `benchmarks chain` runs them. They are ns and bytes for each row of the window.
The machine, a Xeon, had a load of 40 to 80, and equal runs differed by a fifth.

## Why the survey is no difference

The plan was for each shard to keep its nodes' summaries, add the new splits' and subtract the dropped ones'. Degrees and checksums can be subtracted. The rest cannot:

| Part of a summary | Why not |
|---|---|
| The signature | It is four minima. A linear sketch would count a repeated edge by its square, and every rule for *changed* was tuned on sets |
| The eight lowest neighbours, for the imprints | They are minima too. A sum over all neighbours changes with any edge, and the check for replaced ids needs imprints that outlast a night |
| Reserved degrees and flags | The threshold moves with the graph's size |
| The time of the first edge | In a sliding window it is always the one that leaves |

`--reread` must give the same digest, so none of these may lag, or be estimated from what came and went. The other options were worked out, and not built:

| Option | What it would gain |
|---|---|
| Survey only the nodes that have lost a minimum | With about 20 minima and 4% of the arcs dropped, that is over half of the arcs |
| Keep a summary of the days that will stay for a week | About 45 ns, for 3 more bytes of state, and the threshold needs a way of its own |
| New, linear sketches | At most 70 ns, or 2% of the night. The old ones stay for the first night after an upgrade, and the imprints are lost |
| Gather the keys' hashes from a table, in place of `identify` | One step and about 2 bytes |

Leaving parts of the kernel out gave its cost for an arc: 12 ns for the 14 hashes that published runs fix, 10 for adding up, 4 for fetching the ends' hashes, and 3 for the rest.
So this design's floor is near 45 ns a row, and unpacking the arcs adds 20.

## Why the stamps are still rewritten

They cost 7 bytes a row for each copy. Handing one blob for each split on from run to run would end that. But a run would then no longer be whole by itself: damage to an old
run would fail the `verify` of every later one, and a loss after training would cost saved partitions. As part of the cache they could be lost, which would change bits.
Fewer bits would gain a tenth. What is safe is a put that names a blob which the store has already, and sends only the sections that differ. That was not built.

## Each change by itself

No change alters a bit. The kernels were timed alone, on one split of 700,000 rows, with old and new in turn.

| Change | Before | After |
|---|---|---|
| A split's keys are told apart by a quick hash and their text. Only the distinct ones get the lasting hash, which takes a step for each byte. In ns a key | 106 to 133 | 68 to 97 |
| Summaries are added up with no loop by node. In ns an arc of a split | 55 to 76 | 36 to 52 |
| ... and of the kept graph, where a node has 30 arcs | 29 | 29 |
| The survey takes the fingerprints in the same pass | 25 | About 3 |
| The counts by day are sampled in one pass, which halves a limit as it goes | 160 | 95 to 133 |
| `number` starts from the last run's directory, so it looks keys up once and not twice, and hashes only new ones. It counts survivors in one kernel | 223 | 169 |
| A UUID travels as a mark and 16 bytes, and a split keeps its tickets in place of its keys' hashes. Bytes of a fresh `parse` and `number` | 65, 50 | 50, 41 |
| `merge_days` no longer waits for the labels. The barriers before `census` | 5 | 4 |
| One task matches the splits for all the shards, each of which used to parse the list of them | | Not measured: it shows only with many thousands |

| What failed | |
|---|---|
| Keeping the lowest neighbours in a loop of its own, with those of one node apart | No gain. We had blamed a chain of waits, and the loop is bound by its number of instructions |
| Vectors of 512 bits for the hashes, where the compiler prefers 256 | 11 ns became 8, and the whole kernel was no faster |
| Decoding a split's files on idle cores | Taken out unmeasured. Decoding is a third of `parse`, and at the full size a day has about as many splits as the fleet has cores |
| Looking for hubs behind the tail of `number` on [the fleet](the-fleets-table.md) | That row mixes its 256 tasks with as many tiny ones, or twice as many, which explains its low median. Here its slowest task takes under twice the mean |

## Where it stands

The fresh night's cells are three runs, with 2f57ed43 and the new version side by side. The third night's are from runs at different times, so only large gaps count.
The new version also has that day's other changes to storage.

| | Fresh, before | Now | Bytes, before and now | Third night, before | Now | Bytes, before and now |
|---|---|---|---|---|---|---|
| `parse` | 1612, 1573, 1543 | 1400, 1294, 1384 | 65, 50 | 119 | 66 to 92 | 2.2, 1.7 |
| `identify`, `survey_kept` | | | | 160 | 160 | 9.6, 9.6 |
| `check_stamps` | 29, 40, 34 | 34, 35, 33 | 12, 12 | 35 | 28 to 34 | 6.7, 6.7 |
| `number` | 347, 386, 380 | 263, 298, 283 | 50, 41 | 223 | 169 to 188 | 11.0, 10.2 |
| `route` | 259, 280, 287 | 240, 281, 241 | 22, 22 | 15 | 12 to 19 | 0.9, 0.9 |
| The dated checks, `recall` | | | | 84 | 83 to 86 | 3.8, 3.8 |
| **All** | **2280** | **1930** | **150, 125** | **640** | **550** | **34, 33** |

Through the command, on 88 M rows and an idle machine of 32 cores, one fresh night's `parse` fell from 249 CPU s to 192, `number` from 49 to 36, and `route` from 49 to 39.
On the third night these steps take 46 s, where the aim was 25: `survey_kept` 17.7, `number` 15.2, `parse` 3.0, `identify` 2.9, `check_stamps` 2.7, `recall` 2.4, `merge_days` 1.5 and `route` 1.0.

What stands in the way is spread thin. Of a fresh `parse`, a third decodes the files. The keys, the counts by day and the writing of blobs have an eighth each, and the summaries a tenth.
In `number` a fifth stores its 14 outputs, and no line of the rest has over a tenth. To go lower, a node's number must outlast the night, and the checks must do without minima.
