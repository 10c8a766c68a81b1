"""Questions that take many searches of a run, or a pass over a graph's edges.

methods  adds them to a `Run`
edges    says what they need of one, and reads a graph's edges with its ids
groups   finds tight, isolated groups of nodes, by `method.isolation`
explain  finds the neighbours and short paths that two nodes share
compare  scores two runs on the same later edges
"""
