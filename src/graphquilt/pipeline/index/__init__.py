"""The index stage: give every node a number, and bring its edges to its shard.

parse      reads the input, and agrees on its types and relations
distinct   counts the distinct edges from a sample
row_sample keeps a sample of the rows that have times
overlap    finds what has become of the last run's sample
numbering  numbers the nodes, chooses the landmarks, and collects each node's arcs
holdout    sets a few edges aside, on which the run is scored
route      sends the other edges to the shards of their ends
"""
