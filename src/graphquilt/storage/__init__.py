"""The two kinds of storage. Each has a contract, and an implementation for each kind of home.

                           a folder           a bucket           our own cluster
blobs: large, immutable    `folder`           `bucket_blobs`     `replicated`, over storage nodes (`node`)
catalog: small, changing   `folder_catalog`   `bucket_catalog`   `etcd`

`split` keeps precious blobs in a home and scratch elsewhere. `guest_blobs` puts that scratch on any workers.
"""
