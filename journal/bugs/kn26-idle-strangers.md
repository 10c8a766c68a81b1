# kn26: idle connections shut the server

**Who found it.** It was a stated limit, which an outside test then reproduced.

**How it showed.** With 1,200 idle connections and a limit of 1,024 files, `/healthz` failed.

**Cause.** No connection gave way to a new one.

**Fix.** A worker raises its limit, and accepts connections itself, so that it sees those that never finish a TLS handshake. The oldest that has not shown the token makes room.

**Cost.** A task for each connection.

**Test.** `test_idle_strangers_make_room_and_cost_no_client_its_connection`.
