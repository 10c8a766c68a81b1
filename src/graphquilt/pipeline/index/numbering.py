"""Give each (type, id) a number.

Only a split's distinct keys travel with their ids. Edges follow once their ends have numbers.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from pydantic import Field

from graphquilt.checks.overlap import beyond_hubs
from graphquilt.dataflow import Cached, Outputs, Replan, Shuffle, Task, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels.columns import I32, Mask
from graphquilt.kernels.grouping import inverse, take
from graphquilt.kernels.keys import Keys
from graphquilt.method import handles, landmarks, signatures, tuning
from graphquilt.method.degrees import Degrees
from graphquilt.method.recency import DAY, UNDATED, ages_of
from graphquilt.method.stamps import Losses
from graphquilt.pipeline.common import Nodes, ShardSize, Signed
from graphquilt.pipeline.facts import SAME_END, Census, Hub, Survivors, largest_that_fit, short_name
from graphquilt.pipeline.held import Mark, Marked, are_giants
from graphquilt.pipeline.history import Changes, History, compare_with_last_run, last_run
from graphquilt.pipeline.imprints import Imprints, Sample
from graphquilt.pipeline.index.dated import Findings
from graphquilt.pipeline.index.directory import KeptSummaries, Mentions, patch_directory, random_order
from graphquilt.pipeline.index.distinct import Fingerprints, Shares, count_distinct
from graphquilt.pipeline.index.foresight import KnownEnds, NewRows, foreseen
from graphquilt.pipeline.index.labels import LabelCodes, Labels
from graphquilt.pipeline.index.parse import SplitKeys
from graphquilt.pipeline.index.reserve import unseen_last_night
from graphquilt.pipeline.index.roll import Rolls
from graphquilt.pipeline.index.route import announce
from graphquilt.pipeline.index.stamps import Erased
from graphquilt.pipeline.index.summaries import HAS_NEW_TEST_EDGE, IS_SAMPLED
from graphquilt.pipeline.index.volunteers import Catalogues, Volunteers
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.returning import Returning, can_drift, sample_of_all, with_codes
from graphquilt.pipeline.survivors import Survey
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
    """The shard's nodes in order of rank, as are the next four outputs."""
    nodes: Nodes
    degrees: Degrees
    signed: Signed
    history: History
    imprints: Sample
    last_imprints: Imprints
    for_turning: Returning
    for_forecast: Returning
    """The drawn nodes, as they were before their newest edges. It is empty in a fresh run."""
    volunteers: Volunteers
    catalogues: Catalogues
    marked: Marked
    """With local handles."""
    replies: Shuffle[Marked]
    """For each split, the same of each key that it sent."""
    renumbered: Shuffle[Marked]
    """The same for the roll of each part of the cache. A node that has gone has no live arc, and is zero."""
    mentions: Cached[Mentions]
    announced: Shuffle[Marked]
    counts: NodeCounts
    size: ShardSize


@step("index", per="shard")
def number(
    task: Task,
    sent: Shuffle[SplitKeys],
    kept: Shuffle[KeptSummaries] | None,
    losses: Shuffle[Losses],
    rolls: Rolls | None,
    labels: Labels,
    codes: LabelCodes,
) -> Numbered:
    """Rank the shard's nodes, landmarks first, and tell each split the handles of the keys that it sent."""
    shards = layout(task.spec).shards
    found = patch_directory(task, sent, kept.rows if kept else None, labels, codes)
    keys, merged = found.keys, found.merged
    surveyed = np.array([labels.relations_with_edges.index(name) for name in _surveyed(labels)], np.int64)
    sampled_imprints = Sample.of_shard(
        merged.imprints, merged.degrees, keys, list(labels.types), surveyed, shards
    )
    # Training must learn nothing of a reserved edge, even from a handle's grade or the choice of landmarks.
    degrees = merged.degrees.of() - merged.reserved_degrees

    # The landmarks get the first ranks, and the other nodes follow in a random order.
    at_random = random_order(keys)
    quota = landmarks.quota(len(keys), shards, task.spec.settings.nodes_per_landmark)
    chosen = landmarks.choose(degrees[at_random], keys.types[at_random], quota)
    order = np.concatenate([at_random[chosen], at_random[~chosen]])
    ranks = np.append(inverse(order), np.int32(-1))
    keys = keys.take(order)
    local = handles.make(np.arange(len(keys)), keys.types, degrees[order])
    signed = merged.signed.take(order)
    by_relation = merged.degrees.take(order)
    has_edges = by_relation.relation_counts > 0
    is_trained = degrees[order] > 0
    signed.signatures[~is_trained] = signatures.NO_EDGES
    survey = Survey(by_relation, labels.relations_with_edges, _surveyed(labels))
    erased = Erased.of(task, losses.rows, labels.reach, keys.hashes(list(labels.types)))
    history, changes = compare_with_last_run(
        task, keys, labels.types, by_relation, signed=signed, survey=survey, lost_rows=erased.nodes
    )

    established = np.zeros(len(keys), np.bool_)
    drawn = np.zeros(len(keys), np.bool_)
    if task.spec.snapshot.has_times:
        established = ages_of(merged.first_times[order], labels.period.now) >= labels.period.cutoff
        drawn = labels.period.draws(np.arange(len(keys)) * shards + task.index)
        if task.spec.continues:
            drawn &= merged.flags[order] & HAS_NEW_TEST_EDGE > 0
            drawn &= can_drift(history, is_trained)
    shuffled = ranks[at_random]
    volunteers = Volunteers.of_shard(task, keys.types, by_relation, labels, shuffled[is_trained[shuffled]])
    flags = {
        Mark.LOOSE: has_edges & ~is_trained,
        Mark.SAMPLED: (merged.flags[order] & IS_SAMPLED > 0) & is_trained,
        Mark.DRAWN: drawn,
        Mark.ESTABLISHED: established,
        Mark.GIANT: are_giants(task.spec, by_relation.of()),
        Mark.VOLUNTEER: np.bincount(volunteers.numbers // shards, minlength=len(keys)) > 0,
    }
    is_new = (history.partitions < 0) | history.awakened
    marked = Marked.of(task.spec, local, history.partitions, flags)
    nobody = Marked(np.zeros(1, np.int64), np.zeros(1, np.int32))
    tonight = Marked.concatenated([marked, nobody]).take(ranks[found.of_kept])
    return Numbered(
        keys=keys,
        nodes=Nodes(handles.in_shard(local, task.index, shards)),
        degrees=by_relation,
        signed=signed,
        history=history,
        imprints=sampled_imprints,
        last_imprints=Imprints.from_bytes(survey.last_imprints),
        for_turning=sample_of_all(task, history, is_trained),
        for_forecast=with_codes(task, history, np.flatnonzero(drawn & task.spec.continues)),
        volunteers=volunteers,
        catalogues=Catalogues.of_shard(keys.types, by_relation, labels),
        marked=marked,
        replies=Shuffle(marked.take(take(ranks, found.of_sent)), sent.bounds),
        renumbered=rolls.answer(tonight) if rolls else Shuffle(Marked.empty(), np.zeros(2, np.int64)),
        mentions=replace(found.mentions, nodes=take(ranks, found.mentions.nodes)),
        announced=announce(task, marked),
        counts=_count(task, keys.types, by_relation, labels, changes, survey, is_new, erased),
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
    survey: Survey,
    is_new: Mask,
    erased: Erased,
) -> NodeCounts:
    """Count the shard's nodes, and how the edges are spread over them.

    The spread shows up a broken join in the input, which keeps the totals but gives the edges to a few nodes.
    """
    relations = labels.relations_with_edges
    type_of_entry = types.repeat(degrees.relation_counts)
    connected = {}
    at_hubs = {}
    for name in _surveyed(labels):
        entries = np.flatnonzero(degrees.relations == relations.index(name))
        counts = np.bincount(type_of_entry[entries]).tolist()
        connected[name] = {kind: count for kind, count in zip(labels.types, counts, strict=False) if count}
        at_hubs[name] = beyond_hubs(degrees.edge_counts[entries], labels.relations[name].count)
    by_type_code = np.bincount(types, minlength=len(labels.types)).tolist()
    edges = {name: labels.relations[name].count for name in connected}
    return NodeCounts(
        by_type_code=by_type_code,
        connected=connected,
        at_hubs=at_hubs,
        hubs=survey.hubs(edges, task.index) if task.spec.previous and not task.spec.lost else {},
        survivors=survey.counts(),
        changes=changes,
        arcs_of_new_nodes=degrees.of()[is_new].sum(),
        shards_with_erasures=int(erased.is_any),
    )


@step("index", per="run")
def census(
    task: Task,
    labels: Labels,
    counts: NodeCounts,
    tonight: Sample,
    last_night: Imprints,
    dated: Findings | None,
    new_rows: NewRows | None,
    their_ends: KnownEnds | None,
    new_edges: Sequence[Fingerprints],
    kept_edges: Sequence[Fingerprints],
) -> Census | Replan:
    """Report the size of the graph, so that the driver knows early if tonight's looks wrong.

    The layout was chosen before the nodes were counted. If they need more tasks, the run starts again.
    """
    nodes = dict(zip(labels.types, counts.by_type_code, strict=True))
    counted = task.spec.model_copy(update={"nodes": sum(nodes.values())})
    needed = layout(counted)
    if needed != layout(task.spec):
        tasks = f"{needed.shards:,} shard(s) and {needed.partitions:,} partition(s)"
        tasks += f", and a frame in {needed.pieces:,} piece(s)," if needed.pieces > 1 else ""
        return Replan(counted, f"its {counted.nodes:,} nodes need {tasks} to keep to task_memory_gib")
    if task.spec.follows and _ends_earlier(labels, task.spec.previous_end):
        afresh = task.spec.model_copy(update={"continuation": "space", "previous_is_later": True})
        return Replan(afresh, "the previous run has later edges")
    if task.spec.continues and unseen_last_night(task) is None:
        afresh = task.spec.model_copy(update={"continuation": "space"})
        return Replan(afresh, "the record of what last night's vectors were trained on is lost")
    has_lost_rows = bool(counts.shards_with_erasures or (dated and dated.has_lost_rows))
    if _must_forget(task.spec, labels, has_lost_rows):
        return Replan(
            task.spec.model_copy(update={"continuation": "forget"}), "it is time to forget erased rows"
        )
    if task.spec.keeps_cut and (reason := _reason_to_recut(task, labels, counts)):
        return Replan(task.spec.model_copy(update={"continuation": "full", "recut": True}), reason)
    hubs = {short_name(name): sorted(each.values()) for name, each in counts.hubs.items()}
    sizes = {short_name(name): labels.relations[name].count for name in counts.hubs}
    return Census(
        nodes=nodes,
        edges=labels.rows,
        connected=counts.connected,
        at_hubs=counts.at_hubs,
        hubs=largest_that_fit(hubs, sizes),
        states=[short_name(name) for name in labels.states if name in counts.hubs],
        distinct=count_distinct(Shares.of(task.spec, labels.rows), [*new_edges, *kept_edges]),
        tables=labels.tables,
        stray_times=labels.period.strays,
        end=None if labels.period.end == UNDATED else labels.period.end,
        lenient_end=labels.period.lenient_end if labels.period.lenient_end > labels.period.end else None,
        first_stray=labels.period.first_stray,
        last_time=labels.last_time,
        previous_latest=_unrecorded_end(task),
        undated=[short_name(name) for name in labels.undated_relations],
        dated=dated.logs if dated else {},
        overlaps=dated.overlaps if dated else {},
        foreseen=foreseen(new_rows, their_ends, labels) if new_rows and their_ends else {},
        checksum=labels.checksum,
        survivors=counts.survivors,
        renamed=tonight.compare(last_night, labels.relations_with_edges, list(labels.types)),
        has_churned=task.spec.previous is not None and _has_churned(labels, counts),
        has_lost_rows=has_lost_rows,
        may_be_another_graph=task.spec.forgets and not counts.changes.show_the_same_graph(last_run(task)),
        other_kind_of_id=_types_with_other_ids(task, labels),
    ).fitting()


def _must_forget(spec: RunSpec, labels: Labels, has_lost_rows: bool) -> bool:
    """Its client could not tell, if that depends on the newest edge or on tonight's own rows."""
    debt = spec.debt
    if not spec.continues or not (debt.is_owed or has_lost_rows):
        return False
    today = labels.period.end // DAY if debt.today is None else debt.today
    return debt.is_due(today, spec.settings)


def _types_with_other_ids(task: Task, labels: Labels) -> list[str]:
    before = last_run(task).types if task.spec.follows else ()
    return [kind.name for kind in before if labels.types.get(kind.name, kind.textual) != kind.textual]


def _unrecorded_end(task: Task) -> int | None:
    if task.spec.previous is None or task.spec.continuation == "none" or task.spec.previous_end is not None:
        return None
    latest = last_run(task).latest
    return None if latest == UNDATED else latest


def _ends_earlier(labels: Labels, previous_end: int | None) -> bool:
    return previous_end is not None and UNDATED < labels.period.lenient_end < previous_end - SAME_END


def _reason_to_recut(task: Task, labels: Labels, counts: NodeCounts) -> str | None:
    partitions = last_run(task).partition_count
    if partitions != layout(task.spec).partitions:
        return f"last night's run had {partitions:,} partition(s)"
    return "too much of the graph is new to keep last night's cut" if _has_churned(labels, counts) else None


def _has_churned(labels: Labels, counts: NodeCounts) -> bool:
    arcs = 2 * sum(edges.count for edges in labels.relations.values())
    return counts.arcs_of_new_nodes > tuning.MOST_NEW_ARCS_OF_A_KEPT_CUT * arcs or not counts.changes.are_few
