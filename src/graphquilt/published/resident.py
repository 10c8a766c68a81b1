"""Keeping all the nodes of a type in memory, so that `lookup` needs no store for them.

The night's are one *block*, and so are those of each segment. Readers of one night share their blocks.
"""

from collections.abc import MutableMapping
from typing import Final

import numpy as np

from graphquilt.kernels.columns import F32, I32, I64, U8
from graphquilt.kernels.keys import Keys
from graphquilt.published.format import BiasFormula, Manifest, NodeType, gather_codes
from graphquilt.published.overlay import Overlay, View, night_of
from graphquilt.published.parts import PartNodes, nodes_in, read_cell_lists
from graphquilt.storage.blobs import Blobs

_CELLS_AT_ONCE: Final = 4096


class Block:
    def __init__(self, kind: NodeType, nodes: PartNodes, partitions: I32, vectors: U8, queries: U8) -> None:
        self.partitions, self.has_edges = partitions, nodes.relation_counts > 0
        self._kind, self._nodes, self._vectors = kind, nodes, vectors
        self._turned = np.flatnonzero((queries != vectors).any(axis=1))
        """A target's query is its vector, and is not kept twice."""
        self._queries = queries[self._turned]
        words = nodes.keys.with_hashes().words
        self._order = np.argsort(words)
        self._words = words[self._order]
        self._ids = nodes.keys.ids(textual=True) if kind.textual else None
        self._scores: dict[int | None, tuple[F32, I64]] = {}

    def find(self, keys: Keys) -> I64:
        """Each key's row, or -1."""
        found, asked = np.full(len(keys), -1), np.arange(len(keys))
        at = self._words.searchsorted(keys.words)
        while (
            is_hit := (at < len(self._words)) & (self._words.take(at, mode="clip") == keys.words[asked])
        ).any():
            asked, at = asked[is_hit], at[is_hit]
            rows = self._order[at]
            if self._ids is None:
                found[asked] = rows
                break
            pairs = zip(keys.take(asked).ids(textual=True).to_pylist(), rows.tolist(), strict=True)
            is_same = np.array([id == self._ids[row].as_py() for id, row in pairs])
            found[asked[is_same]] = rows[is_same]
            asked, at = asked[~is_same], at[~is_same] + 1  # Several strings may have one hash.
        return found

    def scores(self, formula: BiasFormula) -> tuple[F32, I64]:
        """The biases and the degrees of all."""
        if formula.relation not in self._scores:
            self._scores[formula.relation] = (
                self._nodes.biases(formula),
                self._nodes.degrees.of(formula.relation),
            )
        return self._scores[formula.relation]

    def codes(self, rows: I32, *, of_queries: bool) -> U8:
        codes = self._vectors[rows]
        if of_queries and len(self._turned):
            at = self._turned.searchsorted(rows)
            is_turned = self._turned.take(at, mode="clip") == rows
            codes[is_turned] = self._queries[at[is_turned]]
        return codes


def load(blobs: Blobs, contents: Manifest, kind: NodeType, shared: MutableMapping[str, Block]) -> None:
    """A run of version 0.4 or earlier has no parts, and is left as it is."""
    night, type = night_of(contents), contents.types.index(kind)
    if night.parts and type < len(night.types) and night.types[type].nodes and type not in night.resident:
        night.resident[type] = [_of_the_night(blobs, night, type)]
    if isinstance(contents, View):
        blocks = list(night.resident.get(type, ()))
        for segment in (each for each in contents.overlay.segments if each.nodes_of(type)):
            if (block := shared.get(name := f"{type} {segment.name_of(type)}")) is None:
                block = shared[name] = _of_steps(blobs, contents.overlay.of([segment]), type)
            blocks.append(block)
        contents.resident[type] = blocks


def _of_the_night(blobs: Blobs, night: Manifest, type: int) -> Block:
    cells = read_cell_lists(blobs, night, type, BiasFormula.of(night, None))
    without_edges = [part.nodes.count - part.cell_lists - 1 for part in night.parts]
    parts = np.append(cells.parts, np.arange(len(night.parts))).astype(np.int32)
    sections = np.append(cells.sections, without_edges)
    pieces, tables = [], []
    for start in range(0, len(parts), _CELLS_AT_ONCE):
        some = slice(start, start + _CELLS_AT_ONCE)
        nodes, holders, is_live = nodes_in(blobs, night, parts[some], sections[some])
        is_wanted = is_live & (nodes.types == type)
        pieces.append(nodes.where(is_wanted))
        tables.append(holders[is_wanted])
    nodes, holders = PartNodes.concatenated(pieces), np.concatenate(tables)
    vectors = gather_codes(blobs, night.vector_tables, holders, nodes.rows)
    queries = gather_codes(blobs, night.query_tables, holders, nodes.rows) if night.has_queries else vectors
    partitions = np.array([part.partition for part in night.parts], np.int32)[holders]
    return Block(night.types[type], nodes, partitions, vectors, queries)


def _of_steps(blobs: Blobs, overlay: Overlay, type: int) -> Block:
    rows = overlay.read_stretch(blobs, 0, 1, type)
    codes = (overlay.codes(blobs, rows, of_queries=each) for each in (False, True))
    return Block(overlay.types[type], rows, rows.partitions, *codes)
