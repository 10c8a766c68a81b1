"""A shard's keys: those in the cache that still have a row of the input, and those that new splits send.

Nothing is ever subtracted. A kept key stays if some kept arc or some `Mentions` has an origin that is live.
"""

from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.dataflow import Shuffle, Task, cache
from graphquilt.dataflow.transport import read_columns
from graphquilt.kernels.columns import I32, I64, Columns
from graphquilt.kernels.grouping import bounds_of, take
from graphquilt.kernels.keys import Keys, hash_ranges
from graphquilt.kernels.randomness import derive, hashes
from graphquilt.pipeline.index.labels import LabelCodes, Labels
from graphquilt.pipeline.index.parse import SplitKeys
from graphquilt.pipeline.index.summaries import Merged, Summaries, merge

_KEYS_AT_ONCE: Final = 4096
"""The hash table for so many keys stays in the processor's cache."""


class KeptSummaries(Summaries):
    ranks: I32
    """Those that the nodes have in the cache, whose codes the relations have too."""


class Mentions(Columns):
    """Each says that a split has a node, and no arc of it: the node is only listed, or has a self-loop."""

    nodes: I32
    origins: I32


class Directory(NamedTuple):
    """A node is a row of `keys`, which are in no fixed order."""

    keys: Keys
    merged: Merged
    mentions: Mentions
    of_sent: I32
    """The node of each key that was sent."""
    of_kept: I32
    """The node, or -1, of each rank in the cache."""


def patch_directory(
    task: Task, sent: Shuffle[SplitKeys], kept: KeptSummaries | None, labels: Labels, codes: LabelCodes
) -> Directory:
    new = sent.rows
    types = _recode(new.types, sent.bounds, codes.types, codes.type_counts)
    keys = Keys(types, new.words, new.lengths, new.text).with_hashes()
    entry_bounds = bounds_of(new.relation_counts)[sent.bounds]
    relations = _recode(new.relations, entry_bounds, codes.relations, codes.relation_counts)
    summaries: list[Summaries] = [replace(new, relations=relations)]
    mentioned = np.flatnonzero(new.relation_counts == 0)
    origins = codes.origins[np.searchsorted(sent.bounds, mentioned, side="right") - 1]

    row_of_rank = summed_up = np.empty(0, np.int64)
    if kept:
        last_keys = read_columns(task.blobs, Keys, [cache.left_for(task, "number.keys")])
        mentions = read_columns(task.blobs, Mentions, [cache.left_for(task, "number.mentions")])
        mentions = mentions.where(labels.are_live(mentions.origins))
        is_live = np.zeros(len(last_keys), np.bool_)
        is_live[kept.ranks] = is_live[mentions.nodes] = True
        row_of_rank = np.where(is_live, len(keys) + is_live.cumsum() - 1, -1)
        live = last_keys.where(is_live)
        keys = Keys.joined([keys, replace(live, types=take(labels.kept_types, live.types))])
        summaries.append(replace(kept, relations=take(labels.kept_relations, kept.relations)))
        summed_up = row_of_rank[kept.ranks]
        mentioned = np.append(mentioned, row_of_rank[mentions.nodes])
        origins = np.append(origins, mentions.origins)

    groups = len(keys) // _KEYS_AT_ONCE + 1
    keys, _, nodes = keys.distinct_by(hash_ranges(_rank_hashes(keys), groups), groups)
    of_sent = nodes[: len(new)]
    return Directory(
        keys=keys,
        merged=merge(summaries, np.append(of_sent, nodes[summed_up]), len(keys)),
        mentions=Mentions(nodes[mentioned], origins),
        of_sent=of_sent,
        of_kept=np.append(nodes, np.int32(-1))[row_of_rank],
    )


def random_order(keys: Keys) -> I64:
    """By a hash, so any run of ranks is a fair sample, whatever the order of the input."""
    hashed = _rank_hashes(keys)
    order = np.argsort(hashed)
    ties = np.flatnonzero(np.diff(hashed[order]) == 0)
    places = np.union1d(ties, ties + 1)
    rows = order[places]
    tied = pa.table({"hash": hashed[rows], "type": keys.types[rows], "id": keys.take(rows).ids(textual=True)})
    order[places] = rows[pc.sort_indices(tied, [(name, "ascending") for name in tied.column_names])]
    return order


def _rank_hashes(keys: Keys) -> I64:
    return hashes(derive("rank"), keys.words + keys.types)


def _recode(positions: I32, bounds: I64, codes: I32, code_counts: I64) -> I32:
    """Turn positions in each split's own list of types or relations into the codes of the whole graph."""
    starts = bounds_of(code_counts)[:-1].astype(np.int32)
    return take(codes, starts.repeat(np.diff(bounds)) + positions)
