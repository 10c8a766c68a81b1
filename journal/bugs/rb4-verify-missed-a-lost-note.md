# rb4: `verify` passed a copy that lacked the note of its end

**Who found it.** An outside test of the fix of [zc6](zc6-a-throttled-note.md).

**How it showed.** A copy that was cut in the order of its names lacked a rollback and `catalog/last-commit`. `verify` exited 0, while `backup` and `restore` refused it.

**Cause.** `verify` took a missing note for a whole log.

**Fix.** It now goes by the same rule: a log that says it has a note must have one.

**Cost.** A sound home that has lost just that file looks the same. `verify` and `backup` refuse it until its next change writes the note again. `backup --allow-missing` takes it meanwhile, and runs and readers are not affected.

**Test.** `test_verify_gives_no_note_to_a_copy_that_lacks_it`, which had expected `verify` to pass. The cost has an expected failure, `test_a_home_that_has_lost_only_the_note_of_its_end_is_backed_up`.

**Since 0.6,** [sealed backups and one check for a cut](../sealing-backups.md) settle this.
