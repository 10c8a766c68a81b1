# g8b: a look at an old folder home stranded its unfinished run

**How it showed.** A night of 0.3 was killed with saved partitions. Any command of the new version, even `status`, moved the catalog. The new version must not finish that run ([g2](bug-g2-other-driver-discards-saved-partitions.md)), and 0.3 could no longer open the home.
A reader likewise shut out a night that was taking its snapshot, or was driven from another machine.

**Cause.** The move, which has no way back, was made by whoever first opened the home.

**Fix.** While the old catalog has a run that can be resumed, or a snapshot under way, only a command that must write moves it. Readers keep their runs by marks, and `verify` does without its hold.
Repeating such a run with the new version exits 1 before it writes, and says how to finish it.

**Test.** `test_a_run_that_only_the_old_version_can_finish_is_not_stranded_by_a_look_or_a_retry` and `test_a_reader_moves_the_catalog_only_once_the_old_version_has_taken_its_snapshot`.

**Cost.** Until the move, each read goes through the whole old file, and 0.3's retention does not see the new version's readers.

**Open.** Another run, or any other write, still moves the catalog, and the old run can then only be cancelled. Refusing would let one forgotten failure stop every later night.
`test_the_old_version_can_finish_its_run_after_another_command_has_written` is expected to fail.
