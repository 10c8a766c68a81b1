# The DAGs counted a night that was rolled back, or dead (ya2)

**Found by** an outside test on a real Airflow.

**How it showed.** After the day's night was rolled back, the next hour made a refresh. So that day's only export was the rejected one.
If the run had the wrong year, every later night became a backfill. If such a run was killed, the hourly DAG did nothing from then on, and succeeded.

**The cause.** `runs` lists such runs as `published` and `running`, and the DAG took the latest date of those.

**The fix.** Both DAGs pass over a run that was rolled back, or whose date is still to come. The guide's shell function goes by the export's mark, so the guide now says to remove that export.

**The cost.** One call of `status` for each run that is later than the current one.

**The tests** are `test_the_hourly_dag_makes_another_night_if_the_days_night_was_rolled_back` and the one after it.
