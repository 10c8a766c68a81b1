"""The index stage: give every node a number, and bring its edges to its holder.

origins    tells which splits the cache has already
parse      reads the others
labels     agrees on the graph's types and relations
kept       surveys the arcs that the cache has
summaries  is what both tell a node's shard of its arcs
distinct   counts the distinct edges from a sample
dated      sets the counts of the rows that have times against the last run's
stamps     finds the rows that have gone since the last run
directory  merges a shard's kept keys with the new ones
numbering  numbers the nodes, and chooses the landmarks
holdout    sets a few edges aside, on which the run is scored
route      sends the edges to the holders of their ends
collect    puts each holder's arcs together
weighing   derives from those what tonight trains on
"""
