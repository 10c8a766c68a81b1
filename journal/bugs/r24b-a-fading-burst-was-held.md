# r24b: a burst of edges that faded was taken for a backfill

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A graph without times grew by 0.5% a night. On one night it also gained 13% of edges, half of which then went on each night. The sound night after the burst was held, as "a night before" the current one.

**Cause.** It has some of the burst's edges and lacks others, so it [lies between](r24-a-backfill-became-current.md) two nights. Its own new edges should have told it from a backfill, but they were measured only against the burst.

**Fix.** A night with over half as many changes of its own as is usual among the remembered nights is no backfill.

**Test.** `test_a_burst_of_edges_that_fades_is_no_backfill`.

**Cost.** On eight chains of real and synthetic nights, it held as many backfills as before: 775 of 802. If the burst is on a home's second night, or nothing else changes, the night after it still needs a `promote`.
