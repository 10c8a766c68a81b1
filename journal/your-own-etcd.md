# Your own etcd

A reviewer would not own our management of etcd's members: two slots, a seal, and a second quorum of witnesses. A company that already runs etcd should not have to either.
So `cluster.toml` may name one, and then no node has the role `catalog`. It cost about 600 syntax nodes. Our own members stay, for those who have no etcd.

| Question | Options | Choice |
|---|---|---|
| How do readers reach it? | With certificates of the company's and etcd's permissions, or through our gateway | The gateway, on the coordinators. etcd's permissions [do not hold](reader-credentials.md), and a reader's home stays as it was |
| Who adds the prefix? | The gateway, or every client | Every client, and the gateway checks both ends of every range. Otherwise it would have to rewrite etcd's answers too |
| Which member does a gateway ask? | Each in turn, or one until it fails | The one that last answered, but the next while a request is waiting. The gateway waits 10 s for a paused member and a reader only 2 s, so the reader's retry must go elsewhere |
| Is there a default prefix? | `graphquilt/`, a random one, or none | None. Two clusters under one prefix would share a leader and an identity, and the stores could not tell |
| Is etcd's host name checked? | | Yes, unlike our own nodes' names, because the company's CA signs for other servers |

The [identity](identity.md) is a key under the prefix, so a mistyped prefix is a foreign catalog, which the stores refuse. That is why no `may-found-catalog` is needed.

`tests/cluster/test_external_etcd.py` uses three members of etcd 3.4 with a CA of their own. We have not run the nemesis or a large fleet in this mode.
