# A ping held the multiplexer for 15 s

**Who found it.** A night of 10 B rows on 250 machines. Its first fix was on a branch that was lost, so this is a second one.

**How it showed.** Tasks logged "reading without the multiplexer", and each then connected to every store.

**Cause.** A group of requests that is stuck pings the stores that hold it up, and waited for that inside one `advance`. Above 64 stores the timeouts stretch, so it could take 15 s. The multiplexer sent no heartbeat meanwhile, and tasks give it 5 s.

**Fix.** The pings go on a moment at a time, beside the requests.

**Cost.** None measured. A ping that is still out when the requests have ended is dropped with its connection.

**Test.** `test_it_is_heard_from_while_it_pings_silent_stores`.
