import hashlib
from collections import Counter, defaultdict

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.errors import UsageError
from graphquilt.tools.synth import Recipe, write_graph, write_truth
from graphquilt.tools.synth import edges as synth_edges
from graphquilt.tools.synth.keyed_random import KeyedRandom
from graphquilt.tools.synth.population import original_ranks


class Graph:
    def __init__(self, root, **recipe):
        self.written = write_graph(root, Recipe(**recipe))
        self.edges = self._edges(root / "edges")
        self.held_out = self._edges(root / "truth/heldout.parquet")
        self.nodes = self._rows(root / "nodes", "type", "id")
        labels = self._rows(root / "truth/labels.parquet", "type", "id", "community", "department")
        self.labels = {row[:2]: row[2:] for row in labels}
        self.truth = {
            (row["type"], row["id"]): row for row in pq.read_table(root / "truth/labels.parquet").to_pylist()
        }
        self.rings = {
            row[:2]: row[2] for row in self._rows(root / "truth/rings.parquet", "type", "id", "ring")
        }
        self.neighbours = defaultdict(list)
        for src, dst in self.edges:
            self.neighbours[src].append(dst)
            self.neighbours[dst].append(src)

    def _rows(self, path, *columns):
        return list(zip(*pq.read_table(path, columns=list(columns)).to_pydict().values(), strict=True))

    def _edges(self, path):
        return [(row[:2], row[2:]) for row in self._rows(path, "src_type", "src", "dst_type", "dst")]


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    return Graph(tmp_path_factory.mktemp("market"), edges=200_000)


def contents(root):
    return {path.relative_to(root): path.read_bytes() for path in root.rglob("*.parquet")}


@pytest.mark.parametrize("edges", [1000, 20_000])
def test_every_node_is_listed_and_labelled_once(tmp_path, edges):
    graph = Graph(tmp_path, edges=edges, night=2)
    assert graph.written == (len(graph.nodes), len(graph.edges))
    assert len(graph.edges) == pytest.approx(edges, rel=0.25)
    assert sorted(graph.nodes) == sorted(graph.labels)
    assert {*graph.neighbours, *graph.rings, *(end for edge in graph.held_out for end in edge)} <= {
        *graph.nodes
    }


def test_communities_and_departments_are_planted(market):
    src, dst = (np.array([market.labels[edge[end]] for edge in market.held_out]) for end in (0, 1))
    same_community, same_department = (src == dst).mean(axis=0)
    assert 0.5 < same_community < 0.7
    assert same_community + 0.1 < same_department < 0.9


def test_degrees_have_a_heavy_tail(market):
    degrees = sorted(len(found) for found in market.neighbours.values())
    assert degrees[-2] > 20 * np.median(degrees)


def test_held_out_pairs_are_in_no_input_file(market):
    assert len(market.held_out) > 1000
    assert not set(market.held_out) & set(market.edges)


def test_a_ring_is_dense_within_and_tied_to_the_rest(market):
    assert set(Counter(market.rings.values()).values()) == {19}
    inside = [
        market.rings.get(other) == ring
        for node, ring in market.rings.items()
        for other in market.neighbours[node]
    ]
    assert 0.3 < np.mean(inside) < 0.6


@pytest.mark.parametrize(("hub_type", "end"), [("product", "dst"), ("shopper", "src"), ("seller", "src")])
@pytest.mark.parametrize(("share", "distinct"), [(0.3, False), (0.3, True), (0.005, True)])
def test_the_hub_is_as_chosen(tmp_path, hub_type, end, share, distinct):
    hub = {"hub_type": hub_type, "hub_end": end, "hub_share": share, "hub_distinct": distinct}
    graph = Graph(tmp_path, edges=20_000, rings=0, **hub)
    [node] = [node for node, label in graph.labels.items() if node[0] == hub_type and label == (-1, -1)]
    fans = graph.neighbours[node]
    assert sum(edge[end == "dst"] == node for edge in graph.edges) == len(fans) == 20_000 * share
    assert (len(set(fans)) == len(fans)) == distinct
    assert set(fans) <= set(graph.nodes)


def test_a_night_changes_a_few_percent_and_leaves_most_nodes_alone(tmp_path):
    before, after = (Graph(tmp_path / str(night), edges=200_000, night=night) for night in (3, 4))
    assert 0.015 < (Counter(after.edges) - Counter(before.edges)).total() / len(after.edges) < 0.06
    stayed = set(before.nodes) & set(after.nodes)
    assert 0.98 < len(stayed) / len(after.nodes) < 0.997
    assert {node for node, row in after.truth.items() if row["arrived"] == 4} == set(after.nodes) - stayed
    assert all(
        before.labels[node] == after.labels[node] for node in stayed if after.truth[node]["moved"] != 4
    )
    assert (
        np.mean([sorted(before.neighbours[node]) == sorted(after.neighbours[node]) for node in stayed]) > 0.7
    )


@pytest.fixture(scope="module")
def month_later(tmp_path_factory):
    return Graph(tmp_path_factory.mktemp("later"), edges=200_000, night=30)


def test_night_zero_is_the_graph_that_published_scores_were_measured_on(market):
    rows = repr((market.edges, market.held_out, market.labels, market.rings))
    assert hashlib.sha256(rows.encode()).hexdigest()[:16] == "c570c6a040ef3502"


def test_shoppers_tastes_move_and_the_truth_follows(market, month_later):
    stayed = [node for node in market.nodes if node in month_later.labels and node[0] == "shopper"]
    assert 0.2 < np.mean([month_later.truth[node]["moved"] > 0 for node in stayed]) < 0.3
    left = {node for node in stayed if market.labels[node] != month_later.labels[node]}
    assert 0.06 < len(left) / len(stayed) < 0.11
    for edges in (month_later.edges, month_later.held_out):
        theirs = [(src, month_later.labels[dst]) for src, dst in edges if src in left]
        assert np.mean([month_later.labels[src] == target for src, target in theirs]) > 0.45
        assert np.mean([market.labels[src] == target for src, target in theirs]) < 0.05


def test_products_rise_and_fade(market, month_later):
    stayed = [node for node in market.nodes if node in month_later.labels and node[0] == "product"]
    before, after = (np.array([len(g.neighbours[node]) for node in stayed]) for g in (market, month_later))
    change = (after / before)[before >= 30]
    assert (change > 1.5).mean() > 0.01
    assert (change < 1 / 1.5).mean() > 0.01
    assert not set(month_later.held_out) & set(month_later.edges)


def test_every_rank_has_one_holder_on_every_night():
    ranks, sizes = np.arange(1000), np.full(1000, 1000)
    rankings = KeyedRandom.of(0, "ranking", np.zeros_like(ranks))
    one, other = (original_ranks(ranks, sizes, rankings, np.full(1000, night)) for night in (29, 30))
    assert sorted(one) == sorted(other) == list(ranks)
    assert 0 < (one != other).mean() < 0.05 < 0.3 < (other != ranks).mean()


@pytest.mark.parametrize("night", [0, 9])
def test_the_recipe_alone_decides_the_graph(tmp_path, monkeypatch, night):
    whole = Graph(tmp_path / "whole", edges=8000, night=night)
    monkeypatch.setattr(synth_edges, "EDGES_PER_CHUNK", 1000)
    assert sorted(Graph(tmp_path / "sharded", edges=8000, night=night).edges) == sorted(whole.edges)
    assert Graph(tmp_path / "reseeded", edges=8000, night=night, seed=1).edges != whole.edges
    write_graph(tmp_path / "serial", Recipe(edges=8000, night=night), threads=1)
    assert contents(tmp_path / "serial") == contents(tmp_path / "sharded")
    write_truth(tmp_path / "only", Recipe(edges=8000, night=night))
    assert contents(tmp_path / "only/truth") == contents(tmp_path / "serial/truth")


def test_each_night_s_new_edges_have_times_in_its_own_day(tmp_path):
    def times(night):
        write_graph(tmp_path / str(night), Recipe(edges=50_000, night=night, times=True))
        return pq.read_table(tmp_path / str(night) / "edges")["time"].to_numpy()

    before, after = times(0), times(1)
    assert np.ptp(before) > np.timedelta64(100, "D")
    assert 0.01 < (after > before.max()).mean() < 0.04
    assert after.max() - before.max() < np.timedelta64(25, "h")


def test_a_graph_is_never_overwritten(tmp_path):
    write_graph(tmp_path, Recipe(edges=1000))
    with pytest.raises(UsageError, match="already holds a graph"):
        write_graph(tmp_path, Recipe(edges=1000))


@pytest.mark.parametrize("night", [1, 12])
def test_a_night_adds_no_row_to_the_past(tmp_path, night):
    def rows(night):
        write_graph(tmp_path / str(night), Recipe(edges=100_000, night=night, times=True))
        return Counter(zip(*pq.read_table(tmp_path / str(night) / "edges").to_pydict().values(), strict=True))

    before, after = rows(night - 1), rows(night)
    assert min(row[-1] for row in after - before) >= max(row[-1] for row in before)


def test_a_new_product_does_not_take_over_the_neighbours_of_one_that_left(tmp_path, market):
    after = Graph(tmp_path, edges=200_000, night=3)

    def products(graph, other):
        only = (node for node in graph.nodes if node[0] == "product" and node not in other.labels)
        return [set(graph.neighbours[node]) for node in only if len(set(graph.neighbours[node])) >= 10]

    left, new = products(market, after), products(after, market)
    assert len(new) > 10
    assert np.mean([max(len(one & other) for other in left) / len(one) for one in new]) < 0.3
