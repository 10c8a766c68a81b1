# g14: a worker that missed the plugin never got it

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The scheduler could not connect to it as the run began, and it was "still loading" for ever.

**Cause.** Dask sends a plugin once, and we hid the error. A refused janitor also kept the workers' plugin from being sent.

**Fix.** A worker that has not begun to start after 40 looks is given the plugin by `Client.run`, again and again. The two plugins are registered apart.

**Test.** `test_a_worker_that_never_got_the_plugin_is_given_it`.

**Cost.** It calls `Worker.plugin_add`, which Dask does not promise to keep.

**Found later.** Registering the plugins apart left an error uncaught: a woken driver printed a traceback if a rival's greeting came just after it had disconnected. It now installs nothing then (`test_a_rivals_greeting_after_closing_starts_nothing`).

**Found later still.** A driver forgets all greetings when it connects anew, and sends its plugin again. A worker that missed that second sending had the right plugin, so its reminders did nothing, and it was lost to the run.
A reminder now has it greet again (`test_a_worker_that_has_the_plugin_but_missed_its_renewal_greets_again`).

**Why not Dask's public API.** `Client.register_plugin` goes to every worker, and each tears the old plugin down, with its tasks. One worker out of reach would then stall all the others.
If `plugin_add` goes, only the reminder fails, after its sign of life, and that one worker stays unused until it joins again.
