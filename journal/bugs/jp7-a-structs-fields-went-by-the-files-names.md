# jp7: a struct's fields went by the file's names

**Who found it.** An outside test of the inputs.

**How it showed.** An Iceberg field was dropped and added anew, and a condition got the dropped values.

**Cause.** Only the top columns were mapped by their IDs.

**Fix.** Fields are mapped at every depth, in lists and maps too. See journal/a-column-has-its-tables-type.md.

**Cost.** None.

**Test.** `test_a_structs_fields_go_by_the_tables_names`.
