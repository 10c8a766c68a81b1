# A night whose newest day was shuffled became current (kn5)

**Found by** an outside test of the known limits.

**How it showed.** Its own recall on the newest edges fell from .96 to 0, and `run` exited 0.

**The cause.** Only the random sample was compared, of which one day is a small part.

**The fix.** The newest edges are compared too, together and for each relation, if both runs scored twenty. They are other edges on every night, and a fresh run draws them otherwise than a continued one, so the limit is a half where that of the random sample is a tenth.

**The cost.** A sound day on which people do something quite else is held. A wreck still passes if the current run scored under twenty newest edges, or if best sellers alone give half of the recall. In `benchmarks replays` of Online Retail and Beauty, which are small, a shuffled day was still held in none of 20 nights.

**The second fix.** Those shops scored 0 to 27 newest edges a night, since only reserved pairs may be asked. But last night's vectors have seen none of the new rows, so any can be put to them.
The figure is by how much a source's cosine with its own new targets leads that with the others'. In a first trial of 18 nights, in which each row had a vote:

| | Known sources a day | Sound | Shuffled |
|---|---|---|---|
| Beauty, 28 days | about 700 | .16 to .20 | under .02 |
| Beauty, 7 days | about 300 | .09 to .15 | under .02 |
| Online Retail, growing | 6 to 29 | .07 to .20 | under .02 |
| Online Retail, 7 days | 2 to 6 | -.01 to .13 | up to .04 |

It is judged by the same limits as the recall, and must also have fallen to chance. [The replays](../checks-without-excuses.md#measured-again) say how often that holds a night.

**The third fix.** A run with no new rows, or too few, left no lead to compare with, so one idle refresh turned the check off. Its record now hands on the last lead that any run had.

**Still open.** The last shop has too few returning customers to tell. A first or fresh run leaves no lead, since no vectors came before its rows.
We measured holding a second night whenever its lead is within three standard errors of chance. Of 30 second nights of Online Retail, 19 had a lead, at 3.5 to 6.4 standard errors, so none would be held.
But a quarter of a day's rows would halve that, and so hold most of those as a first refresh. So would it hold any graph without habits, which has no fall to show. That trades one wrong verdict for another.
Reserved older rows could stand in for it, but they share baskets with trained ones, so we expect a larger lead of them than of any sound day. That was not tried.

**The tests** are `test_a_shuffled_newest_day_is_held_though_it_is_a_small_part_of_the_log` and the two after it.

## The fourth fix

Two guards were left: a verdict took 12 sources and 20 rows, and before any lead it took 100 sources. So eleven large baskets passed, however plain the customers' habits were.

- **The guards are gone.** The noise of a lead already grows as its sources get fewer, by the spread that earlier nights had. But a few sources may all have one taste. They then lead by nothing, and a shuffle does them no harm. So under a dozen, their cosine with their own targets must have fallen too.
- **The last run's reserved rows stand in for an earlier lead,** at half of theirs. In eight replays of real logs their lead was 0.5 to 2.2 times that of new rows, and in one of four customers a day far more. This holds a second night of a few dozen rows where habits are strong, and gains nothing on the real logs.
- **Before any lead, 100 rows of six sources must lead by one standard error.**

We replayed Online Retail, Beauty, Amazon's office reviews and Ta-Feng with short windows, or with a part of their customers, and shuffled each day's known rows ten times. The rule was chosen on 586 nights. These are 233 others:

| Log | Known customers a day | Sound nights held | Shuffled days held, before and now | The same, with no earlier lead |
|---|---|---|---|---|
| Online Retail, 7 days | 5 | 0 of 49 | 1%, 10% | 0, 5% |
| 14 days | 8 | 0 of 51 | 14%, 31% | 0, 46% |
| 60 days, half of the customers | 11 | 0 of 33 | 34%, 53% | 0, 73% |
| 28 days | 12 | 0 of 34 | 63%, 77% | 0, 71% |
| Beauty, a nineteenth | 29, with a row each | 0 of 33 | 7%, 7% | 0, 0 |
| Office reviews | 11 | 0 of 33 | 5%, 5% | 0, 0 |

Of the 586, one sound night is held, as it was before. The last row below was mended after the 233 had been seen, which cost them up to three points.

| Tried | Why not |
|---|---|
| Three standard errors, without the allowance of `max_recall_loss` | With 11 customers it held 56% in place of 41%, but also sound nights in a window of 7 days |
| 2.5 or 2 standard errors | 73% or 82%, and sound nights of three or six logs |
| 1.5 standard errors before any lead | It held 4 of 108 sound second nights of the smallest windows |
| More weight for sources with more rows | No gain, and more sound nights were held |
| More noise for a night with fewer rows than the last | It held fewer shuffled days than the old rule |
| The same noise for few as for many | It held night 26 of `synth --lake --edges 5e4`, on which 15 sources of its smallest relation led by .09 ± .06, where .37 was usual. So with under 12 sources or 20 rows, a lead that keeps one standard error now gets twice the noise. To pass every such lead missed a plain shuffle of seven baskets |

## What no rule can tell

Take a shop in which each customer, on each day, keeps to their taste with the chance p, and otherwise buys what a customer drawn at random would. Take also a broken join, which gives each customer what one drawn at random has bought.
A sound day on which none of its n customers keeps to their taste has the very distribution of that wreck, after the same history, and its chance is (1 − p)^n.
So a rule that holds a share h of the wrecks holds at least h × (1 − p)^n of the sound nights. With p = 0.2, to hold half of the wrecks costs 5% of the sound nights of ten customers, and under one in a thousand only from 28 on. More rows in a basket do not change that.

The earlier proof failed because it gave no chance. This one does not cover strong habits, and those are now held. Real logs have such days: on a sound one of Online Retail, ten customers with 212 rows led by .020 ± .017, where .13 was usual.
It bounds every rule, but does not show that ours is the best. The second table is what we know of that.

**The tests** are `test_a_shuffled_day_of_a_few_baskets_is_held` and `test_a_few_customers_of_one_taste_lead_by_nothing_and_pass`.

**A second reader checked** the bound and its figures. It holds for weak habits, and the only safe default there would hold every night of a small shop.
For strong habits, 3, 4, 5, 6 and 8 baskets of 20 rows were given other items, twice each, and all ten nights were held. With two baskets both passed, since a lead takes three sources, and the bound says nothing there.

**Two sources** now have a lead too. They give no spread, so they are judged by the error that so many usually have, and are pooled as if all their lead were error. Taking that error for the judgement too let the test's wreck pass.
A shuffle among n sources leaves each an n-th of its own rows, so the fall in cosine is scaled up by n / (n − 1). The test is `test_a_shuffled_day_of_two_large_baskets_is_held`. One source's rows cannot be shuffled.
