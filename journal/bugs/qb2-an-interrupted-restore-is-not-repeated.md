# The members do not repeat their own restore if it was interrupted (qb2)

**Found by** an outside test of the members' own restore.

**How it shows.** Four members are split two against two, and one begins a restore. The founder is restarted just after it has entered the new epoch. All four then wait, with disks of an earlier epoch, until an operator gives `cluster restore`, which keeps everything.

**The cause.** What the founder is to load is only in its memory, and a member gives a restore only while it waits for the others to answer alike.

**It stays open, and no fix was built.** Two were weighed:

- *Restore whenever all members are in one epoch that nobody has founded.* An operator's interrupted restore from a backup leaves the same disks. The members would then go on from their own folders, which is just what the operator meant to leave.
- *Keep the founding on the founder's disk.* That is a new file, which a snapshot can bring back to found one epoch twice. Nor does it help if the restore ends before the founder's turn.

A sound fix records in each member, as it enters the epoch, that the restore is the members' own.

**The test** is the expected failure `test_a_member_repeats_its_own_restore_if_that_was_interrupted`.
