# lc4: a newer backup was restored with the home's older records of outputs

**Who found it.** An outside test of the operator's tools.

**How it showed.** A standby offered an output that `keep` had deleted.

**Cause.** The replaced catalog's record always won.

**Fix.** That which has got further wins.

**Cost.** None.

**Test.** `test_a_newer_backup_brings_its_newer_records_of_outputs`.
