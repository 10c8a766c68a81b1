# uc6: an older reader could not close its run

**Who found it.** An outside test of upgrades and backups.

**How it showed.** Once a cluster's members were upgraded, `close()` raised in a reader of late 0.4, and its `export` exited 2.

**Cause.** The gateway refused to end a lease without a proof, which older readers never give.

**Fix.** Such a request ends nothing, and is answered as for a lease that has already ended, which every client accepts. A wrong proof is still refused. A newer reader whose proof reaches an older gateway likewise lets its hold lapse.

**Cost.** An older reader's hold outlasts its `close()` by up to two minutes. The newer one's, in that case, stays as a killed reader's does.

**Test.** `test_an_older_reader_is_not_refused_when_it_closes_its_run` and `test_a_hold_whose_proof_an_older_gateway_refuses_is_left_to_lapse`.
