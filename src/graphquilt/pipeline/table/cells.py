"""Making the cells of a table, and dealing the sources out to its files in the order of those cells.

The cells are made as those of the run's index are, but of the allowed targets alone, and for the relation
in question. A target that the cut has misplaced is like none of the centres of its partition, and no query
would find it there. So each moves to its nearest cell, wherever that is, and so does each source.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Final, Self

import numpy as np

from graphquilt.dataflow import Outputs, Shuffle, Task, step
from graphquilt.dataflow.transport import pack_sections, unpack_sections
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask, Ragged
from graphquilt.kernels.grouping import bounds_of, group, inverse, paired, ranges, renumber
from graphquilt.kernels.quantization import WIDTH_8, Codes8, decode
from graphquilt.kernels.randomness import hashes
from graphquilt.kernels.top_k import Targets
from graphquilt.method import routing
from graphquilt.method.cells import centres, divide
from graphquilt.pipeline.table.nodes import Counts, Exclusions, Nodes, Offers
from graphquilt.published.export.table import TableJob
from graphquilt.published.format import gather_codes, published_vectors
from graphquilt.published.overlay import read_tables
from graphquilt.storage.blobs import BlobRef, Blobs

CELL_SIZE = 256
MOST_CELLS: Final = 1 << 21
"""Every task reads all the centres, which then take 300 MB. Beyond about this, the cells grow."""
SAMPLE: Final = 1000
"""About so many sources are also compared with every target. None without edges is, whose list is easy."""
_MOST_SAMPLED_EXCLUSIONS: Final = 100_000
"""Every task reads the sample's exclusions, so a source that has more is not sampled."""


class Drafts(Columns):
    """A row for each cell, in order of partition. Every partition has at least one, which may be empty."""

    partitions: I32
    centres: Codes8
    biases: F32
    """The mean of its targets'."""

    @classmethod
    def of(cls, partition: int, codes: U8, biases: F32, bounds: I64) -> "Drafts":
        sizes = np.diff(bounds)
        middles = np.zeros((len(sizes), WIDTH_8), np.uint8)
        middles[sizes > 0] = centres(codes, np.unique(bounds))
        sums = np.bincount(np.arange(len(sizes)).repeat(sizes), biases, len(sizes))
        means = (sums / sizes.clip(min=1)).astype(np.float32)
        return Drafts(np.full(len(sizes), partition, np.int32), middles, means)

    @property
    def targets(self) -> Targets:
        return Targets(self.centres, self.biases, np.arange(len(self.biases)))

    def of_partition(self, partition: int) -> I64:
        return np.arange(*np.searchsorted(self.partitions, [partition, partition + 1]))

    def sections(self, cells: I64) -> I32:
        """Their positions among the cells of their own partitions."""
        return (cells - np.searchsorted(self.partitions, self.partitions[cells])).astype(np.int32)


@step("index", per="partition")
def draft_cells(task: Task, job: TableJob, targets: Shuffle[Nodes]) -> Drafts:
    codes, biases = targets.rows.codes(task, job), targets.rows.biases
    if not len(codes):
        return Drafts.of(task.index, codes, biases, bounds_of([0]))
    size = max(CELL_SIZE, job.target.nodes // MOST_CELLS)
    order, bounds = divide(np.arange(len(codes)), np.zeros(len(codes), np.int32), codes, biases, size)
    return Drafts.of(task.index, codes[order], biases[order], bounds)


class Members(Offers):
    sections: I32


class Visits(Columns):
    sections: I32
    sources: I64


class Sources(Nodes):
    cells: I64

    def queries(self, task: Task, job: TableJob) -> F32:
        """A source without edges has a random vector, and a query of zeros."""
        if job.options.with_bias:
            tables = read_tables(task.broadcast or task.blobs, job.inputs.manifest, of_queries=True)
            queries = published_vectors(gather_codes(task.blobs, tables, self.tables, self.rows))
        else:
            queries = published_vectors(self.codes(task, job))
        queries[~self.has_edges] = 0
        return queries


class Found(Outputs):
    members: Shuffle[Members]
    sources: Sources
    visits: Shuffle[Visits]
    with_edges: Counts


@step("index", per="partition")
def find_cells(
    task: Task, job: TableJob, drafts: Drafts, sources: Shuffle[Nodes], targets: Shuffle[Nodes]
) -> Found:
    own = drafts.of_partition(task.index)
    codes, biases = targets.rows.codes(task, job), targets.rows.biases
    cells = routing.nearest_cells(decode(codes), drafts.targets, own, biases)
    members = Members(codes, biases, targets.rows.names, drafts.sections(cells))

    unplaced = Sources(**vars(sources.rows), cells=cells[:0])
    placed = replace(unplaced, cells=routing.nearest_cells(unplaced.queries(task, job), drafts.targets, own))
    visited, counts = np.unique(placed.cells, return_counts=True)
    visits = Visits(drafts.sections(visited), counts)
    return Found(
        members=Shuffle.by(members, drafts.partitions[cells], job.partitions),
        sources=placed,
        visits=Shuffle.by(visits, drafts.partitions[visited], job.partitions),
        with_edges=Counts(sources=int(placed.has_edges.sum())),
    )


class Cells(Drafts):
    sizes: I64

    @property
    def targets(self) -> Targets:
        """An empty cell is offered to nobody."""
        return Targets(
            self.centres, np.where(self.sizes, self.biases, np.float32(np.nan)), np.arange(len(self.sizes))
        )

    def read(self, blobs: Blobs, contents: Sequence[BlobRef], cells: I64) -> Targets:
        """The targets of these cells, one cell after another."""
        refs = (contents[partition] for partition in self.partitions[cells])
        return read_offers(blobs, list(zip(refs, self.sections(cells).tolist(), strict=True)))


def read_offers(blobs: Blobs, sections: Sequence[tuple[BlobRef, int]]) -> Targets:
    return unpack_sections(Offers, blobs.read_sections(sections)).rows.targets


class Crowds(Columns):
    sources: I64
    """How many belong in each cell."""


class Filled(Outputs):
    contents: BlobRef
    """A section of `Offers` for each of the partition's cells."""
    cells: Cells
    crowds: Crowds


@step("index", per="partition")
def fill_cells(
    task: Task, job: TableJob, drafts: Drafts, members: Shuffle[Members], visits: Shuffle[Visits]
) -> Filled:
    count = len(drafts.biases)
    order, bounds = group(members.rows.sections, count)
    offers = Offers.concatenated([members.rows]).take(order)
    return Filled(
        contents=task.blobs.put_sections(task.space, pack_sections(Shuffle(offers, bounds)), task.index),
        cells=Cells(
            **vars(Drafts.of(task.index, offers.codes, offers.biases, bounds)), sizes=np.diff(bounds)
        ),
        crowds=Crowds(np.bincount(visits.rows.sections, visits.rows.sources, count).astype(np.int64)),
    )


class Askers(Sources):
    files: I32
    is_sampled: Mask
    lengths: I64
    excluded: Ragged[I64]
    """The names that each must not be offered, in order."""

    def take(self, rows: I32 | I64) -> Self:
        plain = {name: column[rows] for name, column in vars(self).items() if name != "excluded"}
        excluded = self.excluded[ranges(bounds_of(self.lengths)[rows], self.lengths[rows])]
        return type(self)(**plain, excluded=excluded)


class Dealt(Outputs):
    askers: Shuffle[Askers]
    sample: Askers


@step("index", per="partition")
def deal_sources(
    task: Task,
    job: TableJob,
    crowds: Crowds,
    sources: Sources,
    with_edges: Counts,
    excluded: Shuffle[Exclusions],
) -> Dealt:
    """All sources stand in a line, cell after cell. That is cut into equal files, even within a cell."""
    places = (
        bounds_of(crowds.sources)[sources.cells] + hashes(0, sources.names) % crowds.sources[sources.cells]
    )
    files = (places * job.files // max(crowds.sources.sum(), 1)).astype(np.int32)
    pairs = excluded.rows
    if job.source == job.target:
        pairs = Exclusions.concatenated([pairs, Exclusions(sources.names, sources.names)])
    lengths, names = _by_source(sources.names, pairs)
    is_sampled = hashes(1, sources.names) % max(with_edges.sources, 1) < SAMPLE
    is_sampled &= sources.has_edges & (lengths <= _MOST_SAMPLED_EXCLUSIONS)
    askers = Askers(**vars(sources), files=files, is_sampled=is_sampled, lengths=lengths, excluded=names)
    order, bounds = group(files, job.files)
    return Dealt(Shuffle(askers.take(order), bounds), askers.where(is_sampled))


def _by_source(sources: I64, pairs: Exclusions) -> tuple[I64, I64]:
    """How many distinct targets each source excludes, and their names. One sort of small numbers does it."""
    _, rows = renumber(sources, pairs.sources)
    targets, numbers = renumber(sources[:0], pairs.targets)
    order = np.argsort(targets)
    packed = np.sort(paired(rows.astype(np.int64), inverse(order)[numbers]))
    packed = packed[np.diff(packed, prepend=-1) > 0]
    return np.bincount(packed >> 32, minlength=len(sources)), targets[order][packed.astype(np.int32)]
