# Credentials that cannot write

**The problem.** A reader needs the catalog, to find the current run and to hold it against retention, and must not
be able to move that pointer or to reach Dask.

**Dask** checks only that a certificate comes from its CA. So readers are signed by a second CA, which it does not trust.

**The catalog, first try: etcd's own users.** We gave nodes and readers a password each, with signed tokens, and the
readers' role could read everything and write under `holds/`. It worked: 1,000 clients logged in, and a token
outlived the replacement of every member. Then we attacked it, on etcd 3.4.23, with the reader's login:

| Attempt | Result |
|---|---|
| Put or delete outside `holds/`; revoke a node's lease; change a password; take a snapshot | Denied |
| Compact the history | **Allowed** |
| Raise a NOSPACE alarm, which stops all writes | **Allowed** |
| The same put as above, inside a nested transaction | **Allowed: 100 keys were written** |

The supervisor could clear false alarms, and briefly did. Nothing could be done about the last.

**Taken: a gateway.** etcd trusts the nodes' CA alone, and has no users. Readers call the supervisor beside each
member, which knows five requests, parses them with no unknown field allowed, and writes them out again. It picks
the readers' lease numbers from a range that etcd's own do not fall in, so it needs no state. The same client speaks
to both. This also removed the passwords, the tokens and their renewal, and a step of the first start.

**Wrong guess.** We had expected the difficulty to be in getting etcd's authentication to work through its JSON
gateway, and took its permissions on trust.
