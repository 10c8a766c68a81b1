# jo14: `keep` called an output on another machine's disk deleted

**Who found it.** An outside test of the operator's tools.

**How it showed.** Nothing was deleted, the catalog said `deleted`, and `erase --status` said finished.

**Cause.** `keep` asked only whether the folder above was there, which the night had just made.

**Fix.** A machine must see the very claim, or the disk that it was on. A writer no longer replaces the record of a twin on another disk either.

**Cost.** A warning each night, until a machine that sees it has a night, or `outputs --abandon` is given.

**Test.** `test_a_deletion_is_left_to_a_machine_that_sees_the_files`, `test_an_export_is_not_forgotten_once_another_disk_has_one_at_its_path`.
