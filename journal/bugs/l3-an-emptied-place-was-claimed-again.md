# l3: a leader claimed again a place that had been emptied

**Who found it.** A tester suspected it, and a developer reproduced it.

**How it showed.** A leader died in an export. The place was emptied for the next night. The next leader wrote the old run there from the start, with `_SUCCESS`.

**The cause.** To resume an export was to start it again, claim and all. A leader that had lived would have missed its claim, and stopped.

**The fix.** A leader does not claim the place of an export whose record says that it is being written. If the claim has gone, the export is left to its client.

**The test.** `test_the_next_leader_does_not_claim_again_a_place_that_has_been_emptied`.

**The cost.** Whoever deletes an unfinished export must repeat its command.

An export that has not begun still gets its place, even if a later run wants that too. A cluster has promised to finish it, and nothing shows that the place was emptied. `_EXPORT` names the run, and the later command exits 2.

## A client that wrote by itself

**Who found it.** A tester of the fixes.

**How it showed.** The same, after `promote` was killed in its export.

**The cause.** Only a leader recorded that it was writing. `promote` does not lead, and nor does a client that no worker helps.

**The fix.** A client records `client_has_claimed` after its claim, and a leader heeds that too. The state stays as it was, since "writing" tells other clients that they need not help.

**The test.** `test_no_leader_claims_again_a_place_that_was_emptied_after_its_client_began`.

**The cost.** One more field and one more commit. A writer that is killed between its claim and that commit counts as not begun.
That breaks no promise. If the place is then emptied, it and the catalog are just as if the writer had been killed before its claim, and such an export must be finished.
It replaces nothing, `_EXPORT` names its run, and a later run that wants the place is refused: `test_an_export_whose_claim_was_never_recorded_is_finished_and_mixes_with_no_other`.

## A leader that waited with the claim in hand

**Who found it.** Another tester of the fixes.

**How it showed.** With the only worker down, `promote` wrote the export alone, and the place was emptied. The worker came back, and the old run was written there again.

**The cause.** The leader had decided to claim the place before the client did, and had waited for a worker ever since.

**The fix.** While it waits, it looks twice a second whether the export is still open and unclaimed. The test is `test_a_leader_that_waits_for_a_worker_drops_its_claim_once_the_client_has_written`.
