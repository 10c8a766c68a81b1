# re4: `compare` let one table's times vouch for all

**Who found it.** An outside test of the readers.

**How it showed.** A run whose purchases had `time = ""` was scored on purchases that it had trained on, at .85 against .32.

**Cause.** Only a run with no times at all was checked.

**Fix.** The census lists the relations that have edges without a time, and those get the check of re5. So does a relation that the run may have under another name. An older run is trusted only if it had one table of edges.

**Cost.** An older run of several tables needs all its earlier edges in `--on`.

**Test.** `test_times_in_one_table_do_not_vouch_for_another`, `test_a_table_without_times_in_another_relation_need_not_be_given`.
