"""The train and align stages: train one partition alone, until it passes the gate or the run is refused.

A partition sees only its own subgraph. If the run continues another, its nodes start where last night
left them, unless that tells of erased edges or no longer suits their neighbours.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import U8
from graphquilt.kernels.linalg import multiply
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, starts, training, tuning
from graphquilt.method.model import in_blocks
from graphquilt.method.sentinels import Sentinels
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import CoarseVectors, Graph
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.subgraphs import NodeSample, PartitionSize
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.train.halo import fingerprint
from graphquilt.pipeline.train.memory import Memory
from graphquilt.settings import DIMENSION


class Attempt(NamedTuple):
    name: str
    effort: int
    recut: bool
    """Whether the partition is trained as two halves, whose anchors stay at their frame vectors."""


ATTEMPTS = (
    Attempt("training", effort=1, recut=False),
    Attempt("retraining", effort=4, recut=False),
    Attempt("re-cutting", effort=4, recut=True),
)


class Trained(Outputs):
    vectors: Kept[Lookup[CoarseVectors]]
    """The saved partition. Four bits a number are enough, since the stitch moves every vector again."""
    facts: PartitionFacts


@step("train", per="partition", threaded=True, saved=True)
def train(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    anchors: Anchors,
    size: PartitionSize,
    memory: Memory | None,
    flags: Whereabouts,
    night: Night,
) -> Trained | Refused:
    """Train the partition, rotate it onto the frame, and save it if it passes the gate."""
    owned, threshold = graph.arcs.nodes, task.spec.settings.max_alignment_error
    if not task.spec.continues:  # It was given only so that no partition is saved before it has been read.
        memory = None
    whole = Subgraph(
        handles=graph.handles,
        arcs=graph.arcs,
        owned=np.arange(owned, dtype=np.int32),
        size=size.subgraph_rows,
        anchors=anchors,
        population=sample.population(graph),
        temperature=night.first_temperature,
        last_night=memory.table if memory else fixed_point.empty_table(0),
        changed=flags.changed if memory else flags.changed[:0],
    ).alone()
    whole = starts.without_misplaced(whole)
    if task.spec.keeps_cut:
        whole = starts.with_controls(whole)
    phase = tuning.CHANGED_ALONE if task.spec.keeps_cut else tuning.ALONE
    errors: list[float | None] = []
    for attempt in ATTEMPTS:
        codes = memory.shown.copy() if memory else np.empty((owned, DIMENSION // 2), np.uint8)
        error = _make_attempt(task, night, attempt, whole, phase, codes)
        errors.append(None if error is None else round(error, 4))
        facts = PartitionFacts(
            nodes=owned,
            edges=size.arcs // 2,
            anchors=len(whole.anchors.rows),
            held_out_anchors=len(whole.anchors.held_out_rows),
            work=len(whole.arcs.heads) * phase.epochs,
            errors=tuple(errors),
        )
        if (errors[-1] or 0) <= threshold:
            saved = Lookup.write(task, CoarseVectors(codes))
            if memory and memory.still_shows(codes, but_for=flags.changed):
                facts = facts.model_copy(update={"steady_in": fingerprint(saved.parts[0])})
            return Trained(saved, facts)
    tried = ", ".join(f"{error} after {each.name}" for each, error in zip(ATTEMPTS, errors, strict=True))
    reason = f"partition {task.index} does not align: its alignment error was {tried}, "
    return Refused(facts, f"{reason}and the threshold is {threshold}")


def _make_attempt(
    task: Task, night: Night, attempt: Attempt, whole: Subgraph, phase: tuning.Phase, codes: U8
) -> float | None:
    """Set the `codes` of all but the settled nodes, and return the error."""
    settings = task.spec.settings
    # The seed changes from night to night, or every night would draw the same negatives.
    seed = derive(settings.seed, attempt.name, task.index, night.number)
    # With very long training the nodes forget their starts, which may be all that ties them to the frame.
    effort = min(settings.effort, 1) if attempt.recut else settings.effort
    fewest = int(effort > 0 and attempt.effort > 1)  # No setting is to get a sound partition refused.
    phase = phase._replace(epochs=max(round(phase.epochs * effort * attempt.effort), fewest))
    if attempt.effort > 1:  # The settled nodes may be what is wrong.
        whole = replace(whole, waiting=None).without_vectors(whole.changed)
    subgraphs = [whole]
    if attempt.recut:
        subgraphs = whole.halves(starts.from_frame(whole, seed, anchors_fixed=True).model, seed)
    errors = []
    for subgraph in subgraphs:
        model, objective, speeds = starts.from_frame(subgraph, seed, anchors_fixed=attempt.recut)
        rows = subgraph.owned
        started = Sentinels.of(model, subgraph.handles, subgraph.arcs, among=rows)
        training.train(model, objective, phase, speeds, seed, task.threads)
        rotation, error = gate.align(subgraph, model, started)
        sentinels = Sentinels.of(model, subgraph.handles, subgraph.arcs, among=rows)
        if subgraph.waiting is not None:
            rows = rows[~fixed_point.has_vector(subgraph.last_night)]
        for some in in_blocks(rows):
            codes[some] = quantization.coarsen(multiply(model.vectors(some), rotation))
        # What is saved must be what the gate has judged.
        spoiled = sentinels.turned(rotation).error(codes)
        errors += [
            error,
            spoiled if spoiled > gate.limit_after_training(settings.max_alignment_error) else None,
        ]
    return gate.worst(*errors)
