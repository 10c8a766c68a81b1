"""The train and align stages: train one partition alone, until it passes the gate or the run is refused.

A partition sees only its own subgraph. If the run continues another, its unchanged nodes start where last
night left them.
"""

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Task, step
from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.columns import U8
from graphquilt.kernels.linalg import multiply
from graphquilt.method import starts, tuning
from graphquilt.method.model import in_blocks
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import CoarseVectors, Graph
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.subgraphs import NodeSample, PartitionSize
from graphquilt.pipeline.train.attempts import Aligned, Attempt, train_until_passed
from graphquilt.pipeline.train.memory import Memory
from graphquilt.settings import DIMENSION


class Trained(Outputs):
    vectors: Kept[Lookup[CoarseVectors]]
    """The saved partition. Four bits a number are enough, since the stitch moves every vector again."""
    facts: PartitionFacts


@step("train", per="partition", threaded=True, saved=True)
def train(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    anchors: Anchors,
    size: PartitionSize,
    memory: Memory | None,
    night: Night,
) -> Trained | Refused:
    """Train the partition, rotate it onto the frame, and save it if it passes the gate."""
    owned = graph.arcs.nodes
    if not task.spec.continues:  # It was given only so that no partition is saved before it has been read.
        memory = None
    last_night = memory.table if memory else fixed_point.empty_table(0)
    whole = Subgraph(
        handles=graph.handles,
        arcs=graph.arcs,
        owned=np.arange(owned, dtype=np.int32),
        size=size.subgraph_rows,
        anchors=anchors,
        population=sample.population(graph),
        temperature=night.first_temperature,
        last_night=last_night if memory else None,
    ).alone()
    if task.spec.keeps_cut:
        whole = starts.with_controls(whole, last_night)

    def start(subgraph: Subgraph, seed: int, attempt: Attempt) -> Trainee:
        return starts.from_frame(subgraph, last_night, seed, anchors_fixed=attempt.recut)

    def finish(part: Aligned) -> U8:
        coarse = np.empty((owned, DIMENSION // 2), np.uint8)
        is_new = np.ones(owned, np.bool_)
        if memory and part.subgraph.waiting is not None:
            coarse = memory.shown.copy()
            is_new = ~fixed_point.has_vector(last_night)
        for rows in in_blocks(part.subgraph.owned[is_new[part.subgraph.owned]]):
            coarse[rows] = quantization.coarsen(multiply(part.model.vectors(rows), part.rotation))
        return coarse

    phase = tuning.CHANGED_ALONE if task.spec.keeps_cut else tuning.ALONE
    outcome = train_until_passed(task, night, whole, start, finish, phase, nodes=owned, edges=size.arcs // 2)
    if isinstance(outcome, Refused):
        return outcome
    return Trained(vectors=Lookup.write(task, CoarseVectors(outcome.codes)), facts=outcome.facts)
