# i3: `recommend` returned what a pandas Series excluded

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A third of the results on the README's orders were excluded items.

**Cause.** The index's name decided between "by source" and "by position", and only the last list of a repeated key counted.

**Fix.** A Series goes by its index, and the lists of one source are joined. If it has the sources' length, and its index lacks one of them or merely counts rows, it is refused with advice. Two cases leave no doubt and are accepted: an index named after the sources' type, and a count of rows where ids are strings.

**Test.** `test_a_series_of_exclusions_goes_by_its_index_whatever_that_is_called`, `test_a_series_of_exclusions_that_might_go_by_position_is_refused`.

**Cost.** A grouped Series that happens to have the sources' length, and lacks one of them, now needs `.to_dict()`.

**Found later.** Row numbers were still taken for sources if they happened to include them all: `orders.customer.map(bought)`, where few customers have many orders, and a sorted frame whose ids count from 0. A Series of the sources' length now goes by its index only if that is exactly the sources, in some order. A nameless index of row numbers is refused at any length, as it used to be. `test_row_numbers_that_happen_to_be_ids_are_not_taken_for_the_sources` shows it.
