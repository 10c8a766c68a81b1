# l7: the cache of compiled code could give the wrong kernel

**Who found it.** A tester who tried to break the fix of [k3](k3-a-torn-file-of-compiled-code.md) suspected it.

**How it showed.** A test put the code of one signature under the number of another, as two processes may that fill the cache at once. It passed its checksum, and was loaded.

**The cause.** Numba numbers a kernel's files by an index that it rewrites with no lock, and it writes the index first. A file does not say which signature or processor it is for.

**The fix.** Each file holds its key. One with another key counts as absent, and is written again.

**The test.** `test_code_that_another_process_filed_under_the_same_number_is_not_run`.

**The cost.** None.
