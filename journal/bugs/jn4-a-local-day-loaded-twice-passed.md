# jn4: a local day loaded twice passed

**Who found it.** An outside test of continued nights.

**How it showed.** A second copy of a New York day was published.

**Cause.** The copy filled 79% of one UTC day and 21% of the next, and the limit is 90%.

**Fix.** `checks/stretches.py` finds the stretch of time with the most copied rows, wherever it begins.

**Cost.** Twenty minutes in which nine tenths of at least 17 orders are for two of each item are held.

**Test.** `test_a_doubled_stretch_is_held_wherever_it_begins`.
