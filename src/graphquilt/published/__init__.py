"""A published run: how it is laid out in blobs, and every way of reading it. Nothing here knows of a home.

format     the manifest
parts      the format of the vectors, which lie in the cells of the search index
directory  the format of the shards, which say where each node's vector is
ids        the ids that callers pass
lookup     a few nodes, by their keys
scan       all the nodes, as Arrow batches
index      which cells a search reads
search     ranking the candidates
export     a run as files, in a folder or a bucket

The pipeline writes these formats, and `graphquilt.reader` offers the rest to users.
"""
