# js14: a night waited for room that third copies kept

**Who found it.** An outside test of the limits.

**How it showed.** A blob was larger than the disks' margins. The night waited, and third copies took a fifth of the disks.

**Cause.** Extra copies gave way only to win the margin back.

**Fix.** While a run waits for room, each trim doubles the margin, up to eight times. No extra copy is made again until that run ends.

**Cost.** That night's older runs have two copies meanwhile.

**Test.** `test_third_copies_give_way_to_a_run_that_waits_for_room_and_stay_away_until_it_ends`.
