# k3: a torn file of compiled code failed every run

**Who found it.** A tester of the core.

**How it showed.** One empty file in Numba's cache, as a power cut may leave, failed each task with `EOFError`, across restarts.

**The cause.** Numba does not sync its cache, and we let its error through.

**The fix.** After any error the kernel's cache is emptied, and it is compiled once more.

**The test.** `test_a_file_that_a_power_cut_has_torn_is_made_again`.

**The cost.** A kernel that cannot compile fails twice. A flipped bit that still unpickles is not noticed.
