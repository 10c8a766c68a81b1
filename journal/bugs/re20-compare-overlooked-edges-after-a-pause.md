# re20: `compare` overlooked edges that follow a pause

**Who found it.** An outside test of the readers.

**How it showed.** A run that had every edge from `--since` on was scored at .93 against .31.

**Cause.** It went by the last time that is believed. Later rows count as undated, and are trained on.

**Fix.** The census records the last time of all. An older run with such rows is refused, unless its `--until` rules them out.

**Cost.** A run with one wrong date in the future must be made with `--until` to be compared.

**Test.** `test_later_edges_count_though_their_dates_were_not_believed`.
