"""Training one partition until it passes the gate, or until the run must be refused."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from graphquilt.dataflow import Refused, Task
from graphquilt.kernels.columns import F32, U8
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, training
from graphquilt.method.model import Model
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Subgraph
from graphquilt.method.tuning import Phase
from graphquilt.method.witnesses import Witnesses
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


Finish = Callable[[Aligned], U8]
"""Gives the codes to save, with a row for each of the partition's nodes. Only the subgraph's own are used."""


class Finished(NamedTuple):
    aligned: Aligned
    codes: U8
    error: float | None


class Passed(NamedTuple):
    codes: U8
    log_z: F32
    facts: PartitionFacts


def train_until_passed(
    task: Task,
    night: Night,
    whole: Subgraph,
    start: Start,
    finish: Finish,
    phase: Phase,
    nodes: int,
    edges: int,
    spent: tuple[float, ...] = (),
) -> Passed | Refused:
    """`nodes` and `edges` say how many the partition owns, and are only reported.

    `spent` has the errors of attempts that have been made already.
    """
    settings = task.spec.settings
    errors: list[float | None] = list(spent)
    for attempt in ATTEMPTS[len(spent) :]:
        parts = _make_attempt(task, night, attempt, whole, start, finish, phase)
        error = gate.worst(*(part.error for part in parts))
        errors.append(None if error is None else round(error, 4))
        facts = PartitionFacts(
            nodes=nodes,
            edges=edges,
            anchors=len(whole.anchors.rows),
            held_out_anchors=len(whole.anchors.held_out_rows),
            work=len(whole.arcs.heads) * phase.epochs,
            errors=tuple(errors),
        )
        if (errors[-1] or 0) <= settings.max_alignment_error:
            return _joined(parts, facts)
        del parts  # The next attempt needs their memory.
    tried = ", ".join(f"{error} after {each.name}" for each, error in zip(ATTEMPTS, errors, strict=True))
    reason = (
        f"partition {task.index} does not align: its alignment error was {tried}, "
        f"and the threshold is {settings.max_alignment_error}"
    )
    return Refused(facts, reason)


def _make_attempt(
    task: Task, night: Night, attempt: Attempt, whole: Subgraph, start: Start, finish: Finish, phase: Phase
) -> list[Finished]:
    settings = task.spec.settings
    # The seed changes from night to night, or every night would draw the same negatives.
    seed = derive(settings.seed, attempt.name, task.index, night.number)
    # With very long training the nodes forget their starts, which may be all that ties them to the frame.
    effort = min(settings.effort, 1) if attempt.recut else settings.effort
    phase = phase._replace(epochs=round(phase.epochs * effort * attempt.effort))
    if attempt.effort > 1:  # The settled nodes may be what is wrong.
        whole = replace(whole, waiting=None)
    subgraphs = whole.halves(start(whole, seed, attempt).model, seed) if attempt.recut else [whole]
    parts = []
    for subgraph in subgraphs:
        model, objective, speeds = start(subgraph, seed, attempt)
        started = Witnesses.of(model, subgraph.handles, subgraph.arcs, among=subgraph.owned)
        training.train(model, objective, phase, speeds, seed, task.threads)
        rotation, error = gate.align(subgraph, model, started)
        aligned = Aligned(subgraph, model, rotation)
        witnesses = Witnesses.of(model, subgraph.handles, subgraph.arcs, among=subgraph.owned)
        codes = finish(aligned)
        # What is saved must be what the gate has judged.
        spoiled = witnesses.turned(rotation).error(codes)
        if spoiled > gate.limit_after_training(settings.max_alignment_error):
            error = gate.worst(error, spoiled)
        parts.append(Finished(aligned, codes, error))
    return parts


def _joined(parts: list[Finished], facts: PartitionFacts) -> Passed:
    first, *others = parts
    log_z = first.aligned.model.log_z[: len(first.codes)]
    for part in others:
        owned = part.aligned.subgraph.owned
        first.codes[owned] = part.codes[owned]
        log_z[owned] = part.aligned.model.log_z[owned]
    return Passed(first.codes, log_z, facts)
