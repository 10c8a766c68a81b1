# ju10: a day with swapped columns was published

**Who found it.** An outside test of two weeks of use, on real logs.

**How it showed.** Customers' ids were offered as products.

**Cause.** Nothing compared one type's new ids with the other's old ones.

**Fix.** A key's hash can be undone, so the sampled ids are also looked up as the other end's type. Most of the new ones must not be found there, unless the old ones are too.

**Cost.** Four more lookups for each sampled row. Types that share their numbers get no verdict.

**Test.** `test_a_day_with_swapped_columns_is_held`, `test_new_products_may_have_the_numbers_of_old_shoppers`.
