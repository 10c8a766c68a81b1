# ld3: a home that was shared by `chmod` could not be read

**Who found it.** An outside test of the fixes to shared homes.

**How it showed.** Every command of another user exited 2, though the home was opened as the docs say.

**Cause.** The files at its top took the mode that the closed folder had when they were written.

**Fix.** At the top of a closed home they are as readable as the umask says, and the folder guards them.

**Cost.** None.

**Test.** `test_a_home_that_we_made_is_shared_by_opening_its_top`.
