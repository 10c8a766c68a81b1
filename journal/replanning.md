# Starting a run again under another plan

The layout of a run is chosen before any task has read the input. It knows the rows of edges, but it knows the nodes only if
`nodes/` lists them. In a sparse graph the nodes decide the memory, so such a graph overshot `task_memory_gib`.

We weighed these options by reasoning, and built only the last:

| Option | Why not |
|---|---|
| Assume two nodes for every edge | A dense graph would get 20 times the tasks that its memory calls for |
| Estimate the nodes while taking the snapshot | The client would have to read ids, and a sample estimates distinct ids badly |
| Let a step set the number of tasks of later steps | The plan would no longer follow from the spec, and resuming relies on that |
| Let a step return a revised spec, and start again | Chosen. It also serves any other guess that a step finds to be wrong |

We measured 600,000 disjoint pairs, which is 1.2 million nodes, with `task_memory_gib = 1` and a fresh process for each task.
The figures are the largest peak of resident memory in GiB, of which 0.2 is the idle process.

| | Partitions | number | train | stitch | publish |
|---|---|---|---|---|---|
| Without the replan | 1 | 0.42 | 2.73 | 2.12 | 1.96 |
| With it | 8 | 0.23 | 0.54 | 0.49 | 0.43 |

The steps up to `census` still run once under the first layout, so the first row's figure for `number` applies to both.

## Decisions

**No work is kept.** The number of shards is already in the output of `parse`, so a new layout leaves nothing to keep. Such a graph
therefore pays for `parse` and `number` twice, every night, unless it lists its nodes.

**Later steps wait for a step that may replan.** `census` used to run beside the rest of the plan. If it were slow, a partition
could be saved and then thrown away, and a race between two replans could decide the digest. Now `route` waits for it.

**Each start has its own receipts and spaces.** Our first idea was to reuse the restart that [upgrades](upgrades.md) had, which
deleted the receipts in several fenced commits. But a replan happens within one leader's term, so the fence would not stop one of
that leader's own commits from arriving late and leaving a receipt of the old plan. A counter in the record now prefixes the keys.
A restart became one commit, the old receipts can be deleted at leisure, and upgrades restart in the same way.

**A replan gets no receipt.** If the coordinator dies before the restart, the task runs again and asks for the same thing.
