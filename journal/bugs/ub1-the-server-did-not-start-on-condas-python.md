# ub1: the server did not start on conda-forge's Python

**Who found it.** An outside test of the fixes to the server and the filters.

**How it showed.** `serve` ended with an AttributeError, though `run` and `recommend` worked.

**Cause.** That build lacks `os.memfd_create`. The stores on guest workers called it too.

**Fix.** `paths.memory_file` calls the C library. A nameless temporary file would need the temporary folder for each edition, and would put keys on a disk.

**Cost.** It needs glibc 2.27 or later, as the other call did.

**Test.** `test_a_server_starts_on_a_python_without_memfd_create`.
