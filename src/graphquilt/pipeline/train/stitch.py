"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and trains while those stand still. It then
judges what it hands on, and tries again if that fails.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Self

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, U8, Mask
from graphquilt.kernels.randomness import derive
from graphquilt.method import echoes, gate, steadying, stitching, training, tuning
from graphquilt.method.bias import base_bias
from graphquilt.method.model import Model, Objective
from graphquilt.method.witnesses import Witnesses, wrecked
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph, Vectors
from graphquilt.pipeline.cut.assignment import News, Rewired
from graphquilt.pipeline.facts import StitchFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Neighbours
from graphquilt.pipeline.pack.subgraphs import NodeSample
from graphquilt.pipeline.train.halo import gather_model
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature, agreed_trust


class Attempt(NamedTuple):
    name: str
    seed: str
    effort: int = 1
    speed: float = 1
    """Smaller steps calm a group of nodes that chase one another round."""
    recut: bool = False
    """Whether the partition is trained as two halves, each while the other stands still."""
    share_of_threshold: float = 1


ATTEMPTS = (
    # The first is repeated to the bit on a mere suspicion. So a fault that has passed leaves no trace.
    Attempt("training", seed="stitch", share_of_threshold=0.5),
    Attempt("repeating that", seed="stitch"),
    Attempt("retraining", seed="restitch", effort=4, speed=1 / 4),
    Attempt("re-cutting", seed="recut", effort=4, speed=1 / 32, recut=True),
)
_ASTRAY_EARLIER = 0.25
_ASTRAY_AT_THE_END = 0.1
"""With this share of its nodes astray, a round scores 1. Later rounds bring back the few of an early one."""
_OF_A_WRECKED_NODE = 1.0
"""The least error of a last round that has one."""
_WORST_ERROR = 100.0
"""Stands for one that is not finite, which no receipt could hold."""


class _Surroundings(NamedTuple):
    """What a continued run knows of the rows of other partitions too."""

    changed: I32
    lengths: I64
    bystanders: Mask
    """The own nodes that have not changed, and have a neighbour that is forgetting."""

    @classmethod
    def of(cls, graph: Graph, flags: Rewired, outside: News) -> Self:
        arcs = graph.arcs
        ties = arcs.where(np.append(flags.forgetting & ~flags.grown, outside.forgetting)[arcs.heads])
        return cls(
            changed=np.flatnonzero(np.append(flags.changed, outside.changed)).astype(np.int32),
            lengths=np.append(arcs.counts(), outside.lengths),
            bystanders=(ties.counts() > 0) & ~flags.changed,
        )


class _Round(NamedTuple):
    turn: int
    flags: Rewired | None = None
    around: _Surroundings | None = None
    following: I32 | None = None
    """If only the changed rows are exchanged, these are they. They alone can follow one another."""


class Stitched(Outputs):
    vectors: Lookup[CoarseVectors]
    proposals: Proposals


@step("stitch", per="partition", threaded=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    vectors: Lookup[CoarseVectors],
    halo: CoarseVectors | None,
    neighbours: Neighbours | None,
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals | None,
    night: Night,
    flags: Shuffle[Rewired] | None,
    outside: News | None,
) -> Stitched | Refused:
    """Do an early round, and hand the vectors on to the next."""

    def finish(model: Model) -> U8:
        return fixed_point.as_coarse(model.table[: graph.arcs.nodes])

    gather = partial(gather_model, task, graph, vectors, halo, neighbours, handed)
    objective = _objective(task, turn, night, graph, sample, proposals)
    this_round = _Round(turn)
    if flags and outside:
        around = _Surroundings.of(graph, flags.rows, outside)
        this_round = _Round(turn, flags.rows, around, around.changed if neighbours else None)
    outcome = _train_until_passed(task, this_round, graph, gather, objective, finish)
    if isinstance(outcome, Refused):
        return outcome
    model, codes = outcome
    return Stitched(
        vectors=Lookup.write(task, CoarseVectors(codes)),
        proposals=Proposals.of(model, objective),
    )


@step("stitch", per="partition", threaded=True, checkpoint=True)
def last_stitch(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    vectors: Lookup[CoarseVectors],
    halo: CoarseVectors | None,
    neighbours: Neighbours | None,
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals | None,
    night: Night,
    last_night: Vectors | None,
    flags: Shuffle[Rewired] | None,
    outside: News | None,
) -> Lookup[Embedding] | Refused:
    """Do the last round, smooth the vectors for publishing, and take back what they have only wandered."""

    def finish(model: Model) -> U8:
        codes = stitching.smoothed(
            model, graph.handles, graph.arcs, np.arange(graph.arcs.nodes, dtype=np.int32), objective.trust
        )
        if last_night and flags:
            steadying.steady(
                codes, last_night.codes, flags.rows.rewired, graph.handles, graph.arcs, model.table
            )
        return codes

    gather = partial(gather_model, task, graph, vectors, halo, neighbours, handed)
    objective = _objective(task, tuning.STITCHES, night, graph, sample, proposals)
    this_round = _Round(tuning.STITCHES)
    if flags and outside:
        this_round = _Round(tuning.STITCHES, flags.rows, _Surroundings.of(graph, flags.rows, outside))
    outcome = _train_until_passed(task, this_round, graph, gather, objective, finish)
    if isinstance(outcome, Refused):
        return outcome
    model, codes = outcome
    return Lookup.write(task, Embedding.sealed(codes, base_bias(model.log_z)))


def _objective(
    task: Task, turn: int, night: Night, graph: Graph, sample: NodeSample, proposals: Proposals | None
) -> Objective:
    agreed = agreed_temperature(night, proposals)
    # The first round ends far from balance, and its cosines flatter the hubs.
    trust = agreed_trust(proposals if turn > 2 else None)
    return Objective.of(graph.handles, graph.arcs, sample.population(graph), agreed, trust=trust)


def _train_until_passed(
    task: Task,
    this_round: _Round,
    graph: Graph,
    gather: Callable[[], Model],
    objective: Objective,
    finish: Callable[[Model], U8],
) -> tuple[Model, U8] | Refused:
    """The trained model, and the codes to hand on. Those are what is judged."""
    turn, flags, around, _ = this_round
    threshold = gate.limit_after_training(task.spec.settings.max_alignment_error)
    arcs = graph.arcs
    # An attempt whose vectors passed here, and then failed as they would be published, is spent.
    errors = list(task.spec.failed_inspections.get(task.index, ())) if turn == tuning.STITCHES else []
    judged = np.arange(arcs.nodes, dtype=np.int32)
    astray = 0
    for attempt in ATTEMPTS[len(errors) :]:
        model = gather()
        if flags and around and flags.forgetting.any():
            if turn < tuning.STITCHES:
                echoes.silence(model, graph.handles, arcs, around.lengths, flags.forgetting)
            seed = derive(task.spec.settings.seed, "stranded")
            echoes.scatter_stranded(
                model, graph.handles, arcs, around.lengths, flags.forgetting, flags.uprooted, seed
            )
        witnesses = Witnesses.of(model, graph.handles, arcs, among=judged)
        before = model.table[: arcs.nodes].copy() if turn == tuning.STITCHES else None
        _train(task, this_round, attempt, model, objective)
        codes = finish(model)
        error = witnesses.error(codes)
        if before is not None:
            error = max(error, gate.probed_error(model, graph.handles, arcs, codes) or 0)
            if astray := _count_wrecked(before, model, codes, graph, judged):
                error = max(error, _OF_A_WRECKED_NODE)
        error = max(
            error,
            witnesses.share_astray(codes)
            / (_ASTRAY_AT_THE_END if turn == tuning.STITCHES else _ASTRAY_EARLIER),
        )
        if error <= attempt.share_of_threshold * threshold:
            return model, codes
        errors.append(round(min(error, _WORST_ERROR), 4))
        del model  # The next attempt needs its memory.
    tried = ", ".join(f"{error:.2f} after {each.name}" for each, error in zip(ATTEMPTS, errors, strict=True))
    reason = (
        f"partition {task.index} does not align after round {turn} of the stitch: its error was "
        f"{tried}, and the threshold is {threshold}"
    )
    if astray:
        reason += (
            f". The last attempt left {astray:,} node(s) far from their places and from their neighbours"
        )
    return Refused(StitchFacts(stitch_errors=tuple(errors)), reason)


def _count_wrecked(before: I8, model: Model, codes: U8, graph: Graph, judged: I32) -> int:
    """By the training or by what follows it. Smoothing would hide part of what training did."""
    trained = model.table[: len(before)]
    stages = (before, trained), (trained, fixed_point.from_codes(codes))
    return len(np.union1d(*(wrecked(*stage, model, graph.handles, graph.arcs, judged) for stage in stages)))


def _train(task: Task, this_round: _Round, attempt: Attempt, model: Model, objective: Objective) -> None:
    turn, flags, around, following = this_round
    is_last = turn == tuning.STITCHES
    early = tuning.EARLY_CONTINUED if flags else tuning.EARLY_STITCH
    phase = tuning.LAST_STITCH if is_last else early
    moving = stitching.moving_rows(objective, turn, flags.changed if flags else None)
    if flags and turn == 1 and attempt.effort == 1:
        # An untouched node that suits its neighbours could only wander.
        moving &= flags.touched | stitching.misfits(model, objective)
    if turn == 1 and not attempt.recut:
        # Any node with other edges may have had one erased, of which its old vector would still tell.
        stitching.blend(model, objective, moving)
    elif flags and around and not attempt.recut:
        # The bystanders shed what they took from a node's old vector, and then it starts among them again.
        # One that has gained does not: in a growing log that would be most popular nodes.
        restarting = flags.forgetting & ~(flags.gained | flags.changed)
        stitching.blend(model, objective, moving & (restarting if is_last else around.bystanders))
    phase = phase._replace(epochs=phase.epochs * attempt.effort)
    seed = derive(task.spec.settings.seed, attempt.seed, turn, task.index)
    with stitching.meeting_halfway(model, objective, turn, moving, following):
        for part in stitching.halves(model, objective, seed) if attempt.recut else [True]:
            speeds = np.float32(attempt.speed) * (moving & part)
            training.train(model, objective, phase, speeds, seed, task.threads)
