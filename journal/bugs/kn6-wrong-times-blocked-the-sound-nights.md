# Wrong times became current, and held the sound nights (kn6)

**Found by** an outside test of the known limits.

**How it showed.** A twentieth of a year's rows were moved on by a year. That night passed, and the next was held for ending 363 days sooner.

**The cause.** The moved rows went on without a pause, so they were believed, and they were too few to count as lost.

**The fix.** A log that goes on with under a quarter of its usual rows is treated as one that is silent: a run is held if a relation ends in more such new days than `max_silent_days`.

**The cost.** A sound run is held if it is the first in three days, and all three were that thin. The next usual day passes. The days are counted in the sample of rows, so a log of over about ten years has too few in each.

**The test** is `test_a_few_rows_that_are_dated_too_late_hold_no_later_night`.
