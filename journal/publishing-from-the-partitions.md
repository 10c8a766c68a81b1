# Publishing from the partitions

## The problem

Vectors were published by shard, which is by the hash of the key, and trained by partition. So every night they crossed the
network to the shards, were written a second time for the search cells, and came back the next night. With times, a third copy served the queries.
Counting blobs showed this stage to cost a quarter of a continued night's bytes and CPU time, in 21 steps.

## The design

A partition writes its vectors once, in order of search cell. The shards publish a directory from each key to a part and a row, so a lookup is still
two reads. Tomorrow's partition reads its own blob, which is on its own disk. Old runs need no migration: a shard with vectors serves as a part.

`python -m benchmarks chain --edges 10e6 --nights 1 --steps` gave these figures for the continued night, for each row, in single runs on a busy machine.
The later ones were taken while both exams were still ranked in one step: see below.

| Work | CPU µs at 162af8d | After | Bytes at 162af8d | After | What changed |
|---|---|---|---|---|---|
| Ages and latest edges | .57 | .22 | 23.8 | 0 | One pass of the holder sums eight half-lives at once. The sums stay on its disk. The later figure includes finding the exams' edges |
| The exams | .57 | .31 | 5.5 | 4.6 | No pass over counts by age. A block of rivals is passed if its best cosine and highest bias fall short |
| Vectors, queries, cells and directory | .54 | .34 | 49.4 | 33.7 | Written once, with kernels for the nearest centre and the latest edges |
| Last night's vectors | .04 | .05 | 7.0 | 0.8 | Read where they lie |
| All, with turning and inspection | 1.74 | .95 | 87.9 | 41.7 | |

With a step for each exam, the total was .89 µs and 43.8 bytes, in a run whose other steps were also about a sixth quicker.
Six barriers follow the stitch. The aim of 10 bytes is missed: the second copies of the vectors and the queries alone are 14. The coarse copy of the
vectors is 3.7, gathering the latest targets from it a few more, and the directory 4.6.

## What failed

**Ranking both exams in one step.** The second exam needs the temperatures that the first one fits. We guessed that the usual ones would do, since the fit seldom
moves. On the tests' own shop it moves from .06 to .17, and the run reported a recall of .12 on its newest edges where its readers got .48.
The half-life is chosen by likelihood, which needs no ranks. So the second exam is now ranked beside the publishing, which adds no barrier, and gives the old figure to the last digit.

**Treating a lost part's nodes as absent from last night.** They then counted as not having survived, and the night failed its test. They now survive, and start anew.

## Not built

- The last round of the stitch has most latest targets in memory, and could sum the queries with no copy and no gather. It lacks the reserved edges' targets, and has the others a round early.
- The exams multiply in floats. Seven-bit products with a margin of about .011 could pass most blocks for a quarter of the arithmetic.
- `turn_back`, `pose_questions`, `score` and `write_manifest` are single tasks on the longest path.

## Exports of changes

`--changed-since` compares rows, so it needs no log of changes and works between any two runs. Changed rows are found by partition, since a moved node's row differs anyway.
Removed nodes are found by shard. Looking keys up in the other run would make every task read most of its directory.

## Refreshes that share parts

An hour of `synth --lake` with 12 M rows wrote 5 MB of parts where its night wrote 187, and its export of changes had 14,220 of 629,909 rows.
The directory, of 50 MB, is still written whole, and the stage took 6.5 CPU seconds against the night's 8.1, since the exams still pass over every node.

- Each partition has one overlay, with all that has changed since the base. One for each refresh would write less, but would make the manifest 24 times as large by evening.
- The ranking and the clock of popularity stay the base's. Otherwise most biases change every hour, and an export of changes has most rows.
- The first version only marked an erased node as superseded, which left its id and vector in the current run's blobs. Now such a refresh shares nothing.
  So does every refresh under a window that slides by the hour, if some node always leaves it.
- A shared blob is read before it is named. If it is lost after training, [it is restored](a-refresh-takes-over-what-is-unchanged.md#a-shared-blob-that-is-lost-late).
