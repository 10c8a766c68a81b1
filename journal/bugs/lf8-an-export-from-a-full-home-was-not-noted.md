# lf8: an export from a full home was not noted

**Who found it.** An outside test of the fixes of 0.7.

**How it showed.** While the home's disk was full, `export` exited 0 in silence, and `erase --status` never named its place.

**Cause.** A disk that took no commit counted as a lack of rights, and a client that may only read exports unrecorded.

**Fix.** Only a refusal counts so, or a catalog that an earlier version still has. After any other error of the disk the command exits 1 before it writes. That also holds for groups, and for a reader whose home was restored.

**Cost.** A full home gives no export. `backup` still goes on with a warning, since to refuse it would risk the home itself.

**Test.** `test_nothing_is_exported_that_a_full_disk_cannot_record`.
