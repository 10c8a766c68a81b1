"""The format of a run's search index.

Shards scatter nodes by hash, which suits a lookup. The index holds each node with edges a second time, among
those that are like it. Each partition has a blob, with a section for each of its cells (see `method.cells`).
The *directory* describes all the cells, and has a section for each type.
"""

from collections.abc import Sequence
from typing import Annotated, Final, Self

import numpy as np

from graphquilt.dataflow.transport import Shuffle, pack_sections
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Ragged, RaggedBy, Width
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import Codes8
from graphquilt.method import cells
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.published.scan import BiasFormula
from graphquilt.storage.blobs import BlobRef, Blobs

_RANKINGS: Final = 16
"""The directory has each cell's highest bias overall, and for as many relations as fit in so many columns."""


class CellNodes(Columns):
    """All that a search needs of some nodes: their `Keys`, codes, base biases, `Degrees` and popularity."""

    types: I32
    words: I64
    lengths: I32
    text: Ragged[U8]
    codes: Codes8
    base_bias: F32
    relation_counts: I64
    relations: Annotated[I32, RaggedBy("relation_counts")]
    edge_counts: Annotated[I64, RaggedBy("relation_counts")]
    popularity_counts: Annotated[I64, RaggedBy("relation_counts")]

    @classmethod
    def of(cls, keys: Keys, codes: U8, base_bias: F32, degrees: Degrees, popularity: Degrees) -> Self:
        return cls(
            types=keys.types,
            words=keys.without_hashes().words,
            lengths=keys.lengths,
            text=keys.text,
            codes=codes,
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
        return formula.ranking.biases(
            formula.name,
            popularity=self.popularity.of(formula.relation),
            degrees=self.degrees.of(formula.relation),
            base_bias=self.base_bias,
        )

    def take(self, rows: I32 | I64) -> Self:
        return self.of(
            keys=self.keys.take(rows),
            codes=self.codes.take(rows, axis=0),
            base_bias=self.base_bias.take(rows),
            degrees=self.degrees.take(rows),
            popularity=self.popularity.take(rows),
        )


class Directory(Columns):
    """A row for each cell."""

    types: I32
    partitions: I32
    sections: I32
    """Where the cell is in its partition's blob."""
    sizes: I64
    centres: Codes8
    top_biases: Annotated[F32, Width(_RANKINGS)]

    def top_bias(self, relation: int | None) -> F32:
        """A relation that has no column of its own is judged by the overall bias."""
        column = 0 if relation is None or relation + 1 >= _RANKINGS else relation + 1
        return self.top_biases[:, column]


def write_cells(
    blobs: Blobs, space: str, partition: int, nodes: CellNodes, ranking: Ranking, relations: Sequence[str]
) -> tuple[BlobRef, Directory]:
    """Divide a partition's nodes into cells. Returns their blob, and their rows of the directory."""
    overall = nodes.biases(BiasFormula(ranking, name=None, relation=None))
    vectors = quantization.decode(nodes.codes)
    order, bounds = cells.divide(nodes.types, vectors, overall)
    nodes = nodes.take(order)
    firsts = bounds[:-1]
    top_biases = np.zeros((len(firsts), _RANKINGS), np.float32)
    top_biases[:, 0] = np.maximum.reduceat(overall[order], firsts)
    for relation, name in enumerate(relations[: _RANKINGS - 1]):
        biases = nodes.biases(BiasFormula(ranking, name, relation))
        top_biases[:, relation + 1] = np.maximum.reduceat(biases, firsts)
    directory = Directory(
        types=nodes.types[firsts],
        partitions=np.full(len(firsts), partition, np.int32),
        sections=np.arange(len(firsts), dtype=np.int32),
        sizes=np.diff(bounds),
        centres=quantization.encode(cells.centres(vectors, order, bounds)),
        top_biases=top_biases,
    )
    sections = pack_sections(Shuffle(nodes, bounds)) if len(firsts) else []
    return blobs.put_sections(space, sections, partition), directory


def write_directory(blobs: Blobs, space: str, directory: Directory, type_count: int) -> BlobRef:
    return blobs.put_sections(space, pack_sections(Shuffle.by(directory, directory.types, type_count)))
