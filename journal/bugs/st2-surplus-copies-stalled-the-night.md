# st2: surplus copies stalled the night

**Who found it.** An outside test of the stores and retention.

**How it showed.** A store was down for 15 s, and the repair filled the other two. The night went on waiting for room after the store was back.

**Cause.** Only the scrub removed surplus copies, and it waited for the night to end.

**Fix.** While a run waits, the leader trims without scrubbing.

**Cost.** Every 30 s of such a wait, the stores are asked which copies they have.

**Test.** `test_a_run_that_waits_has_leftovers_and_surplus_copies_freed`.
