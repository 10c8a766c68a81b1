# ra3: a live table is heir to any archive (open)

**Who found it.** An outside test of the fixes to the checks.

**How it showed.** Two channels each had an archive and a live table. One stopped, but for three open orders, and seven of seven nights became current.

**Cause.** The marks of [qd2's fix](qd2-a-live-table-hid-another-feeds-stop.md) do not say whose archive a table is.

**Fix.** None was built. It needs an identity for each table that outlasts changes of name and place.

**Cost.** None.

**Test.** `test_a_stopped_feed_is_held_though_another_has_an_archive_too`, an expected failure.
