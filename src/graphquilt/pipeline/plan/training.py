"""The steps that train the partitions: each alone, and then in the rounds of the stitch."""

from functools import cache
from typing import NamedTuple

from graphquilt.dataflow import Lookup, Shuffle, total
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method import tuning
from graphquilt.pipeline.common import CoarseVectors, Embedding, Vectors
from graphquilt.pipeline.cut.assignment import Rewired
from graphquilt.pipeline.facts import PartitionFacts
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.pack.neighbours import Found, Neighbours
from graphquilt.pipeline.pack.subgraphs import Packed
from graphquilt.pipeline.plan.graph import Partitioned
from graphquilt.pipeline.train.alone import train
from graphquilt.pipeline.train.halo import ask_owners, gather_halo, hand_out
from graphquilt.pipeline.train.proposals import Proposals
from graphquilt.pipeline.train.stitch import last_stitch, stitch


class Embedded(NamedTuple):
    finished: Lookup[Embedding]
    facts: PartitionFacts
    proposals: Proposals


def embed(spec: RunSpec, graph: Partitioned) -> Embedded:
    packed, night = graph.packed, graph.listed.night
    start = graph.last_night.start if graph.last_night else None

    # Train and align: each partition is trained alone, rotated onto the frame, and checked.
    trained = train(
        graph=packed.graph,
        sample=packed.sample,
        anchors=packed.anchors,
        size=packed.size,
        last_night=start,
        night=night,
    )

    # Stitch: go on training, now against the neighbours in other partitions too.
    start, rewired = (start, graph.noted.rewired) if spec.continues else (None, None)
    finished, proposals = _stitch(spec, packed, graph.neighbours, trained.vectors, night, start, rewired)

    return Embedded(finished, trained.facts, proposals)


def _stitch(
    spec: RunSpec,
    packed: Packed,
    neighbours: Found,
    vectors: Lookup[CoarseVectors],
    night: Night,
    last_night: Vectors | None,
    flags: Shuffle[Rewired] | None,
) -> tuple[Lookup[Embedding], Proposals]:
    """The rounds of the stitch. On a continued night, the middle ones gather only the changed neighbours."""
    ask_once = cache(ask_owners)

    def handed(some: Neighbours | None) -> Shuffle[CoarseVectors] | None:
        return hand_out(vectors=vectors, asked=ask_once(some)) if some and spec.settings.low_memory else None

    halo = None
    wanted: Neighbours | None = neighbours.every
    if spec.continues:
        halo = gather_halo(neighbours=neighbours.every, vectors=vectors, handed=handed(neighbours.every))
    outside = neighbours.news if spec.continues else None
    proposals = None
    for turn in range(1, tuning.STITCHES):
        if spec.continues:
            wanted = neighbours.changed if turn > 1 else None
        stitched = stitch(
            turn=turn,
            graph=packed.graph,
            sample=packed.sample,
            vectors=vectors,
            halo=halo,
            neighbours=wanted,
            handed=handed(wanted),
            proposals=proposals,
            night=night,
            flags=flags,
            outside=outside,
        )
        vectors = stitched.vectors
        proposals = total(stitched.proposals)
    # The others have moved too by now. With old rows in this round, a real log lost 2.6% of its recall.
    finished = last_stitch(
        graph=packed.graph,
        sample=packed.sample,
        vectors=vectors,
        halo=None,
        neighbours=neighbours.every,
        handed=handed(neighbours.every),
        proposals=proposals,
        night=night,
        last_night=last_night,
        flags=flags,
        outside=outside,
    )
    assert proposals
    return finished, proposals
