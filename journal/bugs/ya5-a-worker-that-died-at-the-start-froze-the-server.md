# ya5: a worker that died as it started froze the server

**Who found it.** An outside test of the clients, at a16345f2.

**How it showed.** The other worker answered from a rolled-back run and an old stock list, and said that it was ready.

**Cause.** The server followed the home only once every worker was serving. Since 295312a5, a worker's death no longer ended that wait.

**Fix.** It follows the home, and replaces workers, from the moment that any of them answers.

**Cost.** `serve` may say that it is ready after 30 s, with a worker still starting.

**Test.** `test_a_worker_that_hangs_as_it_starts_does_not_keep_the_others_on_an_old_run`.
