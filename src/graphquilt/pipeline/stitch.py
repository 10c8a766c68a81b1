"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and takes a few steps while those stand still.
The early rounds gather two bits a number. The last round gathers four, and trains the early errors away.
"""

import numpy as np

from graphquilt.dataflow import Outputs, Table, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import I8, U8
from graphquilt.kernels.randomness import derive
from graphquilt.method import schedules, stitching, training
from graphquilt.method.bias import base_bias
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph, RoughVectors
from graphquilt.pipeline.neighbours import Neighbours, gather_table
from graphquilt.pipeline.pack import NodeSample


class Stitched(Outputs):
    vectors: Table[CoarseVectors]
    rough: Table[RoughVectors]


@step("stitch", per="partition", threaded=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    own: Table[CoarseVectors],
    others: Table[RoughVectors],
) -> Stitched:
    """Do an early round, and hand the vectors on to the next."""
    model = _train(task, turn, graph, sample, own, gather_table(graph, neighbours, others))
    coarse = fixed_point.as_coarse(model.table[: len(graph.lengths)])
    return Stitched(Table.write(task, CoarseVectors(coarse)), rough_for_round(task, turn + 1, coarse))


@step("stitch", per="partition", threaded=True)
def last_stitch(
    task: Task, graph: Graph, sample: NodeSample, neighbours: Neighbours, vectors: Table[CoarseVectors]
) -> Table[Embedding]:
    """Do the last round, and smooth the vectors for publishing."""
    turn, own = task.spec.settings.stitches, vectors.part(task.index)
    model = _train(task, turn, graph, sample, own, gather_table(graph, neighbours, vectors))
    codes = stitching.smoothed(model, graph.handles, graph.arcs)
    return Table.write(task, Embedding(codes, base_bias(model.log_z)))


def rough_for_round(task: Task, turn: int, coarse: U8) -> Table[RoughVectors]:
    """What that round will gather if it is an early one. Otherwise the table is left empty."""
    is_early = turn < task.spec.settings.stitches
    return Table.write(task, RoughVectors(quantization.roughen(coarse if is_early else coarse[:0])))


def _train(
    task: Task, turn: int, graph: Graph, sample: NodeSample, own: Table[CoarseVectors], table: I8
) -> Model:
    settings, nodes = task.spec.settings, len(graph.lengths)
    fixed_point.set_from_coarse(table, np.arange(nodes, dtype=np.int32), own.read().codes)
    model, objective = (
        Model.on(table, nodes),
        Objective.of(graph.handles, graph.arcs, sample.population(graph)),
    )
    if turn == 1 and not task.spec.continues:
        stitching.blend(model, objective)
    schedule = schedules.early_stitch() if turn < settings.stitches else schedules.last_stitch()
    training.train(
        model, objective, schedule, derive(settings.seed, "stitch", turn, task.index), task.threads
    )
    return model
