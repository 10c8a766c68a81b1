"""A continued night notices which nodes are new or changed, and follows them."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.method import signatures, training, tuning
from graphquilt.pipeline.index.reserve import Reserve
from graphquilt.pipeline.index.summaries import ArcsByTail, summarize
from graphquilt.pipeline.layout import layout
from graphquilt.settings import RunSettings
from support.damages import DAMAGES, first_error
from support.inprocess import prepare, run
from support.recommending import biases
from support.shapes import SHAPES, communities, edge_table, node_table, write_graph
from tests.pipeline.embedding import by_id, cosines, keys_of, nearest

NODES = 3000
SOURCES, TARGETS = communities(NODES, degree=10)


class Nights:
    def __init__(self, folder, nodes_per_landmark):
        self.folder, self.nodes_per_landmark, self.count = folder, nodes_per_landmark, 0

    def embed(self, edges, last=None, more=(), **settings):
        self.count += 1
        graph = write_graph(self.folder / f"graph-{self.count}", edges, *more)
        settings = {"partitions": 3, "nodes_per_landmark": self.nodes_per_landmark} | settings
        return run(*prepare(graph, self.folder / "blobs", last and last.manifest, **settings))


@pytest.fixture(scope="module")
def nights(tmp_path_factory, nodes_per_landmark):
    return Nights(tmp_path_factory.mktemp("changes"), nodes_per_landmark)


@pytest.fixture(scope="module")
def first(nights):
    return nights.embed(edge_table(SOURCES, TARGETS))


def moved(before, after):
    """For each id, whether its vector is no longer the same to the last bit."""
    return (by_id(before)[0][:NODES] != by_id(after)[0][:NODES]).any(axis=1)


def test_by_default_every_node_is_trained(first):
    spec = RunSpec(snapshot=first.spec.snapshot, settings=first.spec.settings, previous=first.manifest)
    train, trained = training.train, []

    def watching(model, objective, phase, *rest):
        train(model, objective, phase, *rest)
        if phase == tuning.QUIET:  # The last of the night.
            trained.extend(objective.handles[np.flatnonzero(model.trained)])

    with mock.patch.object(training, "train", watching):
        tonight = run(spec, first.blobs)
    assert len(set(trained)) == len(trained) == NODES
    # A quiet node's step may be too small for eight bits, but then it is lost on that night alone.
    has_moved = moved(first, tonight)
    assert has_moved.mean() > 0.99
    for _ in range(3):
        tonight = run(spec.model_copy(update={"previous": tonight.manifest}), first.blobs)
        has_moved |= moved(first, tonight)
    assert has_moved.all()


def test_a_hub_that_replaces_its_edges_is_noticed():
    """The least of a million hashes of 15 bits was nearly always zero."""
    fans = 1_000_000
    zeros = np.zeros(fans, np.int32)
    arcs = ArcsByTail(
        np.array([0, fans]),
        np.arange(1, fans + 1, dtype=np.int32),
        zeros + 1,
        zeros,
        np.empty(0, np.int64),
        zeros[:0],
    )
    signed = [
        summarize(
            arcs,
            np.append(0, np.arange(fans) + first),
            ["edge"],
            Reserve(sampled=0, unseen=0),
            -1,
        )[0].signatures.view(np.uint8)
        for first in range(0, 10 * fans, fans)
    ]
    assert signatures.agreeing_lanes(np.vstack(signed[1:]), np.vstack(signed[:-1])).max() <= 1


@pytest.mark.parametrize("later_edges", [0, 1])
def test_a_node_that_loses_its_edges_keeps_no_trace_of_them(nights, first, later_edges):
    """A quarter of them are landmarks, whose vectors are in the frame too. Some have a new edge at once."""
    erased = np.arange(0, NODES // 2, 25)
    kept = ~np.isin(SOURCES, erased) & ~np.isin(TARGETS, erased)
    again = erased.repeat(later_edges)
    edges = edge_table(np.append(SOURCES[kept], again), np.append(TARGETS[kept], again + NODES // 2))
    tonight = nights.embed(edges, first, [node_table(erased)])
    before, after = by_id(first)[0][erased], by_id(tonight)[0][erased]
    assert abs((before * after).sum(axis=1).mean()) < 0.05
    if not later_edges:
        published = tonight.published()
        assert not biases(tonight.blobs, published)[np.isin(published.keys.words, erased)].any()


def test_the_order_of_the_input_is_not_a_change(nights, first):
    order = np.random.default_rng(0).permutation(len(SOURCES))
    in_order = nights.embed(edge_table(SOURCES, TARGETS), first)
    shuffled = nights.embed(edge_table(SOURCES[order], TARGETS[order]), first)
    assert shuffled.summary["digest"] == in_order.summary["digest"]


def test_nodes_that_swap_their_edges_swap_their_places_at_once(nights, first):
    """Their degrees may stay as they were, so only their signatures can tell."""
    ones, others, names = np.arange(0, 1000, 100), np.arange(2000, 3000, 100), np.arange(NODES)
    names[ones], names[others] = others, ones
    tonight = nights.embed(edge_table(names[SOURCES], names[TARGETS]), first)
    before, after = by_id(first)[0], by_id(tonight)[0]
    assert tonight.spec.continues
    assert ((after[ones] * before[others]).sum(axis=1) > 0.8).all()


def test_partitions_report_all_the_nodes_that_they_own(nights, first):
    tonight = nights.embed(edge_table(SOURCES, TARGETS), first)
    assert tonight.facts("train", "nodes") == np.bincount(tonight.published().partitions).tolist()


def test_nodes_without_edges_do_not_make_another_graph_pass_for_last_nights(nights):
    listed, names = [node_table(np.arange(3 * NODES))], np.random.default_rng(0).permutation(NODES)
    last = nights.embed(edge_table(SOURCES, TARGETS), more=listed)
    assert nights.embed(edge_table(SOURCES, TARGETS), last, listed).spec.continues
    assert not nights.embed(edge_table(names[SOURCES], names[TARGETS]), last, listed).spec.continues


def finds_its_communities(done, new_nodes):
    asking = NODES + np.arange(new_nodes)
    return np.mean(nearest(by_id(done)[0], asking) // 100 == asking // 100) > 0.95


def test_a_whole_new_region_gets_its_structure(nights, first):
    tonight = nights.embed(with_edges(NODES + communities(200, degree=10)), first)
    assert tonight.spec.continues
    assert finds_its_communities(tonight, 200)


def test_string_ids_keep_their_vectors_though_a_new_type_changes_the_codes_and_the_shards(nights):
    edges = edge_table([f"id{source}" for source in SOURCES], TARGETS, src_type="shopper")
    newcomers = edge_table(np.arange(50), np.arange(50), src_type="brand", relation="a")
    last = nights.embed(edges, task_memory_gib=0.004)
    tonight = nights.embed(edges, last, [newcomers], task_memory_gib=0.001)
    before, after = (
        dict(zip(keys_of(p), p.vectors, strict=True)) for p in (last.published(), tonight.published())
    )
    assert tonight.spec.continues
    assert layout(tonight.spec).shards > layout(last.spec).shards > 1
    assert np.mean([vector @ after[key] > 0.95 for key, vector in before.items()]) > 0.8


def test_three_nodes_can_be_continued_with_most_shards_and_partitions_empty(nights):
    last = None
    for _ in range(3):
        last = nights.embed(edge_table([0, 1], [1, 2]), last, partitions=5, task_memory_gib=1e-6)
        assert (last.spec.continuation, len(last.published().keys)) == ("full", 3)


def test_a_partition_of_a_few_hundred_nodes_still_holds_out_anchors_for_the_gate(nights):
    edges = edge_table(*communities(1000))
    tonight = nights.embed(edges, nights.embed(edges, partitions=4), partitions=4)
    assert min(tonight.facts("train", "held_out_anchors")) >= 8
    with DAMAGES["scrambled anchors"]():
        errors = [first_error(tonight, partition) for partition in range(4)]
    assert min(errors) > RunSettings().max_alignment_error


@pytest.mark.parametrize("shape", SHAPES)
def test_no_awkward_shape_is_refused_on_a_continued_night(tmp_path, shape, nodes_per_landmark):
    nights, edges = Nights(tmp_path, nodes_per_landmark), edge_table(*SHAPES[shape](2000))
    tonight = nights.embed(edges, nights.embed(edges))
    assert tonight.refusal is None


def with_edges(*pairs):
    return edge_table(*np.hstack([np.stack([SOURCES, TARGETS]), *map(np.stack, pairs)]))


def test_a_node_that_loses_one_relation_shows_no_more_of_it_than_a_twin_that_never_had_it(nights):
    erased = np.arange(0, NODES, 15)
    things = np.random.default_rng(0).integers(NODES, size=len(erased))
    last = nights.embed(with_edges(), more=[edge_table(erased, things, relation="bought")])
    tails, heads = np.append(SOURCES, TARGETS), np.append(TARGETS, SOURCES)
    copied = np.isin(tails, erased)
    tonight = nights.embed(with_edges((NODES + tails[copied] // 15, heads[copied])), last)
    before, after = (cosines(by_id(night)[0], erased, things).mean() for night in (last, tonight))
    assert tonight.spec.continues
    assert after < cosines(by_id(tonight)[0], NODES + erased // 15, things).mean() + 0.05 < before - 0.2


NEWCOMERS = np.arange(NODES, NODES + 200)
LAUNCHED = np.arange(NODES + 200, NODES + 210)
REGULARS = (np.arange(800) // 80 * 300 + np.arange(800) % 80, LAUNCHED.repeat(80))
ARRIVALS = {
    "followers of new products": [(NEWCOMERS, LAUNCHED.repeat(20)), REGULARS],
    "followers of followers": [(NEWCOMERS, np.append(LAUNCHED, NEWCOMERS[:-10])), REGULARS],
    "a hub that is tied to nothing old": [(NEWCOMERS.repeat(7), LAUNCHED[:1].repeat(1400))],
}


@pytest.fixture(scope="module")
def large(nights):
    """So many more edges make the new ones a small share."""
    more = edge_table(*communities(8000, degree=20) + 10_000)
    return more, nights.embed(with_edges(), more=[more, node_table(np.arange(NODES))], partitions=8)


@pytest.mark.parametrize("arrival", ARRIVALS)
@pytest.mark.parametrize("were_listed", [False, True])
def test_a_node_whose_neighbours_are_all_new_is_placed_among_them(nights, large, arrival, were_listed):
    more, last = large
    listed = node_table(np.arange(LAUNCHED[-1] + 1))
    if were_listed:  # They have vectors, which mean nothing.
        last = nights.embed(with_edges(), last, [more, listed], partitions=8)
    tonight = nights.embed(with_edges(*ARRIVALS[arrival]), last, [more, listed], partitions=8)
    assert tonight.spec.continues
    assert cosines(by_id(tonight)[0], *ARRIVALS[arrival][0]).min() > 0.6


def test_a_new_neighbour_in_another_partition_counts_beside_an_old_one(nights, large):
    more, last = large
    to_new = NEWCOMERS, LAUNCHED.repeat(20)
    to_old = NEWCOMERS, 10_000 + 40 * np.arange(200)
    listed = node_table(np.arange(LAUNCHED[-1] + 1))
    tonight = nights.embed(with_edges(to_new, to_old, REGULARS), last, [more, listed], partitions=8)
    assert tonight.spec.continues
    assert np.median(cosines(by_id(tonight)[0], *to_new)) > 0.4


def test_a_new_market_of_nodes_that_were_only_listed_gets_its_structure(nights):
    listed = [node_table(np.arange(NODES + 500))]
    last = nights.embed(edge_table(SOURCES, TARGETS), more=listed)
    tonight = nights.embed(with_edges(NODES + communities(500)), last, more=listed)
    assert tonight.spec.continues
    assert finds_its_communities(tonight, 500)


@pytest.mark.parametrize("region", [SHAPES["tree"](280), SHAPES["grid"](140)], ids=["tree", "grid"])
def test_a_new_region_with_a_small_share_of_the_edges_is_not_flattened(nights, first, region):
    vectors = by_id(nights.embed(with_edges(NODES + region), first))[0][NODES:]
    strangers = np.random.default_rng(0).permutation(region[1])
    assert cosines(vectors, *region).mean() > cosines(vectors, region[0], strangers).mean() + 0.3


def test_a_graph_whose_only_landmark_is_new_is_not_refused(nights):
    chain = SHAPES["chain"](600)
    last = nights.embed(edge_table(*chain), partitions=4, nodes_per_landmark=1000)
    star = np.hstack([600 + SHAPES["star"](13), [[5, 250, 400], [600] * 3]])
    tonight = nights.embed(edge_table(*np.hstack([chain, star])), last, partitions=4, nodes_per_landmark=1000)
    assert (tonight.spec.continuation, tonight.refusal) == ("full", None)


def test_after_a_night_without_checksums_every_node_is_trained_in_the_same_space(nights, first):
    """That is the format of version 0.3, which cannot tell whose edges are exactly as they were."""
    blobs, manifest = first.blobs, first.published().manifest
    shards = []
    for shard in manifest.shards:
        [section] = blobs.read_sections([(shard.signatures, 0)])
        shards.append(shard.model_copy(update={"signatures": blobs.put_sections("old", [bytes(section)])}))
    old = manifest.model_copy(update={"shards": tuple(shards)}).write(blobs, "old")
    tonight = run(first.spec.model_copy(update={"previous": old}), blobs)
    assert tonight.spec.continuation == "full"
    assert tonight.summary["drift"] < 0.1
    assert nights.embed(edge_table(SOURCES, TARGETS), tonight).spec.continues


@pytest.mark.parametrize("hubs", [1, 3])
def test_a_hub_that_gains_a_crowd_of_guests_overnight_is_not_refused(nights, hubs):
    """Some partitions then have nothing but guests."""
    random, guests = np.random.default_rng(632), np.arange(25_000)
    shoppers = random.integers(1333, size=20_000)
    aisles = np.where(random.random(20_000) < 0.9, shoppers % 5, random.integers(5, size=20_000))
    kinds = {"src_type": "shopper", "dst_type": "product"}
    market = edge_table(shoppers, (random.random(20_000) ** 2 * 53).astype(int) * 5 + aisles, **kinds)
    crowd = edge_table(10**6 + guests, 3 + guests % hubs, **kinds)
    tonight = nights.embed(market, nights.embed(market, partitions=32), [crowd], partitions=32)
    assert tonight.refusal is None
    assert max(map(len, tonight.facts("train", "errors"))) == 1
