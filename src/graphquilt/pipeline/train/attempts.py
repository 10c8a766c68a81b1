"""Training one partition until it passes the gate, or until the run must be refused."""

from collections.abc import Callable
from typing import NamedTuple

from graphquilt.dataflow import Refused, Task
from graphquilt.kernels.columns import F32
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, training
from graphquilt.method.model import Model
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Subgraph
from graphquilt.method.tuning import Phase
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import Night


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


class Aligned(NamedTuple):
    """A trained partition, or half of one, with the rotation that brings it onto the frame."""

    subgraph: Subgraph
    model: Model
    rotation: F32
    error: float


class Passed(NamedTuple):
    parts: list[Aligned]
    facts: PartitionFacts


def train_until_passed(
    task: Task, night: Night, whole: Subgraph, start: Start, phase: Phase, nodes: int, edges: int
) -> Passed | Refused:
    """`nodes` and `edges` say how many the partition owns, and are only reported."""
    settings = task.spec.settings
    errors: list[float] = []
    for attempt in ATTEMPTS:
        parts = _make_attempt(task, night, attempt, whole, start, phase)
        errors.append(round(max(part.error for part in parts), 4))
        facts = PartitionFacts(
            nodes=nodes,
            edges=edges,
            anchors=len(whole.anchors.rows),
            held_out_anchors=len(whole.anchors.held_out_rows),
            work=len(whole.arcs.heads) * phase.epochs,
            errors=tuple(errors),
        )
        if errors[-1] <= settings.max_alignment_error:
            return Passed(parts, facts)
        del parts  # The next attempt needs their memory.
    tried = ", ".join(f"{error} after {each.name}" for each, error in zip(ATTEMPTS, errors, strict=True))
    reason = (
        f"partition {task.index} does not align: its alignment error was {tried}, "
        f"and the threshold is {settings.max_alignment_error}"
    )
    return Refused(facts, reason)


def _make_attempt(
    task: Task, night: Night, attempt: Attempt, whole: Subgraph, start: Start, phase: Phase
) -> list[Aligned]:
    settings = task.spec.settings
    # The seed changes from night to night, or every night would draw the same negatives.
    seed = derive(settings.seed, attempt.name, task.index, night.number)
    phase = phase._replace(epochs=round(phase.epochs * settings.effort * attempt.effort))
    subgraphs = whole.halves(start(whole, seed, attempt).model, seed) if attempt.recut else [whole]
    parts = []
    for subgraph in subgraphs:
        model, objective, speeds = start(subgraph, seed, attempt)
        training.train(model, objective, phase, speeds, seed, task.threads)
        rotation, error = gate.align(subgraph, model)
        parts.append(Aligned(subgraph, model, rotation, error))
    return parts
