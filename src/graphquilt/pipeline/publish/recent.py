"""The steps that exist only if edges have times. They publish each node's query and its recent popularity.

Training knows nothing of time. `method.recency` has the formulas, and `scoring` fits the half-life.
"""

from dataclasses import replace

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I32, I64, U8, Columns
from graphquilt.kernels.grouping import distinct, group, inverse
from graphquilt.method import handles, recency
from graphquilt.method.bias import Ranking
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import CoarseVectors, locate
from graphquilt.pipeline.held import HeldNodes, Mark, RawArcs
from graphquilt.pipeline.index.holdout import Edges, TestEdges, known_edges
from graphquilt.pipeline.index.labels import Labels, with_relation
from graphquilt.pipeline.index.weighing import hidden_newest
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.publish.shards import Listing
from graphquilt.published.format import published_rows, published_vectors, write_degrees
from graphquilt.storage.blobs import BlobRef

_QUERIES_AT_ONCE = 1 << 16
"""Their latest targets' vectors take at most 400 MB."""


class EdgeCounts(Columns):
    """How many edges of one relation and one age a node has, at either end. Rows may repeat."""

    numbers: I64
    relations: I32
    ages: I32
    counts: I64


class LatestEdges(Columns):
    """The latest edges that leave a shard's nodes, in all relations."""

    source_ranks: I32
    ages: I32
    targets: I64


class Dated(Outputs):
    counts: Shuffle[EdgeCounts]
    latest: Shuffle[LatestEdges]
    newest: TestEdges
    """The drawn sources' newest edges that no night has trained on."""
    known: Shuffle[Edges]


@step("index", per="shard")
def date_edges(task: Task, nodes: HeldNodes, raw: RawArcs, labels: Labels) -> Dated:
    """Tell each node's shard how old its edges are. A hub's are counted here, so they swamp nobody."""
    shards = layout(task.spec).shards
    period = labels.period
    numbers = handles.numbers(nodes.handles)
    shard_of, rank_of = locate(numbers, shards)
    dated = np.flatnonzero(period.believed(raw.times) != recency.UNDATED)
    ages = recency.ages_of(raw.times[dated], period.now)
    tails = raw.tails[dated]
    kinds = raw.kinds[dated]

    firsts, rows = distinct(with_relation(tails, kinds >> 1) * len(recency.SECONDS) + ages)
    counts = EdgeCounts(
        numbers=numbers[tails[firsts]],
        relations=kinds[firsts] >> 1,
        ages=ages[firsts],
        counts=np.bincount(rows, raw.repeats[dated]).astype(np.int64),
    )

    # Queries are made for now and as of the cutoff, so a source needs its latest edges on each side of it.
    forward = np.flatnonzero(kinds % 2 == 0)
    sides = 2 * tails[forward] + (ages[forward] >= period.cutoff)
    in_view = forward[recency.latest(sides, ages[forward])]
    sources = tails[in_view]
    latest = LatestEdges(rank_of[sources], ages[in_view], targets=numbers[raw.heads[dated[in_view]]])

    drawn, _ = raw.leaving(nodes.tails.has(Mark.DRAWN))
    is_hidden = np.isin(drawn, hidden_newest(task, nodes, raw, labels))
    newest = drawn[is_hidden & (raw.kinds[drawn] % 2 == 0)]
    return Dated(
        counts=Shuffle.by(counts, shard_of[tails[firsts]], shards),
        latest=Shuffle.by(latest, shard_of[sources], shards),
        newest=TestEdges.of(nodes, raw, newest, period.tickets(numbers[raw.tails[newest]]), period),
        known=known_edges(task, nodes, raw, drawn[~is_hidden]),
    )


class Timeline(Outputs):
    counts: EdgeCounts
    latest: LatestEdges
    shared: Lookup[CoarseVectors]
    """A copy of the shard's vectors in scratch, where other shards can gather single rows cheaply."""


@step("publish", per="shard")
def collect_ages(
    task: Task, counts: Shuffle[EdgeCounts], latest: Shuffle[LatestEdges], listing: Listing, vectors: BlobRef
) -> Timeline:
    """Join what the splits sent. Three later steps read the counts, and go faster in order of node."""
    _, ranks = locate(counts.rows.numbers, layout(task.spec).shards)
    order, _ = group(ranks, len(listing.types))
    coarse = quantization.coarsen_codes(listing.read_codes(task.blobs, vectors))
    return Timeline(counts.rows.take(order), latest.rows, shared=Lookup.write(task, CoarseVectors(coarse)))


def make_queries(
    codes: U8, ranks: I32, latest: LatestEdges, shared: Lookup[CoarseVectors], cutoff: int
) -> U8:
    """The queries of a shard's nodes with these ascending ranks and these vectors, as of the cutoff."""
    latest = latest.where(np.isin(latest.source_ranks, ranks) & (latest.ages >= cutoff))
    latest = latest.take(recency.latest(latest.source_ranks, latest.ages))

    firsts, targets = distinct(latest.targets)
    parts, rows = locate(latest.targets[firsts], len(shared.parts))
    table = fixed_point.empty_table(len(firsts))
    fixed_point.set_from_coarse(
        table, np.arange(len(firsts), dtype=np.int32), shared.gather(parts, rows).codes
    )

    sources = np.searchsorted(ranks, latest.source_ranks)
    turned = recency.queries(
        published_vectors(codes), sources, ages=latest.ages, table=table, targets=targets
    )
    # A node with no dated edge of its own keeps exactly its vector.
    queries = codes.copy()
    queries[sources] = quantization.encode(turned)[sources]
    return queries


class Recent(Outputs):
    queries: Kept[BlobRef]
    popularity: Kept[BlobRef]
    weighed: Degrees
    """The same popularity in order of rank, for the search index."""


@step("publish", per="shard")
def publish_recent(
    task: Task,
    listing: Listing,
    vectors: BlobRef,
    degrees: Degrees,
    counts: EdgeCounts,
    latest: LatestEdges,
    shared: Lookup[CoarseVectors],
    ranking: Ranking,
) -> Recent:
    """Write the shard's queries, and its nodes' popularity by relation. Both count held-out edges too."""
    ranks = np.arange(len(listing.types), dtype=np.int32)
    codes = listing.read_codes(task.blobs, vectors)
    for first in range(0, len(ranks), _QUERIES_AT_ONCE):
        some = slice(first, first + _QUERIES_AT_ONCE)
        codes[some] = make_queries(codes[some], ranks[some], latest, shared, cutoff=0)

    entries = with_relation(ranks.repeat(degrees.relation_counts), degrees.relations)
    _, counted = locate(counts.numbers, len(shared.parts))
    popularity = recency.popularity(
        degrees.edge_counts,
        rows=np.searchsorted(entries, with_relation(counted, counts.relations)),
        ages=counts.ages,
        counts=counts.counts,
        half_life_days=ranking.half_life_days,
    )
    weighed = replace(degrees, edge_counts=popularity)
    return Recent(
        queries=task.blobs.put_table(task.space, codes[inverse(published_rows(listing.buckets))], task.index),
        popularity=write_degrees(
            task.blobs, task.space, task.index, listing.base_bias, weighed, listing.buckets
        ),
        weighed=weighed,
    )
