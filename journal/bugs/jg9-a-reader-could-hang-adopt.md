# jg9: whoever could read a home could hang `adopt`

**Who found it.** An outside test of the guards.

**How it showed.** Another user took `flock` on `blobs`, and `adopt` waited for ever.

**Cause.** The lock was on a folder, which needs only the right to read, and had no limit.

**Fix.** It is on a file that only writers can open, and that exists only meanwhile. It and the three other locks that had no limit now have one.

**Cost.** None.

**Test.** `test_whoever_may_only_read_a_folder_cannot_hold_up_its_writers`.
