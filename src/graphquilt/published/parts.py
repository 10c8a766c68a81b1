"""The format of a run's *parts*, which hold its vectors. Each partition writes its own.

A part lists its nodes cell after cell (see `method.cells`), so a search reads only those that are like its
query. The nodes without edges come last, and are in no cell. After them, a *cell list* for each type
describes the part's cells. Unsold nodes, whose lift is not known yet, have cells of their own, in a second
such list for each type.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache
from typing import Annotated, Final, NamedTuple, Self, TypeAlias

import numpy as np

from graphquilt.dataflow.transport import Shuffle, pack_sections, unpack_sections
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask, Ragged, RaggedBy, Width
from graphquilt.kernels.grouping import paired
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import Codes8
from graphquilt.method import cells
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.published.format import BiasFormula, Manifest, Part, gather_codes
from graphquilt.storage.blobs import BlobRef, Blobs

LISTS_OF_A_TYPE: Final = 2
_RANKINGS: Final = 16
"""The cell list has each cell's highest bias overall, and for as many relations as fit in so many columns."""


BiasesByRelation: TypeAlias = Callable[[int | None], F32]
"""It takes a relation's code, or None for all together."""


class PartNodes(Columns):
    """What a part has of some nodes besides vectors: their `Keys`, base biases, `Degrees` and popularity."""

    types: I32
    words: I64
    lengths: I32
    text: Ragged[U8]
    rows: I32
    """In the part's tables."""
    base_bias: F32
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]
    popularity_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def of(cls, keys: Keys, base_bias: F32, degrees: Degrees, popularity: Degrees) -> Self:
        return cls(
            types=keys.types,
            words=keys.without_hashes().words,
            lengths=keys.lengths,
            text=keys.text,
            rows=np.arange(len(keys), dtype=np.int32),
            base_bias=base_bias,
            relation_counts=degrees.relation_counts,
            relations=degrees.relations,
            edge_counts=degrees.edge_counts,
            popularity_counts=popularity.edge_counts,
        )

    @property
    def keys(self) -> Keys:
        return Keys(types=self.types, words=self.words, lengths=self.lengths, text=self.text)

    @property
    def degrees(self) -> Degrees:
        return Degrees(self.relation_counts, self.relations, self.edge_counts)

    @property
    def popularity(self) -> Degrees:
        return Degrees(self.relation_counts, self.relations, self.popularity_counts)

    def biases(self, formula: BiasFormula) -> F32:
        return formula.biases(self.types, self.base_bias, self.degrees, self.popularity)

    def biases_by(self, ranking: Ranking, relations: Sequence[str]) -> BiasesByRelation:
        """Without any lift. Each is worked out once."""
        return cache(
            lambda code: self.biases(BiasFormula(ranking, None if code is None else relations[code], code))
        )

    def take(self, rows: I32 | I64) -> Self:
        some = self.of(
            self.keys.take(rows), self.base_bias[rows], self.degrees.take(rows), self.popularity.take(rows)
        )
        return replace(some, rows=self.rows[rows])


class _OldCell(PartNodes):
    """Versions 0.3 and 0.4 kept the vectors in the shards. Their cells have a copy in place of each row."""

    rows: Codes8  # type: ignore[assignment]


class CellList(Columns):
    """A row for each cell."""

    types: I32
    parts: I32
    sections: I32
    """Where the cell is in its part's `nodes`."""
    sizes: I64
    centres: Codes8
    top_biases: Annotated[F32, Width(_RANKINGS)]

    def top_bias(self, relation: int | None) -> F32:
        """A relation that has no column of its own is judged by the overall bias."""
        column = 0 if relation is None or relation + 1 >= _RANKINGS else relation + 1
        return self.top_biases[:, column]


class Cells(Columns):
    """How a part lists its nodes. The columns differ in length."""

    order: I32
    """Which node each row holds."""
    bounds: I64
    """Of each cell's rows."""

    @classmethod
    def of(cls, lists: I32, has_edges: Mask, codes: U8, biases: F32) -> Self:
        in_cells, bounds = cells.divide(np.flatnonzero(has_edges), lists, codes, biases)
        return cls(np.append(in_cells, np.flatnonzero(~has_edges).astype(np.int32)), bounds)


def lists_of(types: I32, type_count: int, unsold: Mask) -> I32:
    """The cell list of each node."""
    return types + np.int32(type_count) * unsold


class WrittenPart(NamedTuple):
    nodes: BlobRef
    vectors: BlobRef
    codes: U8


def write_part(
    blobs: Blobs,
    space: str,
    partition: int,
    nodes: PartNodes,
    codes: U8,
    divided: Cells,
    by_relation: BiasesByRelation,
    relation_count: int,
    type_count: int,
    unsold: Mask,
) -> WrittenPart:
    """Write a partition's nodes in the order of their cells."""
    biases = [by_relation(code) for code in (None, *range(min(relation_count, _RANKINGS - 1)))]
    lists = lists_of(nodes.types, type_count, unsold)
    order, bounds = divided.order, divided.bounds
    in_cells, firsts = order[: bounds[-1]], bounds[:-1]
    top_biases = np.zeros((len(firsts), _RANKINGS), np.float32)
    for column, some in enumerate(biases):
        top_biases[:, column] = np.maximum.reduceat(some[in_cells], firsts)

    nodes = replace(nodes.take(order), rows=np.arange(len(order), dtype=np.int32))
    codes = codes.take(order, axis=0)
    listed = CellList(
        types=nodes.types[firsts],
        parts=np.full(len(firsts), partition, np.int32),
        sections=np.arange(len(firsts), dtype=np.int32),
        sizes=np.diff(bounds),
        centres=cells.centres(codes, bounds),
        top_biases=top_biases,
    )
    sections = pack_sections(Shuffle(nodes, np.append(bounds, len(order))))
    sections += pack_sections(Shuffle.by(listed, lists[order[firsts]], LISTS_OF_A_TYPE * type_count))
    return WrittenPart(
        nodes=blobs.put_sections(space, sections, partition),
        vectors=blobs.put_table(space, codes, partition),
        codes=codes,
    )


def read_part(blobs: Blobs, part: Part) -> PartNodes:
    sections = blobs.read_sections(
        [(part.nodes, section) for section in range(part.nodes.count - part.cell_lists)]
    )
    nodes = unpack_sections(PartNodes, sections).rows
    if not part.superseded:
        return nodes
    return nodes.where(~_are_superseded(blobs, [part], np.zeros_like(nodes.rows), nodes.rows))


def read_cell_lists(blobs: Blobs, manifest: Manifest, type: int, formula: BiasFormula) -> CellList:
    """Those of one type, in all the parts. Its unsold nodes' top biases get the formula's lift."""
    wanted = [(ref, type) for ref in manifest.cell_lists]
    are_unsold = [False] * len(wanted)
    for part in manifest.parts:
        for at in range(type, part.cell_lists, len(manifest.types)):
            wanted.append((part.nodes, part.nodes.count - part.cell_lists + at))
            are_unsold.append(at != type)
    read = unpack_sections(CellList, blobs.read_sections(wanted))
    lift = sum(lift.amount for lift in formula.lifts if lift.type == type)
    lifts = np.float32(lift) * np.repeat(are_unsold, np.diff(read.bounds))
    return replace(read.rows, top_biases=read.rows.top_biases + lifts[:, None])


def read_first_rows(blobs: Blobs, manifest: Manifest, parts: I32, sections: I32, bounds: I64) -> I64:
    """Of cells whose sizes these bounds give. Only one that does not follow the one before it is read."""
    begins = np.diff(paired(parts.astype(np.int64), sections), prepend=-2) != 1
    if not (heads := np.flatnonzero(begins).tolist()):
        return bounds[:0]
    wanted = [(manifest.parts[parts[head]].nodes, int(sections[head])) for head in heads]
    read = unpack_sections(PartNodes, blobs.read_sections(wanted))
    shifts: I64 = read.rows.rows[read.bounds[:-1]] - bounds[heads]
    return np.asarray(bounds[:-1] + shifts.take(np.cumsum(begins) - 1))


def _are_superseded(blobs: Blobs, parts: Sequence[Part], numbers: I32, rows: I32) -> Mask:
    tables = {number: ref for number in np.unique(numbers).tolist() if (ref := parts[number].superseded)}
    if not tables:
        return np.zeros(len(rows), np.bool_)
    gone = blobs.gather_rows([(ref, np.arange(ref.count, dtype=np.uint32)) for ref in tables.values()])
    their_parts = np.repeat(list(tables), [ref.count for ref in tables.values()])
    return np.isin(paired(numbers.astype(np.int64), rows), paired(their_parts, gone.view(np.int32).ravel()))


def nodes_in(blobs: Blobs, manifest: Manifest, parts: I32, sections: I32) -> tuple[PartNodes, I32, Mask]:
    """The nodes of these sections, the part of each, and which of them still count."""
    wanted = [
        (manifest.parts[part].nodes, section) for part, section in zip(parts, sections.tolist(), strict=True)
    ]
    read = unpack_sections(PartNodes, blobs.read_sections(wanted))
    parts = parts.repeat(np.diff(read.bounds))
    return read.rows, parts, ~_are_superseded(blobs, manifest.parts, parts, read.rows.rows)


def read_cells(blobs: Blobs, manifest: Manifest, parts: I32, sections: I32) -> tuple[PartNodes, U8, Mask]:
    """The nodes of these cells, their codes, and which of them a search may offer."""
    if not manifest.parts:
        wanted = [
            (manifest.cells[part], section) for part, section in zip(parts, sections.tolist(), strict=True)
        ]
        old = unpack_sections(_OldCell, blobs.read_sections(wanted)).rows
        return old, old.rows, old.relation_counts > 0
    nodes, parts, offered = nodes_in(blobs, manifest, parts, sections)
    return nodes, gather_codes(blobs, manifest.vector_tables, parts, nodes.rows), offered
