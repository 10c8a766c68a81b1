"""Counting a graph's distinct edges, and those that it shares with another night, from a small sample.

An edge's *fingerprint* is a hash of the keys at its ends, and the sample is the edges with the lowest ones.
So an edge is sampled once however often it is repeated, and on every night that has it.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import TypeAlias

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import F64, I32, I64
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.pipeline.facts import DistinctEdges, short_name

Fingerprints: TypeAlias = dict[str, list[int]]
"""Of the sampled edges, by relation."""

_SAMPLED_ROWS = 50_000
"""A relation with a fiftieth of the rows is then counted to within 3%."""
_SKETCH_LENGTH = 256
_LONG_SKETCH_LENGTH = 2048
_SKETCHED_RELATIONS = 32
_BITS_BEYOND_FLOAT32 = 29
"""A weight that is written again as text, or as another type, may differ in these."""


def _sampled_share(spec: RunSpec) -> float:
    return _SAMPLED_ROWS / max(spec.snapshot.edge_rows, _SAMPLED_ROWS)


def _fingerprints(ends: I64) -> I64:
    return hashes(derive("fingerprint"), 3 * ends[0] + ends[1])


def sample_fingerprints(spec: RunSpec, ends: I64, relations: I32, names: list[str]) -> Fingerprints:
    """ends[:, i] are the hashes of the keys of edge i, whose relation is names[relations[i]]."""
    fingerprints = _fingerprints(ends)
    rows = np.flatnonzero(fingerprints <= int(_sampled_share(spec) * (1 << 63)) - 1)
    fingerprints = fingerprints[rows]
    relations = relations[rows]
    return {name: np.unique(fingerprints[relations == code]).tolist() for code, name in enumerate(names)}


def sample_dated(spec: RunSpec, ends: I64, times: I64) -> list[tuple[int, int]]:
    """The fingerprints of a sample of these edges, each with the first of its times."""
    return _sample(spec, _fingerprints(ends), times)


def sample_rows(spec: RunSpec, ends: I64, times: I64) -> list[tuple[int, int]]:
    """The same, but an edge that recurs has another fingerprint each time."""
    return _sample(spec, hashes(0, _fingerprints(ends) ^ times), times)


def _sample(spec: RunSpec, fingerprints: I64, times: I64) -> list[tuple[int, int]]:
    """Its share is a power of two, or else the growth of an undated table would change it on every night."""
    highest = (1 << 63 + math.ceil(math.log2(_sampled_share(spec)))) - 1
    rows = np.flatnonzero(fingerprints <= highest)
    rows = rows[np.argsort(times[rows], kind="stable")]
    distinct, firsts = np.unique(fingerprints[rows], return_index=True)
    return list(zip(distinct.tolist(), times[rows[firsts]].tolist(), strict=True))


def sum_rows(keys: I64, relations: I32, names: list[str], weights: F64, times: I64) -> int:
    """Add up a hash of each row, so that neither the order of the rows nor their files matter.

    `keys` has the hash of every source, then of every target, and then of every listed node.
    `times` is empty if the graph has none.
    """
    edges = len(weights)
    rows = np.array([derive(name) for name in names], np.int64)[relations]
    rounded = (weights.view(np.int64) + (1 << _BITS_BEYOND_FLOAT32 - 1)) >> _BITS_BEYOND_FLOAT32
    for column in (keys[:edges], keys[edges : 2 * edges], rounded, times):
        if len(column):
            rows ^= column
            rows = hashes(0, rows)
    return (int(rows.sum()) + int(keys[2 * edges :].sum())) % 2**64


def count_distinct(spec: RunSpec, splits: Iterable[Fingerprints], dated: list[int]) -> DistinctEdges:
    """Merge the samples of all the splits. Those of the `dated` edges are given if others have no times."""
    by_relation = defaultdict[str, set[int]](set)
    for split in splits:
        for name, fingerprints in split.items():
            by_relation[name].update(fingerprints)
    descending = sorted(chain.from_iterable(by_relation.values()), reverse=True)
    share = _sampled_share(spec)
    largest = sorted(by_relation, key=lambda name: (-len(by_relation[name]), name))[:_SKETCHED_RELATIONS]
    return DistinctEdges(
        by_relation={name: round(len(sample) / share) for name, sample in sorted(by_relation.items())},
        sampled_share=share,
        sketch=_sketch(descending, _SKETCH_LENGTH),
        long_sketch=_sketch(descending, _LONG_SKETCH_LENGTH),
        dated_sketch=long_sketch(dated) if dated else "",
        relation_sketches={
            short_name(name): _sketch(sorted(by_relation[name], reverse=True), _SKETCH_LENGTH)
            for name in (largest if len(largest) > 1 else ())
        },
    )


def long_sketch(fingerprints: Iterable[int]) -> str:
    return _sketch(sorted(fingerprints, reverse=True), _LONG_SKETCH_LENGTH)


def times_of_bins(sample: Iterable[tuple[int, int]]) -> dict[int, int]:
    """For each bin of the `long_sketch`, the first time of the edge that leaves its byte there."""
    return {fingerprint % _LONG_SKETCH_LENGTH: time for fingerprint, time in sorted(sample, reverse=True)}


def _sketch(descending: list[int], length: int) -> str:
    """The lowest fingerprint in each bin is written last, and leaves one of its bytes there."""
    sketch = bytearray(length)
    for fingerprint in descending:
        rest, position = divmod(fingerprint, length)
        sketch[position] = rest % 256
    return sketch.hex()
