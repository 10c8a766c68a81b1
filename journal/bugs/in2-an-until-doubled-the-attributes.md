# in2: a table's own `until` doubled every attribute edge

**Who found it.** An outside test of the input connectors.

**How it showed.** With a window, a catalogue in a DataFrame and any table with an `until`, a brand of 11 products was published with degree 22. From a file the night was refused as "listed twice".

**Cause.** The window rebuilt the graph from a list to which the attributes' tables had been added, and they were then added again. The guard against a table that is listed twice did not cover tables in memory.

**Fix.** `tables.ending_by` rebuilds only the tables that were given. The guard now knows a table in memory by its identity.

**Cost.** One object that is listed twice in the same way is refused, as a path is.

**Test.** `test_a_tables_own_until_leaves_each_attribute_edge_single`, `test_a_table_in_memory_that_is_listed_twice_is_refused`.
