# K58 and K73: the bias went by the graph's size

**Who found it.** A reading of the project's own records.

**How it showed.** Best sellers filled the lists at 10 B rows, and the mend was two thresholds of size that came from one generator.

**Cause.** What matters is the ratio of a best seller's degree to a usual target's.

**Fix.** The thresholds are gone, and that ratio bounds the bias, as for [js3](js3-best-sellers-filled-every-list.md). No night of 10 B rows has run with it.

**Cost.** See [the decision](../a-bias-bounded-by-degrees.md).

**Test.** `test_best_sellers_from_afar_do_not_fill_a_list_in_a_huge_graph`.
