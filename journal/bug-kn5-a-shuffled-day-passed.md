# A night whose newest day was shuffled became current (kn5)

**Found by** an outside test of the known limits.

**How it showed.** Its own recall on the newest edges fell from .96 to 0, and `run` exited 0.

**The cause.** Only the random sample was compared, of which one day is a small part.

**The fix.** The newest edges are compared too, together and for each relation, if both runs scored twenty. They are other edges on every night, and a fresh run draws them otherwise than a continued one, so the limit is a half where that of the random sample is a tenth.

**The cost.** A sound day on which people do something quite else is held. A wreck still passes if the current run scored under twenty newest edges, or if best sellers alone give half of the recall. In `benchmarks replays` of Online Retail and Beauty, which are small, a shuffled day was still held in none of 20 nights.

**The test** is `test_a_shuffled_newest_day_is_held_though_it_is_a_small_part_of_the_log`.
