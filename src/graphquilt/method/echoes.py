"""Keeping a node from learning its lost edges back from its neighbours.

A node that has one neighbour, such as a person's address, is an *echo*: its vector is a copy of that
neighbour's. It has not changed when the person's purchases are erased, and would hand the old vector back.
So would all of a small component that those purchases had tied to the graph.
"""

import numpy as np

from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model

_MOST_NODES = 32
"""Of a stranded component, and among the neighbours of a node that its echoes could mislead."""
_MOST_INNER_NODES = 4
"""Those that are no echoes. A household has so few, and a ring, which should stay where it is, has more."""


def silence(model: Model, nodes: I64, arcs: Arcs, bereft: Mask, *, restart: bool) -> None:
    """Bring the echoes of the `bereft` nodes to them. On a `restart`, those first go among their others."""
    rows = np.flatnonzero(bereft & (arcs.counts() <= _MOST_NODES)).astype(np.int32)
    is_echo = _are_echoes(nodes, arcs)
    theirs = arcs.of_nodes(rows)
    echoes = theirs.where(is_echo[theirs.heads])
    if restart:
        others = theirs.where(~is_echo[theirs.heads]).normalised(handles.damping(nodes))
        has_both = (echoes.counts() > 0) & (others.counts() > 0)
        model.set(rows[has_both], others.sums(model.table)[has_both])
    model.table[echoes.heads] = model.table[rows[echoes.tails()]]


def scatter_stranded(model: Model, nodes: I64, arcs: Arcs, uprooted: Mask, seed: int) -> None:
    """Put each small component that has an `uprooted` node in a random direction, as a fresh run would."""
    largest = min(_MOST_NODES, len(nodes) // 4)  # The whole of a tiny graph is not stranded.
    firsts = _small_components(
        arcs.bounds, arcs.heads, _are_echoes(nodes, arcs), np.flatnonzero(uprooted), largest
    )
    rows = np.flatnonzero(firsts >= 0).astype(np.int32)
    model.set(rows, random_vectors(seed, nodes[firsts[rows]]))


def _are_echoes(nodes: I64, arcs: Arcs) -> Mask:
    """Of another partition's node, only the degree is known."""
    return np.append(arcs.counts() == 1, handles.degrees(nodes[arcs.nodes :]) == 1)


@kernel("i4[::1](i8[::1], i4[::1], b1[::1], i8[::1], i8)")
def _small_components(bounds: I64, heads: I32, is_echo: Mask, starts: I64, largest: int) -> I32:
    """For each row, the first of the `starts` in its component, if that is known to be small. Else -1."""
    firsts = np.full(len(is_echo), -1, np.int32)
    found = np.empty(largest + 1, np.int64)
    for start in starts:
        found[0], size, visited, inner = start, 1, 0, 0
        is_small = firsts[start] < 0 and bounds[start] < bounds[start + 1]
        while is_small and visited < size:
            row = found[visited]
            visited += 1
            inner += not is_echo[row]
            if row >= len(bounds) - 1:
                is_small = is_echo[row]
                continue
            for head in heads[bounds[row] : bounds[row + 1]][: largest + 1]:
                if size <= largest and head not in found[:size]:
                    found[size] = head
                    size += 1
            is_small = size <= largest and inner <= _MOST_INNER_NODES
        for row in found[: size * is_small]:
            firsts[row] = start
    return firsts
