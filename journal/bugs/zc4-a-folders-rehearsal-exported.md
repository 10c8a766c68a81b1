# zc4: a folder's rehearsal exported a run that was rolled back

**Who found it.** An outside test of the fixes to homes and exports.

**How it showed.** A home was backed up while an export was open, and that run was then rolled back. The next night on a restored copy wrote the export and its `_SUCCESS` to the original's place.

**Cause.** A copy kept open exports as they were. [The fix of tc10](tc10-a-rehearsal-exported-a-cancelled-run.md) covered only clusters.

**Fix.** `backup` and `restore` leave every open export to its client. A restore in place does too, since it forgets a rollback just the same. A plain copy that is used without `restore` is not covered.

**Cost.** After a restore, an export that was open needs its command repeated.

**Test.** `test_a_copy_of_a_home_writes_an_open_export_only_if_its_command_is_repeated`.
