# A refresh takes over what is unchanged

## The problem

An hour is 0.14% of a lake's rows and touches 2% of its nodes, but its refresh cost 0.29 of a night of 6f955a3, where 0.06 was wanted. It passed over every kept arc five times, wrote the cache again, and sat both exams.

## What each change gains

Nanoseconds of CPU for each row of `synth --lake --edges 20e6`, in 32 partitions, before and at f067a42d. Each is one run on a busy machine, whose noise is about a fifth.

| Change | Steps | Before | After |
|---|---|---|---|
| It hands on its night's cache, and unpacks and collects only the changed nodes' arcs | `forward`, `collect`, `revise` | 398 | 133 |
| The other nodes' popularity and queries are copied from the last run | `set_aside`, `publish` | 403 | 114 |
| A small refresh sits no exam | `describe_ends`, both `rank_targets` | 298 | 17 |
| That copying, and a spare copy of the shared part | `read_last_night` | 52 | 89 |
| All | | 2,249 | 1,359 |

The first needs the other two, since the exams and popularity read every node's arcs.

- **Times needed a checksum.** A node's checksum ignores them, so one whose view of a product expires in the hour in which it comes again is untouched, though its popularity has changed.
  Sixteen more bits for each node tell that. With 32, a fresh night sent 4.5 more bytes a row.
- **Whether to score is decided by the data, and not by the plan.** A replan would read the input twice for every large refresh. So the exams' steps stay, and return at once. Shuffles are now read only when used.
- **The score is inherited**, or the next night would have none to be compared with. That night is now compared with the last night, and not with a refresh that may already have had most of a bad day.
- **We first counted touched nodes.** A window that slides by the hour touches twice as many, which is near the limit of a twentieth. But a node that gains one edge in hundreds cannot lose much recall, so we count those that change noticeably.
- **Copying also frees sharing from the arcs.** Under such a window some node leaves every hour, so nothing is shared. The refresh then writes the same rows again, and still reads few arcs.

On `benchmarks changes` every score stayed the same to three digits: takeovers .473 after a refresh, and .457 after a night.

## A shared blob that is lost late

The first design repeated the steps after the saved partitions without sharing. A fault test failed: their inputs had been freed, and making those again read the lost blob.
Now `read_last_night` copies the part into scratch, and `publish` restores from that what it cannot read. The run has the same digest, waits for no store, and needs nothing of the driver.
It costs 17 bytes and 45 ns a row. So sharing saves disk and readers' downloads, but no traffic within the run.

## What is left, and why

With tasks of 2.5 M rows a refresh takes about 1,190 ns a row, and the profile is flat. `survey_kept` has 220, training and the stitch 255, `number` 100, and some twenty steps that handle every node have the rest.
So **the target is missed, and this design cannot reach it**. We weighed these on paper:

- **Surveying only the nodes with a dropped or new arc.** Splits are cut again as files come, so by evening those nodes have most of the arcs. Signatures are minima, and cannot be subtracted.
- **A faster `summarize`.** Of its 18 ns an arc, leaving out the hashing saved 4, the gathering 4 and the imprints 2.
- **Partitions of only the stale nodes**, which gather all their neighbours from the published run, with stable numbers and a directory that has overlays too. That would cost what changed. It is a second pipeline, which is what we had just removed.

## A day

`benchmarks lake --edges 10e6 --nights 1 --hours 23 --from-night 1 --window 29d`, through the command, at b9ddf75e on a busy machine. No run was held, and no refresh was scored.
The night took 3.5 CPU µs a row and the refreshes from 1.6 to 2.1, so the day took **47**, where 20 was wanted. So small a lake reads a sixth of its splits again each hour.
Without the window, at c96722aa, the night took 3.6 and the day **42**. An export of the fifth hour's changes had 16,218 rows, of about 525,000.

## A night on slow links

`benchmarks links --edges 10e6 --runs 2`: eight namespaces of one slot, each held to 125 Mbit/s. The two versions ran once, side by side, on a machine whose load fell from about 150 to 65 meanwhile.
So the bytes are sound, and the times are rough: an earlier commit's two continued nights took 51 and 72 s at a load of 55.

| The first continued night | Seconds | Tasks' CPU seconds | Bytes sent for each edge |
|---|---|---|---|
| 6f955a3 | 148 | 89 | 462 |
| 0e3a01d2 | 66 | 51 | 218 |
| Ratio | **0.44**, where 0.35 was wanted | 0.57 | 0.47 |

The links alone would need 37 and 17 s. With one slot a machine does not send while it computes, and a night's few new splits each pass through one link.
We first held the loopback device of one namespace to the sum of the rates. That also charges for traffic within a machine, and for a local cluster's separate stores, and counted 352 bytes.
