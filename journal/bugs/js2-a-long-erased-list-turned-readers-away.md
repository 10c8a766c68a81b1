# js2, js5: a long list of erased ids turned readers away

**Who found it.** An outside test at the limits.

**How it showed.** With 150,000 erased ids, half of 160 readers were refused. Ten times the ids made `erase` move 55 times the bytes.

**Cause.** The hashes lay in the catalog, and were read whole by each open, and after each commit of `erase`.

**Fix and cost.** [The list lies on the stores](../the-erased-list-on-the-stores.md).

**Tests.** `test_a_long_list_is_not_in_the_catalog_and_a_few_ids_read_little_of_it`, and the others of tests/runs/test_erased_list.py.
