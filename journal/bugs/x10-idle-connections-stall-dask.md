# x10: idle connections stopped every run, and flooded the log

**Who found it.** The outside review of 3bd8dba.

**How it showed.** A burst of silent connections used up the scheduler's descriptors. No worker could join, and the log grew by hundreds of MB.

**Cause.** Dask sets no limit on a TLS handshake, and Tornado logs every failed `accept`.

**Fix.** Dask's listeners get the guard of x9, through the TLS context that we give them, so a silent caller goes after 30 s or when room is needed. One line of code may log 100 warnings or errors a minute.

**Test.** `test_idle_strangers_use_up_no_ports_descriptors`, `test_one_complaint_cannot_fill_the_log`.

**Cost.** As for x9. Repeated complaints beyond the limit are lost, and the last line says so.

etcd's own ports are [x10b](x10b-strangers-crowd-etcd.md).
