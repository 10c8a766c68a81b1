"""Counting a graph's distinct edges, and those that it shares with another night, from a small sample.

An edge's *fingerprint* is a hash of the keys at its ends, and the sample is the edges with the lowest ones.
So an edge is sampled once however often it is repeated, and on every night that has it.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from typing import TypeAlias

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, I64
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.pipeline.facts import DistinctEdges

Fingerprints: TypeAlias = dict[str, list[int]]
"""Of the sampled edges, by relation."""

_SAMPLED_ROWS = 50_000
"""A relation with a fiftieth of the rows is then counted to within 3%."""
_SKETCH_LENGTH = 256


def _sampled_share(spec: RunSpec) -> float:
    return _SAMPLED_ROWS / max(spec.snapshot.edge_rows, _SAMPLED_ROWS)


def sample_fingerprints(spec: RunSpec, ends: I64, relations: I32, names: list[str]) -> Fingerprints:
    """ends[:, i] are the hashes of the keys of edge i, whose relation is names[relations[i]]."""
    fingerprints = hashes(derive("fingerprint"), 3 * ends[0] + ends[1])
    rows = np.flatnonzero(fingerprints <= int(_sampled_share(spec) * (1 << 63)) - 1)
    fingerprints = fingerprints[rows]
    relations = relations[rows]
    return {name: np.unique(fingerprints[relations == code]).tolist() for code, name in enumerate(names)}


def count_distinct(spec: RunSpec, splits: Iterable[Fingerprints]) -> DistinctEdges:
    """Merge the samples of all the splits."""
    by_relation = defaultdict[str, set[int]](set)
    for split in splits:
        for name, fingerprints in split.items():
            by_relation[name].update(fingerprints)
    # The lowest fingerprint in each bin is written last, and leaves one of its bytes there.
    sketch = bytearray(_SKETCH_LENGTH)
    for fingerprint in sorted(chain.from_iterable(by_relation.values()), reverse=True):
        rest, position = divmod(fingerprint, _SKETCH_LENGTH)
        sketch[position] = rest % 256
    share = _sampled_share(spec)
    return DistinctEdges(
        by_relation={name: round(len(sample) / share) for name, sample in sorted(by_relation.items())},
        sampled_share=share,
        sketch=sketch.hex(),
    )
