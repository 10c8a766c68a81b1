# kn24: the judges' lists were not those that users get

**Found by** an outside test of the known issues.

**How it showed.** Unsold products had 6.9% of the places in lists that named no relation, and 3.4% in a shop with a year of times. The test of a refresh had been loosened from 2% to 3%.

**Cause.** A judge's past was imitated by lengthening its list by its degree in one relation, up to 100. It asked with its vector, and not with its query. A small catalogue's lists were cut short, and there were as few as 256 judges, none of them landmarks. The share is so steep in the lift that each of these shows.

**Fix.** The lists are exact: see [the decision](../unsold-products.md#exact-lists). A refresh keeps a lift only up to 1.5%, and its test allows 2% again.

**Test.** `test_for_every_relation_and_for_none`, `test_for_shoppers_who_have_had_hundreds_of_products`, `test_in_a_small_catalogue` and `test_with_times_and_in_a_small_refresh_that_reads_the_cache`.

**Cost.** Four to eight times the judges, in a graph that has unsold nodes. A small refresh also collects their arcs.
