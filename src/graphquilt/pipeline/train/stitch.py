"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and trains while those stand still. It then
judges what it hands on, and tries again if that fails. The steps here are a fresh night's: see `continued`.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, U8, Mask
from graphquilt.kernels.randomness import derive
from graphquilt.method import gate, handles, stitching, strain, training, tuning
from graphquilt.method.bias import base_bias
from graphquilt.method.model import Model, Objective
from graphquilt.method.sentinels import Sentinels, wrecked
from graphquilt.method.tuning import Phase
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph
from graphquilt.pipeline.facts import StitchFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Neighbours
from graphquilt.pipeline.pack.subgraphs import NodeSample
from graphquilt.pipeline.train.halo import gather_model
from graphquilt.pipeline.train.leanings import LatestEdges, OwnLeanings
from graphquilt.pipeline.train.memory import Memory
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature, agreed_trust
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.formats import CHECKPOINT


class Attempt(NamedTuple):
    name: str
    seed: str
    effort: int = 1
    speed: float = 1
    """Smaller steps calm a group of nodes that chase one another round."""
    recut: bool = False
    """Whether the partition is trained as two halves, each while the other stands still."""
    share_of_threshold: float = 1

    def train(
        self, model: Model, objective: Objective, phase: Phase, moving: Mask, seed: int, threads: int
    ) -> None:
        phase = phase._replace(epochs=phase.epochs * self.effort)
        for part in stitching.halves(model, objective, seed) if self.recut else [True]:
            training.train(model, objective, phase, np.float32(self.speed) * (moving & part), seed, threads)


Train = Callable[[Attempt, Model], None]
"""Moves only the partition's own rows."""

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
FEWEST_JUDGED = 64
"""If fewer nodes are trained, others make up the number, so that one odd node cannot fail the round."""


class Stitched(Outputs):
    vectors: Lookup[CoarseVectors]
    proposals: Proposals


class Finished(Outputs):
    embedding: Lookup[Embedding]
    memory: Kept[BlobRef]
    leanings: OwnLeanings


@step("stitch", per="partition", threaded=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    vectors: Lookup[CoarseVectors],
    neighbours: Neighbours,
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals | None,
    night: Night,
) -> Stitched | Refused:
    """Do an early round, and hand the vectors on to the next."""
    model = gather_model(graph, vectors.part(task.index).read(), vectors, neighbours, handed)
    objective = _objective(turn, night, graph, sample, proposals)
    everyone = np.ones(graph.arcs.nodes, np.bool_)
    codes = early_round(task, turn, graph, model, _trainer(task, turn, objective), judged=everyone)
    if isinstance(codes, Refused):
        return codes
    return Stitched(Lookup.write(task, CoarseVectors(codes)), Proposals.of(model, objective))


@step("stitch", per="partition", threaded=True, checkpoint=True)
def last_stitch(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    vectors: Lookup[CoarseVectors],
    neighbours: Neighbours,
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals,
    night: Night,
    latest: Shuffle[LatestEdges] | None,
) -> Finished | Refused:
    """Do the last round, and smooth the vectors for publishing."""
    own = vectors.part(task.index).read()
    model = gather_model(graph, own, vectors, neighbours, handed)
    objective = _objective(tuning.STITCHES, night, graph, sample, proposals)
    train = _trainer(task, tuning.STITCHES, objective)
    embedding = last_round(task, tuning.STITCHES, graph, model, train, objective.trust)
    if isinstance(embedding, Refused):
        return embedding
    leanings = OwnLeanings.in_round(task, latest.rows if latest else None, graph, neighbours, model.table)
    poses = strain.poses(model.table, graph.handles, graph.arcs)
    return Finished(embedding, Memory.write(task, model, own.codes, poses), leanings)


def _objective(
    turn: int, night: Night, graph: Graph, sample: NodeSample, proposals: Proposals | None
) -> Objective:
    agreed = agreed_temperature(night, proposals)
    # The first round ends far from balance, and its cosines flatter the hubs.
    trust = agreed_trust(proposals if turn > 2 else None)
    return Objective.of(graph.handles, graph.arcs, sample.population(graph), agreed, trust=trust)


def _trainer(task: Task, turn: int, objective: Objective) -> Train:
    def train(attempt: Attempt, model: Model) -> None:
        phase = tuning.LAST_STITCH if turn == tuning.STITCHES else tuning.EARLY_STITCH
        moving = stitching.moving_rows(objective, turn, changed=None)
        if turn == 1 and not attempt.recut:
            stitching.blend(model, objective, moving)
        seed = derive(task.spec.settings.seed, attempt.seed, turn, task.index)
        with stitching.meeting_halfway(model, objective, turn, moving, changed=None):
            attempt.train(model, objective, phase, moving, seed, task.threads)

    return train


def early_round(
    task: Task, turn: int, graph: Graph, model: Model, train: Train, judged: Mask
) -> U8 | Refused:
    """Train the model, and return the four-bit codes of the own rows. `judged` has those to be trained."""
    rows = np.flatnonzero(judged)
    if len(rows) < FEWEST_JUDGED:
        rows = np.append(rows, np.flatnonzero(~judged)[: FEWEST_JUDGED - len(rows)])

    def finish() -> U8:
        return fixed_point.as_coarse(model.table[: graph.arcs.nodes])

    return _train_until_passed(task, turn, graph, model, train, finish, rows.astype(np.int32), is_last=False)


def last_round(
    task: Task, turn: int, graph: Graph, model: Model, train: Train, trust: F32
) -> Lookup[Embedding] | Refused:
    """Train the model, smooth it, and judge every node."""

    def finish() -> U8:
        return stitching.smoothed(model, graph.handles, graph.arcs, trust)

    own = np.arange(graph.arcs.nodes, dtype=np.int32)
    codes = _train_until_passed(task, turn, graph, model, train, finish, judged=own, is_last=True)
    if isinstance(codes, Refused):
        return codes
    return Lookup.write(task.writing(CHECKPOINT), Embedding.sealed(codes, base_bias(model.log_z)))


def _train_until_passed(
    task: Task,
    turn: int,
    graph: Graph,
    model: Model,
    train: Train,
    finish: Callable[[], U8],
    judged: I32,
    *,
    is_last: bool,
) -> U8 | Refused:
    """Train the model in place, and return the codes to hand on. Those are what is judged."""
    threshold = gate.limit_after_training(task.spec.settings.max_alignment_error)
    arcs = graph.arcs
    # An attempt whose vectors passed here, and then failed as they would be published, is spent.
    errors = list(task.spec.failed_inspections.get(task.index, ())) if is_last else []
    sentinels = Sentinels.of(model, graph.handles, arcs, among=judged)
    before, log_z = model.table[: arcs.nodes].copy(), model.log_z.copy()
    astray = 0
    for attempt in ATTEMPTS[len(errors) :]:
        train(attempt, model)
        codes = finish()
        error = sentinels.error(codes)
        if is_last:
            error = max(error, gate.probed_error(model, graph.handles, arcs, codes) or 0)
            if astray := _count_wrecked(before, model, codes, graph, judged):
                error = max(error, _OF_A_WRECKED_NODE)
        error = max(
            error, sentinels.share_astray(codes) / (_ASTRAY_AT_THE_END if is_last else _ASTRAY_EARLIER)
        )
        if error <= attempt.share_of_threshold * threshold:
            return codes
        errors.append(round(min(error, _WORST_ERROR), 4))
        model.table[: arcs.nodes], model.log_z[:] = before, log_z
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
    published, arcs = fixed_point.from_codes(codes), graph.arcs
    by_training = wrecked(before, trained, model, handles.damping(graph.handles), arcs, judged)
    by_smoothing = wrecked(trained, published, model, stitching.reliability(graph.handles), arcs, judged)
    return len(np.union1d(by_training, by_smoothing))
