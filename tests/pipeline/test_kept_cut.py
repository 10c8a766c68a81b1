"""A continued night keeps last night's cut, and one vote a night keeps that good and even."""

from contextlib import closing, suppress

import numpy as np
import pytest

import graphquilt
from graphquilt.errors import HeldError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from support.shapes import communities, edge_table, pairs
from tests.pipeline.from_outside import Night, night, share_cut

NODES = 12_000
EDGES = communities(NODES)


class Nights:
    def __init__(self, folder):
        self.folder = folder

    def after(self, last: Night | None, edges, partitions=8) -> Night:
        done = night(self.folder, table := edge_table(*edges), after=last, partitions=partitions)
        done.edges = table
        return done


@pytest.fixture(scope="module")
def nights(tmp_path_factory):
    return Nights(tmp_path_factory.mktemp("nights"))


@pytest.fixture(scope="module")
def first(nights):
    return nights.after(None, EDGES)


def arcs_cut(done: Night) -> float:
    """This also checks that the work is even."""
    work = done.shares_of_work()
    assert 0.85 < work.min() < work.max() < 1.1
    return share_cut(done, done.edges)


def test_nodes_stay_unless_they_gain_by_moving(nights, first):
    second = nights.after(first, EDGES)
    assert second.spec.keeps_cut
    assert 0.8 < (first.partitions == second.partitions).mean() < 1
    assert arcs_cut(second) < arcs_cut(first)


def test_the_cut_does_not_decay_while_most_nodes_are_replaced(nights, first):
    random, ids, done = np.random.default_rng(0), np.arange(NODES), first
    for _ in range(12):
        ids[random.random(NODES) < 0.07] += NODES
        done = nights.after(done, ids[EDGES])
        assert done.spec.keeps_cut
    assert arcs_cut(done) < 1.1 * arcs_cut(nights.after(None, ids[EDGES]))


def test_partitions_that_lose_their_nodes_are_filled_at_once_and_the_cut_then_mends(nights, first):
    rest = EDGES[:, (first.partitions[EDGES] > 1).all(axis=0)]
    done, cuts = first, []
    for _ in range(10):
        done = nights.after(done, rest)
        cuts.append(arcs_cut(done))
    assert cuts[-1] < arcs_cut(nights.after(None, rest)) + 0.05


def test_two_neighbours_do_not_swap_partitions_for_ever(nights, first):
    new = NODES + pairs(2000)
    done = first
    for _ in range(8):
        done = nights.after(done, np.hstack([EDGES, new]))
    ones, others = done.partitions[new]
    assert (ones == others).mean() > 0.9


@pytest.mark.parametrize(("nodes", "keeps_cut"), [(NODES // 15, True), (NODES // 2, False)])
def test_a_new_market_is_soon_cut_as_well_as_on_a_fresh_night(nights, first, nodes, keeps_cut):
    edges = np.hstack([EDGES, NODES + communities(nodes)])
    done = nights.after(first, edges)
    assert done.spec.keeps_cut == keeps_cut
    for _ in range(5 * keeps_cut):
        done = nights.after(done, edges)
    assert arcs_cut(done) < 1.1 * arcs_cut(nights.after(None, edges))


@pytest.mark.parametrize("partitions", [4, 16])
def test_another_number_of_partitions_is_cut_anew_and_then_kept(nights, first, partitions):
    done = nights.after(first, EDGES, partitions)
    assert done.spec.continues
    assert arcs_cut(done) < 1.1 * arcs_cut(nights.after(None, EDGES, partitions))
    assert nights.after(done, EDGES, partitions).spec.keeps_cut


def test_a_graph_that_churns_every_night_is_not_started_twice_every_night(tmp_path):
    home, found = tmp_path / "home", []
    for number, visits in enumerate([0, 1, 2, 2, 2]):
        edges = edge_table(*communities(3000) + np.array([[3000 * visits], [0]]), src_type="visit")
        with suppress(HeldError):
            graphquilt.embed(edges, home=home, run_id=f"n{number}", workers=1, progress=False).close()
        with closing(Home(home).catalog()) as catalog:
            record = Ledger(catalog).run(f"n{number}")
            Ledger(catalog).promote(record.id)
        found.append((record.spec.keeps_cut, record.restarts))
    assert found[1:] == [(False, 1), (False, 0), (False, 0), (True, 0)]
