# js8: the server worked on for clients that had gone

**Who found it.** An outside test of the limits.

**How it showed.** After a burst, the next search waited 37 to 54 s.

**Cause.** Nothing took a request out of its queue.

**Fix.** A connection that closes cancels its request, which is counted with the status 499.

**Cost.** None.

**Test.** `test_gone_clients.py`.
