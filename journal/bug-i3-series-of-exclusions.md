# i3: `recommend` returned what a pandas Series excluded

**How it showed.** A third of the results on the README's orders were excluded items.

**Cause.** The index's name decided between "by source" and "by position", and only the last list of a repeated key counted.

**Fix.** A Series goes by its index, and the lists of one source are joined. If it has the sources' length, and its index lacks one of them or merely counts rows, it is refused with advice. Two cases leave no doubt and are accepted: an index named after the sources' type, and a count of rows where ids are strings.

**Test.** `test_a_series_of_exclusions_goes_by_its_index_whatever_that_is_called`, `test_a_series_of_exclusions_that_might_go_by_position_is_refused`.

**Cost.** A grouped Series that happens to have the sources' length, and lacks one of them, now needs `.to_dict()`.
