"""The training of a brief night: each partition's stale nodes move, and every other node stays where it was.

Last night's vectors are the frame. A partition gathers those of all its stale nodes' neighbours, so once it
has passed the gate its vectors are finished, and need no stitch.
"""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Kept, Outputs, Refused, Shuffle, Table, Task, Unfinished, step
from graphquilt.errors import BrokenPromiseError
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import F32, I8, I32, I64
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, schedules, signatures, starts
from graphquilt.method.arcs import Arcs
from graphquilt.method.degrees import Degrees
from graphquilt.method.gate import FEWEST_HELD_OUT, MOST_HELD_OUT
from graphquilt.method.landmarks import LINKS
from graphquilt.method.negatives import Population
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.attempts import Attempt, Passed, Preview, train_until_passed
from graphquilt.pipeline.common import CoarseVectors, Embedding, Nodes, Owners, ShardSize, Signed, look_up
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.graph_sample import GraphSample
from graphquilt.pipeline.history import NEW, History, last_codes
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.parse import Labels
from graphquilt.pipeline.publish import Published, publish_shard
from graphquilt.pipeline.published import NodeRows
from graphquilt.pipeline.questions import WantedEnds
from graphquilt.pipeline.stale_cut import Load, StaleMembers, in_order_of_owner

_OWN_ANCHORS = 2048
_ONE_ANCHOR_IN = 3
"""Most own nodes must be ordinary ones, since the gate tests those in another way."""
_ENOUGH_ARCS = 8
"""A held-out anchor with so many informative arcs is as good as any."""


class Refreshed(Outputs):
    vectors: Kept[Shuffle[Embedding]]
    """The saved partition. Each vector goes back to the shard from which its node came."""
    preview: Table[Preview]
    facts: PartitionFacts


@step("train", per="partition", threaded=True)
def train(
    task: Task,
    sent: Shuffle[StaleMembers],
    loads: Shuffle[Load],
    last_night: Table[CoarseVectors],
    offered: Table[Nodes],
    sizes: Sequence[ShardSize],
) -> Refreshed | Unfinished | Refused:
    """Train the partition's stale nodes, rotate them onto the frame, and save them if they pass the gate."""
    members = sent.rows
    own = quantization.decode(members.last_night)
    whole, table = _subgraph(task, members, own, last_night, offered, sizes)

    def start(subgraph: Subgraph, seed: int, attempt: Attempt) -> Trainee:
        known = own, table.copy() if attempt.recut else table
        return starts.from_last_night(subgraph, known, seed=seed, anchors_fixed=attempt.recut)

    facts = PartitionFacts(
        nodes=loads.rows.nodes.sum(),
        edges=loads.rows.arcs.sum() // 2,
        halo=0,
        anchors=len(whole.anchors.rows),
        held_out_anchors=whole.anchors.held_out.sum(),
        work=len(members.weights) * len(schedules.brief_night(task.spec.settings.effort).steps),
        errors=(),
    )
    outcome = train_until_passed(task, whole, len(members.weights), facts, start, schedules.brief_night)
    if not isinstance(outcome, Passed):
        return outcome
    saved = Shuffle(outcome.finished(), sent.bounds)
    return Refreshed(saved, Table.write(task, outcome.preview()), outcome.facts)


def _subgraph(
    task: Task,
    members: StaleMembers,
    own: F32,
    last_night: Table[CoarseVectors],
    offered: Table[Nodes],
    sizes: Sequence[ShardSize],
) -> tuple[Subgraph, I8]:
    """The stale nodes, the global anchors and then the other neighbours, with a table of their vectors."""
    sample = GraphSample.draw(task, offered, sizes)
    first, _ = renumber(members.handles, sample.landmarks)
    nodes, rows = renumber(first, np.concatenate([*sample, members.head_handles]))
    sampled, heads = np.split(rows, [len(sample.landmarks) + len(sample.others)])

    table, everyone = fixed_point.empty_table(len(nodes)), np.arange(len(nodes), dtype=np.int32)
    fixed_point.set_from_coarse(table, everyone[len(own) :], look_up(last_night, nodes[len(own) :]).codes)
    fixed_point.set_rows(table, everyone[: len(own)], unit(own))
    arcs = Arcs(bounds_of(members.lengths), heads, members.weights)
    graph_nodes = sum(size.nodes for size in sizes)
    anchors = _anchors(members, nodes, arcs, table, sampled[: len(sample.landmarks)], graph_nodes)
    population = Population.of(nodes, sampled, sample.represents(sizes))
    return Subgraph(nodes, arcs, everyone[: len(own)], len(first), anchors, population), table


def _anchors(
    members: StaleMembers, nodes: I64, arcs: Arcs, table: I8, landmarks: I32, graph_nodes: int
) -> Anchors:
    """The sampled landmarks, and some own nodes whose edges have not changed. A few of those are held out.

    Such a node should end up about where it was last night, so that is its frame vector.
    """
    has_vector = fixed_point.has_vector(table)
    unchanged = np.flatnonzero(~members.changed).astype(np.int32)
    unchanged = unchanged[:: max(len(unchanged) // _OWN_ANCHORS + 1, _ONE_ANCHOR_IN)]
    # An arc to a node that nearly everyone has, such as the centre of a star, cannot place an anchor.
    theirs = arcs.of_nodes(unchanged)
    informative = has_vector.take(theirs.heads) & (
        handles.degrees(nodes.take(theirs.heads)) < graph_nodes / 4
    )
    merit = theirs.where(informative).counts().clip(max=_ENOUGH_ARCS)
    # Half of them are left for the fit, unless they are few. The landmarks alone can determine the rotation.
    candidates = int(np.count_nonzero(merit))
    count = min(max(candidates // 2, FEWEST_HELD_OUT), MOST_HELD_OUT) if candidates >= FEWEST_HELD_OUT else 0
    held_out = unchanged[np.argsort(-merit, kind="stable")[:count]]

    is_settled = has_vector.take(landmarks)
    is_settled[landmarks < arcs.nodes] &= ~members.changed[landmarks[landmarks < arcs.nodes]]
    rows = np.union1d(unchanged, landmarks[is_settled])
    is_held_out = np.isin(rows, held_out)
    return Anchors(
        rows=rows,
        frame=fixed_point.as_floats(table[rows]),
        held_out=is_held_out,
        is_global=np.isin(rows, landmarks) & ~is_held_out,
        linked_rows=rows[:0],
        links=np.empty((0, LINKS), np.int64),
    )


@step("publish", per="shard")
def publish(
    task: Task,
    keys: Keys,
    degrees: Degrees,
    signed: Signed,
    history: History,
    labels: Labels,
    wanted: Shuffle[WantedEnds],
    owners: Owners,
    refreshed: Shuffle[Embedding],
) -> Published:
    """Publish the shard's stale nodes with their new vectors, and the others with last night's."""
    stale, bounds = in_order_of_owner(owners.partitions, history, layout(task.spec).partitions)
    if not np.array_equal(bounds, refreshed.bounds):
        raise BrokenPromiseError(f"shard {task.index} did not get back one vector for each node that it sent")
    codes = last_codes(task, history.shards, np.where(history.stale, np.int32(NEW), history.rows))
    base_bias = history.base_bias.copy()
    codes[stale], base_bias[stale] = refreshed.rows.codes, refreshed.rows.base_bias
    nodes = NodeRows(keys, owners.partitions, codes, base_bias, degrees)
    # Tonight a new node could not see its new neighbours in other partitions. Tomorrow it can.
    signed = Signed(signatures.as_changed(signed.signatures, history.rows == NEW))
    return publish_shard(task, nodes, signed, history, labels, wanted.rows)
