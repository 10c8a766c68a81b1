"""What has changed since another run: the nodes whose exported row differs, and those that are gone.

A partition is compared with the other run's of the same number, since a node that has moved has another row
in any case. The rows of steps are compared with those of steps, stretch by stretch.
The nodes that are gone are found by shard, where both runs have the same keys side by side.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Self

import numpy as np
import pyarrow as pa

from graphquilt.inputs.erased import Erased
from graphquilt.kernels.columns import I32, I64, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published import scan
from graphquilt.published.directory import read_shard
from graphquilt.published.format import BiasFormula, Manifest, NodeType, Shard
from graphquilt.published.overlay import View, read_overlay
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import Blobs


class Earlier(Frozen):
    """One partition or one stretch, as the other run has it."""

    sources: tuple[scan.Source, ...]
    formula: BiasFormula
    types: tuple[int, ...]
    """Our code for each of its types."""

    @classmethod
    def of(
        cls, sources: Sequence[scan.Source], contents: Manifest, other: Manifest, relation: str | None
    ) -> Self:
        """It has no sources if no row can be the same, or if the run is of a version that had no parts."""
        is_comparable = relation in (None, *other.relations) and other.has_queries == contents.has_queries
        return cls(
            sources=tuple(sources) if is_comparable and other.parts else (),
            formula=BiasFormula.of(other, relation if is_comparable else None),
            types=_codes_in(contents.types, other.types),
        )

    def changed(self, blobs: Blobs, nodes: scan.Listing) -> Mask:
        """Which of the nodes are new, or differ in any column."""
        is_changed = np.ones(len(nodes.rows), np.bool_)
        keys = nodes.keys.without_hashes().with_hashes()
        for source in self.sources:
            before = scan.list_nodes(blobs, source, self.formula)
            places = _recoded(before.keys.with_hashes(), self.types).find(keys)
            ours = np.flatnonzero(places >= 0)
            theirs = places[ours]
            is_same = nodes.partitions[ours] == before.partitions[theirs]
            is_same &= nodes.biases[ours] == before.biases[theirs]
            is_same &= nodes.degrees[ours] == before.degrees[theirs]
            for column in range(len(nodes.columns)):
                is_same[is_same.copy()] = _are_equal(
                    blobs, column, nodes, ours[is_same], before, theirs[is_same]
                )
            is_changed[ours[is_same]] = False
        return is_changed


def _are_equal(
    blobs: Blobs, column: int, nodes: scan.Listing, ours: I64, other: scan.Listing, theirs: I32
) -> Mask:
    """Rows that both runs share are not read."""
    numbers = {table: number for number, table in enumerate(nodes.columns[column])}
    tables = np.array([numbers.get(table, -1) for table in other.columns[column]], np.int32)
    are_equal: Mask = nodes.tables[ours] == tables[other.tables[theirs]]
    are_equal &= nodes.rows[ours] == other.rows[theirs]
    if len(rest := np.flatnonzero(~are_equal)):
        codes = nodes.codes(blobs, column, ours[rest])
        are_equal[rest] = (codes == other.codes(blobs, column, theirs[rest])).all(axis=1)
    return are_equal


class Removals(Frozen):
    """A shard of the other run, and those of ours that would have its nodes, and what steps added."""

    shard: Shard
    ours: tuple[Shard, ...]
    added: scan.Stretch | None = None
    added_to_ours: scan.Stretch | None = None
    types: tuple[int, ...]
    """Our code for each of its types."""
    unseen: Erased
    """No reader of the other run was given these, so nobody need be told of them."""

    @classmethod
    def of(cls, shard: int, contents: Manifest, other: Manifest, unseen: Erased) -> Self:
        ours, theirs = len(contents.shards), len(other.shards)
        added, added_to_ours = (
            scan.Stretch(step=each.step, stretch=shard, stretches=theirs) if isinstance(each, View) else None
            for each in (other, contents)
        )
        return cls(
            shard=other.shards[shard],
            ours=contents.shards[shard * ours // theirs : -(-(shard + 1) * ours // theirs)],
            added=added,
            added_to_ours=added_to_ours,
            unseen=unseen,
            types=_codes_in(contents.types, other.types),
        )

    def batches(
        self, blobs: Blobs, types: Mapping[int, NodeType], hidden: Erased
    ) -> Iterator[tuple[NodeType, pa.Array]]:
        """The ids of the nodes that are gone. `types` are by their number in the other run."""
        keys = _keys(blobs, [self.shard], self.added)
        is_gone = _keys(blobs, self.ours, self.added_to_ours).find(_recoded(keys, self.types)) < 0
        is_gone |= scan.are_erased(blobs, hidden, types, keys)
        is_gone &= ~scan.are_erased(blobs, self.unseen, types, keys)
        for number, kind in types.items():
            gone = np.flatnonzero(is_gone & (keys.types == number))
            for start in range(0, len(gone), scan.BATCH_ROWS):
                some = keys.take(gone[start : start + scan.BATCH_ROWS])
                yield kind, some.ids(textual=kind.textual)


def _keys(blobs: Blobs, shards: Sequence[Shard], steps: scan.Stretch | None) -> Keys:
    keys = [read_shard(blobs, shard, number=0).keys for shard in shards]
    if steps:
        rows = read_overlay(blobs, steps.step).read_stretch(blobs, steps.stretch, steps.stretches)
        keys.append(rows.keys.where(rows.night_rows < 0).with_hashes())
    return Keys.joined(keys)


def _codes_in(ours: Sequence[NodeType], theirs: Sequence[NodeType]) -> tuple[int, ...]:
    """A type that we lack, or whose ids are of another kind, gets a code that no other has."""
    code_of = {(kind.name, kind.textual): code for code, kind in enumerate(ours)}
    return tuple(code_of.get((kind.name, kind.textual), len(ours) + at) for at, kind in enumerate(theirs))


def _recoded(keys: Keys, codes: Sequence[int]) -> Keys:
    return replace(keys, types=np.array(codes, np.int32)[keys.types])
