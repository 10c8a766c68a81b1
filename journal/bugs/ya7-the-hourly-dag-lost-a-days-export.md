# The hourly DAG lost a day's export (ya7)

**Found by** an outside test on a real Airflow.

**How it showed.** The bucket refused uploads during the night's run. The next hours were refreshes, retention removed the night, and the day had no export.

**The cause.** A day was taken to have its night once a run of that date was published.

**The fix.** If the latest published run asked for an export that is not complete, the next hour makes another night. So no refresh comes before the day's export.

**The cost.** Every hour is a full night while exports fail.

**The test** is `test_no_refresh_follows_a_night_that_lacks_its_export`.
