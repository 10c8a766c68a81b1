"""The train and align stages: train one partition alone, until it passes the gate or the run is refused.

A long attempt is trained in several segments, with a checkpoint after each.
"""

from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Kept, Outputs, Refused, Table, Task, Unfinished, resumed, step
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, Columns, Width
from graphquilt.kernels.linalg import aligned, lengths
from graphquilt.kernels.quantization import Codes4, Codes8
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, subgraph, training
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.method.training import Model
from graphquilt.pipeline.common import Graph, Vectors
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.pack import PackedAnchors, PartitionSize
from graphquilt.settings import DIMENSION

_ARCS_PER_NODE = 4
_PAIRS_PER_WORK = {"frame": 1.5, "random": 3}
_CHEAP_PAIRS = 500_000
"""A small partition is trained for longer, on up to so many pairs, which take a tenth of a second."""
_PREVIEWED_NODES = 32


class Attempt(NamedTuple):
    name: str
    effort: int
    recut: bool
    """Whether the partition is trained as two halves, whose anchors are held at their frame vectors."""


ATTEMPTS = Attempt("training", 1, False), Attempt("retraining", 4, False), Attempt("re-cutting", 4, True)


class Checkpoint(Columns):
    """The models of an attempt's one or two subgraphs, end to end."""

    segments_done: I32
    vectors: Annotated[F32, Width(DIMENSION)]
    adagrad: Annotated[F32, Width(2)]


class CoarseVectors(Columns):
    codes: Codes4


class Preview(Columns):
    """A few of the partition's vectors before and after the rotation, for the report."""

    before: Codes8
    after: Codes8


class Trained(Outputs):
    vectors: Kept[Table[Vectors]]
    coarse: Table[CoarseVectors]
    preview: Table[Preview]
    facts: PartitionFacts


@step("train", per="partition", threaded=True)
def train(
    task: Task, graph: Graph, anchors: PackedAnchors, size: PartitionSize
) -> Trained | Unfinished | Refused:
    """Train one segment of the partition's current attempt. After the attempt's last, apply the gate."""
    settings, (whole, last_night) = task.spec.settings, unpack(graph, anchors, size)
    facts = resumed(task, PartitionFacts) or first_facts(task, whole, size, last_night)
    attempt = ATTEMPTS[len(facts.errors)]
    seed = derive(settings.seed, attempt.name, task.index)
    pieces = subgraph.recut(whole, seed) if attempt.recut else [whole]
    arcs = [subgraph.all_arcs(piece) for piece in pieces]
    if saved := resumed(task, Checkpoint):
        halves = np.split(saved.vectors, len(pieces)), np.split(saved.adagrad, len(pieces))
        segment, models = saved.segments_done.item(), list(map(Model, map(aligned, halves[0]), halves[1]))
    elif settings.start == "frame" or attempt.recut:
        starts = zip(pieces, arcs, strict=True)
        segment, models = (
            0,
            [subgraph.frame_start(*it, last_night, seed, held=attempt.recut) for it in starts],
        )
    else:
        segment, models = 0, [subgraph.random_start(whole, seed)]

    pairs = facts.work * attempt.effort
    segments = pairs * len(pieces) // settings.checkpoint_pairs + 1
    for piece, piece_arcs, model in zip(pieces, arcs, models, strict=True):
        sampler = subgraph.sampler_for(piece, piece_arcs, model.vectors, last_night)
        training.train(model, sampler, derive(seed, segment), pairs // segments, task.threads)
    if segment + 1 < segments:
        vectors, adagrad = (np.concatenate(parts) for parts in zip(*models, strict=True))
        return Unfinished(facts, Checkpoint(np.array([segment + 1], np.int32), vectors, adagrad))
    return _apply_gate(task, pieces, models, last_night, facts)


def unpack(graph: Graph, packed: PackedAnchors, size: PartitionSize) -> tuple[Subgraph, F32 | None]:
    """The subgraph to train, and last night's vectors if the run continues from them."""
    frame, last_night = quantization.decode(packed.frame), quantization.decode(packed.last_night)
    anchors = Anchors(packed.rows, frame, packed.held_out, packed.is_global, packed.linked_rows, packed.links)
    if len(last_night):
        anchors, last_night = subgraph.faded(anchors, last_night)
    arcs, owned = (
        graph.arcs.where(graph.heads < size.trained_rows),
        np.arange(len(graph.lengths), dtype=np.int32),
    )
    return Subgraph(graph.handles[: size.trained_rows], arcs, owned, anchors), last_night if len(
        last_night
    ) else None


def first_facts(task: Task, whole: Subgraph, size: PartitionSize, last_night: F32 | None) -> PartitionFacts:
    """The partition's figures before any training, which include how long an attempt is to be."""
    work = size.arcs + _ARCS_PER_NODE * len(whole.owned)
    pairs = max(work * _PAIRS_PER_WORK[task.spec.settings.start], min(100_000 + 4 * work, _CHEAP_PAIRS))
    share = 1 if last_night is None else training.share_of_training(lengths(last_night) == 0)
    return PartitionFacts(
        nodes=len(whole.owned),
        edges=size.arcs // 2,
        halo=size.halo,
        anchors=len(whole.anchors.rows),
        held_out_anchors=int(whole.anchors.held_out.sum()),
        work=int(pairs * share * task.spec.settings.effort),
        errors=(),
    )


def _apply_gate(
    task: Task, pieces: list[Subgraph], models: list[Model], last_night: F32 | None, facts: PartitionFacts
) -> Trained | Unfinished | Refused:
    """Rotate the vectors onto the frame, and save them if the error is low enough. The worse half counts."""
    before, after = np.empty((2, facts.nodes, DIMENSION), np.float32)
    worst, threshold = 0.0, task.spec.settings.max_alignment_error
    for piece, model in zip(pieces, models, strict=True):
        before[piece.owned] = model.vectors[piece.owned]
        after[piece.owned], error = gate.align(piece, model.vectors)
        worst = max(worst, error)
    facts = facts.model_copy(update={"errors": (*facts.errors, round(worst, 4))})
    if facts.errors[-1] > threshold:
        if len(facts.errors) < len(ATTEMPTS):
            return Unfinished(facts)
        tried = ", ".join(f"{e} after {each.name}" for each, e in zip(ATTEMPTS, facts.errors, strict=True))
        problem = f"its alignment error was {tried}, and the threshold is {threshold}"
        return Refused(facts, f"partition {task.index} does not align: {problem}")
    if last_night is not None:
        # A held-out anchor started from nothing and was trained only briefly, so its old vector is better.
        held_out = np.intersect1d(pieces[0].anchors.held_out_rows, np.flatnonzero(lengths(last_night)))
        after[held_out] = last_night[held_out]
    codes = quantization.encode(after)
    preview = Preview(quantization.encode(before[-_PREVIEWED_NODES:]), codes[-_PREVIEWED_NODES:])
    return Trained(
        vectors=Table.write(task, Vectors(codes)),
        coarse=Table.write(task, CoarseVectors(quantization.coarsen(after))),
        preview=Table.write(task, preview),
        facts=facts,
    )
