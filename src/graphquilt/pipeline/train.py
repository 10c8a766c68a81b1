"""The train and align stages: train one partition alone, until it passes the gate or the run is refused.

On a fresh night a partition sees only its own subgraph. On a continued night it also sees its neighbours
where last night left them, so its vectors are finished when it has passed the gate, and need no stitch.
A long attempt is trained in several segments, with a checkpoint after each.
"""

from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Kept, Outputs, Refused, Table, Task, Unfinished, resumed, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, Columns, Width
from graphquilt.kernels.linalg import multiply
from graphquilt.kernels.quantization import Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, schedules, starts, stitching, training
from graphquilt.method.bias import base_bias
from graphquilt.method.model import in_blocks
from graphquilt.method.schedules import Schedule
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph, Vectors
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.neighbours import Neighbours, gather_table
from graphquilt.pipeline.pack import NodeSample, PackedAnchors, PartitionSize
from graphquilt.settings import DIMENSION

_PREVIEWED_NODES = 32


class Attempt(NamedTuple):
    name: str
    effort: int
    recut: bool
    """Whether the partition is trained as two halves, whose anchors stay at their frame vectors."""


ATTEMPTS = Attempt("training", 1, False), Attempt("retraining", 4, False), Attempt("re-cutting", 4, True)


class Checkpoint(Columns):
    """The models of an attempt's one or two subgraphs, end to end."""

    steps_done: I32
    vectors: Annotated[F32, Width(DIMENSION)]
    log_z: F32


class Preview(Columns):
    """A few of the partition's vectors before and after the rotation, for the report."""

    before: Codes8
    after: Codes8


class Trained(Outputs):
    vectors: Kept[Table[Vectors]]
    """The saved partition."""
    coarse: Table[CoarseVectors]
    """For the first stitch to gather. It is empty if there is no stitch, and otherwise `finished` is."""
    finished: Table[Embedding]
    preview: Table[Preview]
    facts: PartitionFacts


def stitch_rounds(spec: RunSpec) -> int:
    return spec.settings.stitches


@step("train", per="partition", threaded=True)
def train(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    anchors: PackedAnchors,
    size: PartitionSize,
    own_last_night: Vectors,
    neighbours: Neighbours | None,
    last_night: Table[CoarseVectors] | None,
) -> Trained | Unfinished | Refused:
    """Train one segment of the partition's current attempt. After the attempt's last, apply the gate."""
    settings, whole = task.spec.settings, unpack(graph, sample, anchors, size, alone=last_night is None)
    facts = resumed(task, PartitionFacts) or _first_facts(task, whole, size)
    attempt = ATTEMPTS[len(facts.errors)]
    # The seed changes from night to night, or every night would draw the same negatives.
    night = last_night.parts[task.index].digest if last_night else None
    seed = derive(settings.seed, attempt.name, task.index, night)

    def start(piece: Subgraph) -> Trainee:
        if neighbours is not None and last_night is not None:
            # A re-cut gathers again for each half, since a spare copy of the table would take much memory.
            known = quantization.decode(own_last_night.codes), gather_table(graph, neighbours, last_night)
            return starts.from_last_night(piece, known, seed=seed, anchors_fixed=attempt.recut)
        if settings.start == "random" and not attempt.recut:
            return starts.at_random(piece, seed)
        return starts.from_frame(piece, seed, anchors_fixed=attempt.recut)

    pieces = whole.halves(start(whole).model.vectors, seed) if attempt.recut else [whole]
    trainees = [start(piece) for piece in pieces]

    schedule, first = _schedule(task.spec, attempt), _restore(task, trainees)
    last = first + max(settings.checkpoint_pairs // max(size.arcs, 1), 1)
    segment = schedule._replace(steps=schedule.steps[first:last])
    for model, objective, speeds in trainees:
        training.train(model, objective, segment, derive(seed, first), task.threads, speeds)
    if last < len(schedule.steps):
        vectors = np.concatenate([each.model.vectors for each in trainees])
        estimates = np.concatenate([each.model.log_z for each in trainees])
        return Unfinished(facts, Checkpoint(np.array([last], np.int32), vectors, estimates))

    test = schedules.for_held_out(settings.effort * attempt.effort)
    fits = [gate.align(piece, each.model, test, seed) for piece, each in zip(pieces, trainees, strict=True)]
    facts = facts.model_copy(update={"errors": (*facts.errors, round(max(fit.error for fit in fits), 4))})
    if facts.errors[-1] <= settings.max_alignment_error:
        return _save(task, pieces, trainees, [fit.rotation for fit in fits], facts)
    return Unfinished(facts) if len(facts.errors) < len(ATTEMPTS) else Refused(facts, _refusal(task, facts))


def unpack(
    graph: Graph, sample: NodeSample, packed: PackedAnchors, size: PartitionSize, *, alone: bool
) -> Subgraph:
    """A partition that trains `alone` leaves out the neighbours that are not in its halo."""
    frame = quantization.decode(packed.frame)
    anchors = Anchors(packed.rows, frame, packed.held_out, packed.is_global, packed.linked_rows, packed.links)
    owned = np.arange(len(graph.lengths), dtype=np.int32)
    whole = Subgraph(graph.handles, graph.arcs, owned, size.subgraph_rows, anchors, sample.population(graph))
    return whole.alone() if alone else whole


def _schedule(spec: RunSpec, attempt: Attempt) -> Schedule:
    effort = spec.settings.effort * attempt.effort
    if spec.continues:
        return schedules.alone(effort)
    return schedules.alone(effort * (schedules.EFFORT_FROM_RANDOM if spec.settings.start == "random" else 1))


def _first_facts(task: Task, whole: Subgraph, size: PartitionSize) -> PartitionFacts:
    return PartitionFacts(
        nodes=len(whole.owned),
        edges=size.arcs // 2,
        halo=size.halo,
        anchors=len(whole.anchors.rows),
        held_out_anchors=int(whole.anchors.held_out.sum()),
        work=size.arcs * len(_schedule(task.spec, ATTEMPTS[0]).steps),
        errors=(),
    )


def _restore(task: Task, trainees: list[Trainee]) -> int:
    """Put the models back as the last checkpoint has them, if there is one. Returns the steps done."""
    if (saved := resumed(task, Checkpoint)) is None:
        return 0
    halves = np.split(saved.vectors, len(trainees)), np.split(saved.log_z, len(trainees))
    for (model, _, _), vectors, estimates in zip(trainees, *halves, strict=True):
        model.set(np.arange(len(vectors), dtype=np.int32), vectors)
        model.log_z[:] = estimates
    return int(saved.steps_done[0])


def _save(
    task: Task, pieces: list[Subgraph], trainees: list[Trainee], rotations: list[F32], facts: PartitionFacts
) -> Trained:
    """Rotate each piece's own nodes onto the frame, and write them."""
    nodes, is_finished = facts.nodes, stitch_rounds(task.spec) == 0
    codes = np.empty((nodes, quantization.WIDTH_8), np.uint8)
    coarse = np.empty((0 if is_finished else nodes, DIMENSION // 2), np.uint8)
    finished = np.empty((nodes if is_finished else 0, quantization.WIDTH_8), np.uint8)
    estimates = np.empty(len(finished), np.float32)
    for piece, (model, _, _), rotation in zip(pieces, trainees, rotations, strict=True):
        smoothed = stitching.smoothed(model, piece.handles, piece.arcs) if is_finished else None
        for rows in in_blocks(piece.owned):
            rotated = multiply(model.vectors[rows], rotation)
            codes[rows] = quantization.encode(rotated)
            if smoothed is None:
                coarse[rows] = quantization.coarsen(rotated)
            else:
                finished[rows] = quantization.encode(multiply(smoothed[rows], rotation))
                estimates[rows] = model.log_z[rows]
        del smoothed
    shown = pieces[0].owned[-_PREVIEWED_NODES:]
    before = quantization.encode(trainees[0].model.vectors[shown])
    return Trained(
        vectors=Table.write(task, Vectors(codes)),
        coarse=Table.write(task, CoarseVectors(coarse)),
        finished=Table.write(task, Embedding(finished, base_bias(estimates))),
        preview=Table.write(task, Preview(before, codes[shown])),
        facts=facts,
    )


def _refusal(task: Task, facts: PartitionFacts) -> str:
    tried = ", ".join(
        f"{error} after {each.name}" for each, error in zip(ATTEMPTS, facts.errors, strict=True)
    )
    return (
        f"partition {task.index} does not align: its alignment error was {tried}, "
        f"and the threshold is {task.spec.settings.max_alignment_error}"
    )
