"""Finding a table's nodes. Each gets a *name*, which is its shard of the directory and its position there.

Only names travel between the later steps, and the ids are fetched for those that end up in a list.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from typing import Annotated, Final

import numpy as np
import pyarrow as pa

from graphquilt.dataflow import Facts, Lookup, Outputs, Shuffle, Task, step
from graphquilt.errors import BadInputError
from graphquilt.inputs.rows import Tally, by_table
from graphquilt.kernels.columns import F32, I32, I64, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import bounds_of, paired, ranges
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.top_k import Targets
from graphquilt.published.export.table import TableJob
from graphquilt.published.filter_rule import Relations, are_known, ids_in, refuse_bad_rows
from graphquilt.published.filters import rows_of_split
from graphquilt.published.format import Manifest, NodeType, gather_codes
from graphquilt.published.overlay import read_contents, read_tables, read_whole_shard
from graphquilt.published.scan import are_erased
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import Blobs

HEAD = 8192
"""Every source scans the *head*, which is about so many targets with the highest biases."""
TIE_BREAK: Final = np.float32(1e-30)
"""Similar nodes are ranked with this much of the bias, which tells only for a query of zeros."""
_BLOCK: Final = 16


class Counts(Facts):
    """What a step adds to the table's report."""

    sources: int = 0
    rows: int = 0
    targets: int = 0
    excluded: int = 0
    skipped: int = 0
    sample: int = 0
    overlap: float = 0
    """Summed over the sample."""


class Pairs(Columns):
    """Excluded edges. Each end is a position among the keys that their split asked about."""

    sources: I32
    targets: I32


class Seen(Frozen):
    tallies: list[Tally]
    relations: list[str]


@dataclass
class _Run:
    blobs: Blobs
    manifest: Manifest


def _relations(job: TableJob) -> Relations:
    return Relations(job.claim.relation, job.options.excluded_relations)


@contextmanager
def _saying_how_to_go_on(job: TableJob) -> Iterator[None]:
    """The place is claimed by now. A task cannot free it, since one that ran late would free another's."""
    try:
        yield
    except BadInputError as error:
        error.args = (
            f"{error}. Then delete {job.place}, which is claimed for these filters, or choose another",
        )
        raise


class Filters(Outputs):
    ends: Shuffle[Keys]
    pairs: Pairs
    stock: Shuffle[Keys]
    seen: Seen


@step("index", per="split")
def read_filters(task: Task, job: TableJob) -> Filters:
    """Read a split of the exclusions or of the stock list, and send each distinct key to its shard."""
    snapshot = task.spec.snapshot
    has_edges = task.index < job.inputs.edge_splits
    kinds, relations = (
        ([job.source, job.target], _relations(job)) if has_edges else ([job.target], Relations())
    )
    run = cache(lambda: _Run(task.blobs, read_contents(task.blobs, job.inputs.manifest)))
    with _saying_how_to_go_on(job):
        files = rows_of_split(task.blobs, snapshot, task.index) if snapshot.splits else []
        found = [
            ids_in(rows, kinds, relations, lambda kind, ids: are_known(run(), kind, ids), job.type_names)
            for rows in files
        ]

    def by_shard(*kinds: NodeType) -> tuple[Shuffle[Keys], I32]:
        keys = Keys.joined(
            [
                Keys.unhashed(np.full(len(ids[end]), job.types.index(kind), np.int32), ids[end])
                for end, kind in enumerate(kinds)
                for ids, *_ in found
            ]
        )
        distinct, bounds, positions = keys.by_shard(job.type_names, job.shards)
        return Shuffle(distinct.without_hashes(), bounds), positions

    ends, positions = by_shard(job.source, job.target) if has_edges else by_shard()
    stock, _ = by_shard() if has_edges else by_shard(job.target)
    named = sorted({name for each in found for name in each.relations})
    seen = Seen(tallies=by_table(each.tally for each in found), relations=named)
    return Filters(ends, Pairs(*np.split(positions, 2)), stock, seen)


@step("index", per="run")
def judge_filters(task: Task, job: TableJob, seen: Sequence[Seen]) -> Counts:
    """The client has judged the stock list, but perhaps only the first of the exclusions."""
    of_edges = seen[: job.inputs.edge_splits]
    relations = {name for each in of_edges for name in each.relations}
    with _saying_how_to_go_on(job):
        _relations(job).check(relations, read_contents(task.blobs, job.inputs.manifest).relations)
        refuse_bad_rows(tally for each in of_edges for tally in each.tallies)
    return Counts(skipped=sum(tally.skipped for each in seen for tally in each.tallies))


class Answers(Columns):
    names: I64
    """It is -1 for a node that is neither a source nor an allowed target."""
    partitions: I32


class Nodes(Columns):
    """Sources or targets, with where the run has their vectors."""

    names: I64
    tables: I32
    rows: I32
    biases: F32
    has_edges: Mask

    def codes(self, task: Task, job: TableJob) -> U8:
        tables = read_tables(task.blobs, job.inputs.manifest)
        return gather_codes(task.blobs, tables, self.tables, self.rows)


class Offers(Columns):
    """Targets, with all that it takes to score them."""

    codes: Codes8
    biases: F32
    names: I64

    @property
    def targets(self) -> Targets:
        return Targets(self.codes, self.biases, self.names)


class Ids(Columns):
    words: I64
    """An integer id, or where a string id starts in the shard's `Text`."""
    lengths: I32


class Text(Columns):
    blocks: Annotated[U8, Width(_BLOCK)]


class Named(Outputs):
    answers: Shuffle[Answers]
    sources: Shuffle[Nodes]
    targets: Shuffle[Nodes]
    """Those that are allowed, and are not in the head."""
    head: Offers
    ids: Lookup[Ids]
    text: Lookup[Text]
    counts: Counts


@step("index", per="shard")
def name_nodes(task: Task, job: TableJob, ends: Shuffle[Keys], stock: Shuffle[Keys], judged: Counts) -> Named:
    """A shard is a random share of the nodes, so the best of each shard make up the head.

    `judged` only makes it wait, so that a table with a bad filter ends before anything is written.
    """
    entries, biases, degrees = read_whole_shard(
        task.blobs, job.inputs.manifest, task.index, job.shards, job.formula
    )
    keys = entries.keys
    nodes = Nodes(
        names=paired(np.full(len(keys), task.index), np.arange(len(keys))),
        tables=entries.tables,
        rows=entries.rows,
        biases=biases if job.options.with_bias else biases * TIE_BREAK,
        has_edges=degrees.relation_counts > 0,
    )
    is_left = ~are_erased(task.blobs, job.hidden, dict(enumerate(job.types)), keys)
    is_source = (keys.types == job.types.index(job.source)) & is_left
    is_allowed = (keys.types == job.types.index(job.target)) & nodes.has_edges & is_left
    if screen := job.options.screen:
        is_source = is_allowed = is_allowed & (degrees.of() >= screen.min_degree)
    if job.options.only:
        is_allowed &= np.isin(np.arange(len(keys)), keys.find(stock.rows.with_hashes()))
    allowed = np.flatnonzero(is_allowed)
    best = allowed[np.argsort(-biases[allowed], kind="stable")[: math.ceil(HEAD / job.shards)]]
    head = nodes.take(best)

    def to_partitions(rows: I64) -> Shuffle[Nodes]:
        return Shuffle.by(nodes.take(rows), entries.partitions[rows], job.partitions)

    asked = keys.find(ends.rows.with_hashes())
    answers = Answers(
        names=np.append(np.where(is_source | is_allowed, nodes.names, -1), -1)[asked],
        partitions=np.append(entries.partitions, np.int32(0))[asked],
    )
    words = np.where(keys.lengths, bounds_of(keys.lengths)[:-1], keys.words)
    text = np.pad(keys.text, (0, -len(keys.text) % _BLOCK))
    return Named(
        answers=Shuffle(answers, ends.bounds),
        sources=to_partitions(np.flatnonzero(is_source)),
        targets=to_partitions(np.setdiff1d(allowed, best, assume_unique=True)),
        head=Offers(head.codes(task, job), head.biases, head.names),
        ids=Lookup.write(task, Ids(words, keys.lengths)),
        text=Lookup.write(task, Text(text.reshape(-1, _BLOCK))),
        counts=Counts(targets=len(allowed)),
    )


def ids_of(names: I64, kind: NodeType, ids: Lookup[Ids], text: Lookup[Text]) -> pa.Array:
    shards = (names >> 32).astype(np.int32)
    found = ids.gather(shards, names.astype(np.int32))
    if not kind.textual:
        return pa.array(found.words)
    lengths = found.lengths.astype(np.int64)
    first_blocks, skips = np.divmod(found.words, _BLOCK)
    counts = -(-(skips + lengths) // _BLOCK)
    blocks = text.gather(shards.repeat(counts), ranges(first_blocks, counts)).blocks
    letters = blocks.reshape(-1)[ranges(bounds_of(counts)[:-1] * _BLOCK + skips, lengths)]
    return Keys(shards, found.words, found.lengths, letters).ids(textual=True)


class Exclusions(Columns):
    sources: I64
    targets: I64


@step("index", per="split")
def name_exclusions(
    task: Task, job: TableJob, pairs: Pairs, answers: Shuffle[Answers]
) -> Shuffle[Exclusions]:
    """Send each excluded edge to its source's partition."""
    named = Exclusions(answers.rows.names[pairs.sources], answers.rows.names[pairs.targets])
    counts = (named.sources >= 0) & (named.targets >= 0)
    return Shuffle.by(named.where(counts), answers.rows.partitions[pairs.sources[counts]], job.partitions)
