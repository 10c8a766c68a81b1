# x10: idle connections stopped every run, and flooded the log

**How it showed.** A burst of silent connections used up the scheduler's descriptors. No worker could join, and the log grew by hundreds of MB.

**Cause.** Dask sets no limit on a TLS handshake, and Tornado logs every failed `accept`.

**Fix.** Dask's listeners get the guard of x9, through the TLS context that we give them, so a silent caller goes after 30 s or when room is needed. One line of code may log 100 warnings or errors a minute.

**Test.** `test_idle_strangers_use_up_no_ports_descriptors`, `test_one_complaint_cannot_fill_the_log`.

**Cost.** As for x9. Repeated complaints beyond the limit are lost, and the last line says so.

**etcd's own ports.** With 1,024 descriptors, 1,074 idle connections to each peer port were dropped by etcd within seconds, and did no harm. On the clients' ports they were kept for ever, and no member answered a new caller until the stranger left. etcd 3.4 has no flag for it. A proxy would slow every commit, and a restart would let a stranger stop the member at will. So the supervisor borrows etcd's sockets (`pidfd_getfd`) when there is a crowd, and shuts those on which etcd has sent nothing for 10 s. The same flood then cost about 10 s. `test_a_crowd_of_idle_callers_is_dropped_from_etcds_port` shows it. It costs a listing of etcd's descriptors each second. A stranger who keeps reconnecting, and a container that forbids the call, are left to the firewall; `tests/cluster/test_idle_callers.py` shows the second, and is expected to fail.

**Open.** `test_a_crowd_that_keeps_reconnecting_is_dropped_too` shows the first, and is expected to fail too. Only callers that have been idle for 10 s are dropped, since our own clients reuse younger connections. Nothing more was tried.
