# wa3: the next day's first part condemned every whole write

**Who found it.** An outside test of the fixes to input.

**How it showed.** Parts that end in their own times were refused, for a day outside the window.

**Cause.** All days' parts were counted together.

**Fix.** They are counted by the day in their names.

**Cost.** Such a write that spans midnight is refused.

**Test.** `test_the_next_days_first_part_condemns_no_other_day`.
