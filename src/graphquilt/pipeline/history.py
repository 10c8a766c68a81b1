"""Finding last night's nodes again, and deciding which of them have changed.

Only steps that `train` waits for may read the previous run. If a part of it is lost the run starts again, and
that must never cost a saved partition. So whatever the later steps need of it is handed on to them.
"""

from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Facts, Task
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.method import signatures, tuning
from graphquilt.method.arcs import MOST_ARCS
from graphquilt.method.degrees import Degrees
from graphquilt.pipeline.common import Signed
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.survivors import SEVERAL_EDGES, Survey
from graphquilt.published.directory import read_degrees, read_shard
from graphquilt.published.format import (
    Outline,
    Shard,
    gather_codes,
    read_outline,
    read_relations,
    read_shards,
    read_vector_tables,
)
from graphquilt.settings import Frozen

NEW = -1
_UPROOTED = -1
"""The baseline of such a node. No node's edges agree with it."""


class History(Columns):
    """What the previous run had of each node. The first three columns are NEW for a node that it lacked."""

    tables: I32
    rows: I32
    partitions: I32
    changed: Mask
    """Whether the node is new, or its edges are noticeably other than they were."""
    rewired: Mask
    """Whether it is new, or they differ in more than their weights."""
    forgetting: Mask
    """Whether it has lost an edge other than by expiry, unless it is a hub that has hardly changed.

    Its old vector told of that edge, and its neighbours were drawn to that vector.
    """
    displaced: Mask
    """Whether it is new, or has changed so much that last night's vector is no guide to its neighbours."""
    uprooted: Mask
    """Whether it has lost half of its edges or a relation since the last night, and so maybe its ties."""
    shrunken: Mask
    """Whether it has lost most of its edges."""
    settled: Mask
    """Whether it had several edges last night."""
    was_idle: Mask
    """Whether it had no edges last night, or only reserved ones, so that training made nothing of it."""
    awakened: Mask
    """Whether it was only listed last night, and has edges tonight."""


class Changes(Frozen):
    """How much of one shard is as it was last night."""

    nodes: int
    new: int
    with_edges: int
    """The nodes that have edges tonight, or had some last night. The others say nothing of the graph."""
    had_edges: int
    """Those of them that had some last night."""
    lost_all_edges: int
    """Those of these that have none tonight."""
    agreeing_lanes: int
    """In the signatures of those that had edges."""

    @property
    def are_few(self) -> bool:
        """Whether the average node has kept at least half of its edges."""
        return 2 * self.agreeing_lanes >= signatures.LANES * self.with_edges

    def have_only_added(self, nodes_last_night: int) -> bool:
        """Whether most of last night's graph is still there, however much has joined it."""
        is_there = 2 * (self.nodes - self.new) >= nodes_last_night
        return is_there and 2 * self.agreeing_lanes > signatures.LANES * self.had_edges > 0

    def show_the_same_graph(self, last: Outline) -> bool:
        return self.are_few or self.have_only_added(sum(kind.nodes for kind in last.types))


class _Before(NamedTuple):
    tables: I32
    rows: I32
    partitions: I32
    degrees: I64
    relation_counts: I64
    signatures: U8
    checksums: I64
    baselines: I64
    was_idle: Mask

    @classmethod
    def of_new_nodes(cls, count: int) -> "_Before":
        return cls(
            tables=np.full(count, NEW, np.int32),
            rows=np.full(count, NEW, np.int32),
            partitions=np.full(count, NEW, np.int32),
            degrees=np.zeros(count, np.int64),
            relation_counts=np.zeros(count, np.int64),
            signatures=np.zeros((count, signatures.LANES), np.uint8),
            checksums=np.zeros(count, np.int64),
            baselines=np.zeros(count, np.int64),
            was_idle=np.zeros(count, np.bool_),
        )


def last_run(task: Task) -> Outline:
    assert task.spec.previous is not None
    return read_outline(task.blobs, task.spec.previous)


def last_shards(task: Task) -> list[tuple[int, Shard]]:
    """Those of the previous run that cover the same hashes as the task's shard, with their numbers."""
    assert task.spec.previous is not None
    count, shards = last_run(task).shard_count, layout(task.spec).shards
    numbers = range(task.index * count // shards, -(-(task.index + 1) * count // shards))
    return list(zip(numbers, read_shards(task.blobs, task.spec.previous, numbers), strict=True))


class Night(Facts):
    """What tonight takes over from last night's manifest. The defaults are those of a fresh run."""

    number: int = 0
    """How many runs there have been since the last fresh one."""
    first_temperature: float = tuning.FIRST_TEMPERATURE
    half_life_days: float = tuning.HALF_LIFE_DAYS

    @classmethod
    def of(cls, task: Task) -> Self:
        if not task.spec.continues:
            return cls()
        last = last_run(task)
        return cls(
            number=last.night + 1,
            first_temperature=last.training_temperature,
            half_life_days=last.ranking.half_life_days,
        )


def compare_with_last_run(
    task: Task,
    keys: Keys,
    types: dict[str, bool],
    by_relation: Degrees,
    signed: Signed,
    survey: Survey,
    lost_rows: Mask,
) -> tuple[History, Changes]:
    """For the nodes of one shard, which have these degrees and signatures tonight."""
    degrees = by_relation.of()
    before = _find(task, keys, types, survey)
    new = before.rows == NEW
    rewired = new | (degrees != before.degrees)
    rewired |= signatures.have_other_edges(before.checksums, signed.checksums)
    agreeing = signatures.agreeing_lanes(before.signatures, signed.signatures) * ~new
    # Weights that fade or jitter keep crossing powers of two, which the signatures take for other edges.
    agreeing[~rewired & (degrees > 0)] = signatures.LANES
    changed = signatures.have_changed(agreeing, before.degrees, degrees)
    is_overdue = signatures.have_left(before.baselines, signed.signatures, degrees)
    uprooted = (2 * degrees <= before.degrees) & (agreeing < signatures.LANES) & (before.degrees > 0)
    uprooted |= by_relation.relation_counts < before.relation_counts
    # The refreshes of 0.5 left a baseline for each node that they rewired, which counts as changed tonight.
    changed |= is_overdue
    rewired |= before.baselines != 0
    uprooted |= before.baselines == _UPROOTED
    with_edges = (degrees > 0) | (before.degrees > 0)
    counts = Changes(
        nodes=len(keys),
        new=new.sum(),
        with_edges=with_edges.sum(),
        had_edges=(before.degrees > 0).sum(),
        lost_all_edges=(with_edges & (degrees == 0)).sum(),
        agreeing_lanes=agreeing[with_edges].sum(),
    )
    history = History(
        tables=before.tables,
        rows=before.rows,
        partitions=before.partitions,
        changed=changed,
        rewired=rewired,
        forgetting=lost_rows & rewired & (before.degrees > 0) & (changed | (degrees < MOST_ARCS)),
        displaced=changed & ~signatures.have_kept_their_place(agreeing, before.degrees, degrees),
        uprooted=uprooted & (degrees > 0),
        shrunken=2 * degrees < before.degrees,
        settled=before.degrees >= SEVERAL_EDGES,
        was_idle=before.was_idle,
        awakened=before.was_idle & (before.degrees == 0) & (degrees > 0),
    )
    return history, counts


def _find(task: Task, keys: Keys, types: dict[str, bool], survey: Survey) -> _Before:
    """Look the keys up in the last run."""
    found = _Before.of_new_nodes(len(keys))
    if task.spec.previous is None:
        return found
    manifest = last_run(task)
    relations = read_relations(task.blobs, task.spec.previous)
    survey.compare_with(manifest.types, relations)
    shards = layout(task.spec).shards
    old_code_of = {(kind.name, kind.textual): code for code, kind in enumerate(manifest.types)}
    old_codes = np.array([old_code_of.get(kind, len(old_code_of)) for kind in types.items()], np.int32)
    wanted = Keys(old_codes[keys.types], keys.words, keys.lengths, keys.text)
    for number, shard in last_shards(task):
        if not task.spec.can_use(shard.keys):
            continue  # Its nodes count as new.
        entries = read_shard(task.blobs, shard, number)
        rows = entries.keys.find(wanted)
        known = np.flatnonzero(rows >= 0)
        rows = rows[known]
        found.tables[known] = entries.tables[rows]
        found.rows[known] = entries.rows[rows]
        found.partitions[known] = entries.partitions[rows]
        if task.spec.can_use(shard.degrees, shard.signatures):
            buckets = [(shard.degrees, bucket) for bucket in range(shard.degrees.count)]
            _, degrees = read_degrees(task.blobs, buckets)
            sections = [(shard.signatures, section) for section in range(min(shard.signatures.count, 4))]
            signed, *summed = task.blobs.read_sections(sections)
            found.degrees[known] = degrees.of()[rows]
            found.relation_counts[known] = degrees.relation_counts[rows]
            found.signatures[known] = np.frombuffer(signed, np.uint8).reshape(-1, signatures.LANES)[rows]
            found.was_idle[known] = signatures.are_untrained(found.signatures[known])
            if summed:
                found.checksums[known] = np.frombuffer(summed[0], np.int64)[rows]
            if summed[2:] and summed[2].nbytes:
                found.baselines[known] = np.frombuffer(summed[2], np.int64)[rows]
            is_first = number * shards // manifest.shard_count == task.index
            survey.add(entries.keys.types, degrees, known=known, rows=rows, is_first=is_first)
            if is_first:
                survey.last_imprints += summed[1:2]
    if task.spec.lost:  # So do the nodes whose vectors are lost, though they have survived.
        tables = read_vector_tables(task.blobs, task.spec.previous)
        is_lost = np.isin(found.tables, [at for at, ref in enumerate(tables) if not task.spec.can_use(ref)])
        for values, blank in zip(found, _Before.of_new_nodes(1), strict=True):
            np.asarray(values)[is_lost] = blank
    return found


def last_codes(task: Task, tables: I32, rows: I32) -> U8:
    """The codes that were published last night at these places of a `History`. New nodes get zeros."""
    codes = np.zeros((len(rows), quantization.WIDTH_8), np.uint8)
    known = np.flatnonzero(rows != NEW)
    if len(known):
        refs = read_vector_tables(task.blobs, task.spec.previous)
        codes[known] = gather_codes(task.blobs, refs, tables[known], rows[known])
    return codes
