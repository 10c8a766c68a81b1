"""The steps that train the partitions: each alone, and then in the rounds of the stitch."""

from typing import NamedTuple

from graphquilt.dataflow import Lookup, Shuffle, every, total
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method import tuning
from graphquilt.pipeline.common import CoarseVectors, Embedding
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.plan.graph import Partitioned
from graphquilt.pipeline.publish.members import LastNight
from graphquilt.pipeline.train import continued
from graphquilt.pipeline.train.alone import Trained, train
from graphquilt.pipeline.train.halo import hand_out, take_in
from graphquilt.pipeline.train.leanings import LatestEdges, OwnLeanings
from graphquilt.pipeline.train.proposals import Proposals
from graphquilt.pipeline.train.stitch import Finished, last_stitch, stitch
from graphquilt.storage.blobs import BlobRef


class Embedded(NamedTuple):
    finished: Lookup[Embedding]
    memory: BlobRef
    leanings: OwnLeanings | None
    facts: PartitionFacts
    proposals: Proposals


def embed(spec: RunSpec, graph: Partitioned, latest: Shuffle[LatestEdges] | None) -> Embedded:
    packed, night = graph.packed, graph.listed.night
    memory = graph.last_night.memory if graph.last_night else None

    # Train and align: each partition is trained alone, rotated onto the frame, and checked.
    trained = train(
        graph=packed.graph,
        sample=packed.sample,
        anchors=packed.anchors,
        size=packed.size,
        memory=memory,
        flags=packed.whereabouts,
        night=night,
    )

    # Stitch: go on training, now against the neighbours in other partitions too.
    if spec.continues and graph.last_night:
        finished, proposals = _stitch_changes(spec, graph, trained, graph.last_night, latest)
    else:
        finished, proposals = _stitch_all(spec, graph, trained.vectors, latest)
    return Embedded(
        finished.embedding, finished.memory, finished.leanings if latest else None, trained.facts, proposals
    )


def _stitch_all(
    spec: RunSpec, graph: Partitioned, vectors: Lookup[CoarseVectors], latest: Shuffle[LatestEdges] | None
) -> tuple[Finished, Proposals]:
    """Each round trains every node, and gathers every neighbour."""
    packed, night, neighbours = graph.packed, graph.listed.night, graph.neighbours.every
    asked = graph.neighbours.asked

    def handed() -> Shuffle[CoarseVectors] | None:
        return hand_out(vectors=vectors, asked=asked) if spec.settings.low_memory else None

    proposals = None
    for turn in range(1, tuning.STITCHES):
        stitched = stitch(turn, packed.graph, packed.sample, vectors, neighbours, handed(), proposals, night)
        vectors, proposals = stitched.vectors, total(stitched.proposals)
    assert proposals
    return last_stitch(
        packed.graph, packed.sample, vectors, neighbours, handed(), proposals, night, latest
    ), proposals


def _stitch_changes(
    spec: RunSpec,
    graph: Partitioned,
    trained: Trained,
    last_night: LastNight,
    latest: Shuffle[LatestEdges] | None,
) -> tuple[Finished, Proposals]:
    """Each row of the halo is gathered once. After that, only the rows that have moved are sent."""
    packed, night, neighbours = graph.packed, graph.listed.night, graph.neighbours.every
    asked, saved = graph.neighbours.asked, trained.vectors
    handed = take_in(hand_out(vectors=saved, asked=asked)) if spec.settings.low_memory else None
    flags, news = packed.whereabouts, graph.neighbours.news
    given = packed.graph, packed.sample, last_night.memory, saved, handed, neighbours, night, flags, news
    last, facts = (graph.neighbours.last, every(trained.facts)) if spec.keeps_halo else (None, ())
    done = continued.stitch(1, *given, None, None, None, None, None, asked, last, facts)
    whole = done.whole if spec.keeps_halo else None
    for turn in range(2, tuning.CONTINUED_STITCHES):
        so_far = done.progress, done.halo, done.moved, total(done.proposals)
        done = continued.stitch(turn, *given, *so_far, whole, asked, None, ())
    proposals = total(done.proposals)
    own_latest = graph.aside.own_latest if spec.keeps_cut else None
    return continued.last_stitch(
        *given, done.progress, done.halo, done.moved, proposals, whole, latest, own_latest
    ), proposals
