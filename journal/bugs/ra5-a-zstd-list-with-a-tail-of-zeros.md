# ra5: a zstd list with a tail of zeros was served

**Who found it.** An outside test of the fixes to the server.

**How it showed.** A list without a checksum, whose last 16 bytes were zeros, unpacked to other ids.

**Cause.** [qd5's fix](qd5-a-sound-gzip-was-half-written.md) stopped looking at the packed bytes of every format.

**Fix.** Only gzip is excused, since it has a checksum.

**Cost.** None.

**Test.** `test_a_zstd_list_whose_packed_tail_is_zeros_is_refused`.
