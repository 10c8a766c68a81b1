"""Train and align: one partition, alone, until it passes the gate or the run is refused.

Each attempt is one leg or, if it is long, several with a checkpoint between them.
"""

from typing import NamedTuple

import numpy as np

from graphquilt.numerics import codes, patch, training
from graphquilt.numerics.chance import derive
from graphquilt.numerics.kernel import F32
from graphquilt.numerics.linalg import aligned, lengths
from graphquilt.numerics.patch import Patch
from graphquilt.numerics.training import Model
from graphquilt.pipeline import exchange
from graphquilt.pipeline.cut import WORK_OF_A_NODE
from graphquilt.pipeline.pack import unpack
from graphquilt.pipeline.tasks import PartitionFacts, Result, Task
from graphquilt.settings import DIMENSION

_PAIRS_PER_WORK = {"frame": 1.5, "random": 3}
_CHEAP_PAIRS = 500_000
"""A small partition is trained for longer, up to so many pairs: a tenth of a second."""
_PREVIEWED_NODES = 32


class Attempt(NamedTuple):
    name: str
    effort: int
    recut: bool
    """The last resort: two halves, which start from the frame and whose anchors are held to it."""


ATTEMPTS = Attempt("training", 1, False), Attempt("retraining", 4, False), Attempt("re-cutting", 4, True)


def _checkpoint(task: Task, leg: int, models: list[Model], facts: PartitionFacts) -> Result:
    columns = [part.view(np.int32) for model in models for part in (model.vectors, model.pace)]
    checkpoint = exchange.save(task, np.array([leg]), *columns)
    return Result(blobs={"checkpoint": checkpoint}, facts=facts.model_dump(mode="json"), unfinished=True)


def _restore(task: Task, pieces: int) -> tuple[int, list[Model]]:
    """The number of this leg within its attempt, and the models so far."""
    if task.last_leg is None or "checkpoint" not in task.last_leg.blobs:
        return 0, []
    stored = exchange.load(task, task.last_leg.blobs["checkpoint"])

    def floats(width: int) -> F32:
        return stored.next().view(np.float32).reshape(-1, width)

    return stored.next()[0].item() + 1, [Model(aligned(floats(DIMENSION)), floats(2)) for _ in range(pieces)]


def _refusal(task: Task, errors: tuple[float, ...]) -> str:
    tried = ", ".join(f"{error} after {step.name}" for step, error in zip(ATTEMPTS, errors, strict=True))
    return (
        f"partition {task.index} does not align: its alignment error was {tried}, "
        f"and the threshold is {task.spec.settings.max_alignment_error}"
    )


def _judge(
    task: Task, pieces: list[Patch], models: list[Model], last_night: F32 | None, facts: PartitionFacts
) -> Result:
    """The gate. A re-cut partition is as good as its worse half."""
    before, after = np.empty((2, facts.nodes, DIMENSION), np.float32)
    worst = 0.0
    for piece, model in zip(pieces, models, strict=True):
        before[piece.owned] = model.vectors[piece.owned]
        after[piece.owned], error = patch.align(piece, model.vectors)
        worst = max(worst, error)
    errors = (*facts.errors, round(worst, 4))
    report = facts.model_copy(update={"errors": errors}).model_dump(mode="json")
    if errors[-1] > task.spec.settings.max_alignment_error:
        if len(errors) < len(ATTEMPTS):
            return Result(facts=report, unfinished=True)
        return Result(facts=report, refusal=_refusal(task, errors))
    if last_night is not None:  # a judge had to forget where it was, and has had little time to learn
        judges = np.intersect1d(pieces[0].anchors.judge_rows, np.flatnonzero(lengths(last_night)))
        after[judges] = last_night[judges]
    table = codes.encode(after)
    preview = exchange.save(task, codes.encode(before[-_PREVIEWED_NODES:]), table[-_PREVIEWED_NODES:])
    vectors, coarse = exchange.put_rows(task, table), exchange.put_rows(task, codes.coarsen(after))
    return Result(blobs={"vectors": vectors, "coarse": coarse, "preview": preview}, facts=report)


def facts_so_far(task: Task, whole: Patch, last_night: F32 | None) -> PartitionFacts:
    """The last leg's. The first works them out, and with them how long the partition is trained."""
    if task.last_leg is not None:
        return PartitionFacts.model_validate(task.last_leg.facts)
    packed, nodes = task.own["pack"].facts, len(whole.owned)
    work = packed["arcs"] + WORK_OF_A_NODE * nodes
    pairs = max(work * _PAIRS_PER_WORK[task.spec.settings.start], min(100_000 + 4 * work, _CHEAP_PAIRS))
    share = 1 if last_night is None else training.share_of_training(lengths(last_night) == 0)
    return PartitionFacts(
        nodes=nodes,
        edges=packed["arcs"] // 2,
        halo=packed["halo"],
        anchors=len(whole.anchors.rows),
        judges=int(whole.anchors.judges.sum()),
        work=int(pairs * share * task.spec.settings.effort),
        errors=(),
    )


def train(task: Task) -> Result:
    """For one partition: one leg of its current attempt, and the gate if that leg is the attempt's last."""
    settings, (whole, last_night) = task.spec.settings, unpack(task)
    facts = facts_so_far(task, whole, last_night)
    attempt = ATTEMPTS[len(facts.errors)]
    seed = derive(settings.seed, attempt.name, task.index)
    pieces = patch.recut(whole, seed) if attempt.recut else [whole]
    graphs = [patch.graph_of(piece) for piece in pieces]
    leg, models = _restore(task, len(pieces))
    models = models or [
        patch.frame_start(piece, graph, last_night, seed, held=attempt.recut)
        if settings.start == "frame" or attempt.recut
        else patch.random_start(piece, seed)
        for piece, graph in zip(pieces, graphs, strict=True)
    ]
    pairs = facts.work * attempt.effort
    legs = pairs * len(pieces) // settings.checkpoint_pairs + 1
    for piece, graph, model in zip(pieces, graphs, models, strict=True):
        course = patch.course_of(piece, graph, model.vectors, last_night)
        training.train(model, course, derive(seed, leg), pairs // legs, task.threads)
    if leg + 1 < legs:
        return _checkpoint(task, leg, models, facts)
    return _judge(task, pieces, models, last_night, facts)
