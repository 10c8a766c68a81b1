"""Placing the nodes that an incremental run cannot train, since last night says nothing of their neighbours.

A partition sees other partitions' nodes as they were last night. That is no help if they are new, or if most
of their edges are. A node that has only such neighbours is *adrift*, unless they were trained along with it.
It is *moored* once all the partitions are trained, which puts it at the mean of its neighbours. A node
that has other neighbours too is only drawn nearer to those that its partition could not see.
"""

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I8, I32, I64, U8, Mask
from graphquilt.kernels.compiling import inline, kernel
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model, in_blocks


def drawn_near(codes: U8, unseen: Arcs, table: I8) -> U8:
    """`unseen` has some of each node's arcs, weighed by their shares of all of them."""
    seen = (1 - np.bincount(unseen.tails(), unseen.weights, len(codes))).clip(min=tuning.OWN_WEIGHT_IN_BLEND)
    own = unit(quantization.decode(codes)) * seen.astype(np.float32)[:, None]
    return quantization.encode(unit(own + unseen.sums(table)))


def moor(model: Model, base_bias: F32, nodes: I64, arcs: Arcs, owners: I32, seed: int) -> I32:
    """Change the vectors and the biases in place, and return the rows that were moored.

    The first rows have the `arcs`, and may be adrift. The others are their neighbours, which are not.
    """
    tails = arcs.tails()
    among = arcs.where(arcs.heads < arcs.nodes)
    groups = _groups(among.tails(), among.heads, arcs.nodes)
    is_divided = np.zeros(arcs.nodes, np.bool_)
    is_divided[groups[tails[owners[tails] != owners[arcs.heads]]]] = True
    is_placed = np.ones(len(nodes), np.bool_)
    is_placed[: arcs.nodes] = ~is_divided[groups]
    is_placed[_centres_of_islands(nodes, arcs, groups)] = True
    adrift = np.flatnonzero(~is_placed).astype(np.int32)

    # A hub has only a sample of its arcs, so each arc is also followed backwards.
    both_ways = arcs.joined(Arcs.of(arcs.heads, tails, arcs.weights, len(nodes)))
    confidence = handles.confidence(nodes)
    damping = handles.damping(nodes)
    latest = np.flatnonzero(is_placed).astype(np.int32)
    while len(latest):
        reached = np.unique(both_ways.of_nodes(latest).heads)
        latest = reached[~is_placed[reached]]
        for rows in in_blocks(latest):
            ties = both_ways.of_nodes(rows)
            ties = ties.where(is_placed[ties.heads]).normalised(damping)
            jitter = np.float32(tuning.INCREMENTAL_NOISE) * random_vectors(seed, nodes[rows])
            model.set(rows, unit(ties.sums(model.table)) + jitter)
            crowding = ties.weights * base_bias[ties.heads] / confidence[ties.heads]
            base_bias[rows] = confidence[rows] * np.bincount(ties.tails(), crowding, len(rows))
        is_placed[latest] = True
    return adrift


def largest_remote_group(nodes: I64, arcs: Arcs, owners: I32) -> int:
    """The most nodes of one group that `moor` would put in one spot, although their edges tell them apart.

    Those have several arcs, and none to a node that is placed. `owners` are those of the first rows.
    """
    among = arcs.where(arcs.heads < arcs.nodes)
    tails = among.tails()
    groups = _groups(tails, among.heads, arcs.nodes)
    is_divided = np.zeros(arcs.nodes, np.bool_)
    is_divided[groups[tails[owners[tails] != owners[among.heads]]]] = True
    is_placed = np.arange(len(nodes)) >= arcs.nodes
    is_placed[_centres_of_islands(nodes, arcs, groups)] = True
    is_remote = is_divided[groups] & (arcs.counts() > 1) & (arcs.where(is_placed[arcs.heads]).counts() == 0)
    return int(np.bincount(groups[is_remote]).max(initial=0))


def _centres_of_islands(nodes: I64, arcs: Arcs, groups: I32) -> I64:
    """The best-connected node of each group that has no arc to the rest of the graph. It stays put."""
    is_island: Mask = np.ones(arcs.nodes, np.bool_)
    is_island[groups[arcs.tails()[arcs.heads >= arcs.nodes]]] = False
    best_first = np.argsort(-handles.grades(nodes[: arcs.nodes]), kind="stable")
    found, firsts = np.unique(groups[best_first], return_index=True)
    return best_first[firsts[is_island[found]]]


@inline
def _root(parents: I32, node: int) -> int:
    while parents[node] != node:
        parents[node] = parents[parents[node]]
        node = parents[node]
    return node


@kernel("i4[::1](i4[::1], i4[::1], i8)")
def _groups(tails: I32, heads: I32, nodes: int) -> I32:
    """For each node, the lowest one of its connected component."""
    parents = np.arange(nodes).astype(np.int32)
    for arc in range(len(tails)):
        one = _root(parents, tails[arc])
        other = _root(parents, heads[arc])
        parents[max(one, other)] = min(one, other)
    for node in range(nodes):
        parents[node] = _root(parents, node)
    return parents
