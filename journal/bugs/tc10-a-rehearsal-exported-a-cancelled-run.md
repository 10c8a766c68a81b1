# tc10: a rehearsed restore exported a run that the original had cancelled

**Who found it.** An outside test of the operator's tools, at 9a4aec29.

**How it showed.** A cluster was copied while a night with `--export` was queued. The copy resumed it, and wrote `_SUCCESS` in the original's place.

**Cause.** An export's place is absolute, and any leader writes the exports that are due.

**Fix.** If no member's disk was made where it now runs, the cluster may be a copy. Its restore then leaves every open export to its client, which talks to only one of the two. A flag for rehearsals was rejected, since forgetting it would be the unsafe case.

**Cost.** After a real move, or the loss of every member's disk, a client that is still waiting writes its export alone. Otherwise its command must be repeated.

**Test.** `test_a_rehearsal_writes_nothing_to_the_place_of_the_originals_export`.
