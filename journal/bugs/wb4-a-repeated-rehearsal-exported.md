# wb4: a rehearsal whose restore was repeated exported a cancelled run

**Who found it.** An outside test of the fixes to restores.

**How it showed.** As tc10, after a second `cluster restore`.

**Cause.** The first had made the members' disks look like the original's.

**Fix.** A catalog with an export that was left for that reason counts as restored elsewhere too.

**Cost.** None.

**Test.** `test_a_catalog_remembers_that_it_was_restored_elsewhere`.
