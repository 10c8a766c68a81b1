# n26: a weekend put refreshes out of turn (open)

**Who found it.** It was suspected from the code, and a developer reproduced it.

**How it showed.** A home had two refreshes on each weekday, and the first moved a window without dates. Those of Monday and Tuesday exited 3.

**The cause.** Since [n17](n17-the-end-of-a-wreck-excused-the-next.md), refreshes have the same turn only if a day, or exactly one full night, lies between them.

**What we tried.** One pause of over a day and a half did not make a day too long. That [published a wreck](n36-a-weekend-gave-a-wreck-another-turn.md) after a missed run, so it is undone.

**The test.** `test_refreshes_keep_their_turn_over_a_weekend` is expected to fail.
