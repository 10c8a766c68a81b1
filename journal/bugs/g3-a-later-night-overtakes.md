# g3: a pause let a later night overtake an earlier one

**Who found it.** The outside review of 3bd8dba.

**How it showed.** Night 1's command was paused for 20 s. Night 2 continued night 0, with other bits, and night 1 was held.

**Cause.** Each command campaigned whatever the queue held, and drove its own run.

**Fix.** A command campaigns only when no older run is waited for (`driver/turns.py`). An older run is waited for while it is held, and for 30 s more if its command has not said goodbye.
Unless that command is then seen to be dead, the next one *stands in*, and drives its run first. So a pause of any length changes no bits, and keeps nobody out.

At first we stood in only on the same machine and scheduler, and passed a run that was silent elsewhere. But a run needs only its snapshot, and gives the same bits on any engine.
Since a dead command on another machine cannot be told from a paused one, its run is finished too, as on a cluster. Four limits keep that from harming later nights:

- A run whose deadline has passed by the wall clock is failed, as its own command would do on waking. So yesterday's killed night does not use up today's six hours.
- A run gets two stand-ins, since it may be what kills them.
- A stand-in stops when its own run is cancelled or passes its deadline.
- A silent run gives up its room if the next snapshot does not fit.

A run of another code version is still passed, since we could only start it again with other bits. A snapshot that is still being taken is waited for 30 s; a cluster does not wait for one at all.

**Found later.** Standing in did three new harms, which are mended:

- A job system repeated a killed container's command, with a new run ID and the same `--export`. The dead run took the place, and the live one was refused.
  A stand-in now leaves the export to the silent command if a later run names its place.
- A stand-in that could not do the run, for lack of memory or of the input's keys, failed it for its own command too. It now fails it as interrupted, so that command resumes on waking.
- Nights that all killed their machines piled up, and each cost two more commands after the cause was gone. Giving up on one now passes all the silent runs.

The tests are `test_a_silent_night_leaves_the_place_of_its_export_to_a_later_one_that_names_it`, `test_a_paused_night_that_its_stand_in_cannot_do_is_resumed_by_its_own_command`
and `test_a_backlog_of_nights_that_kill_their_drivers_kills_only_two_more`.

**Test.** `test_a_paused_night_is_not_overtaken`, `test_a_night_that_stays_paused_is_driven_by_the_next`, and in the same file those of a night that is silent on another machine.

**Cost.** Two commits a command, and a key under `callers/`. A command that was killed on another machine delays the next by up to two and a half minutes, and then by the rest of its run,
which counts towards the next one's deadline and runs on the next one's machines. One that was killed on this machine delays by 30 s only those that were already waiting.
