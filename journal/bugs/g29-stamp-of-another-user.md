# g29: workers of another user could not write to a shared folder

**Who found it.** The outside review of 3bd8dba.

**How it showed.** The run stalled with "Permission denied", whatever the umask.

**The cause.** `blobs/.owner` had mode 600, and every put reads it.

**The fix.** The stamp has the permissions of its folder. That of an older home is mended when its owner next uses it.

**The test.** `test_whoever_may_use_the_folder_may_read_its_stamp`.

**The cost.** None.
