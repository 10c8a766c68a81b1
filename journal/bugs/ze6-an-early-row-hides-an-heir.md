# An early row hides that a table takes over from another (ze6)

**Found by** an outside test of the checks.

**How it showed.** The next period's table got one order three days before the switch. The last period's table was then held as a stopped feed.

**The cause.** An heir must have begun by the eve of the other's last day. By the code, a live table with an open order fails that too, if the move came before the first run or gave the rows another form.

**It is open,** and no mend was built. The rule is what holds [a feed that stops while a tiny table grows](kn3-a-feed-stopped-beside-another.md), and only a guess at how many early rows are too many would part the two.
To hold is the safe side, and one `promote` settles each switch.

**The test** is `test_an_early_row_in_the_next_months_table_holds_no_night`, which is expected to fail.
