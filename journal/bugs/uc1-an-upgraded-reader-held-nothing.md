# uc1: a reader that was upgraded first held nothing

**Who found it.** An outside test of upgrades and backups.

**How it showed.** On a cluster of late 0.4, retention deleted the run that an upgraded reader had open.

**Cause.** The older gateway refuses the key of the lasting hold, and the reader then gave up the short one too.

**Fix.** The short hold stays if only the lasting one is denied. That gateway cuts the long lease to ten minutes, so its renewal fails, and the reader takes a new hold every quarter of an hour. It thus gets both once the members are upgraded.

**Cost.** Until then, a paused reader keeps its run for two minutes, as in 0.4.

**Test.** `test_a_reader_holds_its_run_on_a_cluster_that_is_not_yet_upgraded`.
