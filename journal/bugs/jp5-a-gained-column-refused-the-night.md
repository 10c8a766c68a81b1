# jp5: a condition on a column that a table had gained refused the night

**Who found it.** An outside test of the inputs, and another of the connectors (jk2).

**How it showed.** `quantity is null or quantity > 0` exited 2 on the older files.

**Cause.** The missing column was made of null text.

**Fix.** It is made with the table's type. See journal/a-column-has-its-tables-type.md.

**Cost.** None.

**Test.** `test_random_conditions.py`.
