"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and takes a few steps while those stand still.
"""

from graphquilt.dataflow import Outputs, Table, Task, step
from graphquilt.kernels import quantization
from graphquilt.kernels.randomness import derive
from graphquilt.method import schedules, stitching, training
from graphquilt.method.model import Model, Objective
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph, Vectors
from graphquilt.pipeline.neighbours import Neighbours, gather_table
from graphquilt.pipeline.pack import NodeSample


class Stitched(Outputs):
    vectors: Table[Vectors]
    coarse: Table[CoarseVectors]


@step("stitch", per="partition", threaded=True)
def stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    own: Table[Vectors],
    others: Table[CoarseVectors],
) -> Stitched:
    """Do one round, and hand the vectors on to the next."""
    vectors = _one_round(task, turn, graph, sample, neighbours, own, others).vectors
    coarse = CoarseVectors(quantization.coarsen(vectors))
    return Stitched(Table.write(task, Vectors(quantization.encode(vectors))), Table.write(task, coarse))


@step("stitch", per="partition", threaded=True)
def last_stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    own: Table[Vectors],
    others: Table[CoarseVectors],
) -> Table[Embedding]:
    """Do the last round, and smooth the vectors for publishing."""
    model = _one_round(task, turn, graph, sample, neighbours, own, others)
    return Table.write(task, Embedding.of(stitching.smoothed(model, graph.handles, graph.arcs), model.log_z))


def _one_round(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    own: Table[Vectors],
    others: Table[CoarseVectors],
) -> Model:
    model = Model.of(quantization.decode(own.read().codes), gather_table(graph, neighbours, others))
    objective = Objective.of(graph.handles, graph.arcs, sample.population(graph))
    if turn == 1 and not task.spec.continues:
        stitching.blend(model, objective)
    seed = derive(task.spec.settings.seed, "stitch", turn, task.index)
    training.train(model, objective, schedules.with_neighbours(), seed, task.threads)
    return model
