"""A rough frame by diffusion over the landmarks' links, which finds coarse structure sooner than training.

Everything waits for it. So the vectors stay 8-bit codes, and are floats only a block at a time, while that
block is in the cache. Blocks owe nothing to each other, so any number of threads gives the same bits.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.linalg import multiply, row_dots, unit
from graphquilt.kernels.randomness import random_vectors
from graphquilt.method import handles
from graphquilt.method.arcs import Arcs
from graphquilt.method.smoothing import surroundings, weighted_sums, whiten, whitening

_BLOCK = 1024
_SAMPLE = slice(0, 8192)
"""Landmarks are in the order of a hash, so the first ones stand for all."""
_WHITENINGS = 3
_DIFFUSIONS_PER_WHITENING = 3
_BLURS = 3
"""More would cut fewer edges still, but cost a little of the finest structure: see journal/the-cut.md."""

_Rows = Callable[[Any], F32]
"""Works out the vectors of a slice of the landmarks."""


def _tabulate(rows: _Rows, count: int, threads: int) -> U8:
    table = np.empty((count, quantization.WIDTH_8), np.uint8)

    def fill(thread: int) -> None:
        for first in range(thread * _BLOCK, count, threads * _BLOCK):
            table[first : first + _BLOCK] = quantization.encode(rows(slice(first, first + _BLOCK)))

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(fill, range(threads)))
    return table


def _blend(arcs: Arcs, table: U8, own_weight: float, block: slice) -> F32:
    """The table holds unit vectors, as does the result."""
    some = arcs._replace(bounds=arcs.bounds[block.start : block.stop + 1])
    around = unit(weighted_sums(some, *quantization.parts(table)))
    return unit(around + np.float32(own_weight) * quantization.decode(table[block]))


def _whitened(rows: _Rows) -> _Rows:
    """In full, which is twice as far as `whitening` goes. Less leaves a small frame too few directions."""
    transform = whitening(rows(_SAMPLE))
    transform[:-1] = multiply(transform[:-1], transform[:-1])
    return lambda block: whiten(rows(block), transform)


def _without_types(rows: _Rows, types: I32) -> _Rows:
    """Each less its type's mean, so that what is left says where a node is and not what it is."""
    members = np.eye(handles.TYPES, dtype=np.float32)[types[_SAMPLE]].T
    means = multiply(members, rows(_SAMPLE)) / (members.sum(axis=1, keepdims=True) + 1)
    return lambda block: unit(rows(block) - means.take(types[block], axis=0))


def sketch(arcs: Arcs, names: I64, seed: int, threads: int) -> U8:
    """From noise. Whitening keeps all the vectors from running together."""
    table = _tabulate(lambda block: random_vectors(seed, names[block]), arcs.nodes, threads)
    for _ in range(_WHITENINGS):
        for _ in range(_DIFFUSIONS_PER_WHITENING - 1):
            table = _tabulate(partial(_blend, arcs, table, 0.5), arcs.nodes, threads)
        table = _tabulate(_whitened(partial(_blend, arcs, table, 0.5)), arcs.nodes, threads)
    quantization.parts(table)[1][:] *= 2  # about the length that training would give them
    return table


def place_newcomers(arcs: Arcs, last_night: U8, names: I64, seed: int) -> U8:
    """Landmarks that have no vector yet go among their neighbours."""
    new, table = np.flatnonzero(quantization.are_zero(last_night)).astype(np.int32), last_night.copy()
    noise = np.float32(0.1) * random_vectors(seed, names[new])
    table[new] = quantization.encode(surroundings(arcs.of_nodes(new), last_night) + noise)
    return table


def regions(arcs: Arcs, vectors: U8, types: I32, threads: int) -> F32:
    """The vectors blurred, until little is left but the coarse structure that a cut should follow.

    Most links join landmarks of one type. Left in, that would part the shoppers from their products.
    """
    table = _tabulate(lambda block: unit(quantization.decode(vectors[block])), arcs.nodes, threads)
    for _ in range(_BLURS):
        table = _tabulate(_without_types(partial(_blend, arcs, table, 0.1), types), arcs.nodes, threads)
    return quantization.decode(table)


def agreement(arcs: Arcs, vectors: U8, types: I32) -> float:
    """From 0 for vectors made for another graph, to 1 if a link always joins nearer ones than chance does."""
    places = _without_types(lambda rows: unit(quantization.decode(vectors[rows])), types)
    probes, known = (
        np.arange(0, len(arcs.heads), len(arcs.heads) // 100_000 + 1),
        ~quantization.are_zero(vectors),
    )
    tails, heads = np.searchsorted(arcs.bounds, probes, side="right") - 1, arcs.heads[probes]
    others = np.roll(heads, len(heads) // 2)
    nearer = np.sign(row_dots(places(tails), places(heads) - places(others)))
    judged = nearer[known[tails] & known[heads] & known[others]]
    # A few returning landmarks are no ground to build on, however well they agree.
    return float(judged.sum(dtype=np.float64) / max(len(judged), len(nearer) / 4, 1))
