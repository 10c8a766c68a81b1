"""The pack stage: write each partition whole, so that it can be trained without talking to anyone.

subgraphs   puts together a partition's nodes, arcs and anchors
neighbours  finds out where its other neighbours are, for the stitch
"""
