# A resumed run left a cache with holes

**Who found it.** `test_it_is_finished_from_its_saved_partitions_and_no_late_sweep_harms_it`, once `verify` counted a missing part of a cache (K45).

**Cause.** A failed run that makes room gives up its cache. When resumed, it redoes only the steps whose outputs it needs, but its index named those of all steps.

**Fix.** Such a run leaves a cache only if all of it is there. Otherwise the next night reads its input again, as it did anyway.

**Tests that changed with K45.** `test_a_damaged_cache_costs_only_time` asserted that `verify` passes over a missing part, and over the night's list of files. It does the same damage, and now asserts that `verify` names both.
