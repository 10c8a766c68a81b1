# jp4: a Delta partition's value was compared as text

**Who found it.** An outside test of the inputs, and another of the connectors (jk1).

**How it showed.** `loaded >= '2027-01-09T08:00:00Z'` kept 3,000 rows of 5,000.

**Cause.** The log's value became Python's text, and only integers were cast back.

**Fix.** An excerpt carries the table's types for the columns that a condition or an attribute reads. See journal/a-column-has-its-tables-type.md.

**Cost.** A few hundred bytes for each such excerpt.

**Test.** `test_random_conditions.py`.
