"""Training one partition until it passes the gate, or until the run must be refused.

A long attempt is trained in several segments, with a checkpoint after each.
"""

from collections.abc import Callable
from typing import Annotated, NamedTuple

import numpy as np

from graphquilt.dataflow import Refused, Task, Unfinished, resumed
from graphquilt.kernels import quantization
from graphquilt.kernels.columns import F32, I32, U8, Columns, Width
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, stitching, training
from graphquilt.method.bias import base_bias
from graphquilt.method.model import Model
from graphquilt.method.schedules import Schedule
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Subgraph
from graphquilt.pipeline.common import Embedding
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import night_number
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

Start = Callable[[Subgraph, int, Attempt], Trainee]
"""Gives a subgraph its first vectors. The integer is a seed."""


class Checkpoint(Columns):
    """The models of an attempt's one or two subgraphs, end to end."""

    steps_done: I32
    vectors: Annotated[U8, Width(DIMENSION)]
    """The rows of their tables that can move."""
    log_z: F32


class Aligned(NamedTuple):
    """A trained partition, or half of one, with the rotation that brings it onto the frame."""

    subgraph: Subgraph
    model: Model
    rotation: F32


class Passed(NamedTuple):
    aligned: list[Aligned]
    facts: PartitionFacts

    def finished(self) -> Embedding:
        """The partition's own nodes, smoothed and rotated, for a run that publishes them without a stitch."""
        nodes = self.aligned[0].subgraph.arcs.nodes
        codes = np.empty((nodes, quantization.WIDTH_8), np.uint8)
        log_z = np.empty(nodes, np.float32)
        for subgraph, model, rotation in self.aligned:
            smoothed = stitching.smoothed(model, subgraph.handles, subgraph.arcs, rotation)
            codes[subgraph.owned] = smoothed[subgraph.owned]
            log_z[subgraph.owned] = model.log_z[subgraph.owned]
        return Embedding(codes, base_bias(log_z))


def train_until_passed(
    task: Task,
    whole: Subgraph,
    arcs: int,
    first_facts: PartitionFacts,
    start: Start,
    schedule_for: Callable[[float], Schedule],
) -> Passed | Unfinished | Refused:
    """Train one segment of the partition's current attempt. After the attempt's last, apply the gate.

    `arcs` is how many the partition has, and `schedule_for` gives the schedule for an effort.
    """
    settings = task.spec.settings
    facts = resumed(task, PartitionFacts) or first_facts
    attempt = ATTEMPTS[len(facts.errors)]
    # The seed changes from night to night, or every night would draw the same negatives.
    seed = derive(settings.seed, attempt.name, task.index, night_number(task) or None)
    effort = settings.effort * attempt.effort
    parts = whole.halves(start(whole, seed, attempt).warmed_up(), seed) if attempt.recut else [whole]
    trainees = [start(part, seed, attempt) for part in parts]

    saved = resumed(task, Checkpoint)
    models = _restored(trainees, saved) if saved else [each.warmed_up() for each in trainees]
    schedule = schedule_for(effort)
    first = int(saved.steps_done[0]) if saved else 0
    last = first + max(settings.checkpoint_pairs // max(arcs, 1), 1)
    segment = schedule._replace(steps=schedule.steps[first:last])
    for model, each in zip(models, trainees, strict=True):
        training.train(model, each.objective, segment, derive(seed, first), task.threads, each.speeds)
    if last < len(schedule.steps):
        vectors = np.concatenate([model.table[: len(model.log_z)] for model in models]).view(np.uint8)
        estimates = np.concatenate([model.log_z for model in models])
        return Unfinished(facts, Checkpoint(np.array([last], np.int32), vectors, estimates))

    fits = [gate.align(part, model) for part, model in zip(parts, models, strict=True)]
    error = round(max(fit.error for fit in fits), 4)
    facts = facts.model_copy(update={"errors": (*facts.errors, error)})
    if error <= settings.max_alignment_error:
        return Passed(list(map(Aligned, parts, models, [fit.rotation for fit in fits])), facts)
    if len(facts.errors) < len(ATTEMPTS):
        return Unfinished(facts)
    return Refused(facts, _refusal(task, facts))


def _restored(trainees: list[Trainee], saved: Checkpoint) -> list[Model]:
    """The trainees' models, as the checkpoint has them."""
    models = [each.model for each in trainees]
    tables = np.split(saved.vectors, len(models))
    log_zs = np.split(saved.log_z, len(models))
    for model, vectors, estimates in zip(models, tables, log_zs, strict=True):
        model.table[: len(vectors)] = vectors.view(np.int8)
        model.log_z[:] = estimates
    return models


def _refusal(task: Task, facts: PartitionFacts) -> str:
    tried = ", ".join(
        f"{error} after {each.name}" for each, error in zip(ATTEMPTS, facts.errors, strict=True)
    )
    return (
        f"partition {task.index} does not align: its alignment error was {tried}, "
        f"and the threshold is {task.spec.settings.max_alignment_error}"
    )
