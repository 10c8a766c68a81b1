# re16: a filter's column `TYPE` was ignored

**Who found it.** An outside test of the readers.

**How it showed.** Sellers' ids in a stock list were taken for products', and edges to sellers excluded products.

**Cause.** The filters passed their own guess of the types as the user's defaults, and those overrule a near miss.

**Fix.** A guess travels apart, as `assumed` labels, which overrule nothing. `explain` and `compare` had the same mistake.

**Cost.** Such a file now needs a `--column`, or for the server another name of the column.

**Test.** `test_a_near_miss_column_of_types_is_refused`.
