# in11: Delta lost a column that its files spell in another case

**Who found it.** An outside test of the input connectors.

**How it showed.** The log said `productbrand` and the file `productBrand`. The run had no brand, and no warning.

**Cause.** Names were matched exactly, and a column that a file lacks is null. Delta's names ignore case.

**Fix.** If a Delta file lacks the exact name, one that differs only in case supplies it. Two such are refused. Iceberg's names are exact, and stay so.

**Cost.** None.

**Test.** `test_delta_finds_a_column_whose_file_spells_it_in_another_case`.
