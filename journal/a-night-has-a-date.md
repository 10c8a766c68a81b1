# A night has a date

## The problem

Which of two inputs is later was guessed: from the order in which paths and IDs were first submitted, from the times of files, from sketches of the edges, and from the newest edge,
with an excuse for nights whose times had leapt. Each guess had its own list of bugs (r14, r23, r24, c2, c7, k9), and two tests demanded verdicts that no function of the input can give.
The scheduler knew the answer all along, and had no way to say it.

Three more things were wrong. A week of backfills exited 3 seven times, exported nothing, and lost four runs to retention. A backfill continued the newest run, so it knew the future:
accounts that would form rings only after its end were already close. And a lake that had stopped getting rows was published for ten more nights.

## What we chose

**Two runs are compared like with like:** by their stated dates if both have one, and by their newest edges if both have times. Either can hold a run.
The first idea was one date for each run, with the newest edge as its default. That fails on the commonest schedule: a night called `2027-01-05`, made at 01:00 of that day, would hold every undated refresh until midnight.
For the same reason a plain date is an interval, and is in no order with its own hours. A run also carries on the last stated date before it, so a refresh hides none.

**`--date` alone drops no row.** To cut at the date would lose nodes in silence whenever an ID was a day off. Edges that go on for over a day after the date hold the run instead.
With no date the clock takes its place, now for a first or fresh run too, and with two days of slack where there were 31. That mends the wrong year, and costs a log of bookings one `promote` or `--as-of`.
Two of our own tests had made up times in the future, and were held.

**The excuse for wrong times is gone.** It needed sketches, and had let 1,058 of 7,700 backfills through before [it was patched](bugs/r24-a-backfill-became-current.md). With dates, such a night never becomes current. Without them it takes a `rollback`.

**Input is its rows.** A hash of the footers had counted too, so a job that stamps its files made [rejected rows new](bugs/r4b-a-stamp-made-rejected-rows-new.md). The outside recorder relied on that, and now sends rows that differ.

**The guesses stay for the one case that has nothing else,** in `undated.py`. We meant to keep only the sketches. But some bad nights that the tests hold are known only by their path, their ID or their files' times,
such as old files on a home's second night. To hold every undated night under a new path would have broken the first thing that anyone tries.

**A stopped feed is counted from the first run that had the newest edge.** Comparing only with last night never sees more than a day. The gap between the date and the newest edge would hold a feed that is always a week late.
One relation's silence was not taken, since a table that seldom gains a row is the same input.

## A backfill's start

It continues the latest kept run that is no later, and then has the very bits that it would have had on time. With three runs kept there is seldom one, so it trains from nothing and is turned onto the current run by the rotation that every night already has.
A rotation changes no cosine among its own vectors. On `synth --lake --edges 4e5`, with ten nights of a 14-day window and one seed, the mean cosine with the current night 9 was:

| Night 1 or 2, made | Cosine with night 9 |
|---|---|
| On time | .65 and .68 |
| Later, with `--fresh` | .01 |
| Later, fresh and turned | .64 |

The turned night had a cosine of .82 with the one made on time. In a log whose rings form on the day after the backfill's end, their members' cosine is .018, as in a home that never saw that day, where it is .50 once they exist.

An end may also come from `--until` alone, or only from the rows. The first is known at the snapshot. The second is known at the census, which then starts the run again, fresh and turned.

A backfill's state is `held`, since older readers refuse a state that they do not know. Its own export is due all the same. A night that was held only for coming late may be repeated as a backfill, with no new training.
One that was held for its rows may not, or a scheduler that clears an old task would export a wreck.

## A long rollback

The list of runs that were current was cut to a hundred, and [a plain rollback could not tell](bugs/k18-a-long-rollback.md) a run that had left it from one that 0.3 had rolled back. Now a run leaves the list only once it has been deleted.

## A second look

Someone who wrote none of this tried it as a scheduler would.

**Missed nights hid a stopped feed.** Any newer edge had reset the count. With a 7-day window, a feed that stopped the day after a run, and a next run five days later, three days of rows were published, where nightly runs would have been held.
With a window, the whole days that the newest edge gained now come off the days that the date gained. Seconds would not do: a shop that closes early on Friday would be held on Monday.
Without a window the rule is unchanged, since nothing says that the times follow the dates. Its cost is that a feed which catches up slowly is held until it is within two days of its usual lag.

**Nothing else went wrong in the order.** Forty scripted homes took 60 random moves each: nights, refreshes, wrecks, old days, kills, resumptions, promotions, rollbacks and retention. Ten are now a test.
A turned backfill under two different futures had the same biases and degrees, and cosines within .006. Against a fresh run it chose another half-life (30 days and 1), and so other biases.
Both futures gave the same choice, so we put that down to the rounding after the rotation, on 208 questions.

**One wrong guess.** A backfill is refused if one of its tables had not begun by its date. To leave such a table out looked harmless, but a nightly dump that is stamped after midnight would then vanish from every night in silence. It stays refused.
