"""Give each (type, id) a number.

Only a split's distinct keys travel with their ids. Edges follow once their ends have numbers.
"""

from dataclasses import replace

import numpy as np
from pydantic import Field

from graphquilt.checks.overlap import beyond_hubs
from graphquilt.dataflow import Cached, Outputs, Shuffle, Task, step
from graphquilt.kernels.columns import I32
from graphquilt.kernels.grouping import group, inverse, take
from graphquilt.kernels.keys import Keys
from graphquilt.method import handles, landmarks, signatures
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import ages_of
from graphquilt.method.stamps import Losses
from graphquilt.pipeline.common import Rows, ShardSize, Signed
from graphquilt.pipeline.facts import Hub, Survivors
from graphquilt.pipeline.held import Flag, Flagged, Known, are_giants
from graphquilt.pipeline.history import Changes, History, LastDirectory, compare_with_last_run
from graphquilt.pipeline.imprints import Imprints, Sample
from graphquilt.pipeline.index.directory import KeptSummaries, Mentions, patch_directory
from graphquilt.pipeline.index.labels import LabelCodes, Labels
from graphquilt.pipeline.index.parse import SplitKeys
from graphquilt.pipeline.index.roll import KeptKeys
from graphquilt.pipeline.index.route import Announced, announce
from graphquilt.pipeline.index.stamps import Erased
from graphquilt.pipeline.index.summaries import HAS_NEW_TEST_EDGE, IS_SAMPLED
from graphquilt.pipeline.index.volunteers import Catalogues, Volunteers
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Whereabouts, can_drift
from graphquilt.pipeline.survivors import count_survivors, find_hubs
from graphquilt.pipeline.wanted import Wanted, answer
from graphquilt.settings import Frozen

_SURVEYED_RELATIONS = 32
"""The census counts the nodes of only so many relations by type, so that it fits in the catalog."""


class NodeCounts(Frozen):
    by_type_code: list[int]
    connected: dict[str, dict[str, int]]
    at_hubs: dict[str, int]
    survivors: dict[str, dict[str, Survivors]]
    """This, `at_hubs` and `connected` are as in the `Census`."""
    changes: Changes
    arcs_of_new_nodes: int
    shards_with_erasures: int
    hubs: dict[str, dict[str, Hub]] = Field(default_factory=dict)


class Numbered(Outputs):
    keys: Cached[Keys]
    """The shard's nodes, `shortened`. They are in order of rank, as are the next three outputs."""
    degrees: Degrees
    signed: Signed
    history: History
    imprints: Sample
    last_imprints: Imprints
    volunteers: Volunteers
    catalogues: Catalogues
    marked: Flagged
    """With local handles."""
    replies: Shuffle[Flagged]
    """For each split, the same of each key that it sent."""
    renumbered: Shuffle[Flagged]
    """The same for the roll of each part of the cache. A node that has gone has no live arc, and is zero."""
    last_ranks: Rows
    """Those in the cache, or -1."""
    mentions: Cached[Mentions]
    announced: Shuffle[Announced]
    counts: NodeCounts
    size: ShardSize


@step("index", per="shard")
def number(
    task: Task,
    sent: Shuffle[SplitKeys],
    kept: Shuffle[KeptSummaries] | None,
    losses: Shuffle[Losses] | None,
    rolls: Shuffle[Wanted] | None,
    labels: Labels,
    codes: LabelCodes,
) -> Numbered:
    """Rank the shard's nodes, landmarks first, and tell each split the handles of the keys that it sent."""
    shards = layout(task.spec).shards
    last = LastDirectory.read(task)
    rows_of_kept = KeptKeys.read(task).last_rows(task) if kept else np.empty(0, np.int32)
    found = patch_directory(task, last, sent, kept.rows if kept else None, rows_of_kept, labels, codes)
    keys, merged = found.keys, found.merged
    surveyed = np.array([labels.relations_with_edges.index(name) for name in _surveyed(labels)], np.int64)
    sampled_imprints = Sample.of_shard(
        merged.imprints, merged.degrees, keys, list(labels.types), surveyed, shards
    )
    # Training must learn nothing of a reserved edge, even from a handle's grade or the choice of landmarks.
    degrees = merged.degrees.of() - merged.reserved_degrees

    # The landmarks get the first ranks, and the other nodes follow in their random order.
    quota = landmarks.quota(len(keys), shards, task.spec.settings.nodes_per_landmark)
    chosen = landmarks.choose(degrees, keys.types, quota)
    order, _ = group((~chosen).astype(np.int32), 2)
    ranks = np.append(inverse(order), np.int32(-1))
    keys, signed, by_relation = keys.take(order), merged.signed.take(order), merged.degrees.take(order)
    degrees, all_degrees, last_rows = take(degrees, order), by_relation.of(), take(found.last_rows, order)
    arc_flags, first_times = take(merged.flags, order), take(merged.first_times, order)
    local = handles.make(np.arange(len(keys)), keys.types, degrees)
    has_edges, is_trained = all_degrees > 0, degrees > 0
    signed.signatures[~is_trained] = signatures.NO_EDGES
    hashes = keys.hashes(list(labels.types))
    erased = Erased.of(task, losses, labels.reach, hashes)
    have_old_rows = first_times <= labels.reserve.last_time
    history, changes = compare_with_last_run(
        last, last_rows, all_degrees, by_relation.relation_counts, signed, erased.nodes, have_old_rows
    )

    established = np.zeros(len(keys), np.bool_)
    drawn = np.zeros(len(keys), np.bool_)
    if task.spec.snapshot.has_times:
        established = ages_of(first_times, labels.period.now) >= labels.period.cutoff
        drawn = labels.period.draws(np.arange(len(keys)) * shards + task.index)
        if task.spec.continues:
            drawn &= arc_flags & HAS_NEW_TEST_EDGE > 0
            drawn &= can_drift(history, is_trained)
    shuffled = ranks[:-1].compress(take(is_trained, ranks[:-1]))
    volunteers = Volunteers.of_shard(task, keys.types, by_relation, labels, shuffled)
    flags = {
        Flag.LOOSE: has_edges & ~is_trained,
        Flag.SAMPLED: (arc_flags & IS_SAMPLED > 0) & is_trained,
        Flag.DRAWN: drawn,
        Flag.ESTABLISHED: established,
        Flag.GIANT: are_giants(task.spec, all_degrees),
        Flag.VOLUNTEER: np.bincount(volunteers.numbers // shards, minlength=len(keys)) > 0,
    }
    is_new = (history.partitions < 0) | history.awakened
    flagged = Flagged.of(task.spec, local, history.partitions, flags)
    nobody = Flagged(np.zeros(1, np.int64), np.zeros(1, np.int32))
    tonight = Flagged.concatenated([flagged, nobody]).take(ranks[found.of_kept])
    last_ranks = np.full(len(keys) + 1, -1, np.int32)
    last_ranks[ranks[found.of_kept]] = np.arange(len(found.of_kept))
    whereabouts = Whereabouts.of_shard(task.index, history, keys.types, has_edges)
    return Numbered(
        keys=keys,
        degrees=by_relation,
        signed=signed,
        history=history,
        imprints=sampled_imprints,
        last_imprints=Imprints.from_bytes(last.imprints),
        volunteers=volunteers,
        catalogues=Catalogues.of_shard(keys.types, by_relation, labels),
        marked=flagged,
        replies=Shuffle(flagged.take(take(ranks, found.of_sent)), sent.bounds),
        renumbered=answer(rolls, tonight) if rolls else Shuffle(Flagged.empty(), np.zeros(2, np.int64)),
        last_ranks=Rows(last_ranks[:-1]),
        mentions=replace(found.mentions, nodes=take(ranks, found.mentions.nodes)),
        announced=announce(task, Known.of_keys(task.spec, flagged, hashes), whereabouts),
        counts=_count(
            task, keys.types, by_relation, labels, changes, last, last_rows, int(all_degrees @ is_new), erased
        ),
        size=ShardSize(nodes=len(keys), landmarks=int(chosen.sum()), without_edges=int((degrees == 0).sum())),
    )


def _surveyed(labels: Labels) -> list[str]:
    by_size = sorted(labels.relations_with_edges, key=lambda name: -labels.relations[name].count)
    return by_size[:_SURVEYED_RELATIONS]


def _count(
    task: Task,
    types: I32,
    degrees: Degrees,
    labels: Labels,
    changes: Changes,
    last: LastDirectory,
    last_rows: I32,
    arcs_of_new_nodes: int,
    erased: Erased,
) -> NodeCounts:
    """Count the shard's nodes, and how the edges are spread over them.

    The spread shows up a broken join in the input, which keeps the totals but gives the edges to a few nodes.
    """
    relations = labels.relations_with_edges
    type_of_entry = take(types, degrees.nodes)
    connected = {}
    at_hubs = {}
    for name in _surveyed(labels):
        entries = np.flatnonzero(degrees.relations == relations.index(name))
        counts = np.bincount(type_of_entry[entries]).tolist()
        connected[name] = {kind: count for kind, count in zip(labels.types, counts, strict=False) if count}
        at_hubs[name] = beyond_hubs(degrees.edge_counts[entries], labels.relations[name].count)
    by_type_code = np.bincount(types, minlength=len(labels.types)).tolist()
    hubs = find_hubs(last, last_rows, degrees, {name: n for name, n in labels.rows.items() if n}, task.index)
    return NodeCounts(
        by_type_code=by_type_code,
        connected=connected,
        at_hubs=at_hubs,
        hubs={name: hubs[name] for name in connected} if task.spec.previous and not task.spec.lost else {},
        survivors=count_survivors(last, last_rows, degrees, relations, _surveyed(labels)),
        changes=changes,
        arcs_of_new_nodes=arcs_of_new_nodes,
        shards_with_erasures=int(erased.is_any),
    )
