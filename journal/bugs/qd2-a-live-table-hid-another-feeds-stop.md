# qd2: a live table hid the stop of another feed (narrowed)

**Who found it.** An outside test of the checks.

**How it showed.** A relation had an archive, its live table, and a third table with half the rows. That one stopped, and eight of eight nights became current.

**Cause.** A live table begins anew at each move, so that it is its archive's heir. That also made it the heir of any table which had stopped by then.

**Fix.** A run that sees rows move marks both tables, and such a live table is then heir only to an archive. This only takes heirs away, so it lets no new wreck through.
A rule without marks was weighed: no table is heir to two. But at the stop the archive and the feed end together, so it cannot say which is meant.

It stays open if the archive has the rows in another form, since no run then sees them move.

**Cost.** At first it held a sound night, [ra4](ra4-an-archived-successor-was-no-heir.md).

**Test.** `test_a_live_table_is_its_archives_heir_and_not_that_of_another_feed`, and the expected failure `test_a_stopped_feed_is_held_beside_an_archive_in_another_form`.
