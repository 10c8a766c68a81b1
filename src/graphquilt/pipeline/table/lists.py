"""Making the lists of a table, and measuring them.

The sources of a file are alike, and so want the same few cells. Its task fetches each of those once.
"""

import math
from collections.abc import Sequence
from functools import partial
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.kernels.top_k import NOBODY, Targets, TopK
from graphquilt.method import isolation, routing
from graphquilt.pipeline.table.cells import Askers, Cells, read_offers
from graphquilt.pipeline.table.nodes import Counts, Ids, Offers, Text, ids_of
from graphquilt.published.export.options import TableReport
from graphquilt.published.export.places import open_place
from graphquilt.published.export.table import REPORT, Lists, TableJob
from graphquilt.published.export.tasks import write_file
from graphquilt.storage.blobs import BlobRef, Blobs

PROBES = 24
"""A source scans so many cells, and one more for each `_RANKS_PER_PROBE` of its list."""
_RANKS_PER_PROBE: Final = 8
MOST_FETCHED = 3_000_000
"""The most targets that one file's task fetches. They take 430 MB."""
_FIRST_PROBES: Final = (0, 1, 4, None)
"""A source scans its best cells first, so that few of the later targets enter its list."""
_SURPLUS: Final = 4
"""A source goes on until it has met so many times more targets than it needs and excludes."""
_CELLS_AT_ONCE: Final = 2048


def _new_lists(askers: Askers, queries: F32, k: int) -> TopK:
    return TopK(queries, k, excluded=(bounds_of(askers.lengths), askers.excluded))


class Scored(Columns):
    sources: I64
    targets: I64
    scores: F32


@step("publish", per="partition")
def search_exactly(task: Task, job: TableJob, sample: Askers, contents: BlobRef) -> Shuffle[Scored]:
    """The sample's best among all the targets in this partition's cells."""
    lists = _new_lists(sample, sample.queries(task, job), job.k)
    lists.scan(read_offers(task.blobs, [(contents, section) for section in range(contents.count)]))
    names, scores = lists.ranked()
    rows, _ = filled = np.nonzero(names != NOBODY)
    return Shuffle.by(
        Scored(sample.names[rows], names[filled], scores[filled]), sample.files[rows], job.files
    )


class _Index(NamedTuple):
    blobs: Blobs
    head: Targets
    cells: Cells
    contents: Sequence[BlobRef]

    def search(self, askers: Askers, queries: F32, k: int, most_fetched: int) -> tuple[I64, F32]:
        sizes = self.cells.sizes
        probed = routing.probes(queries, self.cells.targets, askers.cells, PROBES + k // _RANKS_PER_PROBE)
        fetched = np.flatnonzero(routing.worth_fetching(probed, sizes, most_fetched))
        targets = self.cells.read(self.blobs, self.contents, fetched)
        bounds = bounds_of(sizes[fetched])
        span_of = np.full(len(sizes) + 1, NOBODY, np.int32)
        span_of[fetched] = np.arange(len(fetched))
        spans = span_of[probed]

        names, scores = np.empty((len(queries), k), np.int64), np.empty((len(queries), k), np.float32)
        for rows in np.array_split(np.arange(len(queries)), len(queries) // routing.QUERIES_AT_ONCE + 1):
            lists = _new_lists(askers.take(rows), queries[rows], k)
            for first, last in pairwise(_FIRST_PROBES):
                some = spans[rows, first:last]
                lists.scan_spans(targets, bounds[:-1], bounds[1:], np.nonzero(some >= 0)[0], some[some >= 0])
            lists.scan(self.head)
            names[rows], scores[rows] = lists.ranked()

        met = np.append(sizes[fetched], 0)[spans].sum(axis=1)
        needed = np.minimum(_SURPLUS * (k + askers.lengths) - len(self.head.names), sizes.sum())
        for row in np.flatnonzero(met < needed)[:, None]:
            names[row], scores[row] = self._search_further(askers.take(row), queries[row], k, needed[row[0]])
        return names, scores

    def _search_further(self, asker: Askers, query: F32, k: int, needed: int) -> tuple[I64, F32]:
        """Scan the best cells of one source that excludes much, until they have had so many targets."""
        count = np.searchsorted(np.cumsum(np.sort(self.cells.sizes[self.cells.sizes > 0])), needed) + 1
        [order], _ = routing.best(query, self.cells.targets, int(count))
        order = order[: np.searchsorted(np.cumsum(self.cells.sizes[order]), needed) + 1]
        lists = _new_lists(asker, query, k)
        for some in np.array_split(order, len(order) // _CELLS_AT_ONCE + 1):
            lists.scan(self.cells.read(self.blobs, self.contents, some))
        lists.scan(self.head)
        return lists.ranked()


@step("publish", per="piece")
def write_lists(
    task: Task,
    job: TableJob,
    askers: Shuffle[Askers],
    head: Offers,
    cells: Cells,
    contents: Sequence[BlobRef],
    exact: Shuffle[Scored],
    ids: Lookup[Ids],
    text: Lookup[Text],
) -> Counts:
    sources = askers.rows.take(np.argsort(askers.rows.cells, kind="stable"))
    queries = sources.queries(task, job)
    index = _Index(task.blobs, head.targets, cells, contents)
    names, scores = index.search(sources, queries, job.k, MOST_FETCHED)
    sampled = sources.is_sampled
    overlaps = _overlaps(sources.where(sampled), queries[sampled], scores[sampled], head.targets, exact.rows)

    if not job.options.with_bias:
        scores[~sources.has_edges] = 0
    if screen := job.options.screen:
        suspects = np.flatnonzero(isolation.may_be_members(scores, screen.min_score))
        sources, names, scores = sources.take(suspects), names[suspects, :2], scores[suspects, :2]
    offered, positions = renumber(np.array([NOBODY]), names.reshape(-1))
    lists = Lists(
        sources=ids_of(sources.names, job.source, ids, text),
        targets=ids_of(offered[1:], job.target, ids, text),
        offered=positions.reshape(names.shape) - 1,
        scores=scores,
    )
    write_file(open_place(job.place), job.claim, job.file_name(task.index), lists.chunks)
    return Counts(
        sources=int(np.count_nonzero(names[:, 0] != NOBODY)),
        rows=int(np.count_nonzero(positions)),
        excluded=len(sources.excluded) - len(queries) * (job.source == job.target),
        sample=len(overlaps),
        overlap=math.fsum(overlaps),
    )


def _overlaps(sample: Askers, queries: F32, scores: F32, head: Targets, exact: Scored) -> list[float]:
    """The share of its exact list that each has, if that is not empty. A tie with its last will do."""
    lists = _new_lists(sample, queries, scores.shape[1])
    lists.offer(renumber(sample.names, exact.sources)[1], exact.targets, exact.scores)
    lists.scan(head)
    best = (row[np.isfinite(row)] for row in lists.ranked()[1])
    return [
        np.count_nonzero(ours >= row[-1]) / len(row)
        for ours, row in zip(scores, best, strict=True)
        if len(row)
    ]


@step("publish", per="run")
def report_table(task: Task, job: TableJob, given: Counts, named: Counts, written: Counts) -> TableReport:
    overlap = round(written.overlap / written.sample, 4) if written.sample else 1
    report = TableReport.model_validate(
        written.model_dump() | {"skipped": given.skipped, "targets": named.targets, "overlap": overlap}
    )
    content = report.model_dump_json(indent=1).encode()
    write_file(open_place(job.place), job.claim, REPORT, partial(iter, [content]))
    return report
