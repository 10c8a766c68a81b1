# Checking the limits of the checks

A model that wrote none of them read four sections of [the limits](../docs/limits.md), and asked two things of each entry. Is it true of the code? Does its pair prove that there is no fix, and no safe default?

A pair with the same home and rows proves only that both get one verdict. Holding both is always possible. So an entry that *passes* a wreck needs more:
its sound twin must be a night that we promise to pass, and that comes again and again, so that one `promote` would not settle it.

"Ran" means a pair of real runs of 3,000 to 120,000 rows. "Read" means the code and its tests alone.

## Dates and the order of runs

| Entry | True? | Proved? |
|---|---|---|
| With no dates and no times, a missed night may become current | Read: yes | Yes. The twin is any undated night, so to hold it is to hold them all |
| A false date is believed, and one changed row makes input new | Read: yes | Yes. The twins are every dated night without times, and every small correction after a `rollback` |
| Wrong times that look like a log that goes on | Ran: five days of 30%, two of 3%, and one far day all pass | Yes. The twins are a slow week, a weekend and a holiday |
| A gap of days in the middle of a window holds nothing | Ran: partly. Losing one or two old days of twelve passed. Four, or a recent one, were held | **No.** A closed shop never had those rows, and the current run did. [Fixed](bugs/ck1-a-day-lost-in-the-middle-passed.md), and cut down to days that the current run lacks too |
| A backfill reads the past as it is today | Read: yes | Yes. The input has no time of arrival, and to refuse is to refuse every backfill |
| A plain `rollback` asks for the name | Read: yes | Yes, and asking is the safe default |

A second model checked the gap's new wording, and found it sound. The home shows no rows of those days, so the twin is every weekend and holiday. Nor would holding be safer, since the current run lacks those days too.
With a run on every day, gaps of one and two days held nothing. One of five held three nights as a stopped feed, and the first with new rows passed. So the entry now says that later rows follow the gap.

## What the checks cannot tell

| These pass | True? | Proved? |
|---|---|---|
| Some new rows have wrong items | Ran, with 30% of a day | Yes: any day |
| A twentieth of undated rows | Ran | Yes: any day of a list that people edit |
| Nodes of one edge get new ids | Ran: 300 pass, and 9,000 beside 3,000 regulars are held | Yes, up to `max_turnover`. The entry now says so |
| A day loaded twice, with later times | Ran | The pair is right, but no shop has a day on which *everyone* comes back. Feeds that poll do, every day, so it stands. It is the weakest of these |
| The oldest day has gone and today has not come | Ran, with and without a window | Yes: every Sunday |
| An old copy that lacks under a tenth | Ran, with a twentieth | Yes: cancellations. Any bound above zero has such a pair, and `max_turnover` moves it |
| One day is missing from the start | Ran: no count holds it. With a stated window it is held | Yes. It is every night of a short window, and we promise that a peak may leave |
| A refresh loses what `max_turnover` allows | Read: yes | Yes, by the user's own declaration |

We ran all nine of "These are held", and each was held. That is the safe default, so they need no more proof than their pairs, which are right.
The eighth was held for its recall on the newest edges, before its drift could be.

## The gate

Neither entry had a pair, and neither was a limit. They said which stage does a job, and promise 5 covers the result:
`test_every_damage_shows_on_either_night_however_few_the_landmarks` and `test_a_partition_is_refused_if_only_some_of_its_nodes_are_wrecked`. They have moved to [How it works](../docs/how-it-works.md).

## Scores

| Entry | True? | Proved? |
|---|---|---|
| Noise in its own relation, or with new ids, passes | Ran both | Yes, given the promise that a new market or relation holds nothing. Without it, one `promote` would be a safe default |
| A market that shares nodes and costs recall is held | Ran | Yes, and it is the safe default |

## What the second list of promises found

| | Verdict |
|---|---|
| Contradiction 8: sound nights are not held, yet some are | The promises left out their condition. A sound night that has a wreck's home and rows is held, and their page now says so. ue3 and ue4 are such nights |
| Contradiction 9: lost rows and stopped feeds hold, yet some pass | The lost days in the middle, and most of kn3 and kn34, were bugs and are fixed. The rest have pairs |
| P48: an old night is kept out by a best effort | No weakening. P48 is about the order of snapshots, which `_begun_too_early` keeps by a counter. The best effort is about old data in a new snapshot, and is proved above |
| P51: some bad nights pass | Proved above. That a small refresh has no check of recall is no longer true |
| P52: some sound nights are held | Proved by the nine pairs. P51 and P52 cannot both hold without a condition, and holding is the safe side |
| P104: a small refresh shows earlier scores | No longer true. Nothing sets `inherited`, which is only read from the records of 0.4 |

## Two earlier changes

**Removing `test_ordinary_days_after_an_import_are_not_thin` was right, and still left the tests less strict.** It asked to pass [the very rows of a wreck](bugs/ue3-days-after-an-import-were-thin.md).
But only one of its two cases became an expected failure, and nothing showed that an import ever stops counting as the usual day. Both have tests now.

**"A state's hubs may double" weakened a promise without need,** since a safe default and a setting existed. It is [undone](bugs/ue4-a-delivery-was-taken-for-a-hub.md).
