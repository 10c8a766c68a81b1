"""Counting a graph's distinct edges, and those that it shares with another night, from a small sample.

An edge's *fingerprint* is a hash of the keys at its ends, and the sample is the edges with the lowest ones.
So an edge is sampled once however often it is repeated, and on every night that has it.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import F64, I32, I64
from graphquilt.kernels.compiling import inline
from graphquilt.kernels.randomness import derive, hashes, mix
from graphquilt.pipeline.facts import DistinctEdges, share_of_relation
from graphquilt.settings import Frozen

_SEED = derive("fingerprint")
_SAMPLED_ROWS = 50_000
"""A relation with a fiftieth of the rows is then counted to within 3%."""
_FEWEST_OF_A_RELATION = 256, 2048
"""However small it is. The more relations there are, the fewer each has, within those bounds."""
_SKETCH_LENGTH = 256
_LONG_SKETCH_LENGTH = 2048
_BITS_BEYOND_FLOAT32 = 29
"""A weight that is written again as text, or as another type, may differ in these."""


class Shares(NamedTuple):
    """How much is sampled."""

    of_graph: float
    fewest: int
    rows: Mapping[str, int]
    """By relation."""

    @classmethod
    def of(cls, spec: RunSpec, rows: Mapping[str, int]) -> Self:
        fewest = np.clip(_SAMPLED_ROWS // max(len(rows), 1), *_FEWEST_OF_A_RELATION)
        return cls(_SAMPLED_ROWS / max(spec.snapshot.edge_rows, _SAMPLED_ROWS), int(fewest), rows)

    def of_relation(self, name: str) -> float:
        return share_of_relation(self.of_graph, self.fewest, self.rows.get(name, 0))

    def limits(self, names: Sequence[str]) -> I64:
        """The highest fingerprint that is sampled, for each of these relations."""
        return np.array([_highest(self.of_relation(name)) for name in names], np.int64)


def _highest(share: float) -> int:
    return int(share * (1 << 63)) - 1


class Fingerprints(Frozen):
    by_relation: dict[str, list[int]]
    """Those of the sampled edges."""

    @classmethod
    def sampled(cls, found: I64, names: Sequence[str]) -> Self:
        """A row has a fingerprint, and the position of its relation."""
        sampled = defaultdict[str, set[int]](set)
        for each, code in found.tolist():
            sampled[names[code]].add(each)
        return cls(by_relation={name: sorted(some) for name, some in sampled.items()})


@inline
def fingerprint(source: int, target: int) -> int:
    return mix(_SEED, 3 * source + target)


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


def count_distinct(shares: Shares, samples: Iterable[Fingerprints]) -> DistinctEdges:
    """The samples may have more than these `shares`."""
    limits = dict(zip(shares.rows, shares.limits(list(shares.rows)).tolist(), strict=True))
    by_relation = defaultdict[str, set[int]](set)
    for name, some in chain.from_iterable(sample.by_relation.items() for sample in samples):
        by_relation[name].update(each for each in some if each <= limits[name])
    limit = _highest(shares.of_graph)
    descending = sorted((each for each in chain(*by_relation.values()) if each <= limit), reverse=True)
    return DistinctEdges(
        by_relation={
            name: round(len(by_relation.get(name, ())) / shares.of_relation(name)) for name in shares.rows
        },
        sampled_share=shares.of_graph,
        fewest_sampled=shares.fewest,
        sketch=_sketch(descending, _SKETCH_LENGTH),
        long_sketch=_sketch(descending, _LONG_SKETCH_LENGTH),
    )


def _sketch(descending: list[int], length: int) -> str:
    """The lowest fingerprint in each bin is written last, and leaves one of its bytes there."""
    sketch = bytearray(length)
    for fingerprint in descending:
        rest, position = divmod(fingerprint, length)
        sketch[position] = rest % 256
    return sketch.hex()
