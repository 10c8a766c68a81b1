# c1: today's undated table excused a backfill of the log

**Found by** a tester of the clients and connectors.

**How it showed.** A log of orders was cut with `--until`, beside undated wish lists that changed by 4% a day. A missed night, or an old one under a new ID, became current, and readers lost days of orders.

**Cause.** A night that ends before the current one [is excused](r24-a-backfill-became-current.md) if its edges move on, since the current dates must then be wrong. That test saw all the edges, and an undated table moves on
whichever window is read.

**Fix.** Where only some edges have times, the census has a sketch of those alone, and the excuse goes by that.

**Test.** `test_todays_undated_table_does_not_excuse_a_backfill_of_the_log`. `test_wrong_dates_beside_an_undated_table_do_not_hold_the_next_night` shows that the excuse still works.

**Cost.** 4 kB more in the census of such a graph, and one more hash of each edge of a graph with times. After a night whose wrong dates were believed, one `promote` is needed if too few dated edges change for their sample to show it,
as when the night is corrected beside a newer undated table. Nights whose dates go forward never meet this test.
