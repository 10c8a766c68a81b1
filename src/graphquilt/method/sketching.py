"""The sketch: rough vectors for the landmarks, made by diffusing random vectors over their links.

Diffusion finds the graph's coarse structure sooner than training does. The whole run waits for it, so it is
built for speed: the vectors are kept as 8-bit codes, and only a block that fits the cache is decoded at a
time. The blocks are independent of each other, so any number of threads gives the same bits.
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
"""Landmarks are in the order of a hash, so the first ones are a fair sample."""
_WHITENINGS = 3
_DIFFUSIONS_PER_WHITENING = 3
_BLURS = 3
"""More blurring would cut fewer edges, but lose some of the finest structure: see journal/the-cut.md."""

_Rows = Callable[[Any], F32]
"""A function that computes the vectors of a slice of the landmarks."""


def _encode_all(rows: _Rows, count: int, threads: int) -> U8:
    """Compute the vectors of all the landmarks, block by block, and store them as 8-bit codes."""
    table = np.empty((count, quantization.WIDTH_8), np.uint8)

    def fill(thread: int) -> None:
        for first in range(thread * _BLOCK, count, threads * _BLOCK):
            table[first : first + _BLOCK] = quantization.encode(rows(slice(first, first + _BLOCK)))

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(fill, range(threads)))
    return table


def _diffuse(arcs: Arcs, table: U8, own_weight: float, block: slice) -> F32:
    """Mix each unit vector of the block with the mean direction of its neighbours, and normalise it."""
    some = arcs._replace(bounds=arcs.bounds[block.start : block.stop + 1])
    around = unit(weighted_sums(some, *quantization.parts(table)))
    return unit(around + np.float32(own_weight) * quantization.decode(table[block]))


def _whitened(rows: _Rows) -> _Rows:
    """Whiten the vectors fully, so that a small frame does not collapse into a few directions.

    `whitening` goes only half of the way, so its matrix is squared.
    """
    transform = whitening(rows(_SAMPLE))
    transform[:-1] = multiply(transform[:-1], transform[:-1])
    return lambda block: whiten(rows(block), transform)


def _without_types(rows: _Rows, types: I32) -> _Rows:
    """Subtract its type's mean from each vector, so that it says where a node is and not what type it is."""
    members = np.eye(handles.TYPES, dtype=np.float32)[types[_SAMPLE]].T
    means = multiply(members, rows(_SAMPLE)) / (members.sum(axis=1, keepdims=True) + 1)
    return lambda block: unit(rows(block) - means.take(types[block], axis=0))


def sketch(arcs: Arcs, numbers: I64, seed: int, threads: int) -> U8:
    """Diffuse random vectors, and whiten them now and then so that they do not all converge to one."""
    table = _encode_all(lambda block: random_vectors(seed, numbers[block]), arcs.nodes, threads)
    for _ in range(_WHITENINGS):
        for _ in range(_DIFFUSIONS_PER_WHITENING - 1):
            table = _encode_all(partial(_diffuse, arcs, table, 0.5), arcs.nodes, threads)
        table = _encode_all(_whitened(partial(_diffuse, arcs, table, 0.5)), arcs.nodes, threads)
    quantization.parts(table)[1][:] *= 2  # This is about the length that training would give them.
    return table


def place_newcomers(arcs: Arcs, last_night: U8, numbers: I64, seed: int) -> U8:
    """Give each landmark that has no vector from last night one that lies among its neighbours."""
    new, table = np.flatnonzero(quantization.are_zero(last_night)).astype(np.int32), last_night.copy()
    noise = np.float32(0.1) * random_vectors(seed, numbers[new])
    table[new] = quantization.encode(surroundings(arcs.of_nodes(new), last_night) + noise)
    return table


def regions(arcs: Arcs, vectors: U8, types: I32, threads: int) -> F32:
    """Blur the vectors until little is left but the coarse structure that a cut should follow.

    Most links join landmarks of one type, so blurring would bring out the types, and the cut would separate
    shoppers from their products. Each type's mean is therefore removed.
    """
    table = _encode_all(lambda block: unit(quantization.decode(vectors[block])), arcs.nodes, threads)
    for _ in range(_BLURS):
        table = _encode_all(_without_types(partial(_diffuse, arcs, table, 0.1), types), arcs.nodes, threads)
    return quantization.decode(table)


def agreement(arcs: Arcs, vectors: U8, types: I32) -> float:
    """How well the vectors suit the links.

    It is about 0 for vectors of another graph, and 1 if linked landmarks are always nearer than random ones.
    """
    places = _without_types(lambda rows: unit(quantization.decode(vectors[rows])), types)
    probes, known = (
        np.arange(0, len(arcs.heads), len(arcs.heads) // 100_000 + 1),
        ~quantization.are_zero(vectors),
    )
    tails, heads = np.searchsorted(arcs.bounds, probes, side="right") - 1, arcs.heads[probes]
    others = np.roll(heads, len(heads) // 2)
    nearer = np.sign(row_dots(places(tails), places(heads) - places(others)))
    compared = nearer[known[tails] & known[heads] & known[others]]
    # If only a few landmarks had a vector, the result is scaled down, however well those agree.
    return float(compared.sum(dtype=np.float64) / max(len(compared), len(nearer) / 4, 1))
