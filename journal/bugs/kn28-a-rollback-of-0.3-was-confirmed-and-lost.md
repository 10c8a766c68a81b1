# kn28: a rollback of 0.3 was confirmed, and lost

**Who found it.** An outside test of the known risks, at 9a4aec29.

**How it showed.** The command was paused while the new version first wrote to the folder. It then exited 0, and readers kept the run that it had left.

**Cause.** The move replaced `catalog.sqlite`, and an open connection went on writing to the file that no longer had a name.

**Fix.** The move first freezes the file, in one transaction, and then reads it again. Every later call of 0.3 fails.

**Cost.** A process that is paused inside a write to that file holds up the move until it wakes or is killed. That undoes a part of [g7](g7-a-paused-writer-locks-the-folder.md), for the one write that upgrades a folder of 0.3. There is no third way: 0.3 checks nothing between taking the lock and confirming. Reads go on.

**Test.** `test_a_write_of_the_old_version_is_kept_or_refused_and_keeps_no_reader_out`. It replaces a test which required that such a write be dropped.
