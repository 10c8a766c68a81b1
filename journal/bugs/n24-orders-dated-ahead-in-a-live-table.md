# n24: a few orders that were dated ahead held a sound night

**Who found it.** A tester of the fixes to the holds. The fixes for backfills caused it.

**How it showed.** 1.7% of the orders were dated up to 20 days ahead, in a live table beside its archive. Rarely, a home's second night believed fewer of them, and was held.

**The cause.** To see whether last night's newest rows are among tonight's strays, one table of last night was compared with tonight's whole relation.

**The fix.** The relation is compared with the relation.

**The test.** `test_a_night_may_believe_fewer_of_a_live_tables_orders_that_are_dated_ahead`.

**The cost.** None is known.
