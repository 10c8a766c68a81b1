# The zone of an unfinished write is what the nearest rows leave open

**The problem.** The missing parts of a write may have any time of the day that its path names, and the path does not say in which zone.
Taking UTC whenever the rows fitted it lost rows of a table east of UTC ([za4](bugs/za4-todays-write-refused-last-night.md)). Knowing only UTC refused lakes of hours, or of New York's days ([ze2](bugs/ze2-a-write-after-the-window-refuses-the-run.md)).

**The choice.** Keep every real zone in which the parts, and the nearest whole files, lie within the day or the hour of their paths. The write is excused only if it is outside the window in all of them.
If none fits, as with late rows, or no whole file lies within two days, every zone counts.

**What is still refused, rightly.** If yesterday's last row is of 19:00 UTC, the same bytes may come from Athens, where today's missing parts begin at 22:00 UTC. If the lake has late rows, the missing parts may have some too.

**Tests.** `test_whole_days_show_the_zone_of_an_unfinished_one` had its last row at 18:00, which was za4 itself. It now has one at 23:10, and `test_a_table_that_may_lie_east_of_utc_excuses_no_write_of_the_next_day` has the old scene.
