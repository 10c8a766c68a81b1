# i14: a change of an Iceberg schema was not noticed

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Repeating a run's ID said "published", though `product` had become another column.

**Cause.** A rename makes no file and no snapshot, and the fingerprint knew only those.

**Fix.** It also covers each column whose stored name is not its present one.

**Test.** `test_a_change_of_an_iceberg_schema_changes_the_fingerprint`.

**Cost.** A table with renamed or mapped columns has another fingerprint than before, so the ID of an older run on it cannot be repeated.
