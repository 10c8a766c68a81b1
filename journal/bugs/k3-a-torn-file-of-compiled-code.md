# k3: a damaged file of compiled code failed every run

**Who found it.** A tester of the core. The tester of the first fix showed that it was not enough.

**How it showed.** One empty file in Numba's cache, as a power cut may leave, failed each task with `EOFError`, across restarts. A page of zeros within one killed each task with SIGSEGV.

**The cause.** Numba neither syncs nor checks its cache.

**The fix.** Each file of machine code, and each index, ends with a checksum. One that fails it counts as absent, and the kernel is compiled again.
We first only caught errors, but damaged machine code unpickles well, and so may a damaged index.

**The tests.** `test_a_file_that_a_power_cut_has_torn_is_made_again`, `test_machine_code_with_a_flipped_bit_is_not_run` and `test_a_damaged_index_that_still_unpickles_is_not_believed`.

**The cost.** Each file is read twice, and hashed. It takes private methods of Numba's, which the tests would show to have changed.
