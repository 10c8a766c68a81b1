"""Scoring a published run against what is known about its graph, such as labels and held-out edges."""
