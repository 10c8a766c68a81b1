# jo10: `erase --status` overlooked a plain copy that `restore` had read

**Who found it.** An outside test of the operator's tools.

**How it showed.** It said finished while the copy had the person.

**Cause.** A backup counted as deleted unless it had `restored/`.

**Fix.** It also counts while any generation has blobs.

**Cost.** None.

**Test.** `test_a_plain_copy_that_was_restored_is_named_until_it_is_deleted`.
