# n26: a weekend put refreshes out of turn

**Who found it.** It was suspected from the code, and a developer reproduced it.

**How it showed.** A home had two refreshes on each weekday, and the first moved a window without dates. Those of Monday and Tuesday exited 3.

**The cause.** Since [n17](bug-n17-the-end-of-a-wreck-excused-the-next.md), refreshes have the same turn only if a day, or exactly one full night, lies between them.

**The fix.** One pause of over a day and a half does not make a day too long.

**The test.** `test_refreshes_keep_their_turn_over_a_weekend`.

**The cost.** Two promoted wrecks in the same turn excuse a third across a weekend, as they do within a week.
