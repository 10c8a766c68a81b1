# kn31: one reader ended another's hold

**Who found it.** It was a stated limit, and an outside test showed it on real processes.

**How it showed.** A client with a reader's credentials revoked the lease in another's key, and retention deleted that reader's run.

**Cause.** The gateway let any reader revoke any reader's lease, and the keys list their IDs.

**Fix.** With a lease, the gateway gives a proof: an HMAC of the ID under the nodes' key. A revocation needs it. No gateway keeps state, so any can check it. Readers' IDs now have 46 bits, since with 32 a reader could have gathered a hundredth of all proofs in a day.

**Cost.** A reader of an earlier version cannot release its hold.

**Test.** `test_a_reader_ends_its_own_hold_at_any_gateway_and_no_other_readers`.
