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

It is judged by the same limits as the recall, and must also have fallen to chance. [The replays](checks-without-excuses.md#measured-again) say how often that holds a night.

**The third fix.** A run with no new rows, or too few, left no lead to compare with, so one idle refresh turned the check off. Its record now hands on the last lead that any run had.

**Still open.** The last shop has too few returning customers to tell. A first or fresh run leaves no lead, since no vectors came before its rows.
We measured holding a second night whenever its lead is within three standard errors of chance. Of 30 second nights of Online Retail, 19 had a lead, at 3.5 to 6.4 standard errors, so none would be held.
But a quarter of a day's rows would halve that, and so hold most of those as a first refresh. So would it hold any graph without habits, which has no fall to show. That trades one wrong verdict for another.
Reserved older rows could stand in for it, but they share baskets with trained ones, so we expect a larger lead of them than of any sound day. That was not tried.

**The tests** are `test_a_shuffled_newest_day_is_held_though_it_is_a_small_part_of_the_log` and the two after it.
