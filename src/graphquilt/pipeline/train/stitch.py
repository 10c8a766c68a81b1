"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and trains while those stand still.
"""

import numpy as np

from graphquilt.dataflow import Lookup, Outputs, Shuffle, Task, step
from graphquilt.kernels import fixed_point
from graphquilt.kernels.randomness import derive
from graphquilt.method import stitching, temperature, training, tuning
from graphquilt.method.bias import base_bias
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Neighbours
from graphquilt.pipeline.pack.subgraphs import NodeSample
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature


class Stitched(Outputs):
    vectors: Lookup[CoarseVectors]
    proposals: Proposals


@step("stitch", per="partition", threaded=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    vectors: Lookup[CoarseVectors],
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals | None,
    night: Night,
) -> Stitched:
    """Do an early round, and hand the vectors on to the next."""
    model = _gather_model(task, graph, neighbours, vectors, handed)
    objective = _objective(night, graph, sample, proposals)
    _train(task, turn, model, objective)
    own = model.table[: graph.arcs.nodes]
    return Stitched(
        vectors=Lookup.write(task, CoarseVectors(fixed_point.as_coarse(own))),
        proposals=Proposals.of(temperature.proposed(model, objective)),
    )


@step("stitch", per="partition", threaded=True)
def last_stitch(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    vectors: Lookup[CoarseVectors],
    handed: Shuffle[CoarseVectors] | None,
    proposals: Proposals | None,
    night: Night,
) -> Lookup[Embedding]:
    """Do the last round, and smooth the vectors for publishing."""
    model = _gather_model(task, graph, neighbours, vectors, handed)
    _train(task, tuning.STITCHES, model, _objective(night, graph, sample, proposals))
    codes = stitching.smoothed(model, graph.handles, graph.arcs)
    return Lookup.write(task, Embedding(codes, base_bias(model.log_z)))


def _gather_model(
    task: Task,
    graph: Graph,
    neighbours: Neighbours,
    vectors: Lookup[CoarseVectors],
    handed: Shuffle[CoarseVectors] | None,
) -> Model:
    outside = handed.rows if handed else vectors.gather_grouped(neighbours.bounds, neighbours.rows_there)
    table = fixed_point.empty_table(len(graph.handles))
    fixed_point.set_from_coarse(table, neighbours.rows_here, outside.codes)
    own = vectors.part(task.index).read()
    fixed_point.set_from_coarse(table, np.arange(graph.arcs.nodes, dtype=np.int32), own.codes)
    return Model.on(table, movable=graph.arcs.nodes)


def _objective(night: Night, graph: Graph, sample: NodeSample, proposals: Proposals | None) -> Objective:
    agreed = agreed_temperature(night, proposals)
    return Objective.of(graph.handles, graph.arcs, sample.population(graph), temperature=agreed)


def _train(task: Task, turn: int, model: Model, objective: Objective) -> None:
    moving = stitching.moving_rows(objective)
    if turn == 1:
        stitching.blend(model, objective, moving)
    phase = tuning.EARLY_STITCH if turn < tuning.STITCHES else tuning.LAST_STITCH
    seed = derive(task.spec.settings.seed, "stitch", turn, task.index)
    training.train(model, objective, phase, moving.astype(np.float32), seed, task.threads)
