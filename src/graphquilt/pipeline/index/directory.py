"""A shard's keys: last night's that still have a row of the input, and those that new splits send.

Nothing is ever subtracted. A kept key stays if some kept arc or some `Mentions` has an origin that is live.
"""

from dataclasses import replace
from typing import NamedTuple, Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.dataflow import Shuffle, Task, cache
from graphquilt.dataflow.transport import read_columns
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, take
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.pipeline.history import LastDirectory
from graphquilt.pipeline.index.labels import LabelCodes, Labels
from graphquilt.pipeline.index.parse import SplitKeys
from graphquilt.pipeline.index.summaries import Merged, Summaries, merge

_KEYS_AT_ONCE = 1 << 20
"""In a large graph a node's key comes from dozens of splits, and a table for all would fill the memory."""


class KeptSummaries(Summaries):
    ranks: I32
    """Those that the nodes have in the cache, whose codes the relations have too."""


class Mentions(Columns):
    """Each says that a split has a node, and no arc of it: the node is only listed, or has a self-loop."""

    nodes: I32
    origins: I32

    @classmethod
    def kept(cls, task: Task) -> Self:
        return read_columns(task.blobs, cls, [cache.left_for(task, "number.mentions")])


class Directory(NamedTuple):
    """A node is a row of `keys`, which are `shortened`. Any run of them is a fair sample."""

    keys: Keys
    last_rows: I32
    """In the `LastDirectory`, or -1."""
    merged: Merged
    mentions: Mentions
    of_sent: I32
    """The node of each key that was sent."""
    of_kept: I32
    """The node, or -1, of each rank in the cache."""


def patch_directory(
    task: Task,
    last: LastDirectory,
    sent: Shuffle[SplitKeys],
    kept: KeptSummaries | None,
    rows_of_kept: I32,
    labels: Labels,
    codes: LabelCodes,
) -> Directory:
    """The cache's ranks have the `rows_of_kept` in the last directory. This uses up the sent rows."""
    new = sent.rows
    old = last.keys_among(labels.types).shortened()
    types = _recode(new.pop("types"), sent.bounds, codes.types, codes.type_counts)
    keys, of_sent = _extended(old, Keys(types, *map(new.pop, ("words", "lengths", "text"))))
    del types

    entry_bounds = bounds_of(new.relation_counts)[sent.bounds]
    relations = _recode(new.pop("relations"), entry_bounds, codes.relations, codes.relation_counts)
    unconnected = np.flatnonzero(new.relation_counts == 0)
    summaries = [Summaries(**{name: new.pop(name) for name in list(vars(new))}, relations=relations)]
    origins = codes.origins[np.searchsorted(sent.bounds, unconnected, side="right") - 1]
    summed_up, mentioned = of_sent, of_sent[unconnected]
    if kept:
        mentions = Mentions.kept(task)
        mentions = mentions.where(labels.are_live(mentions.origins))
        summaries.append(replace(kept, relations=take(labels.kept_relations, kept.relations)))
        summed_up = np.append(of_sent, take(rows_of_kept, kept.ranks))
        mentioned = np.append(mentioned, take(rows_of_kept, mentions.nodes))
        origins = np.append(origins, mentions.origins)

    is_live = np.zeros(len(keys), np.bool_)
    is_live[summed_up] = is_live[mentioned] = True
    order = _random_order(keys, np.flatnonzero(is_live).astype(np.int32))
    nodes = np.full(len(keys), -1, np.int32)
    nodes[order] = np.arange(len(order))
    return Directory(
        keys=keys.take(order),
        last_rows=np.where(order < len(old), order, np.int32(-1)),
        merged=merge(summaries, take(nodes, summed_up), len(order)),
        mentions=Mentions(take(nodes, mentioned), origins),
        of_sent=take(nodes, of_sent),
        of_kept=take(nodes, rows_of_kept),
    )


def _extended(keys: Keys, came: Keys) -> tuple[Keys, I32]:
    """These keys, followed by the other distinct ones that came, and the row there of each that came."""
    rows = np.empty(len(came), np.int32)
    first = 0
    while first < len(came):
        some = came.between(first, first + max(_KEYS_AT_ONCE, 2 * len(keys)))
        firsts, found = Keys.joined([keys.without_hashes(), some]).distinct()
        rows[first : first + len(some)] = found[len(keys) :]
        first += len(some)
        unknown = some.take(firsts[len(keys) :] - len(keys))
        keys = Keys.joined([keys, replace(unknown, words=unknown.in_full().with_hashes().words)])
    return keys, rows


def _random_order(keys: Keys, rows: I32) -> I32:
    """These rows in order of a hash, whatever the order of the input."""
    hashed = hashes(derive("rank"), keys.words + keys.types)
    order = rows[np.argsort(take(hashed, rows))]
    if len(ties := np.flatnonzero(np.diff(take(hashed, order)) == 0)):
        places = np.union1d(ties, ties + 1)
        rows = order[places]
        tied = pa.table(
            {
                "hash": hashed[rows],
                "type": keys.types[rows],
                "id": keys.take(rows).in_full().ids(textual=True),
            }
        )
        order[places] = rows[pc.sort_indices(tied, [(name, "ascending") for name in tied.column_names])]
    return order


def _recode(positions: I32, bounds: I64, codes: I32, code_counts: I64) -> I32:
    """Turn positions in each split's own list of types or relations into the codes of the whole graph."""
    starts = bounds_of(code_counts)[:-1].astype(np.int32)
    return take(codes, starts.repeat(np.diff(bounds)) + positions)
