"""The stitch stage: train the aligned partitions further, now on the arcs between them too.

In each round a partition gathers its neighbours' vectors once, and takes a few steps while those stand still.
"""

from graphquilt.dataflow import Kept, Outputs, Table, Task, step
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


class Finished(Outputs):
    vectors: Kept[Table[Vectors]]
    """What the next night starts from. Smoothing the same vectors night after night would blur them."""
    finished: Table[Embedding]


@step("stitch", per="partition", threaded=True)
def last_stitch(
    task: Task,
    turn: int,
    graph: Graph,
    sample: NodeSample,
    neighbours: Neighbours,
    own: Table[Vectors],
    others: Table[CoarseVectors],
) -> Finished:
    """Do the last round, and smooth the vectors for publishing."""
    model = _one_round(task, turn, graph, sample, neighbours, own, others)
    finished = Embedding.of(stitching.smoothed(model, graph.handles, graph.arcs), model.log_z)
    return Finished(
        Table.write(task, Vectors(quantization.encode(model.vectors))), Table.write(task, finished)
    )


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
