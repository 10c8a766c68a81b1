# jh11: replacing stores lost a step that `runs` listed

**Who found it.** An outside test of the core under faults.

**How it showed.** After a rollback to a named step and one more step, stores were replaced as the runbook says. The step then had no copy, and `verify` passed.

**Cause.** That of [jo8](jo8-a-rollback-lost-the-ids-of-steps.md). The step could still be opened by its name, but repair went only by the line.

**Fix.** That of jo8. The inventory also starts from the named steps, so it covers those that 0.6 has left out of their line. See [what is kept](../what-is-kept.md).

**Cost.** One more scan of the catalog for each night that has steps, at each listing.

**Test.** `test_a_home_reads_the_same_once_every_store_is_replaced_and_it_is_restored`, `test_verify_names_a_lost_blob_of_an_earlier_nights_step`.
