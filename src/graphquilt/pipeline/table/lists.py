"""Making the lists of a table. An approximate one gets as wide a search as a sample shows to be needed."""

import math
from collections.abc import Sequence
from functools import partial
from typing import Final

import numpy as np

from graphquilt.dataflow import Lookup, Shuffle, Task, step
from graphquilt.kernels.columns import F32, I64, Columns
from graphquilt.kernels.grouping import renumber
from graphquilt.kernels.top_k import NOBODY, Targets
from graphquilt.method import isolation, routing
from graphquilt.pipeline.table.cells import Askers, Cells, read_offers
from graphquilt.pipeline.table.nodes import Counts, Ids, Offers, Text, ids_of
from graphquilt.pipeline.table.search import Index, new_lists
from graphquilt.published.export.options import TableReport
from graphquilt.published.export.places import open_place
from graphquilt.published.export.table import REPORT, Lists, TableJob
from graphquilt.published.export.tasks import write_file
from graphquilt.storage.blobs import BlobRef

LEAST_OVERLAP: Final = 0.98
"""Of the sample. That is over three standard errors above the 96% that is promised of all the sources."""


class Scored(Columns):
    sources: I64
    targets: I64
    scores: F32
    cells: I64


@step("publish", per="partition")
def search_exactly(
    task: Task, job: TableJob, sample: Askers, cells: Cells, contents: BlobRef
) -> Shuffle[Scored]:
    """The sample's best among all the targets in this partition's cells."""
    lists = new_lists(sample, sample.queries(task, job), job.k)
    targets = read_offers(task.blobs, [(contents, section) for section in range(contents.count)])
    lists.scan(targets)
    names, scores = lists.ranked()
    rows, _ = filled = np.nonzero(names != NOBODY)
    own = cells.of_partition(task.index)
    holders = own.repeat(cells.sizes[own])[renumber(targets.names, names[filled])[1]]
    found = Scored(sample.names[rows], names[filled], scores[filled], holders)
    return Shuffle.by(found, sample.files[rows], job.files)


class Trials(Columns):
    """A row for each source of the sample, and each effort."""

    efforts: I64
    overlaps: F32

    @property
    def least_effort(self) -> int:
        """The greatest scans every cell, and so is always enough."""
        means = np.bincount(self.efforts, self.overlaps) / np.bincount(self.efforts)
        return int(np.flatnonzero(means >= LEAST_OVERLAP)[0]) if len(means) else 0


@step("publish", per="piece")
def try_searches(
    task: Task,
    job: TableJob,
    askers: Shuffle[Askers],
    head: Offers,
    cells: Cells,
    contents: Sequence[BlobRef],
    exact: Shuffle[Scored],
) -> Trials:
    """Find how much of their exact lists the file's part of the sample would get with each effort."""
    sources = _in_order(askers.rows)
    if not (sampled := sources.is_sampled).any():
        return Trials(np.empty(0, np.int64), np.empty(0, np.float32))
    index = Index(task.blobs, head.targets, cells, contents)
    queries = sources.queries(task, job)
    probed = index.shared_probes(sources, queries, job.k)[sampled]
    sample, queries = sources.where(sampled), queries[sampled]
    names, best = _exact_lists(sample, queries, job.k, head.targets, exact.rows)
    overlaps = [_overlaps(index.search_shared(sample, queries, job.k, probed)[1], best)]

    # A wide search finds just the targets of the head and of its cells, so none need be read.
    _, positions = renumber(exact.rows.targets[:0], np.append(exact.rows.targets, names))
    cell_of = np.full(len(positions), NOBODY)
    cell_of[positions[: len(exact.rows.cells)]] = exact.rows.cells
    holders = cell_of[positions[len(exact.rows.cells) :]].reshape(names.shape)
    for width in index.widths(job.k)[1:-1]:
        chosen = (routing.best(query[None], index.cells.targets, width)[0] for query in queries)
        is_met = [np.isin(own, some) | (own == NOBODY) for own, some in zip(holders, chosen, strict=True)]
        overlaps.append(_overlaps(np.where(is_met, best, -np.inf), best))
    overlaps.append(_overlaps(best, best))
    return Trials(np.arange(len(overlaps)).repeat(len(overlaps[0])), np.array(overlaps, np.float32).ravel())


def _in_order(askers: Askers) -> Askers:
    return askers.take(np.argsort(askers.cells, kind="stable"))


@step("publish", per="piece")
def write_lists(
    task: Task,
    job: TableJob,
    askers: Shuffle[Askers],
    head: Offers,
    cells: Cells,
    contents: Sequence[BlobRef],
    exact: Shuffle[Scored],
    trials: Trials | None,
    ids: Lookup[Ids],
    text: Lookup[Text],
) -> Counts:
    sources = _in_order(askers.rows)
    queries = sources.queries(task, job)
    index = Index(task.blobs, head.targets, cells, contents)
    search = index.search_all if trials is None else partial(index.search, effort=trials.least_effort)
    names, scores = search(sources, queries, job.k)
    sampled = sources.is_sampled
    _, best = _exact_lists(sources.where(sampled), queries[sampled], job.k, head.targets, exact.rows)
    overlaps = _overlaps(scores[sampled], best)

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


def _exact_lists(sample: Askers, queries: F32, k: int, head: Targets, exact: Scored) -> tuple[I64, F32]:
    lists = new_lists(sample, queries, k)
    lists.offer(renumber(sample.names, exact.sources)[1], exact.targets, exact.scores)
    lists.scan(head)
    return lists.ranked()


def _overlaps(scores: F32, exact: F32) -> list[float]:
    """The share of its exact list that each has, if that is not empty. A tie with its last will do."""
    overlaps = []
    for ours, row in zip(scores, exact, strict=True):
        if len(best := row[np.isfinite(row)]):
            ties = min(np.count_nonzero(ours == best[-1]), np.count_nonzero(best == best[-1]))
            overlaps.append(float(np.count_nonzero(ours > best[-1]) + ties) / len(best))
    return overlaps


@step("publish", per="run")
def report_table(task: Task, job: TableJob, given: Counts, named: Counts, written: Counts) -> TableReport:
    overlap = round(written.overlap / written.sample, 4) if written.sample else 1
    counts = written.model_dump() | {"skipped": given.skipped, "targets": named.targets}
    report = TableReport.model_validate(counts | {"approximate": not job.options.exact, "overlap": overlap})
    content = report.model_dump_json(indent=1).encode()
    write_file(open_place(job.place), job.claim, REPORT, partial(iter, [content]))
    return report
