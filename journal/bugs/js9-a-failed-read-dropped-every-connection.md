# js9: a failed read dropped every connection

**Who found it.** An outside test of the limits.

**How it showed.** Each lookup of a lost node made a reader open a new connection to every store.

**Cause.** A failed read reconnected whenever all the names resolved, in case one had moved.

**Fix.** It reconnects only if one has. Connections are still renewed every five minutes.

**Cost.** A store that moves behind an unchanged address is followed only then, or when its old machine closes the connection.

**Test.** `test_a_connection_that_may_lead_to_a_stores_old_machine_is_given_up`.
