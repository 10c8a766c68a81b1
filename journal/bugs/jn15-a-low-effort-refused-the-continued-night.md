# jn15: a low effort refused the continued night

**Who found it.** An outside test of continued nights.

**How it showed.** With `effort = 0.05` every attempt had an error of 1.0.

**Cause.** Even the longer attempts were rounded to no epochs.

**Fix.** Those get at least one. A first attempt that has none still fails, so such a night shows as retrained.

**Cost.** None.

**Test.** `test_a_low_effort_still_trains_every_night`.
