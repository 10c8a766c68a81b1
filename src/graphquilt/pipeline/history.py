"""Finding last night's nodes again, and deciding which of them have changed.

Only steps that `train` waits for may read the previous run. If a part of it is lost the run starts again, and
that must never cost a saved partition. So whatever the later steps need of it is handed on to them.
They go back to it only if that has been lost too.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from graphquilt.dataflow import Facts, Task
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import I32, I64, U8, Columns, Mask
from graphquilt.kernels.grouping import take
from graphquilt.kernels.keys import Keys
from graphquilt.method import signatures, tuning
from graphquilt.method.arcs import MOST_ARCS
from graphquilt.method.degrees import Degrees
from graphquilt.method.signatures import Signatures
from graphquilt.pipeline.common import Signed
from graphquilt.pipeline.layout import layout
from graphquilt.published.directory import read_degrees, read_shard
from graphquilt.published.format import (
    NodeType,
    Outline,
    Shard,
    gather_codes,
    read_relations,
    read_shards,
    read_vector_tables,
    remembered_outline,
)
from graphquilt.settings import Frozen

NEW = -1
SEVERAL_EDGES = 5
"""A node with fewer may come, go or move far on any sound night."""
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
    wiped: Mask
    """Whether it has changed, and may not start from last night's vector.

    That told of erased or reserved edges, or training makes nothing of the node on one of the nights.
    """
    displaced: Mask
    """Whether it is new, or has changed so much that last night's vector is no guide to its neighbours."""
    uprooted: Mask
    """Whether it is forgetting, and has lost half of its edges or a relation, and so maybe its ties."""
    shrunken: Mask
    """Whether it is forgetting, and has lost most of its edges."""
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
    carried_over: int = 0
    """Those that keep last night's vectors, and some of its rows."""

    @property
    def are_few(self) -> bool:
        """Whether the average node has kept at least half of its edges."""
        return 2 * self.agreeing_lanes >= signatures.LANES * self.with_edges

    def have_only_added(self, nodes_last_night: int) -> bool:
        """Whether most of last night's graph is still there, however much has joined it."""
        is_there = 2 * (self.nodes - self.new) >= nodes_last_night
        return is_there and 2 * self.agreeing_lanes > signatures.LANES * self.had_edges > 0

    def carry_on(self, last: Outline) -> bool:
        """Whether most nodes of the smaller night have carried over, however many rows came or expired."""
        return 2 * self.carried_over > min(
            self.with_edges - self.lost_all_edges, sum(kind.nodes for kind in last.types)
        )

    def show_the_same_graph(self, last: Outline) -> bool:
        return self.are_few or self.have_only_added(sum(kind.nodes for kind in last.types))


class _Before(Columns):
    tables: I32
    rows: I32
    partitions: I32
    degrees: I64
    relation_counts: I64
    signatures: Signatures
    checksums: I64
    baselines: I64


def last_run(task: Task) -> Outline:
    assert task.spec.previous is not None
    return remembered_outline(task.blobs, task.spec.previous)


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


class LastDirectory(NamedTuple):
    """Those of the previous run's shards that cover the task's, end to end. Lost nodes count as new."""

    keys: Keys
    degrees: Degrees
    nodes: _Before
    """These three have a row for each node, and the last one more, which stands for a new node."""
    imprints: list[memoryview]
    types: Sequence[NodeType] = ()
    relations: Sequence[str] = ()
    """What the codes stand for."""
    is_first: bool = True
    """Several of tonight's shards may read the same. Only the first of them counts what it had."""

    @classmethod
    def read(cls, task: Task) -> Self:
        spec = task.spec
        usable = [each for each in last_shards(task) if spec.can_use(each[1].keys)] if spec.previous else []
        found = [_read_shard(task, *each) for each in usable]
        new, blank = np.full(1, NEW, np.int32), np.zeros(1, np.int64)
        nobody = _Before(new, new, new, blank, blank, np.zeros((1, signatures.LANES), np.uint8), blank, blank)
        last = cls(
            keys=Keys.joined([each.keys for each in found]),
            degrees=Degrees.concatenated([Degrees.empty(), *(each.degrees for each in found)]),
            nodes=_Before.concatenated([*(each.nodes for each in found), nobody]),
            imprints=[sample for each in found for sample in each.imprints],
        )
        if not spec.previous:
            return last
        if spec.lost:  # The nodes whose vectors are lost count as new too, though they have survived.
            tables = read_vector_tables(task.blobs, spec.previous)
            is_lost = np.isin(
                last.nodes.tables, [at for at, ref in enumerate(tables) if not spec.can_use(ref)]
            )
            last = last._replace(nodes=last.nodes.take(np.where(is_lost, -1, np.arange(len(is_lost)))))
        outline = last_run(task)
        is_first = task.index * outline.shard_count % layout(spec).shards == 0
        return last._replace(
            imprints=last.imprints * is_first,
            types=outline.types,
            relations=read_relations(task.blobs, spec.previous),
            is_first=is_first,
        )

    def keys_among(self, types: dict[str, bool]) -> Keys:
        """With the codes of tonight's types. One that tonight lacks gets a code beyond those."""
        code_of = {kind: code for code, kind in enumerate(types.items())}
        codes = [
            code_of.get((kind.name, kind.textual), len(types) + at) for at, kind in enumerate(self.types)
        ]
        return replace(self.keys, types=take(np.array(codes, np.int32), self.keys.types))


def _read_shard(task: Task, number: int, shard: Shard) -> LastDirectory:
    entries = read_shard(task.blobs, shard, number)
    zeros = np.zeros(len(entries.rows), np.int64)
    degrees, sections = replace(Degrees.empty(), relation_counts=zeros), list[memoryview]()
    if task.spec.can_use(shard.degrees, shard.signatures):
        _, degrees = read_degrees(task.blobs, [(shard.degrees, at) for at in range(shard.degrees.count)])
        sections += task.blobs.read_sections(
            [(shard.signatures, at) for at in range(min(shard.signatures.count, 4))]
        )

    def column(at: int, absent: NDArray[Any]) -> Any:
        return np.frombuffer(sections[at], absent.dtype) if any(sections[at : at + 1]) else absent

    signed = column(0, zeros.astype(np.int32)).view(np.uint8).reshape(-1, signatures.LANES)
    places = entries.tables, entries.rows, entries.partitions
    nodes = _Before(
        *places, degrees.of(), degrees.relation_counts, signed, column(1, zeros), column(3, zeros)
    )
    return LastDirectory(entries.keys, degrees, nodes, sections[2:3])


def compare_with_last_run(
    last: LastDirectory,
    rows: I32,
    degrees: I64,
    relation_counts: I64,
    signed: Signed,
    lost_rows: Mask,
    have_old_rows: Mask,
) -> tuple[History, Changes]:
    """For the nodes of one shard, which had these `rows` or -1, and have these degrees and signatures."""
    before = last.nodes.take(rows)
    was_idle = signatures.are_untrained(before.signatures)
    new = before.rows == NEW
    rewired = new | (degrees != before.degrees)
    rewired |= signatures.have_other_edges(before.checksums, signed.checksums)
    agreeing = signatures.agreeing_lanes(before.signatures, signed.signatures) * ~new
    # Weights that fade or jitter keep crossing powers of two, which the signatures take for other edges.
    agreeing[~rewired & (degrees > 0)] = signatures.LANES
    changed = signatures.have_changed(agreeing, before.degrees, degrees)
    uprooted = (2 * degrees <= before.degrees) & (agreeing < signatures.LANES) & (before.degrees > 0)
    uprooted |= relation_counts < before.relation_counts
    # The refreshes of 0.5 left a baseline for each node that they rewired, which counts as changed tonight.
    if before.baselines.any():
        changed |= signatures.have_left(before.baselines, signed.signatures, degrees)
        rewired |= before.baselines != 0
        uprooted |= before.baselines == _UPROOTED
    forgetting = lost_rows & rewired & (before.degrees > 0) & (changed | (degrees < MOST_ARCS))
    wiped = changed & (new | forgetting | was_idle | signatures.are_untrained(signed.signatures))
    with_edges = (degrees > 0) | (before.degrees > 0)
    counts = Changes(
        nodes=len(rows),
        new=new.sum(),
        with_edges=with_edges.sum(),
        had_edges=(before.degrees > 0).sum(),
        lost_all_edges=(with_edges & (degrees == 0)).sum(),
        agreeing_lanes=agreeing[with_edges].sum(),
        carried_over=((degrees > 0) & have_old_rows & ~wiped).sum(),
    )
    history = History(
        tables=before.tables,
        rows=before.rows,
        partitions=before.partitions,
        changed=changed,
        rewired=rewired,
        forgetting=forgetting,
        wiped=wiped,
        displaced=changed & ~signatures.have_kept_their_place(agreeing, before.degrees, degrees),
        uprooted=forgetting & uprooted & (degrees > 0),
        shrunken=forgetting & (2 * degrees < before.degrees),
        settled=before.degrees >= SEVERAL_EDGES,
        was_idle=was_idle,
        awakened=was_idle & (before.degrees == 0) & (degrees > 0),
    )
    return history, counts


def last_codes(task: Task, tables: I32, rows: I32) -> U8:
    """The codes that were published last night at these places of a `History`. New nodes get zeros."""
    codes = np.zeros((len(rows), quantization.WIDTH_8), np.uint8)
    known = np.flatnonzero(rows != NEW)
    if len(known):
        refs = read_vector_tables(task.blobs, task.spec.previous)
        codes[known] = gather_codes(task.blobs, refs, tables[known], rows[known])
    return codes
