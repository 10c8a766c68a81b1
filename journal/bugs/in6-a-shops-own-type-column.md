# in6: a stock table's own column `type` dropped products

**Who found it.** An outside test of the input connectors.

**How it showed.** Of 30 products of the kinds product, bundle and gift card, 10 were offered, with no warning.

**Cause.** The column was read as the nodes' types, and other types were dropped uncounted.

**Fix.** We cannot just ignore the column: a `seller` with a product's id looks the same as a `bundle` if the run has no sellers. So the table is refused if a row has one of the run's ids and a type that the run lacks. The message gives the option for each reading.

**Cost.** The client reads a table's stock list once more, a split at a time. A server's file must have the column renamed.

**Test.** `test_a_column_of_types_that_may_be_the_shops_own_must_be_explained`, `test_the_server_refuses_such_a_column_too`.
