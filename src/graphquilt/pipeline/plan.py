"""The whole run, step by step. `graphquilt.dataflow` explains how to read it, and how to add a step.

The plan depends on the `RunSpec` alone, so resuming a run is just running it again.
Importing this module compiles every kernel, or loads it from the cache.
"""

from graphquilt.dataflow import build, every, joined, own, total
from graphquilt.dataflow.tasks import RunSpec, Step
from graphquilt.pipeline.cut import ROUNDS, announce, assign, first_vote, price, vote
from graphquilt.pipeline.frame import distribute_frame, link, make_frame
from graphquilt.pipeline.index import census, collect, number, route
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.neighbours import address, find_neighbours
from graphquilt.pipeline.pack import pack
from graphquilt.pipeline.parse import list_labels, parse
from graphquilt.pipeline.publish import publish, write_manifest
from graphquilt.pipeline.questions import choose_questions
from graphquilt.pipeline.scoring import rank_targets, score
from graphquilt.pipeline.stitch import last_stitch, stitch
from graphquilt.pipeline.train import stitch_rounds, train

__all__ = ["CODE_VERSION", "layout", "plan"]

CODE_VERSION = "21"
"""Raise this whenever the bytes of any task change, since a run cannot be resumed across versions."""


def plan(spec: RunSpec) -> list[Step]:
    # Index: give every node a number, and bring its edges to its shard.
    parsed = parse()
    listed = list_labels(every(parsed.labels))
    numbered = number(parsed.keys, listed.labels, listed.codes)
    labels, sizes, history = listed.labels, every(numbered.size), numbered.history
    counts = census(labels, total(numbered.by_type))
    routed = route(parsed.edges, parsed.sample, numbered.replies, parsed.labels, labels)
    chosen = choose_questions(joined(routed.sampled), labels)
    collected = collect(routed.arcs, numbered.nodes, sizes)

    # Frame: embed the landmarks. Their vectors are the space into which every partition is rotated.
    linked = link(collected.cooccurrences, numbered.nodes, history, numbered.size)
    framed = make_frame(joined(linked.landmarks), sizes)
    frame = distribute_frame(framed.vectors, framed.seeds, numbered.nodes)

    # Cut: give every node to one partition.
    graph = collected.nodes, collected.adjacency
    first = first_vote(*graph, frame.seeds, sizes)
    bids, prices = first.bids, price(joined(first.sample), None)
    for turn in range(2, ROUNDS + 1):
        labelled = announce(bids, prices, numbered.nodes, collected.wanted)
        pinned = first.pinned if turn == ROUNDS else None
        voted = vote(turn, collected.adjacency, labelled.own, labelled.answers, pinned)
        bids, prices = voted.bids, price(joined(voted.sample), prices)
    assigned = assign(*graph, bids, prices, history)

    # Pack, train and align: each partition is trained alone, rotated onto the frame, and checked.
    packed = pack(assigned.members, frame.vectors, frame.nodes, linked.links, sizes)
    addresses = address(assigned.owners, packed.first_rows)
    neighbours = find_neighbours(packed.graph, addresses)
    partition = packed.graph, packed.sample
    last_night = (neighbours, packed.last_night_coarse) if spec.continues else (None, None)
    trained = train(*partition, packed.anchors, packed.size, packed.last_night, *last_night)

    # Stitch: go on training, now against the neighbours in other partitions too.
    vectors, coarse, finished, rounds = trained.vectors, trained.coarse, trained.finished, stitch_rounds(spec)
    for turn in range(1, rounds):
        stitched = stitch(turn, *partition, neighbours, own(vectors), coarse)
        vectors, coarse = stitched.vectors, stitched.coarse
    if rounds:
        last = last_stitch(rounds, *partition, neighbours, own(vectors), coarse)
        vectors, finished = last.vectors, last.finished

    # Publish: write each node's vector and degrees under its key, score them, and name it all in a manifest.
    nodes = numbered.keys, numbered.degrees, own(addresses)
    published = publish(*nodes, finished, labels, history, chosen.wanted)
    shards = every(published.keys), every(published.vectors), every(published.degrees)
    asked = chosen.questions, joined(published.ends)
    ranked = rank_targets(*asked, chosen.held_out_degrees, routed.known, published.listing, *shards[1:])
    holdout = score(*asked, joined(ranked), chosen.size, labels), chosen.unseen
    statistics = [total(packed.size)]  # Each of these is recorded in the manifest, under its type's name.
    contents = *shards, total(published.summary), vectors, trained.preview, labels, counts
    manifest = write_manifest(*contents, *holdout, *statistics)
    return build(manifest, {"split": spec.snapshot.splits, **layout(spec).tasks})
