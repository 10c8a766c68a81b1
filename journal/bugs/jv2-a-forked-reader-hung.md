# jv2: a forked reader hung for good

**Who found it.** An outside test on 200 real machines, then shown on one.

**How it showed.** About one child in a thousand, forked while another thread opened a run, never returned from its first lookup.

**Cause.** The other thread held a lock of OpenSSL at the fork. The catalog's client also waited for its own threads with no limit.

**Fix.** A fork waits until no thread of ours is within OpenSSL, be it Python's or curl's. The catalog's client does its TLS on memory, so that no such call waits for the network. Its wait for its threads has a limit.

**Cost.** A fork may wait a few milliseconds. Threads of the user's own that use OpenSSL are not waited for.

**Test.** `test_no_child_is_forked_while_a_reader_is_within_openssl` and `test_no_thread_is_waited_for_without_end`.
