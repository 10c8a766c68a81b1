# Ids in other forms matched nothing

**Who found it.** A review of what the readers' methods accept.

**How it showed.** A padded line of a stock list, a `UUID` or `Decimal` as an id, and a key of the wrong kind after the first in `exclude` each matched nothing, in silence. `compare` went on past `until` if the table had a later one of its own.

**Cause.** The readers took fewer forms of an id than a run does, and only a dict's first key was checked. A table's keys overrule the settings.

**Fix.** Padding is dropped from a line unless the run has that very id, and is refused in a table. The forms that a run reads are taken. Each source's other spellings are sought among the keys. `until` is applied to the rows that were read.

**Cost.** None.

**Test.** `tests/reading/test_arguments.py`, and `test_padded_ids_in_a_table_are_not_dropped_in_silence`.
