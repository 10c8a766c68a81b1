# jo15: `erase --status` forgot the scratch on other machines

**Who found it.** An outside test of the operator's tools. That of the connectors found it too, as jk3, and for Dask as jk5.

**How it showed.** It said finished while a stopped night's machine, or a killed driver's workers, had the id.

**Cause.** The list of keepers was not read, and went with its run.

**Fix.** Each turn of a driver notes its machines before they get any scratch, under a key that outlasts runs and restores. See [the decision](../places-that-hold-ids.md).

**Cost.** Two commits for each turn in a bucket. Workers that vanish stay listed until `outputs --abandon workers`.

**Test.** `test_the_scratch_of_another_machine_is_named_long_after_its_run`.
