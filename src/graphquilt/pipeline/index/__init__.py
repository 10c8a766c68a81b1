"""The index stage: give every node a number, and bring its edges to its holder.

origins    tells which splits the cache has already
stale      finds those of them that have a newly erased node
parse      reads those, and the ones that it lacks
labels     agrees on the graph's types and relations
roll       lets the parts of the cache learn of their nodes
kept       surveys their arcs
summaries  is what both tell a node's shard of its arcs
stamps     finds the rows that have gone
distinct   counts the distinct edges from a sample
dated      sets the counts of the rows that have times against the last run's
directory  merges a shard's kept keys with the new ones
numbering  numbers the nodes, and chooses the landmarks
approval   starts the run again if they need another plan
census     reports the graph to the checks
holdout    sets a few edges aside, on which the run is scored
route      sends the new edges to the holders of their ends
collect    patches each holder's arcs with those
weighing   derives from the arcs what tonight trains on
"""
