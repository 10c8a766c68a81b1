"""The publish stage: each partition writes its vectors for readers, and they are judged.

These need no trained vector, and so run before the training:

members     tells each partition who its nodes are, and reads their vectors of last night
edges       tells it how old their edges are, and finds the edges that the exams need
ties        takes the arcs of the nodes that have only reserved edges to their owners
contests    works out whom the test edges' targets compete with, and how popular each node is
exams       drafts the test edges as questions, and chooses the half-life

These follow the stitch:

posing      adds the vectors to the questions
rivals      counts the nodes that beat each test edge's target
folding     places the nodes that have only reserved edges
arranging   gives each node its row, among similar ones
scoring     fits the bias, and measures recall
turning     fits the rotation that brings the vectors back onto last night's
judges      makes the queries by whose lists `unsold` fits the lift of nodes that have had no chance
vectors     writes each partition's part of the run, and the directory that leads to the parts
inspection  applies the gate to the vectors as they were written
manifest    names all the blobs

`drift` compares the vectors with last night's.
"""
