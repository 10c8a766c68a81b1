# jp18: dozens of connections to an Iceberg catalog stayed open

**Who found it.** An outside test of the inputs.

**How it showed.** Up to 64 at once.

**Cause.** The catalog was never closed.

**Fix.** It is closed once the table is loaded.

**Cost.** None.

**Test.** `test_a_look_closes_the_iceberg_catalog_that_it_opens`.
