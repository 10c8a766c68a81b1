# c18: an Iceberg table was read at an old version

**Found by** a tester of the clients and connectors, as a lead.

**How it showed.** A table's `version-hint.text` named version 1 beside a committed version 2. The deleted rows of version 1 were read.

**Cause.** The hint was believed. Writers update it after the commit, and only if they can.

**Fix.** Later versions are looked for, as Iceberg's own readers do.

**Test.** `test_an_iceberg_table_is_read_past_a_version_hint_that_lags`.

**Cost.** One more request.
