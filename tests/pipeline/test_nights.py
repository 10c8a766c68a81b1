"""A run continues the last one when the graph is the same, and starts afresh when it only looks so."""

import shutil
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.kernels.keys import Keys
from graphquilt.kernels.linalg import unit
from graphquilt.pipeline.held import Mark
from graphquilt.pipeline.layout import layout
from graphquilt.published.format import Manifest
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from support import shapes
from support.inprocess import Run, prepare, run
from support.nights import cosine_after_best_rotation
from tests.pipeline.embedding import by_id, cosines

PARTITIONS = 4


def embed(folder, last=None, *, night=0, graph_seed=0, edges=300_000, **settings):
    graph = folder / f"graph-{graph_seed}-{night}-{edges}"
    if not graph.exists():
        write_graph(graph, Recipe(edges=edges, night=night, seed=graph_seed), threads=1)
    settings = {"partitions": PARTITIONS, "task_memory_gib": 0.04} | settings
    done = run(*prepare(graph, folder / "blobs", last and last.manifest, **settings))
    return done, pq.read_table(graph / "truth/labels.parquet")


def communities_of(published, labels):
    """Of each published node. There must be as many as the truth has, and the same."""
    types = np.array([published.manifest.type_names.index(name) for name in labels["type"].to_pylist()])
    rows = Keys.of(types.astype(np.int32), labels["id"].combine_chunks()).find(published.keys)
    assert sorted(rows) == list(range(len(labels)))
    return labels["community"].to_numpy()[rows]


def at_home(done, labels):
    """For each node, whether the nearest community's centroid is its own."""
    published = done.published()
    communities = communities_of(published, labels)
    centroids = np.array([published.vectors[communities == c].sum(0) for c in range(communities.max() + 1)])
    return (published.vectors @ unit(centroids).T).argmax(axis=1) == communities


def cosine_of_stayers(before, after):
    before, after = before.published(), after.published()
    rows = before.keys.find(after.keys)
    return (before.vectors[rows[rows >= 0]] * after.vectors[rows >= 0]).sum(axis=1).mean()


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("nights")


@pytest.fixture(scope="module")
def first(folder):
    return embed(folder)[0]


@pytest.mark.parametrize(("continuation", "share_of_work"), [("full", 1.1), ("incremental", 0.68)])
def test_ten_nights_keep_the_space_and_the_quality(folder, first, continuation, share_of_work):
    last, fresh_work = first, sum(first.facts("train", "work"))
    for night in range(1, 11):
        tonight, labels = embed(folder, last, night=night, continuation=continuation)
        assert cosine_of_stayers(last, tonight) >= 0.9
        assert sum(tonight.facts("train", "work")) < fresh_work * share_of_work
        assert all(len(errors) == 1 for errors in tonight.facts("train", "errors"))
        arcs = tonight.facts("train", "edges")
        assert max(arcs) <= 1.2 * np.median(arcs)
        last = tonight
    fresh = embed(folder, night=10)[0]
    assert cosine_of_stayers(first, fresh) < 0.5
    new = first.published().keys.find(last.published().keys) < 0
    continued, afresh = at_home(last, labels), at_home(fresh, labels)
    assert new.sum() > 500
    assert continued.mean() >= afresh.mean() - 0.01
    assert continued[new].mean() >= afresh[new].mean() - 0.02


def test_a_refresh_has_under_six_tenths_of_the_work_but_for_its_bystanders(folder, first, monkeypatch):
    """Their arcs are the price of forgetting erased edges, and must hide no other growth."""
    no_bystanders = SimpleNamespace(**Mark.__members__ | {"FORGETTING": 0})
    monkeypatch.setattr("graphquilt.pipeline.cut.votes.Mark", no_bystanders)
    last = first
    for night in range(1, 11):
        last = embed(folder, last, night=night, continuation="incremental")[0]
        assert sum(last.facts("train", "work")) < 0.6 * sum(first.facts("train", "work"))


def test_nodes_stay_put_where_landmarks_are_too_few_to_hold_them(tmp_path):
    edges = shapes.edge_table(*shapes.communities(4000, size=500, mixing=0.2))
    graph = shapes.write_graph(tmp_path / "graph", edges)
    settings = {"partitions": PARTITIONS, "nodes_per_landmark": 50}
    last = run(*prepare(graph, tmp_path / "blobs", **settings))
    tonight = run(*prepare(graph, tmp_path / "blobs", last.manifest, **settings))
    assert cosine_of_stayers(last, tonight) >= 0.85


def test_vectors_do_not_drift_one_way_as_the_nights_add_up(tmp_path):
    def drift(done):
        vectors = done.published().vectors
        return np.linalg.norm(vectors.mean(axis=0))

    last = embed(tmp_path, edges=50_000)[0]
    for night in range(1, 21):
        last = embed(tmp_path, last, night=night, edges=50_000)[0]
    assert drift(last) < 0.5


def test_in_an_incremental_run_most_nodes_stay_in_their_partition(folder, first):
    before, after = (
        first.published(),
        embed(folder, first, night=1, continuation="incremental")[0].published(),
    )
    rows = before.keys.find(after.keys)
    assert (before.partitions[rows[rows >= 0]] == after.partitions[rows >= 0]).mean() > 0.9


@pytest.mark.parametrize(
    "change", [{"partitions": 1}, {"partitions": 7}, {"task_memory_gib": 0.01}, {"task_memory_gib": 2}]
)
def test_a_run_continues_one_that_was_divided_otherwise(folder, first, change):
    tonight, labels = embed(folder, first, night=1, **change)
    assert layout(tonight.spec) != layout(first.spec)
    assert cosine_of_stayers(first, tonight) >= 0.9
    assert at_home(tonight, labels).mean() >= at_home(*embed(folder, night=1, **change)).mean() - 0.01


def test_an_unrelated_graph_with_the_same_ids_is_embedded_as_if_it_came_first(folder, first):
    after, fresh = embed(folder, first, graph_seed=1)[0], embed(folder, graph_seed=1)[0]
    assert (first.published().keys.find(after.published().keys) >= 0).mean() > 0.9
    assert after.facts("write_manifest", "digest") == fresh.facts("write_manifest", "digest")


@pytest.mark.parametrize("continuation", ["full", "incremental"])
def test_the_next_night_sees_old_accounts_that_have_been_taken_over(tmp_path, continuation):
    """Each group of accounts, from all over the graph, suddenly has edges to the same few nodes."""
    nodes, random = 6000, np.random.default_rng(0)
    usual = shapes.communities(nodes)
    accounts, goods = np.split(random.choice(nodes, (10, 30), replace=False), [20], axis=1)
    group, account, good = np.nonzero(random.random((10, 20, 10)) < 0.9)
    taken_over = np.hstack([usual, [accounts[group, account], goods[group, good]]])

    def night(name, edges, last=None):
        graph = shapes.write_graph(tmp_path / name, shapes.edge_table(*edges))
        return run(
            *prepare(graph, tmp_path / "blobs", last and last.manifest, continuation, partitions=PARTITIONS)
        )

    def likeness_of_fellows(done):
        members = by_id(done)[0][accounts]
        return np.einsum("gid,gjd->", members, members) / accounts.size / 20

    before = night("before", usual)
    tonight = likeness_of_fellows(night("tonight", taken_over, before))
    assert tonight > 0.8 * likeness_of_fellows(night("fresh", taken_over)) > 3 * likeness_of_fellows(before)
    if continuation == "incremental":
        last, hours = before, np.append(np.zeros(usual.shape[1]), good)
        for hour in range(10):
            last = night(f"hour-{hour}", taken_over[:, hours <= hour], last)
        assert last.spec.is_incremental
        continuation = "full"
        unaided = likeness_of_fellows(night("tonight", taken_over, before))
        assert likeness_of_fellows(last) > 0.8 * unaided
        assert likeness_of_fellows(night("tonight", taken_over, last)) > 0.97 * unaided


def test_a_chain_of_nights_stays_in_the_space_of_the_first(tmp_path):
    """Every fourth night is incremental. The unsold products never move, and must not be turned either."""
    write_graph(tmp_path / "market", Recipe(edges=50_000), threads=1)
    market = pq.read_table(tmp_path / "market/edges")
    graph = shapes.write_graph(tmp_path / "graph", market, shapes.node_table(np.arange(500), "unsold"))
    first = last = run(*prepare(graph, tmp_path / "blobs", partitions=2))
    for night in range(1, 13):
        continuation = "full" if night % 4 else "incremental"
        last = run(*prepare(graph, tmp_path / "blobs", last.manifest, continuation, partitions=2))
    for kind in ("shopper", "product", "unsold"):
        before, after = by_id(first, kind)[0], by_id(last, kind)[0]
        assert (before * after).sum(axis=1).mean() > 0.85, kind
    best = cosine_after_best_rotation(first.published(), last.published())
    assert cosine_of_stayers(first, last) > best - 0.02


@pytest.mark.parametrize("continuation", ["full", "incremental"])
def test_only_the_steps_that_training_waits_for_read_last_nights_run(tmp_path, continuation):
    edges = shapes.communities(2000)
    times = np.arange(edges.shape[1]).astype("datetime64[m]").astype("datetime64[s]")
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*edges[:, :-99], time=times[:-99]))
    graph = shapes.write_graph(tmp_path / "graph", shapes.edge_table(*edges, time=times))
    last = run(*prepare(before, tmp_path / "blobs", partitions=2), space="yesterday")
    calm = run(*prepare(graph, tmp_path / "blobs", last.manifest, continuation, partitions=2))
    assert calm.spec.continuation == continuation

    earlier = ["train"]
    for name in earlier:  # The list grows while it is read.
        step = calm.steps[name]
        earlier += {each.step for each in (*step.reads_all, *step.reads_own)}.difference(earlier)
    shutil.rmtree(tmp_path / "blobs/yesterday")
    done = {name: calm.results[name] for name in earlier[1:]}
    bereft = Run(calm.spec, FolderBlobs(tmp_path / "blobs"), results=done).finish()
    # A refresh puts back the blobs that it shares.
    ours, theirs = (Manifest.read(calm.blobs, each.manifest) for each in (bereft, calm))
    assert ours.model_dump_json() == theirs.model_dump_json()
    assert all(calm.blobs.audit(ours.refs, deep=True))
    assert bereft.manifest == calm.manifest


@pytest.mark.parametrize("was_listed", [False, True])
def test_a_new_market_joins_the_space_of_the_old_one(tmp_path, was_listed):
    """It fills partitions of its own. Nodes that were listed before they had edges had vectors too."""
    old, new = shapes.communities(6000), 6000 + shapes.communities(2000, size=2000)
    listed = shapes.node_table(np.arange(8000 if was_listed else 6000))
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*old), listed)
    after = shapes.write_graph(tmp_path / "after", shapes.edge_table(*np.hstack([old, new])))
    last = run(*prepare(before, tmp_path / "blobs", partitions=8))
    tonight = run(*prepare(after, tmp_path / "blobs", last.manifest, partitions=8))
    assert (tonight.refusal, tonight.spec.continuation) == (None, "full")
    assert all(len(errors) == 1 for errors in tonight.facts("train", "errors"))
    vectors = by_id(tonight)[0]
    assert (vectors[:6000] * by_id(last)[0][:6000]).sum(axis=1).mean() > 0.9
    assert cosines(vectors, *new).mean() > cosines(vectors, new[0], new[1, ::-1]).mean() + 0.2


def test_a_new_market_may_be_larger_than_the_old_one(tmp_path):
    old, new = shapes.communities(1000), 1000 + shapes.communities(5000)
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*old))
    after = shapes.write_graph(tmp_path / "after", shapes.edge_table(*np.hstack([old, new])))
    last = run(*prepare(before, tmp_path / "blobs", partitions=4))
    tonight = run(*prepare(after, tmp_path / "blobs", last.manifest, partitions=4))
    assert (tonight.refusal, tonight.spec.continuation) == (None, "full")
    assert (by_id(tonight)[0][:1000] * by_id(last)[0]).sum(axis=1).mean() > 0.8


def test_the_first_edges_of_many_listed_nodes_do_not_turn_the_others(tmp_path):
    old, new = shapes.communities(500), 500 + shapes.communities(15_000)
    listed = shapes.node_table(np.arange(15_500))
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*old), listed)
    after = shapes.write_graph(tmp_path / "after", shapes.edge_table(*np.hstack([old, new])))
    last = run(*prepare(before, tmp_path / "blobs", partitions=4))
    tonight = run(*prepare(after, tmp_path / "blobs", last.manifest, partitions=4))
    assert tonight.facts("write_manifest", "drift")[0] < 0.1


def test_the_first_edges_of_nodes_that_were_only_listed_are_no_drift(tmp_path):
    old, new = shapes.communities(1000), 1000 + shapes.communities(2000)
    listed = shapes.node_table(np.arange(3000))
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*old), listed)
    after = shapes.write_graph(tmp_path / "after", shapes.edge_table(*np.hstack([old, new])))
    last = run(*prepare(before, tmp_path / "blobs", partitions=4))
    tonight = run(*prepare(after, tmp_path / "blobs", last.manifest, partitions=4))
    assert tonight.facts("write_manifest", "drift")[0] < 0.2
