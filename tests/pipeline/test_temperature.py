"""A run finds its own temperature, and the next night starts from it."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.method import training, tuning
from graphquilt.pipeline.history import Night
from graphquilt.pipeline.train.proposals import Proposals, agreed_temperature
from support.inprocess import prepare, run
from support.shapes import communities, edge_table, node_table, noise, write_graph
from tests.pipeline.embedding import by_id, cosines, embed

MARKETS = communities(20_000, size=50, degree=20, mixing=0)


def temperature_of(done) -> float:
    return done.published().manifest.training_temperature


@pytest.fixture(scope="module")
def markets(tmp_path_factory):
    return embed(tmp_path_factory.mktemp("markets"), edge_table(*MARKETS), partitions=4)


def test_many_separate_markets_are_trained_colder_and_so_do_not_shrink(markets):
    with mock.patch.object(tuning, "COLDEST", tuning.WARMEST):
        warm = markets.again("train")
    room = 1 - cosines(by_id(markets)[0], *MARKETS).mean()
    room_if_warm = 1 - cosines(by_id(warm)[0], *MARKETS).mean()
    assert temperature_of(markets) < tuning.FIRST_TEMPERATURE
    assert room > 2 * room_if_warm


@pytest.mark.parametrize("degree", [1, 2])
def test_a_crowd_of_nodes_with_few_edges_does_not_chill_a_graph(tmp_path, degree):
    leaves = np.stack([np.arange(30_000) % 1000, 1000 + np.arange(30_000) // degree])
    done = embed(tmp_path, edge_table(*noise(1000)), edge_table(*leaves), partitions=2)
    assert temperature_of(done) >= tuning.WARMEST
    with mock.patch.object(tuning, "THIN_SHARES", (1, 2)):  # A sparse graph's warmth could hide a chill.
        assert temperature_of(done.again("train")) == tuning.WARMEST


def test_a_sparse_graph_is_trained_warmer_and_so_is_not_learnt_by_heart(tmp_path):
    nodes = np.arange(20_000)
    edges = communities(len(nodes), size=500, degree=4, mixing=0.2)
    done = embed(tmp_path, edge_table(*edges), node_table(nodes), partitions=2)
    with mock.patch.object(tuning, "THIN_SHARES", (1, 2)):
        as_if_dense = done.again("train")

    def cosine_in_a_community(run):
        return cosines(by_id(run)[0], nodes, nodes ^ 1).mean()

    assert temperature_of(done) > tuning.WARMEST >= temperature_of(as_if_dense)
    assert cosine_in_a_community(done) > 1.2 * cosine_in_a_community(as_if_dense)


def test_best_sellers_that_belong_to_one_community_are_trusted_and_show_it_better(tmp_path):
    random = np.random.default_rng(0)
    shoppers = np.arange(6000)
    own_best = 10_000 + shoppers.repeat(5) // 300 * 8 + random.integers(8, size=5 * len(shoppers))
    anything = random.integers(6000, 7500, 5 * len(shoppers))
    edges = np.tile(shoppers.repeat(5), 2), np.append(own_best, anything)
    done = embed(tmp_path, edge_table(*edges), partitions=2)
    with mock.patch.object(tuning, "TRUST_EXPONENT", 0):
        wary = done.again("train")

    def cosine_in_a_community(run):
        return cosines(by_id(run)[0], shoppers, shoppers ^ 1).mean()

    assert cosine_in_a_community(done) > 1.2 * cosine_in_a_community(wary)


def test_the_next_run_starts_at_last_nights_temperature(tmp_path):
    graph = write_graph(tmp_path / "graph", edge_table(*communities(2000, size=50, degree=10, mixing=0)))
    first = run(*prepare(graph, tmp_path / "blobs"))
    with mock.patch.object(training, "train", wraps=training.train) as train:
        run(*prepare(graph, tmp_path / "blobs", first.manifest), until="train")
    assert temperature_of(first) != tuning.FIRST_TEMPERATURE
    assert {call.args[1].temperature for call in train.call_args_list} == {temperature_of(first)}


def test_a_night_that_has_changed_its_temperature_does_not_go_back_to_last_nights():
    """Or every night would wake all its nodes for one round, and keep the temperature that does not suit."""

    def agreed(trained_at, wish):
        wishes = Proposals(arcs=1, millionths=wish, trained_at=trained_at, thin_arcs=0, probes=[], cosines=[])
        return agreed_temperature(Night(number=5, first_temperature=0.12), wishes)

    assert agreed(120_000, 107_000) == 0.12
    assert agreed(120_000, 90_000) == agreed(105_000, 119_000) == 0.105
    assert agreed(120_000, 135_000) == agreed(135_000, 120_000) == 0.135
