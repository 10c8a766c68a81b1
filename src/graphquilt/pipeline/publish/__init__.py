"""The publish stage: each partition writes its vectors for readers, and they are judged.

These need no trained vector, and so run before the training:

members     tells each partition who its nodes are, and reads their vectors of last night
edges       tells it how old their edges are, and finds the edges that the exams need
exams       chooses the test edges, and describes their ends

These follow the stitch:

folding     places the nodes that have only reserved edges
turning     fits the rotation that brings the vectors back onto last night's
rivals      counts the nodes that beat each test edge's target
scoring     fits the bias, and measures recall
vectors     writes each partition's part of the run, and the directory that leads to the parts
inspection  applies the gate to the vectors as they were written
manifest    names all the blobs

`drift` compares the vectors with last night's, and `queries` turns them towards their latest targets.
"""
