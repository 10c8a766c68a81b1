"""A run continues the last one when the graph is the same, and starts afresh when it only looks so."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.kernels.linalg import unit
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from support import shapes
from tests.pipeline.embedding import cosines
from tests.pipeline.from_outside import cosine_of_stayers, stayers

PARTITIONS = 4


def embed(night, folder, last=None, *, number=0, graph_seed=0, edges=300_000, **options):
    graph = folder / f"graph-{graph_seed}-{number}-{edges}"
    if not graph.exists():
        write_graph(graph, Recipe(edges=edges, night=number, seed=graph_seed), threads=1)
    options = {"partitions": PARTITIONS, "task_memory_gib": 0.04} | options
    return night(folder, graph, after=last, **options), pq.read_table(graph / "truth/labels.parquet")


def communities_of(done, labels):
    """Of each published node. There must be as many as the truth has, and the same."""
    rows = done.rows_of(zip(labels["type"].to_pylist(), labels["id"].to_pylist(), strict=True))
    assert sorted(rows) == list(range(len(done.nodes)))
    return labels["community"].to_numpy()[np.argsort(rows)]


def at_home(done, labels):
    """For each node, whether the nearest community's centroid is its own."""
    communities = communities_of(done, labels)
    centroids = np.array([done.vectors[communities == c].sum(0) for c in range(communities.max() + 1)])
    return (done.vectors @ unit(centroids).T).argmax(axis=1) == communities


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("nights")


@pytest.fixture(scope="module")
def first(night, folder):
    return embed(night, folder)[0]


def test_ten_nights_keep_the_space_and_the_quality(night, folder, first):
    last, fresh_work = first, sum(first.of_partitions("work"))
    for number in range(1, 11):
        tonight, labels = embed(night, folder, last, number=number)
        assert cosine_of_stayers(last, tonight) >= 0.9
        assert sum(tonight.of_partitions("work")) < fresh_work * 1.1
        assert all(len(errors) == 1 for errors in tonight.of_partitions("errors"))
        arcs = tonight.of_partitions("edges")
        assert max(arcs) <= 1.2 * np.median(arcs)
        last = tonight
    fresh = embed(night, folder, number=10)[0]
    assert cosine_of_stayers(first, fresh) < 0.5
    new = first.rows_of(last.nodes) < 0
    continued, afresh = at_home(last, labels), at_home(fresh, labels)
    assert new.sum() > 500
    assert continued.mean() >= afresh.mean() - 0.01
    assert continued[new].mean() >= afresh[new].mean() - 0.02


def test_nodes_stay_put_where_landmarks_are_too_few_to_hold_them(night, tmp_path):
    edges = shapes.edge_table(*shapes.communities(4000, size=500, mixing=0.2))
    settings = {"partitions": PARTITIONS, "nodes_per_landmark": 50}
    last = night(tmp_path, edges, **settings)
    tonight = night(tmp_path, edges, after=last, **settings)
    assert cosine_of_stayers(last, tonight) >= 0.85


def test_vectors_do_not_drift_one_way_as_the_nights_add_up(night, tmp_path):
    def drift(done):
        vectors = done.vectors
        return np.linalg.norm(vectors.mean(axis=0))

    last = embed(night, tmp_path, edges=50_000)[0]
    for number in range(1, 21):
        last = embed(night, tmp_path, last, number=number, edges=50_000)[0]
    assert drift(last) < 0.5


def test_most_nodes_stay_in_their_partition(night, folder, first):
    after = embed(night, folder, first, number=1)[0]
    then, now = stayers(first, after)
    assert (first.partitions[then] == after.partitions[now]).mean() > 0.9


def layout_of(done):
    return len(done.status["partitions"]), len(done.manifest.shards)


@pytest.mark.parametrize(
    "change", [{"partitions": 1}, {"partitions": 7}, {"task_memory_gib": 0.01}, {"task_memory_gib": 2}]
)
def test_a_run_continues_one_that_was_divided_otherwise(night, folder, first, change):
    tonight, labels = embed(night, folder, first, number=1, **change)
    assert layout_of(tonight) != layout_of(first)
    assert cosine_of_stayers(first, tonight) >= 0.9
    assert at_home(tonight, labels).mean() >= at_home(*embed(night, folder, number=1, **change)).mean() - 0.01


def test_an_unrelated_graph_with_the_same_ids_is_embedded_as_if_it_came_first(night, folder, first):
    after, fresh = embed(night, folder, first, graph_seed=1)[0], embed(night, folder, graph_seed=1)[0]
    assert (first.rows_of(after.nodes) >= 0).mean() > 0.9
    # A bias has the trainer's own estimate for its node, which no turn touches.
    assert np.array_equal(after.biases, fresh.biases)
    assert np.array_equal(after.partitions, fresh.partitions)
    is_idle = after.degrees == 0
    assert np.array_equal(after.vectors[is_idle], fresh.vectors[is_idle])
    turned, plain = after.vectors[~is_idle], fresh.vectors[~is_idle]
    left, _, right = np.linalg.svd(turned.T @ plain)
    assert (turned @ left @ right * plain).sum(axis=1).min() > 0.9995  # A turn rounds them anew.
    assert after.status["drift"] > 0.5


def test_the_next_night_sees_old_accounts_that_have_been_taken_over(night, tmp_path):
    """Each group of accounts, from all over the graph, suddenly has edges to the same few nodes."""
    nodes, random = 6000, np.random.default_rng(0)
    usual = shapes.communities(nodes)
    accounts, goods = np.split(random.choice(nodes, (10, 30), replace=False), [20], axis=1)
    group, account, good = np.nonzero(random.random((10, 20, 10)) < 0.9)
    taken_over = np.hstack([usual, [accounts[group, account], goods[group, good]]])

    def night_of(edges, last=None):
        return night(tmp_path, shapes.edge_table(*edges), after=last, partitions=PARTITIONS)

    def likeness_of_fellows(done):
        members = done.vectors[accounts]
        return np.einsum("gid,gjd->", members, members) / accounts.size / 20

    before = night_of(usual)
    tonight = likeness_of_fellows(night_of(taken_over, before))
    assert tonight > 0.8 * likeness_of_fellows(night_of(taken_over)) > 3 * likeness_of_fellows(before)


def test_a_chain_of_nights_stays_in_the_space_of_the_first(night, tmp_path):
    """The unsold products never move, and must not be turned either."""
    write_graph(tmp_path / "market", Recipe(edges=50_000), threads=1)
    market = pq.read_table(tmp_path / "market/edges")
    graph = shapes.write_graph(tmp_path / "graph", market, shapes.node_table(np.arange(500), "unsold"))
    first = last = night(tmp_path, graph, partitions=2)
    for _ in range(12):
        last = night(tmp_path, graph, after=last, partitions=2)
    for kind in ("shopper", "product", "unsold"):
        assert (first.of_type(kind) * last.of_type(kind)).sum(axis=1).mean() > 0.85, kind
    after_the_best_rotation = np.linalg.norm(first.vectors.T @ last.vectors, "nuc") / len(last.nodes)
    assert cosine_of_stayers(first, last) > after_the_best_rotation - 0.02


def two_nights(night, folder, old, new, listed=0, partitions=4):
    """The `new` edges come on the second. The first also lists so many nodes."""
    tables = [shapes.edge_table(*old)] + [shapes.node_table(np.arange(listed))] * bool(listed)
    last = night(folder, *tables, partitions=partitions)
    return last, night(folder, shapes.edge_table(*np.hstack([old, new])), after=last, partitions=partitions)


@pytest.mark.parametrize("was_listed", [False, True])
def test_a_new_market_joins_the_space_of_the_old_one(night, tmp_path, was_listed):
    """It fills partitions of its own. Nodes that were listed before they had edges had vectors too."""
    old, new = shapes.communities(6000), 6000 + shapes.communities(2000, size=2000)
    last, tonight = two_nights(night, tmp_path, old, new, listed=8000 if was_listed else 6000, partitions=8)
    assert tonight.spec.continues
    assert all(len(errors) == 1 for errors in tonight.of_partitions("errors"))
    vectors = tonight.vectors
    assert (vectors[:6000] * last.vectors[:6000]).sum(axis=1).mean() > 0.9
    assert cosines(vectors, *new).mean() > cosines(vectors, new[0], new[1, ::-1]).mean() + 0.2


def test_a_new_market_may_be_larger_than_the_old_one(night, tmp_path):
    last, tonight = two_nights(night, tmp_path, shapes.communities(1000), 1000 + shapes.communities(5000))
    assert tonight.spec.continues
    assert cosine_of_stayers(last, tonight) > 0.8


def test_the_first_edges_of_many_listed_nodes_do_not_turn_the_others(night, tmp_path):
    _, tonight = two_nights(
        night, tmp_path, shapes.communities(500), 500 + shapes.communities(15_000), listed=15_500
    )
    assert tonight.status["drift"] < 0.1


def test_the_first_edges_of_nodes_that_were_only_listed_are_no_drift(night, tmp_path):
    _, tonight = two_nights(
        night, tmp_path, shapes.communities(1000), 1000 + shapes.communities(2000), listed=3000
    )
    assert tonight.status["drift"] < 0.2
