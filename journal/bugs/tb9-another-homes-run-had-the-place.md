# A run was published though its place was taken (tb9)

**Found by** an outside test of exports.

**How it showed.** Two homes named their nights by the date, and shared a place. The second run became current, and then exited 2.

**The cause.** The check before a run compared all of the claim but its digest, which a new run lacks.

**The fix.** A run with no digest has made no claim, so any claim refuses it. If it has one, they are compared.

**The cost.** A home that has forgotten a night, as by a restore, needs a new place to run it again, even if the digest would have been the same.

**The test** is `test_no_run_starts_if_another_homes_run_of_its_name_has_its_place`.
