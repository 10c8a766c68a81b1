"""The train and align stages: train one partition alone, until it passes the gate or the run is refused.

A partition sees only its own subgraph. If the run continues another, its unchanged nodes start where last
night left them. An incremental run has a step of its own in place of this one: see `refresh`.
"""

from functools import partial

import numpy as np

from graphquilt.dataflow import Kept, Lookup, Outputs, Refused, Task, Unfinished, step
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import multiply
from graphquilt.method import starts, tuning
from graphquilt.method.model import in_blocks
from graphquilt.method.schedules import Schedule
from graphquilt.method.starts import Trainee
from graphquilt.method.subgraph import Anchors, Subgraph
from graphquilt.pipeline.common import CoarseVectors, Embedding, Graph, Vectors
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.pack.subgraphs import NodeSample, PackedAnchors, PartitionSize
from graphquilt.pipeline.train.attempts import Attempt, Passed, train_until_passed
from graphquilt.pipeline.train.proposals import agreed_temperature
from graphquilt.settings import DIMENSION


class Trained(Outputs):
    vectors: Kept[Lookup[CoarseVectors]]
    """The saved partition. Four bits a number are enough, since the stitch moves every vector again."""
    finished: Lookup[Embedding]
    """It is empty unless there is no stitch."""
    facts: PartitionFacts


@step("train", per="partition", threaded=True)
def train(
    task: Task,
    graph: Graph,
    sample: NodeSample,
    anchors: PackedAnchors,
    size: PartitionSize,
    last_night: Vectors,
) -> Trained | Unfinished | Refused:
    """Train the partition, rotate it onto the frame, and save it if it passes the gate."""
    whole = _unpack(task, graph, sample, anchors, size)

    def start(subgraph: Subgraph, seed: int, attempt: Attempt) -> Trainee:
        if _starts_at_random(task.spec) and not attempt.recut:
            return starts.at_random(subgraph, seed)
        return starts.from_frame(subgraph, last_night.codes, seed, anchors_fixed=attempt.recut)

    facts = _first_facts(task, whole, size)
    outcome = train_until_passed(task, whole, size.arcs, facts, start, partial(_schedule, task.spec))
    return _save(task, outcome) if isinstance(outcome, Passed) else outcome


def _unpack(
    task: Task, graph: Graph, sample: NodeSample, packed: PackedAnchors, size: PartitionSize
) -> Subgraph:
    """The partition without the neighbours that are not in its halo."""
    anchors = Anchors(
        rows=packed.rows,
        frame=quantization.decode(packed.frame),
        held_out=packed.held_out,
        is_global=packed.is_global,
        linked_rows=packed.linked_rows,
        links=packed.links,
    )
    whole = Subgraph(
        handles=graph.handles,
        arcs=graph.arcs,
        owned=np.arange(len(graph.lengths), dtype=np.int32),
        size=size.subgraph_rows,
        anchors=anchors,
        population=sample.population(graph),
        temperature=agreed_temperature(task),
    )
    return whole.alone()


def _starts_at_random(spec: RunSpec) -> bool:
    return spec.settings.start == "random" and not spec.continues


def _schedule(spec: RunSpec, effort: float) -> Schedule:
    return tuning.ALONE.schedule(effort * (tuning.EFFORT_FROM_RANDOM if _starts_at_random(spec) else 1))


def _first_facts(task: Task, whole: Subgraph, size: PartitionSize) -> PartitionFacts:
    return PartitionFacts(
        nodes=len(whole.owned),
        edges=size.arcs // 2,
        halo=size.halo,
        anchors=len(whole.anchors.rows),
        held_out_anchors=int(whole.anchors.held_out.sum()),
        work=size.arcs * len(_schedule(task.spec, task.spec.settings.effort).steps),
        errors=(),
    )


def _save(task: Task, passed: Passed) -> Trained:
    """Rotate the partition's own nodes onto the frame, and write them."""
    coarse = np.empty((passed.facts.nodes, DIMENSION // 2), np.uint8)
    for subgraph, model, rotation in passed.aligned:
        for rows in in_blocks(subgraph.owned):
            coarse[rows] = quantization.coarsen(multiply(model.vectors(rows), rotation))
    nothing = Embedding(np.empty((0, quantization.WIDTH_8), np.uint8), np.empty(0, np.float32))
    return Trained(
        vectors=Lookup.write(task, CoarseVectors(coarse)),
        finished=Lookup.write(task, nothing if task.spec.settings.stitches else passed.finished()),
        facts=passed.facts,
    )
