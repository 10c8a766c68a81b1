# A bad sector killed its store again and again (st8)

**Found by** an outside test of the stores.

**How it showed.** One copy of a table gave I/O errors. In 30 lookups its store died about 14 times, and the copy was never replaced.

**The cause.** A sparse gather read through a memory map, where an I/O error is SIGBUS. Tasks that read their own disk, and readers of a folder, used the same code.

**The fix.** The kernel now copies the rows out of the map, by `pwritev` to a file in memory, and so a bad page is an error. The store then doubts the copy, and it is replaced.

| Other option | Why not |
|---|---|
| A `pread` for each row | A call from Python for each row |
| `MADV_POPULATE_READ` first | It takes one range a call, and a page may be evicted again |
| `process_vm_readv` | Containers may forbid it |
| Scratch as before | A bad sector under it would kill the store as well |

**The cost.** Microseconds of CPU time for one gather from a cached table of two million rows of 132 bytes, as the mean of 50 on a very busy machine:

| Rows | 4 | 100 | 2,000 | 100,000 |
|---|---|---|---|---|
| Before | 1 | 4 | 95 | 3,600 |
| After | 45 | 60 | 380 | 11,000 |

**The test** is `test_a_store_outlives_a_lookup_of_rows_that_its_disk_cannot_read`.
