# An open order made the archive a stopped feed (ze1)

**Found by** an outside test of the checks.

**How it showed.** A job moved a live table's rows to its archive, but for one. Each night from the third after a move was held.

**The cause.** Since [kn3's second fix](kn3-a-feed-stopped-beside-another.md), an heir must have begun as the other table ended. A live table began anew only if its very oldest row had gone.

**The fix.** A table whose rows are found in another, which ends earlier, begins where that one ends.

**The cost.** Such a table may then be taken for the heir of a feed that stops on that very day, as a new table may in kn3. A move that no run can see is still held, as [ze6](ze6-an-early-row-hides-an-heir.md).

**The test** is `test_open_orders_may_stay_behind_when_rows_move_to_an_archive`.
