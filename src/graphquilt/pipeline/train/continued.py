"""The stitch of a continued night, which trains hard only where the graph has changed.

A node is *awake* if it has changed or is forgetting, or once its strain is too great. The early rounds are
for the first two kinds. They have few of the arcs, so those rounds fetch and unpack little of the halo. The
last has all of it. It trains the strained nodes too, gives every other one epoch, and judges them all.

The neighbours of a node that is forgetting are *bystanders*. They were drawn to its old vector, and would
hand it back. So they are trained anew in the second round, and it then starts among them again. That was
for its sake alone, and would let a group of them wander, so afterwards they go back to where they were.
"""

from collections.abc import Sequence
from typing import Annotated, Self

import numpy as np

from graphquilt.dataflow import Cached, Lookup, Outputs, Refused, Shuffle, Task, step
from graphquilt.dataflow.transport import leave_spare
from graphquilt.kernels import fixed_point
from graphquilt.kernels.columns import F32, I8, I32, U8, Columns, Mask, Width
from graphquilt.kernels.grouping import take
from graphquilt.kernels.quantization import Codes4
from graphquilt.kernels.randomness import derive
from graphquilt.method import echoes, stitching, strain, temperature, training, tuning
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.common import CoarseVectors, Graph, with_own
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Asked, LastNumbers, Neighbours, News
from graphquilt.pipeline.pack.subgraphs import NodeSample
from graphquilt.pipeline.returning import Whereabouts
from graphquilt.pipeline.train.halo import Halo, Outside, WholeHalo, send
from graphquilt.pipeline.train.leanings import LatestEdges, OwnLeanings
from graphquilt.pipeline.train.memory import Memory, have_left
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature, agreed_trust
from graphquilt.pipeline.train.stitch import FEWEST_JUDGED, Attempt, Finished, early_round, last_round
from graphquilt.settings import DIMENSION
from graphquilt.storage.blobs import BlobRef


class Progress(Columns):
    """The own rows that the rounds so far have trained."""

    rows: I32
    awake: Mask
    vectors: Annotated[U8, Width(DIMENSION)]
    shown: Codes4

    @classmethod
    def of(cls, memory: Memory, saved: CoarseVectors) -> Self:
        """Before the first round. The rows that were trained alone are awake."""
        rows = np.flatnonzero(_differ(saved.codes, memory.shown)).astype(np.int32)
        codes = saved.codes[rows]
        return cls(rows, np.ones(len(rows), np.bool_), fixed_point.from_coarse(codes).view(np.uint8), codes)


class Stitched(Outputs):
    progress: Progress
    halo: Outside
    whole: Cached[BlobRef | None]
    moved: Shuffle[Outside]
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
        halo: Halo,
        progress: Progress,
        proposals: Proposals | None,
        night: Night,
        flags: Whereabouts,
        outside: News,
    ) -> None:
        self._task, self._turn, self._night = task, turn, night
        self._graph, self._memory, self._flags, self._halo = graph, memory, flags, halo
        self._is_last = turn == tuning.CONTINUED_STITCHES
        self._changed = np.append(flags.changed, outside.changed)
        self._lengths = np.append(graph.lengths, outside.lengths)
        self._bystanders = _tied_to(graph.arcs, np.append(flags.forgetting, outside.forgetting))
        agreed, population = agreed_temperature(night, proposals), sample.population(graph)
        if not self._is_last:
            population = population.thinned(graph.handles, tuning.SAMPLE_OF_AN_EARLY_ROUND)
        self.objective = Objective(graph.handles, graph.arcs, population, agreed, agreed_trust(proposals))
        """With the arcs as they are packed."""

        self.model = Model.on(halo.table, movable=graph.arcs.nodes)
        halo.table[: graph.arcs.nodes] = memory.table
        fixed_point.copy_rows(halo.table, progress.rows, progress.vectors.view(np.int8))
        self.awake = flags.changed | flags.forgetting | (agreed != night.first_temperature)
        self.awake[progress.rows] |= progress.awake
        self._restarting = self._wake_last() if self._is_last else self._wake_early()
        self.model.log_z[:] = memory.log_z * ~self.awake

    def _wake_early(self) -> Mask:
        """Gather what the round needs, and return the nodes that start among their neighbours."""
        arcs, flags = self._graph.arcs, self._flags
        is_unposed = self._memory.poses.view(np.int8)[:, 0] == strain.UNKNOWN
        rows = np.flatnonzero(self.awake | self._bystanders | is_unposed).astype(np.int32)
        judges = arcs.heads[: arcs.bounds[min(FEWEST_JUDGED, arcs.nodes)]]
        probes = arcs.heads[temperature.probed(arcs)]
        self._halo.gather(arcs.of_nodes(rows).heads, self.objective.population.rows, judges, probes)
        if flags.forgetting.any():
            self.awake |= self._forget()
            if self._halo.gather(arcs.of_tails(self.awake).heads):  # Echoes may be among those.
                self._forget()
        strains = np.zeros(arcs.nodes, np.float32)
        strains[rows] = self._strains_of(rows)
        self.awake |= (strains > tuning.STRAIN_OF_FULL_SPEED) & (self._graph.lengths > 0)
        bearable = np.where(flags.changed, tuning.STRAIN_THAT_WAKES, tuning.STRAIN_OF_A_MISPLACED_NODE)
        is_misplaced = strains > bearable
        if self._turn > 1:
            # A new market gains a step by it. A node with few edges would swap places with its neighbours.
            return np.where(
                flags.changed & is_misplaced, self._graph.lengths > stitching.FEW, self._bystanders
            )
        return flags.forgetting | is_misplaced

    def _wake_last(self) -> Mask:
        self._halo.gather()
        flags, table = self._flags, self.model.table
        if flags.forgetting.any():
            self.awake |= self._forget()
        returning = np.flatnonzero(self._bystanders & ~self.awake)
        trained = table[returning]
        table[returning] = self._memory.table[returning]  # Their new starts are to strain nobody.
        self._strains = self._strains_of(np.arange(len(self.awake), dtype=np.int32))
        self._strains *= ~(self.awake | self._bystanders) & (self._graph.lengths > 0)
        table[returning] = trained
        bearable = np.where(flags.rewired, tuning.STRAIN_THAT_WAKES_THE_REWIRED, tuning.STRAIN_THAT_WAKES)
        self.awake |= self._strains > bearable
        return flags.forgetting & ~flags.changed | (self._strains > tuning.STRAIN_OF_A_MISPLACED_NODE)

    def _strains_of(self, rows: I32) -> F32:
        poses = strain.poses(self.model.table, self._graph.handles, self._graph.arcs, rows)
        return strain.strains(poses, self._memory.poses.view(np.int8).take(rows, axis=0))

    @property
    def trained(self) -> Mask:
        return self.awake | self._restarting

    def train(self, attempt: Attempt, model: Model) -> None:
        turn, is_last, threads = self._turn, self._is_last, self._task.threads
        if attempt.effort > 1:  # The others may be what is wrong.
            self.awake[:] = True
            self._halo.gather()
        seed = derive(self._task.spec.settings.seed, attempt.seed, turn, self._task.index, self._night.number)
        favour = tuning.WEIGHTS_BETWEEN_CHANGED_NODES[is_last]
        objective = stitching.favouring(self.objective, self.trained, self._changed, favour)
        # A bystander that waited for a neighbour in another partition would keep that one's old vector.
        moving = self.trained & stitching.moving_rows(objective, turn, self._flags.changed | self._bystanders)
        if not attempt.recut:
            stitching.blend(model, objective, moving & self._restarting)
        phase = tuning.LAST_CONTINUED if is_last else tuning.EARLY_CONTINUED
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
        speeds = (rewired + speeds * ~self._bystanders).clip(tuning.SPEED_OF_A_QUIET_NODE, 1) * is_quiet
        spared = min(float(share) / tuning.SHARE_REWIRED_OF_HALF_THE_NEGATIVES, 1) / 2
        phase = tuning.QUIET._replace(negatives=round(tuning.QUIET.negatives * (1 - spared)))
        training.train(model, Objective.of(*self.objective), phase, speeds, seed, self._task.threads)

    def _forget(self) -> Mask:
        """Returns the own rows that this has moved."""
        model, graph, flags, lengths = self.model, self._graph, self._flags, self._lengths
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
    handed: CoarseVectors | None,
    neighbours: Neighbours,
    night: Night,
    flags: Whereabouts,
    outside: News,
    progress: Progress | None,
    earlier: Outside | None,
    moved: Shuffle[Outside] | None,
    proposals: Proposals | None,
    whole: BlobRef | None,
    asked: Asked,
    last: LastNumbers | None,
    trained: Sequence[PartitionFacts],
) -> Stitched | Refused:
    """Do an early round, and send the rows that have left what they showed."""
    fetched = WholeHalo.fetch(task, graph, neighbours, saved, last, trained) if last else None
    spare = leave_spare(task, fetched) if fetched else None
    halo = Halo(
        task, fixed_point.empty_table(len(graph.handles)), neighbours, saved, handed or fetched or whole
    )
    if progress and earlier and moved:
        halo.receive(moved, earlier)
    else:
        progress = Progress.of(memory, saved.part(task.index).read())
    this = _Round(task, turn, graph, sample, memory, halo, progress, proposals, night, flags, outside)
    codes = early_round(task, turn, graph, this.model, this.train, judged=this.trained)
    if isinstance(codes, Refused):
        return codes
    rows = np.flatnonzero(this.trained).astype(np.int32)
    vectors, shown = this.model.table[rows], _shown(memory, progress)
    least = tuning.LEAST_COSINE_OF_AN_EARLY_ROW if turn == 1 else tuning.LEAST_COSINE_OF_A_SHOWN_ROW
    is_sent = flags.forgetting.copy()  # What they showed tells of the edges that they have lost.
    is_sent[rows] |= have_left(vectors, shown[rows], least)
    shown[is_sent] = codes[is_sent]
    return Stitched(
        progress=Progress(rows, this.awake[rows], vectors.view(np.uint8), shown[rows]),
        halo=halo.so_far(),
        whole=spare,
        moved=send(asked, is_sent, shown),
        proposals=Proposals.of(this.model, this.objective),
    )


class Ended(Finished):
    patch: Cached[BlobRef | None]
    """The rows that make the whole halo what its owners now show."""


@step("stitch", per="partition", threaded=True, checkpoint=True)
def last_stitch(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    memory: Memory,
    saved: Lookup[CoarseVectors],
    handed: CoarseVectors | None,
    neighbours: Neighbours,
    night: Night,
    flags: Whereabouts,
    outside: News,
    progress: Progress,
    earlier: Outside,
    moved: Shuffle[Outside],
    proposals: Proposals,
    whole: BlobRef | None,
    latest: Shuffle[LatestEdges] | None,
    own_latest: LatestEdges | None,
) -> Ended | Refused:
    """Do the last round, in which every node is trained, and smooth the vectors for publishing."""
    halo = Halo(task, fixed_point.unset_table(len(graph.handles)), neighbours, saved, handed or whole)
    halo.receive(moved, earlier)
    patch = leave_spare(task, halo.so_far()) if whole else None
    edges = with_own(latest, own_latest)  # A later read would wait for the puts.
    turn = tuning.CONTINUED_STITCHES
    this = _Round(task, turn, graph, sample, memory, halo, progress, proposals, night, flags, outside)
    embedding = last_round(task, turn, graph, this.model, this.train, this.objective.trust)
    if isinstance(embedding, Refused):
        return embedding
    rows = np.flatnonzero(this.awake).astype(np.int32)
    poses = memory.poses.view(np.int8).copy()
    poses[rows] = strain.poses(this.model.table, graph.handles, graph.arcs, rows)
    written = Memory.write(task, this.model, _shown(memory, progress), poses)
    leanings = OwnLeanings.in_round(task, edges, graph, neighbours, this.model.table)
    return Ended(embedding, written, leanings, patch)
