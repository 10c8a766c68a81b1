# in8: the graph's own file of tables was refused as exclusions

**Who found it.** An outside test of the input connectors.

**How it showed.** One file was listed for two relations, and was called "listed twice in the same way".

**Cause.** Stripping the keys for training made the two alike.

**Fix.** Tables that are alike after that are read once.

**Cost.** None.

**Test.** `test_a_file_of_tables_may_list_one_source_for_several_relations_and_windows`.
