# rb7: a refusal gave advice that had been followed

**Who found it.** An outside test of the fixes to exports.

**How it showed.** A large export to `v{run}` was told to put `{run}` in its place's name.

**Cause.** The ID must stand apart, or the place `v11` would pass for that of run 1. Nothing said so.

**Fix.** The message and the page say so.

**Cost.** None.

**Test.** None, since only words changed.
