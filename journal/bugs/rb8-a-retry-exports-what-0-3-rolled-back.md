# rb8: a retry exports a run that 0.3 rolled back (open)

**Who found it.** An outside test of the fix of [qc5](qc5-a-night-exported-what-0-3-had-rolled-back.md).

**How it showed.** Version 0.3 published a run on the same input as the last, was killed before its export, and rolled it back. After the upgrade its command was repeated. It wrote the export and `_SUCCESS`, and exited 0.

**Cause.** Such a rollback shows only in the succession. The leader leaves that export to the client, and the client writes it.

**Fix.** None. It was found late, and none was tried. Left to try: the client refuses it by the leader's test.

**Cost.** None.

**Test.** `tests/known_bugs/test_rollbacks_by_0_3.py`, which is expected to fail.

**Since 0.6,** [one upgrade](../one-upgrade.md) settles this.
