"""The two kinds of storage. Each has a contract, and an implementation for each kind of home.

                             a folder           a bucket           our own cluster
`blobs`: large, immutable    `folder`           `bucket_blobs`     the package `transport`
`catalog`: small, changing   `folder_catalog`   `bucket_catalog`   `etcd`

`transport` builds on `blobs`, and that on `catalog`. The modules beside them are shared by all three.
`kinds` says how well each blob must be kept.
"""
