"""The two kinds of storage, each with an embedded and a clustered implementation.

blobs    large immutable data: `folder` on one machine, or `replicated` over storage nodes (`node`)
catalog  small records that change: `sqlite` on one machine, or `etcd`
"""
