# A second reading of 0.7

Someone who wrote none of the changes since f82213be read three things: the wrecks that the checks no longer hold, the new limits, and the tests that were changed.

## The wrecks

With a window of three days, the replays of Online Retail held 145 of 160 wrecks on 0.6, and 135 on 0.7. The 134 that was reported is a slip in the sum.
Both versions were replayed again, with each night's reasons.

| Day | Wrecks that only 0.6 held | Its reason for them | Its reason for that day's sound night |
|---|---|---|---|
| 45 | Items rekeyed, a third backfilled, newest day shuffled | A hub gained 6 to 11% | A hub gained 6% |
| 70 | Items swapped, a third backfilled, newest day shuffled | 14% | 14% |
| 85 | Newest day shuffled | 13% | 13% |
| 175 | Items swapped, newest day shuffled | 11% | 11% |
| 190 | Newest day shuffled | 14% | 14% |

So 0.6 held all ten for a wholesale order that the sound night had too, and none by its own evidence. To hold them that way again is to hold 22 sound nights.

Days 45 and 70 have one day in common with the run before. On it, the rekeyed and the swapped items are four and five nodes, and any five may change. The five shuffled days are among [too few customers](bugs/kn5-a-shuffled-day-passed.md#what-no-rule-can-tell).
The backfills did show a gap. The one common day lost rows, and that passed for expiry, though rows from before the window had come back. Now the last run's newest day does not expire if a quarter of a day's rows are older than its first.
That holds day 45's backfill, and no further sound night. Day 70's still passes.

## The limits

A limit needs two cases that nothing can tell apart, and a default on the safe side.

| New or reworded | Verdict |
|---|---|
| A stock list that looks cut is taken after 45 s | A limit. The bytes are the same, and to offer what has sold out is the worse error |
| An hour that has vanished is held | A limit, on the safe side |
| Few shuffled customers; scattered lost or doubled rows; swapped columns in one range of ids; one customer's large order | Limits: the rows are the same. They pass, which is not the safe side, but the other default holds ordinary nights. The last was held by 0.6, with a fifth of the sound nights, and now states its bound |
| The bias rests on one generated graph | No limit, but a true statement of the evidence |
| A clone of a volume deletes the original's outputs | The cases are alike, but the default deletes. A bug, and among the known issues |
| A bucket that was copied back may pass unrefused | A bug, and among the known issues |
| A compaction must delete its originals within 30 s | A bug, since the cases differ once those have gone. [Mostly mended](bugs/lg6-a-slow-compaction-counted-twice.md) |
| Above 20 M nodes, `erase` misses an id in other mixed capitals | A bug: only the cost of reading all ids stands in the way. It warns that the run lacks the id |
| A backup of a full home is not noted, and only warns | A bug, though to refuse it would be worse |
| A long log's old days are sampled thinly | A bound on memory that weakens a check, and no limit of this kind |

## The tests

Every hunk that removed a line from `tests/` or `support/` was read, and every one that added lines to an existing test.
No fault test's limit, timing, workload or seed was eased. The checker has one new excuse, for an export that a rollback of its own run stopped, which is the decided behaviour. Its own test bounds it.

Two tests had lost strictness when the supervisor's server was rewritten, and have it back:

- That only hints are repeated was tested on a toy server, and no longer on the supervisor.
- That a caller who leaves costs no pause was judged by a time that let a pause of 6 ms pass.

The other changes follow a decided change of behaviour or of a name, or are stricter.

## A write that lands after `cancel` (jk10)

This is still open, and no code was tried. A cancelled task is killed, and nobody learns whether it had a request on its way to the bucket.

| Option | What stands in the way |
|---|---|
| Let a task finish its write before it is killed | The wait needs a bound, after which the case is back. It would also delay every race against a straggler |
| Note each write on the worker's disk, and let `cancel` exit 1 while a note is left | Nearly every large run has a write under way, which mostly never lands. So `cancel` would fail until the request's signature had expired, a quarter of an hour later. This looks the soundest |
| Write in parts, and abort the upload | Three requests for each blob, and our client cannot list uploads |
