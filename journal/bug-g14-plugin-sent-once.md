# g14: a worker that missed the plugin never got it

**How it showed.** The scheduler could not connect to it as the run began, and it was "still loading" for ever.

**Cause.** Dask sends a plugin once, and we hid the error. A refused janitor also kept the workers' plugin from being sent.

**Fix.** A worker that has not begun to start after 40 looks is given the plugin by `Client.run`, again and again. The two plugins are registered apart.

**Test.** `test_a_worker_that_never_got_the_plugin_is_given_it`.

**Cost.** It calls `Worker.plugin_add`, which Dask does not promise to keep.

**Found later.** Registering the plugins apart left an error uncaught: a woken driver printed a traceback if a rival's greeting came just after it had disconnected. It now installs nothing then (`test_a_rivals_greeting_after_closing_starts_nothing`).
