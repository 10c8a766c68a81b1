"""What has changed since another run: the nodes whose exported row differs, and those that are gone.

A partition is compared with the other run's of the same number, since a node that has moved has another row
in any case. The nodes that are gone are found by shard, where both runs have the same keys side by side.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Self

import numpy as np
import pyarrow as pa

from graphquilt.kernels.columns import I32, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published import scan
from graphquilt.published.directory import read_shard
from graphquilt.published.format import BiasFormula, Manifest, NodeType, Part, Shard
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs


class Earlier(Frozen):
    """One partition, as the other run has it."""

    parts: tuple[Part, ...]
    formula: BiasFormula
    types: tuple[int, ...]
    """Our code for each of its types."""

    @classmethod
    def of(cls, partition: int, contents: Manifest, other: Manifest, relation: str | None) -> Self:
        """It has no parts if no row can be the same, or if the run is of a version that had none."""
        is_comparable = relation in (None, *other.relations) and other.has_queries == contents.has_queries
        parts = other.parts[partition :: other.partition_count] if is_comparable else ()
        return cls(
            parts=tuple(part for part in parts if part.partition == partition),
            formula=BiasFormula.of(other, relation if is_comparable else None),
            types=_codes_in(contents.types, other.types),
        )

    def changed(self, blobs: Blobs, source: scan.Source, nodes: scan.Listing) -> Mask:
        """Which of the source's nodes are new, or differ in any column."""
        is_changed = np.ones(len(nodes.rows), np.bool_)
        keys = nodes.keys.without_hashes().with_hashes()
        for part in self.parts:
            before = scan.list_nodes(blobs, part, self.formula)
            places = _recoded(before.keys.with_hashes(), self.types).find(keys)
            ours = np.flatnonzero(places >= 0)
            theirs = places[ours]
            is_same = nodes.partitions[ours] == part.partition
            is_same &= nodes.biases[ours] == before.biases[theirs]
            is_same &= nodes.degrees[ours] == before.degrees[theirs]
            for table, old_table in (source.vectors, part.vectors), (source.queries, part.queries):
                if table and old_table:
                    rows, old_rows = nodes.rows[ours[is_same]], before.rows[theirs[is_same]]
                    is_same[is_same.copy()] = _are_equal(blobs, table, rows, old_table, old_rows)
            is_changed[ours[is_same]] = False
        return is_changed


def _are_equal(blobs: Blobs, table: BlobRef, rows: I32, other: BlobRef, other_rows: I32) -> Mask:
    if not len(rows) or (table == other and np.array_equal(rows, other_rows)):
        return np.ones(len(rows), np.bool_)
    both = blobs.gather_rows([(table, rows.view(np.uint32)), (other, other_rows.view(np.uint32))])
    return np.asarray((both[: len(rows)] == both[len(rows) :]).all(axis=1))


class Removals(Frozen):
    """A shard of the other run, and those of ours that would have its nodes."""

    shard: Shard
    ours: tuple[Shard, ...]
    types: tuple[int, ...]
    """Our code for each of its types."""

    @classmethod
    def of(cls, shard: int, contents: Manifest, other: Manifest) -> Self:
        ours, theirs = len(contents.shards), len(other.shards)
        return cls(
            shard=other.shards[shard],
            ours=contents.shards[shard * ours // theirs : -(-(shard + 1) * ours // theirs)],
            types=_codes_in(contents.types, other.types),
        )

    def batches(self, blobs: Blobs, types: Mapping[int, NodeType]) -> Iterator[tuple[NodeType, pa.Array]]:
        """The ids of the nodes that are gone. `types` are by their number in the other run."""
        keys = read_shard(blobs, self.shard, number=0).keys
        present = Keys.joined([read_shard(blobs, shard, number=0).keys for shard in self.ours])
        is_gone = present.find(_recoded(keys, self.types)) < 0
        for number, kind in types.items():
            gone = np.flatnonzero(is_gone & (keys.types == number))
            for start in range(0, len(gone), scan.BATCH_ROWS):
                some = keys.take(gone[start : start + scan.BATCH_ROWS])
                yield kind, some.ids(textual=kind.textual)


def _codes_in(ours: Sequence[NodeType], theirs: Sequence[NodeType]) -> tuple[int, ...]:
    """A type that we lack, or whose ids are of another kind, gets a code that no other has."""
    code_of = {(kind.name, kind.textual): code for code, kind in enumerate(ours)}
    return tuple(code_of.get((kind.name, kind.textual), len(ours) + at) for at, kind in enumerate(theirs))


def _recoded(keys: Keys, codes: Sequence[int]) -> Keys:
    return replace(keys, types=np.array(codes, np.int32)[keys.types])
