# g8b: a look at an old folder home stranded its unfinished run

**Who found it.** Someone who was mending or attacking the fixes near it. Who it was is not recorded.

**How it showed.** A night of 0.3 was killed with saved partitions. Any command of the new version, even `status`, moved the catalog. The new version must not finish that run ([g2](g2-other-driver-discards-saved-partitions.md)), and 0.3 could no longer open the home.
A reader likewise shut out a night that was taking its snapshot, or was driven from another machine.

**Cause.** The move, which has no way back, was made by whoever first opened the home.

**Fix.** While the old catalog has a run that can be resumed, or a snapshot under way, only a command that must write moves it. Readers keep their runs by marks, and `verify` does without its hold.
Repeating such a run with the new version exits 1 before it writes, and says how to finish it.

A command that does write moves the catalog, but leaves the old file there, frozen, for as long as one of its runs can be resumed. Repeating such a run with the new version then *gives the catalog back*:

1. One commit ends the log. It is refused while another run is under way.
2. Whoever sees that commit writes the log's state into the old file and thaws it, in one transaction. The file's revision tells whether that was done already, so anyone may try, however late.
3. The next move writes a checkpoint with a later revision, and the same log goes on.

Version 0.3's error on a frozen file says to do this. With the real 0.3, a night was killed with saved partitions, the new version published the next, and 0.3 then finished the first.

**Test.** `test_the_old_version_can_finish_its_run_after_another_command_has_written` and the four after it; `test_a_run_that_only_the_old_version_can_finish_is_not_stranded_by_a_look_or_a_retry`; and `test_a_reader_moves_the_catalog_only_once_the_old_version_has_taken_its_snapshot`.

**Found later.** While the frozen file stayed, a lost `catalog/` looked like a move that had been interrupted, so readers were silently given the run that was current before the upgrade.
A frozen file with no `catalog/readers` beside it is now reported as damage: `test_a_lost_log_is_not_silently_replaced_by_the_frozen_file`.
And if the frozen file had been damaged meanwhile, giving it the catalog ended a sound log and locked the home. It is now read first: `test_a_sound_log_is_not_given_back_to_a_damaged_file`.

**Cost.** One more command for the user. Until the move, and again once the catalog is given back, each read goes through the whole old file, and 0.3's retention does not see the new version's readers.
While the frozen file stays, a new client replays the log twice.

**Not chosen.** Refusing every write would let one forgotten failure stop every later night. Giving the catalog back after each command, unasked, would put a shared folder back on SQLite's locks every night.
