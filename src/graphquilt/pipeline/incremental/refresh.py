"""The training of an incremental run: the changed nodes move, and every other node stays where it was.

Last night's vectors are the frame. A partition gathers those of all its stale nodes' neighbours, so once it
has passed the gate its vectors are finished, and need no stitch.
"""

from collections.abc import Sequence

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I8, I32, I64, U8, Mask
from graphquilt.kernels.grouping import bounds_of, renumber
from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.method import gate, starts, stitching, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.bias import base_bias
from graphquilt.method.degrees import Degrees
from graphquilt.method.landmarks import LINKS, seals_of
from graphquilt.method.negatives import Population
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import (
    CoarseVectors,
    Embedding,
    Nodes,
    ShardSize,
    Signed,
    Vectors,
    count_nodes_with_edges,
    look_up,
)
from graphquilt.pipeline.cut.assignment import Members, Touched
from graphquilt.pipeline.facts import PartitionFacts, StitchFacts
from graphquilt.pipeline.graph_sample import GraphSample
from graphquilt.pipeline.history import History, Night
from graphquilt.pipeline.imprints import Sample
from graphquilt.pipeline.incremental.adrift import Whereabouts
from graphquilt.pipeline.incremental.stale_cut import Load
from graphquilt.pipeline.index.parse import Labels
from graphquilt.pipeline.publish.folding import Placed
from graphquilt.pipeline.publish.shards import Published, publish_shard
from graphquilt.pipeline.returning import Returning
from graphquilt.pipeline.train.attempts import Aligned, Attempt, train_until_passed
from graphquilt.published.format import NodeRows


class Refreshed(Outputs):
    vectors: Kept[Shuffle[Embedding]]
    """The saved partition. Each vector goes back to the shard from which its node came."""
    facts: PartitionFacts


@step("train", per="partition", threaded=True, saved=True)
def train(
    task: Task,
    sent: Shuffle[Members],
    own: Shuffle[Vectors],
    flags: Shuffle[Touched],
    loads: Shuffle[Load],
    last_night: Lookup[CoarseVectors],
    offered: Lookup[Nodes],
    sizes: Sequence[ShardSize],
    night: Night,
) -> Refreshed | Refused:
    """Train the partition's stale nodes, rotate them onto the frame, and save them if they pass the gate."""
    return _train(task, sent, own, flags, loads, last_night, offered, sizes, night, spent=())


@step("stitch", per="partition", threaded=True)
def retrain(
    task: Task,
    sent: Shuffle[Members],
    own: Shuffle[Vectors],
    flags: Shuffle[Touched],
    loads: Shuffle[Load],
    last_night: Lookup[CoarseVectors],
    offered: Lookup[Nodes],
    sizes: Sequence[ShardSize],
    night: Night,
) -> Shuffle[Embedding] | Refused:
    """Make the next attempt at a partition that has failed its inspection twice. Any other sends nothing."""
    spent = task.spec.failed_inspections.get(task.index, ())[1:]
    if not spent:
        nothing = Embedding(np.empty((0, quantization.WIDTH_8), np.uint8), np.empty(0, np.float32))
        return Shuffle(nothing, np.zeros_like(sent.bounds))
    outcome = _train(task, sent, own, flags, loads, last_night, offered, sizes, night, spent)
    if isinstance(outcome, Refused):
        errors = tuple(error or 0 for error in PartitionFacts.model_validate(outcome.facts).errors)
        return Refused(StitchFacts(stitch_errors=errors), outcome.reason)
    return outcome.vectors


def _train(
    task: Task,
    sent: Shuffle[Members],
    own: Shuffle[Vectors],
    flags: Shuffle[Touched],
    loads: Shuffle[Load],
    last_night: Lookup[CoarseVectors],
    offered: Lookup[Nodes],
    sizes: Sequence[ShardSize],
    night: Night,
    spent: tuple[float, ...],
) -> Refreshed | Refused:
    members = sent.rows
    touched = flags.rows.touched
    whole, table = _subgraph(task, members, own.rows, touched, last_night, offered, sizes, night)

    def start(subgraph: Subgraph, seed: int, attempt: Attempt) -> Trainee:
        return starts.among_fixed_neighbours(
            subgraph, table.copy(), touched, seed, anchors_fixed=attempt.recut
        )

    def finish(part: Aligned) -> U8:
        return stitching.smoothed(part.model, whole.handles, part.subgraph.arcs, part.rotation)

    nodes = loads.rows.nodes.sum()
    edges = loads.rows.arcs.sum() // 2
    outcome = train_until_passed(
        task, night, whole, start, finish, tuning.INCREMENTAL, nodes=nodes, edges=edges, spent=spent
    )
    if isinstance(outcome, Refused):
        return outcome
    finished = Embedding(outcome.codes, base_bias(outcome.log_z))
    return Refreshed(vectors=Shuffle(finished, sent.bounds), facts=outcome.facts)


def _subgraph(
    task: Task,
    members: Members,
    their_vectors: Vectors,
    touched: Mask,
    last_night: Lookup[CoarseVectors],
    offered: Lookup[Nodes],
    sizes: Sequence[ShardSize],
    night: Night,
) -> tuple[Subgraph, I8]:
    """The stale nodes, the global anchors and then the other neighbours, with a table of their vectors."""
    sample = GraphSample.draw(task, offered, sizes)
    first, _ = renumber(members.handles, sample.landmarks)
    nodes, rows = renumber(first, np.concatenate([sample.landmarks, sample.others, members.head_handles]))
    sampled, heads = np.split(rows, [len(sample.landmarks) + len(sample.others)])

    own = quantization.decode(their_vectors.codes)
    table = fixed_point.empty_table(len(nodes))
    everyone = np.arange(len(nodes), dtype=np.int32)
    fixed_point.set_from_coarse(table, everyone[len(own) :], look_up(last_night, nodes[len(own) :]).codes)
    fixed_point.set_rows(table, everyone[: len(own)], unit(own))
    arcs = Arcs(bounds_of(members.lengths), heads, members.weights)
    subgraph = Subgraph(
        handles=nodes,
        arcs=arcs,
        owned=everyone[: len(own)],
        size=len(first),
        anchors=_anchors(nodes, arcs, table, touched, sampled[: len(sample.landmarks)], sizes),
        population=Population.of(nodes, sampled, sample.represents(sizes)),
        temperature=night.first_temperature,
    )
    return subgraph, table


def _anchors(
    nodes: I64, arcs: Arcs, table: I8, touched: Mask, landmarks: I32, sizes: Sequence[ShardSize]
) -> Anchors:
    """The sampled landmarks, and the controls, of which a few are held out.

    A control should end up about where it was last night, so that is its frame vector.
    """
    has_vector = fixed_point.has_vector(table)
    controls = np.flatnonzero(~touched).astype(np.int32)
    candidates = gate.candidates_to_hold_out(controls)
    theirs = arcs.of_nodes(candidates)
    is_common = gate.is_common(nodes.take(theirs.heads), count_nodes_with_edges(sizes))
    informative = theirs.where(has_vector.take(theirs.heads) & ~is_common).counts()
    held_out = candidates[gate.choose_held_out(nodes[candidates], informative)]

    rows = np.union1d(controls, landmarks[has_vector.take(landmarks)])
    is_held_out = np.isin(rows, held_out)
    return Anchors(
        rows=rows,
        codes=fixed_point.as_codes(table[rows]),
        seals=seals_of(nodes[rows], fixed_point.as_floats(table[rows])),
        held_out=is_held_out,
        is_global=np.isin(rows, landmarks) & ~is_held_out,
        links=np.empty((0, LINKS), np.int64),
    )


@step("publish", per="shard")
def publish(
    task: Task,
    keys: Keys,
    degrees: Degrees,
    signed: Signed,
    imprints: Sample,
    history: History,
    returning: Returning,
    last_night: Vectors,
    labels: Labels,
    addresses: Lookup[Whereabouts],
    refreshed: Lookup[Embedding],
    moored: Shuffle[Placed],
) -> Published:
    """Publish the shard's touched nodes with their new vectors, and the others with last night's."""
    at = addresses.read()
    codes = last_night.codes.copy()
    biases = history.base_bias.copy()
    trained = refreshed.read().take(at.rows[history.touched])
    codes[history.touched] = trained.codes
    biases[history.touched] = trained.base_bias
    moored.rows.write_into(task, Embedding(codes, biases))
    nodes = NodeRows(keys, at.partitions, codes, biases, degrees)
    return publish_shard(task, nodes, signed, imprints, history, returning, labels)
