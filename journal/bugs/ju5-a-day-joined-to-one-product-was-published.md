# ju5: a day joined to one product was published

**Who found it.** An outside test of two weeks of use, on real logs.

**How it showed.** Every row of a day had the product `UNKNOWN`, which then led every list.

**Cause.** A hub's gain was a share of the whole window, of which one day may be a sixtieth.

**Fix.** The largest node's share of each new day is set against that of the usual day, at either end.

**Cost.** A first sale that takes a quarter of a day from the other products needs a `promote`.

**Test.** `test_a_day_that_is_joined_to_one_node_is_held_in_a_long_window`.
