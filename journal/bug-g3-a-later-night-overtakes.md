# g3: a pause let a later night overtake an earlier one

**How it showed.** Night 1's command was paused for 20 s. Night 2 continued night 0, with other bits, and night 1 was held.

**Cause.** Each command campaigned whatever the queue held, and drove its own run.

**Fix.** A command campaigns only when no older run is waited for (`driver/turns.py`). An older run is waited for while it is held, and for 30 s more if its command has not said goodbye.
If that command is then seen alive on this machine, with the same scheduler and version, the next one drives its run first. So a pause of any length changes no bits there, and keeps nobody out.

A command that is silent on another machine for two and a half minutes is passed. We do not drive its run, since it may need a fleet or keys that we lack. A snapshot that is still being taken is waited for 30 s; a cluster does not wait for one at all.

**Test.** `test_a_paused_night_is_not_overtaken` and `test_a_night_that_stays_paused_is_driven_by_the_next`.

**Cost.** Two commits a command, and a key under `callers/`. A command that was killed on another machine delays the next by up to two and a half minutes. One that was killed on this machine delays by 30 s only those that were already waiting.

**Open.** `test_a_night_that_stays_paused_on_another_machine_is_not_overtaken` is expected to fail. Such a command cannot be told from a dead one, for which no night may wait for ever.
