# k9: after a few refreshes a day, a backfill became current

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** Nights 1, 3, 4 and 5 had no times, and each was followed by three `--incremental` runs. Night 2, in new files, then became current.

**The cause.** The home remembered its last eight runs and [three full nights](c5-refreshes-had-sound-nights-held.md). A night whose refreshes were forgotten did not seem to follow on from the one before, so [the test for a backfill](r24-a-backfill-became-current.md) passed over it.

**The fix.** The home remembers eight full nights, and which night each follows on from. The test is made once more, on the full nights alone.

**The test.** `test_refreshes_do_not_hide_a_backfill`.

**The cost.** Up to five more nights' facts in the catalog, each with one more field.
