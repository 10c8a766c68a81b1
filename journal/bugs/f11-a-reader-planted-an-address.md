# f11: one request from a reader kept the catalog from resuming

**Who found it.** A tester who tried to break the fix of [f9](f9-a-copy-joined-the-live-catalog.md). No release had it.

**How it showed.** A reader compared the key `clientURLs":["https://999.0.0.1:7402"`, which writes nothing. After the next power cut each member failed with `InvalidURL` in place of resuming, for ever.
A reader could also have chosen whom the members call, and delayed them with any number of silent hosts.

**The cause.** f9 searched all the bytes of etcd's log for the members' addresses, and the log holds every client's requests.

**The fix.** The log is now read record by record, and an address counts only in a record that begins as a member's announcement of itself, which no client can send. A snapshot file has no client's bytes.
And a host that cannot exist, such as a slip in an earlier `cluster.toml`, counts as one that does not answer.

**Not taken.** A file in which each member notes the addresses. A copy of a disk of 0.3 has none, and would join its original again.

**The tests.** `test_a_reader_cannot_put_an_address_on_a_members_disk`, whose request holds whole records, and `test_nobody_answers_at_a_host_that_cannot_exist`.

**The cost.** A member that resumes takes 0.6 s more for each million records of its log, which has a few million at most.
