# f10: a crash made a member forget that it had resumed from an old copy

**Who found it.** A reader of the fix of [f2](f2-a-restored-catalog-took-the-later-disks.md), who saw that it kept its state in memory.

**How it showed.** A member was resumed from a backup, without the member that had the last commit, and was killed before it had a quorum. It then went on as a sound one.
When the other member returned, its disk was not set aside, and nothing warned that the catalog had lost a commit. Before the rest of f2 was mended, its next start would have deleted that disk.

**The cause.** The old copy was sealed at once. That an era must begin, and who was passed over, was only remembered until the catalog could be told.

**The fix.** Both are written to the file `doubt` before the seal, and that is deleted once the catalog has them.

**The test.** `test_a_crash_while_resuming_from_an_old_copy_does_not_forget_the_disk_that_was_passed_over`.

**The cost.** One small file, which 0.3 ignores. A crash just before it is deleted begins a second era, which may set aside a disk that has nothing more.
