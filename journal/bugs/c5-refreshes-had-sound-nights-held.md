# c5: with two refreshes a day, every sound night was held

**Found by** a tester of the clients and connectors.

**How it showed.** Each night kept the last four days of baskets, and two `--incremental` runs a day added to that. Every night was held for its lost baskets. Without the refreshes none was.

**Cause.** [The usual share that survives](r8-replaced-ids-were-published.md) was that of the last two runs. Those were refreshes, which lose nothing. Eight refreshes would also have pushed every night out of the home's memory.

**Fix.** A full night is judged by the last two full nights, if those lost more than the last two runs. The home remembers three full nights, besides its last eight runs. A refresh is judged as before.

**Test.** `test_refreshes_do_not_show_how_many_nodes_a_night_usually_loses`.

**Cost.** Up to three more nights' facts in the catalog, each with one more field. A night is now judged no more strictly than it would be in a home without refreshes.
