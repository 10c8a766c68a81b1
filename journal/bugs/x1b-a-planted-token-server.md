# x1b: a `.pyiceberg.yaml` that came with the data sent away a catalog's secret

**Found by** a tester of security.

**How it showed.** The file set only `oauth2-server-uri`, and PyIceberg posted the user's secret there.

**Cause.** [The first fix](x1-iceberg-runs-code.md) listed what such a file may not set.

**Fix.** It now lists what it may: a type, a warehouse, a SQLite file, a region and keys.

**Test.** `test_an_iceberg_configuration_that_came_with_the_data_sends_our_secrets_nowhere`.

**Cost.** Whoever keeps other settings in the current folder must set `PYICEBERG_HOME` to it.
