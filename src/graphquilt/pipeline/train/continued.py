"""The stitch of a continued night, which trains hard only where the graph has changed.

A node is *awake* if it has changed or is forgetting, or once its strain is too great. Those are trained in
every round. In the last, every other node gets one epoch too, and every node is judged.

The neighbours of a node that is forgetting are *bystanders*. They were drawn to its old vector, and would
hand it back. So they are trained anew in the second round, and it then starts among them again. That was
for its sake alone, and would let a group of them wander, so afterwards they go back to where they were.
"""

from dataclasses import replace
from typing import Annotated, Self

import numpy as np

from graphquilt.dataflow import Cached, Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.dataflow.transport import leave_spare
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import I8, I32, I64, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import take
from graphquilt.kernels.quantization import Codes4
from graphquilt.kernels.randomness import derive
from graphquilt.method import echoes, handles, stitching, strain, training, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.common import CoarseVectors, Graph, Rows
from graphquilt.pipeline.cut.assignment import News, Rewired
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Neighbours
from graphquilt.pipeline.pack.subgraphs import NodeSample
from graphquilt.pipeline.train.halo import Moved, model_of, rows_of, send
from graphquilt.pipeline.train.kept_halo import KeptHalo
from graphquilt.pipeline.train.leanings import LatestEdges, OwnLeanings
from graphquilt.pipeline.train.memory import Memory, have_left
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature, agreed_trust
from graphquilt.pipeline.train.stitch import Attempt, Finished, early_round, last_round
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef


class Progress(Columns):
    """All that the rounds so far have changed in a partition."""

    rows: I32
    awake: Mask
    vectors: Annotated[U8, Width(DIMENSION)]
    shown: Codes4
    """These four are of the own rows that have been trained."""
    outside: I32
    codes: Codes4
    """The rows of the halo that others have sent, in the order in which they came."""

    @classmethod
    def of(cls, memory: Memory, saved: CoarseVectors) -> Self:
        """Before the first round. The rows that were trained alone are awake."""
        rows = np.flatnonzero(_differ(saved.codes, memory.shown)).astype(np.int32)
        codes = saved.codes[rows]
        return cls(
            rows,
            np.ones(len(rows), np.bool_),
            fixed_point.from_coarse(codes).view(np.uint8),
            codes,
            rows[:0],
            codes[:0],
        )

    def after(self, neighbours: Neighbours, moved: Shuffle[Moved]) -> Self:
        outside = np.append(self.outside, rows_of(neighbours, moved))
        return replace(self, outside=outside, codes=np.vstack([self.codes, moved.rows.codes]))


class Stitched(Outputs):
    progress: Progress
    moved: Shuffle[Moved]
    proposals: Proposals


class _Round:
    """A round that is about to be trained: the vectors as they stand, and the nodes that will move."""

    def __init__(
        self,
        task: Task,
        turn: int,
        graph: Graph,
        sample: NodeSample,
        memory: Memory,
        halo: CoarseVectors,
        progress: Progress,
        proposals: Proposals | None,
        night: Night,
        flags: Rewired,
        outside: News,
    ) -> None:
        self._task, self._turn, self._night = task, turn, night
        self._graph, self._memory, self._flags = graph, memory, flags
        self._is_last = turn == tuning.CONTINUED_STITCHES
        self._changed = np.append(flags.changed, outside.changed)
        self._bystanders = _tied_to(graph.arcs, np.append(flags.forgetting, outside.forgetting))
        temperature = agreed_temperature(night, proposals)
        population = sample.population(graph)
        self.objective = Objective(
            graph.handles, graph.arcs, population, temperature, agreed_trust(proposals)
        )
        """With the arcs as they are packed."""

        self.model = model_of(graph, halo)
        table = self.model.table
        table[: graph.arcs.nodes] = memory.table
        fixed_point.copy_rows(table, progress.rows, progress.vectors.view(np.int8))
        fixed_point.set_from_coarse(table, progress.outside, progress.codes)

        self.awake = flags.changed | flags.forgetting | (temperature != night.first_temperature)
        self.awake[progress.rows] |= progress.awake
        if flags.forgetting.any():
            self.awake |= self._forget(np.append(graph.lengths, outside.lengths))
        poses = strain.poses(table, graph.handles, graph.arcs)
        self._strains = strains = strain.strains(poses, memory.poses.view(np.int8))
        if self._is_last:
            self._restarting = flags.forgetting & ~flags.changed
        else:
            bearable = np.where(self._bystanders, tuning.STRAIN_OF_FULL_SPEED, tuning.STRAIN_THAT_WAKES)
            self.awake |= (strains > bearable) & (graph.lengths > 0)
            is_lost = flags.changed | flags.forgetting | (strains > tuning.STRAIN_OF_A_MISPLACED_NODE)
            self._restarting = is_lost if turn == 1 else self._bystanders & ~flags.changed
        self.model.log_z[:] = memory.log_z * ~self.awake

    @property
    def trained(self) -> Mask:
        return self.awake | self._restarting

    def train(self, attempt: Attempt, model: Model) -> None:
        turn, is_last, threads = self._turn, self._is_last, self._task.threads
        if attempt.effort > 1:  # The others may be what is wrong.
            self.awake[:] = True
        seed = derive(self._task.spec.settings.seed, attempt.seed, turn, self._task.index, self._night.number)
        favour = tuning.WEIGHTS_BETWEEN_CHANGED_NODES[is_last]
        objective = stitching.favouring(self.objective, self.trained, self._changed, favour)
        moving = self.trained & stitching.moving_rows(objective, turn, self._flags.changed)
        if not attempt.recut:
            stitching.blend(model, objective, moving & self._restarting)
        phase = tuning.LAST_STITCH if is_last else tuning.EARLY_CONTINUED
        with stitching.meeting_halfway(model, objective, turn, moving, self._changed if turn > 1 else None):
            attempt.train(model, objective, phase, moving, seed, threads)
        if is_last:
            self._train_the_quiet(model, derive(seed, "quiet"))

    def _train_the_quiet(self, model: Model, seed: int) -> None:
        is_quiet, rewired = ~self.awake, self._flags.rewired
        returning = np.flatnonzero(is_quiet & self._bystanders)
        model.table[returning] = self._memory.table[returning]
        share = np.float32(rewired.sum() / max(np.count_nonzero(self._graph.lengths), 1))
        strained = self._strains / np.float32(tuning.STRAIN_OF_FULL_SPEED)
        speeds = share * np.float32(tuning.SPEED_PER_SHARE_REWIRED) + strained
        # A bystander's strain is that of a new start, which has just been taken back.
        speeds = (rewired + speeds * ~self._bystanders).clip(tuning.SPEED_OF_A_QUIET_NODE, 1) * is_quiet
        nodes, arcs, population, temperature, trust = self.objective
        objective = Objective.of(nodes, arcs, population, temperature, trust=trust)
        training.train(model, objective, tuning.QUIET, speeds, seed, self._task.threads)

    def _forget(self, lengths: I64) -> Mask:
        """Returns the own rows that this has moved."""
        model, graph, flags = self.model, self._graph, self._flags
        before = model.table[: graph.arcs.nodes].copy()
        if not self._is_last:
            echoes.silence(model, graph.handles, graph.arcs, lengths, flags.forgetting)
        seed = derive(self._task.spec.settings.seed, "stranded")
        echoes.scatter_stranded(
            model, graph.handles, graph.arcs, lengths, flags.forgetting, flags.uprooted, seed
        )
        return _differ(before, model.table[: len(before)])


def _differ(some: I8 | U8, others: I8 | U8) -> Mask:
    return np.asarray((some.view(np.int64) != others.view(np.int64)).any(axis=1))


def _tied_to(arcs: Arcs, marked: Mask) -> Mask:
    """The nodes that have an arc to one of the marked rows."""
    places = np.flatnonzero(take(marked, arcs.heads) if marked.any() else [])
    return np.bincount(arcs.bounds.searchsorted(places, "right") - 1, minlength=arcs.nodes) > 0


def _shown(memory: Memory, progress: Progress) -> U8:
    shown = memory.shown.copy()
    shown[progress.rows] = progress.shown
    return shown


@step("stitch", per="partition", threaded=True, stashed=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    memory: Memory,
    saved: Lookup[CoarseVectors],
    halo: CoarseVectors,
    progress: Progress | None,
    moved: Shuffle[Moved] | None,
    neighbours: Neighbours,
    asked: Shuffle[Rows],
    proposals: Proposals | None,
    night: Night,
    flags: Shuffle[Rewired],
    outside: News,
) -> Stitched | Refused:
    """Do an early round, and send the rows that have left what they showed."""
    progress = progress.after(neighbours, moved) if progress and moved else Progress.of(memory, saved.read())
    this = _Round(task, turn, graph, sample, memory, halo, progress, proposals, night, flags.rows, outside)
    codes = early_round(task, turn, graph, this.model, this.train, judged=this.trained)
    if isinstance(codes, Refused):
        return codes
    rows = np.flatnonzero(this.trained).astype(np.int32)
    vectors, shown = this.model.table[rows], _shown(memory, progress)
    least = tuning.LEAST_COSINE_OF_AN_EARLY_ROW if turn == 1 else tuning.LEAST_COSINE_OF_A_SHOWN_ROW
    is_sent = flags.rows.forgetting.copy()  # What they showed tells of the edges that they have lost.
    is_sent[rows] |= have_left(vectors, shown[rows], least)
    shown[is_sent] = codes[is_sent]
    return Stitched(
        progress=replace(
            progress, rows=rows, awake=this.awake[rows], vectors=vectors.view(np.uint8), shown=shown[rows]
        ),
        moved=send(asked, is_sent, shown),
        proposals=Proposals.of(this.model, this.objective),
    )


class Ended(Finished):
    halo: Cached[BlobRef | None]


@step("stitch", per="partition", threaded=True, checkpoint=True)
def last_stitch(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    memory: Memory,
    halo: CoarseVectors,
    progress: Progress,
    moved: Shuffle[Moved],
    neighbours: Neighbours,
    proposals: Proposals,
    night: Night,
    flags: Shuffle[Rewired],
    outside: News,
    latest: Shuffle[LatestEdges] | None,
) -> Ended | Refused:
    """Do the last round, in which every node is trained, and smooth the vectors for publishing."""
    progress = progress.after(neighbours, moved)
    turn = tuning.CONTINUED_STITCHES
    this = _Round(task, turn, graph, sample, memory, halo, progress, proposals, night, flags.rows, outside)
    embedding = last_round(task, turn, graph, this.model, this.train, this.objective.trust)
    if isinstance(embedding, Refused):
        return embedding
    rows = np.flatnonzero(this.awake).astype(np.int32)
    poses = memory.poses.view(np.int8).copy()
    poses[rows] = strain.poses(this.model.table, graph.handles, graph.arcs, rows)
    leanings = OwnLeanings.in_round(task, latest, graph, neighbours, this.model.table)
    kept = None
    if task.spec.keeps_halo:
        halo.codes[progress.outside - graph.arcs.nodes] = progress.codes
        kept = leave_spare(task, KeptHalo(halo.codes, handles.numbers(graph.handles[graph.arcs.nodes :])))
    return Ended(embedding, Memory.of(this.model, _shown(memory, progress), poses), leanings, kept)
