# qe4: TLS cut an answer short on a slow link

**Who found it.** An outside test of the connectors.

**How it showed.** A client that says `Connection: close` got 1.9 of 2.6 MB at 400 kbit/s. Without TLS all of it came, in 56 s.

**Cause.** asyncio gives the end of a TLS session 30 s, and those include sending what is still in its buffer.

**Fix.** It gets the 105 s after which any connection is closed.

**Cost.** A peer that never ends its session is kept that much longer.

**Test.** `test_an_answer_over_tls_may_take_longer_than_the_end_of_a_session`.
