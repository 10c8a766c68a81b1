# i16: two odd pandas frames were refused

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A column of objects that were NumPy's times was refused unless they were in seconds or finer, and in days it raised a `TypeError`. An index named `""` was refused whenever a type or a relation was given as a name.

**Cause.** To keep integers exact, columns go to Arrow without pandas' own conversion, and Arrow knows only four units. And `""` is also how the settings say that a column is ignored, so the index seemed to be a column that is read.

**Fix.** pandas converts such times first, and an index without a name is passed over.

**Test.** `test_objects_that_are_numpys_times_are_read_in_any_unit` and `test_an_index_with_an_empty_name_is_not_taken_for_a_column_that_is_ignored`.

**Cost.** None. A stray quote in a column that is not read is still refused, as [input.md](../../docs/input.md#csv-and-tsv) says: it can move the bounds of the fields after it.
