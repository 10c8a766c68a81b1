# tb4: a removed TLS key kept the server on a rolled-back run

**Who found it.** An outside test of tables, groups and the server.

**How it showed.** A dead worker was replaced again and again, and the sound one did not switch.

**Cause.** Each worker read the files anew, and all were waited for.

**Fix.** That of de7. Workers also inherit copies of the files, in memory.

**Cost.** A renewed certificate reaches no worker before the server is restarted.

**Test.** `test_a_worker_is_replaced_though_the_tls_key_has_gone`.
