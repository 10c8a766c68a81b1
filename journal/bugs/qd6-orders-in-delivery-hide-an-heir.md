# qd6: orders in delivery make an archive a stopped feed (open)

**Who found it.** An outside test of the checks.

**How it showed.** A weekly job moved delivered orders to an archive, and delivery took one to five days. A night was held after each move.

**Cause.** An heir must be thin until the other table ends, and this live table keeps half of those days' rows.

**Fix.** None. Excusing every table that [qd2's fix](qd2-a-live-table-hid-another-feeds-stop.md) marks as an archive would do it. But two unnamed tables that swap places get that mark too, and the stop of one would then pass for good. To hold is the safe side.

**Cost.** None.

**Test.** `test_orders_in_delivery_may_stay_behind_when_rows_move_to_an_archive`, an expected failure.
