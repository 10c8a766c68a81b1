"""A synthetic retail graph of any size, with the truth to score its vectors against.

For example: write_graph("market", Recipe(edges=1_000_000, seed=7))
"""

from graphquilt.tools.synth.lake import write_lake, write_lake_truth
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import Written, store_part, write_graph, write_truth

__all__ = ["Recipe", "Written", "store_part", "write_graph", "write_lake", "write_lake_truth", "write_truth"]
