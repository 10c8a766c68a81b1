# A table exited 0, and lay on a worker's own disk (us7)

**Found by** an outside test of tables on Dask.

**How it showed.** The workers lacked the mount that `--out` named. The command said that it had written 747 lists, and the folder was empty.

**The cause.** That of [kn22](kn22-an-export-landed-on-a-workers-disk.md). Off a cluster of our own a table has no record, so it also missed the client's last look at the place.

**The fix.** Its workers need the client's stamp, like those of any export. If they do not see it, the client computes the table itself, and says so.

**The test** is `test_the_client_writes_a_table_whose_folder_the_workers_do_not_share`.
