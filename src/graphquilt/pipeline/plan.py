"""The whole run, step by step. `graphquilt.dataflow` explains how to read it, and how to add a step.

The plan depends on the `RunSpec` alone, so resuming a run is just running it again.
Importing this module compiles every kernel, or loads it from the cache.
"""

from functools import partial
from typing import NamedTuple

from graphquilt.dataflow import build, every, joined, own, total
from graphquilt.dataflow.tasks import RunSpec, Step
from graphquilt.pipeline import refresh
from graphquilt.pipeline.cut import assign, first_vote, last_vote, price, second_vote
from graphquilt.pipeline.frame import link
from graphquilt.pipeline.frame_plan import embed_landmarks
from graphquilt.pipeline.index import Numbered, census, collect, number
from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.neighbours import address, find_neighbours
from graphquilt.pipeline.pack import pack
from graphquilt.pipeline.parse import Labels, list_labels, parse
from graphquilt.pipeline.publish import Published, list_contents, publish, write_manifest
from graphquilt.pipeline.questions import Chosen, choose_questions
from graphquilt.pipeline.route import Routed, route
from graphquilt.pipeline.scoring import rank_targets, score
from graphquilt.pipeline.stale_cut import assign_stale, bid_for_stale, carry_over, review_new_nodes
from graphquilt.pipeline.stitch import last_stitch, stitch
from graphquilt.pipeline.train import Trained, train
from graphquilt.settings import Frozen

__all__ = ["CODE_VERSION", "layout", "plan"]

CODE_VERSION = "21"
"""Raise this whenever the bytes of any task change, since a run cannot be resumed across versions."""


def plan(spec: RunSpec) -> list[Step]:
    # Index: give every node a number, and bring its edges to its shard.
    parsed = parse()
    listed = list_labels(every(parsed.labels))
    numbered = number(parsed.keys, listed.labels, listed.codes)
    labels = listed.labels
    counts = census(labels, total(numbered.counts))
    routed = route(parsed.edges, parsed.sample, numbered.replies, parsed.labels, labels)
    chosen = choose_questions(joined(routed.sampled), labels)

    # Embed, and publish: write each node's vector and degrees under its key.
    embed = _train_stale_nodes if spec.is_brief else partial(_train_every_node, spec)
    published, trained, statistics = embed(numbered, routed, labels, chosen)

    # Score the vectors, and name everything in a manifest.
    keys, vectors, degrees = every(published.keys), every(published.vectors), every(published.degrees)
    contents = list_contents(keys, vectors, degrees, every(published.signatures), labels, counts)
    asked = chosen.questions, joined(published.ends)
    known = chosen.held_out_degrees, routed.known
    ranked = rank_targets(*asked, *known, published.listing, vectors, degrees, counts)
    holdout = score(*asked, joined(ranked), chosen.size, labels), chosen.unseen
    summary = total(published.summary), total(trained.facts), trained.preview, counts
    manifest = write_manifest(contents, *summary, *holdout, *statistics)
    return build(manifest, {"split": spec.snapshot.splits, **layout(spec).tasks})


class _Embedded(NamedTuple):
    published: Published
    trained: Trained | refresh.Refreshed
    statistics: list[Frozen]
    """Each of these is recorded in the manifest, under its type's name."""


def _train_every_node(
    spec: RunSpec, numbered: Numbered, routed: Routed, labels: Labels, chosen: Chosen
) -> _Embedded:
    """A fresh run, or one that continues a graph that has changed much."""
    sizes, history = every(numbered.size), numbered.history
    collected = collect(routed.arcs, numbered.nodes, sizes)

    # Frame: embed the landmarks. Their vectors are the space into which every partition is rotated.
    linked = link(collected.cooccurrences, numbered.nodes, history, numbered.size)
    frame = embed_landmarks(spec, linked)

    # Cut: give every node to one partition.
    graph = collected.nodes, collected.adjacency
    first = first_vote(*graph, collected.wanted, frame.seeds, sizes)
    second = second_vote(collected.adjacency, collected.wanted, first.standing, first.answers)
    last = last_vote(collected.adjacency, second.standing, second.answers)
    prices = price(joined(last.sample), joined(last.suggested))
    assigned = assign(*graph, last.bids, prices, history)

    # Pack, train and align: each partition is trained alone, rotated onto the frame, and checked.
    packed = pack(assigned.members, frame.vectors, linked.nodes, linked.links, sizes)
    addresses = address(assigned.owners, packed.enquiries)
    neighbours = find_neighbours(packed.enquired, addresses.answers)
    partition = packed.graph, packed.sample
    last_night = (neighbours, packed.last_night_coarse) if spec.continues else (None, None)
    trained = train(*partition, packed.anchors, packed.size, packed.last_night, *last_night)

    # Stitch: go on training, now against the neighbours in other partitions too.
    vectors, rough, rounds = trained.vectors, trained.rough, spec.settings.stitches
    for turn in range(1, rounds):
        stitched = stitch(turn, *partition, neighbours, own(vectors), rough)
        vectors, rough = stitched.vectors, stitched.rough
    finished = last_stitch(*partition, neighbours, vectors) if rounds else trained.finished

    nodes = numbered.keys, numbered.degrees, numbered.signed, history
    published = publish(*nodes, labels, chosen.wanted, own(addresses.own), finished)
    return _Embedded(published, trained, [total(packed.size)])


def _train_stale_nodes(numbered: Numbered, routed: Routed, labels: Labels, chosen: Chosen) -> _Embedded:
    """The usual night. Last night's vectors are the frame, and only the stale nodes' arcs were routed."""
    degrees, history = numbered.degrees, numbered.history
    last_night = carry_over(numbered.nodes, history, numbered.size)
    voted = bid_for_stale(routed.arcs, numbered.nodes, degrees, history, last_night.owners)
    prices = price(joined(voted.sample), None)
    size = review_new_nodes(total(voted.size))
    assigned = assign_stale(voted.nodes, voted.adjacency, voted.offers, voted.draws, prices, degrees, history)
    frame = last_night.vectors, last_night.offered, every(numbered.size)
    trained = refresh.train(assigned.members, assigned.loads, *frame)

    nodes = numbered.keys, degrees, numbered.signed, history
    published = refresh.publish(*nodes, labels, chosen.wanted, assigned.owners, trained.vectors)
    return _Embedded(published, trained, [total(numbered.counts), size])
