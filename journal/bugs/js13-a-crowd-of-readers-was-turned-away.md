# js13: a crowd of readers was turned away

**Who found it.** An outside test at the limits.

**How it showed.** Of 2,000 processes that opened a run at once, over 500 got `UnavailableError`, and the leader lost its term.

**Cause.** That of jv1. A client also gave up after 10 s, however steadily the gateways worked.

**Fix.** A client that is told "later" backs off, and waits for up to five minutes. Readers share reads, and the holds are counted once a second in place of once for each.

**Cost.** The limit of 50,000 holds may be passed by what the other gateways let in during a second.

**Test.** `test_a_client_outwaits_a_crowd_and_asks_ever_more_rarely` and `test_those_who_come_together_share_a_read`.
