"""A published run: how it is laid out in blobs, and every way of reading it. Nothing here knows of a home.

format     the manifest
parts      the format of the vectors, which lie in the cells of the search index
directory  the format of the shards, which say where each node's vector is
overlay    the format of what steps lay on a night
ids        the ids that callers pass
lookup     a few nodes, by their keys
resident   the nodes of a type in memory, for lookups
scan       all the nodes, as Arrow batches
index      one type's cells, as a reader holds them
stepped_index the same, in a night with steps
matching   the nodes whose attributes meet a condition
cell_cache the cells that are in memory
filters    the files and tables that give a search its exclusions or its stock, with `lines` for text
filter_rule when those are obeyed, and when refused
stock      a prepared list of allowed targets
search     the rounds of a search
rankings   its results
changes    the nodes that differ from another run's
export     a run as files, in a folder or a bucket

The pipeline writes these formats, and `graphquilt.reader` offers the rest to users.
"""
