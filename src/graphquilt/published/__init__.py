"""A published run: how it is laid out in blobs, and every way of reading it. Nothing here knows of a home.

format    the manifest, and the shards of keys, vectors and degrees
cells     the format of the search index
ids       the ids that callers pass
lookup    a few nodes, by their keys
scan      whole shards, as Arrow batches
index     which cells a search reads
search    ranking the candidates
export    a run as files, in a folder or a bucket

The pipeline writes these formats, and `graphquilt.reader` offers the rest to users.
"""
