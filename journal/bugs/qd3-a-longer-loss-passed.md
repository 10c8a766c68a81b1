# qd3: a longer loss passed where a shorter was held

**Who found it.** An outside test of the checks.

**How it showed.** With no stated window, a log of 200 days kept its first 10 and lost the next 28. It became current, though a loss of 7 was held.

**Cause.** Two thirds of the oldest 38 days were gone, so the 10 were taken for stragglers that a window had passed, and no lost day was sought among those.

**Fix.** It is sought there too, if the 24 hours before it have kept [a quarter](ra2-a-long-loss-after-a-quiet-day.md) as many sampled rows as a usual lost day had. Stragglers are thinner.
Seeking it whenever the table's start has not moved was weighed, but would hold a lake whose late rows no run has seen yet.

**Cost.** A purge that spares only an import just before it needs one `promote`, as a shorter purge did.

**Test.** `test_lost_days_are_held_however_few_days_are_kept_before_them`.
