# uf6: three sound inputs were refused

**Who found it.** An outside test of the fixes to input.

**How it showed.** An empty `done.txt` beside Parquet; all the parts of a write, each with its own time at the end of its name; and one DataFrame as two tables of nodes with different attributes.

**Cause.** Three new rules were too wide: those for empty parts, counted parts and tables that are listed twice.

**Fix.** An empty `.txt` is a marker if the table's data has another format. Parts that end in their own times are still refused (we4). The attributes belong to the way in which a table is read.

**Cost.** None.

**Test.** `test_an_empty_text_marker_beside_parquet_is_no_part`, `test_one_table_may_give_its_attributes_in_two_lists`.
