# uf6: three sound inputs were refused

**Who found it.** An outside test of the fixes to input.

**How it showed.** An empty `done.txt` beside Parquet; all the parts of a write, each with its own time at the end of its name; and one DataFrame as two tables of nodes with different attributes.

**Cause.** Three new rules were too wide: those for empty parts, counted parts and tables that are listed twice.

**Fix.** An empty `.txt` is a marker if the table's data has another format. Parts whose names end in different numbers are whole if each count occurs equally often among them. The attributes belong to the way in which a table is read.

**Cost.** Two such writes in one folder that each lack just what the other has would pass for one.

**Test.** `test_an_empty_text_marker_beside_parquet_is_no_part`, `test_counted_parts_may_each_end_in_their_own_time`, `test_one_table_may_give_its_attributes_in_two_lists`.
