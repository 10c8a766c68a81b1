# in10: the `time` of a table of nodes was ignored

**Who found it.** An outside test of the input connectors.

**How it showed.** Products dated in March had edges, and 46 places in the lists, in a backfill of January.

**Cause.** `Table` accepted `time` and `weight` beside `id`, and nothing read them.

**Fix.** Both are refused, with the advice to give the attribute as a table of edges. Obeying the key has two readings: a window's start would take the brand from every older product, which hardly anybody means.

**Cost.** A description with such a key must drop it.

**Test.** `test_a_table_of_nodes_takes_no_column_that_it_would_ignore`.
