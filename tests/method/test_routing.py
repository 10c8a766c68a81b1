"""Routing as it is among very many cells, where no query can meet every centre."""

import numpy as np
import pytest

from graphquilt.kernels.quantization import encode
from graphquilt.kernels.top_k import NOBODY, Targets
from graphquilt.method import routing
from tests.published_runs import unit

CELLS = 4000
OWN = np.arange(20)
RNG = np.random.default_rng(0)
MIDDLES = unit(RNG.standard_normal((CELLS, 128)))
CENTRES = Targets(encode(MIDDLES), np.zeros(CELLS, np.float32), np.arange(CELLS))
# Of one partition's nodes, a fifth are of ten communities that the cut has split, and a few are lone strays.
HOMES = np.concatenate([RNG.choice(OWN, 3970), RNG.integers(100, 110, 1000), RNG.integers(200, CELLS, 30)])
VECTORS = unit(MIDDLES[HOMES] + 0.5 * unit(RNG.standard_normal((len(HOMES), 128))))


@pytest.fixture
def products(monkeypatch):
    counts = []
    best = routing.best

    def counted(queries, targets, count):
        counts.append(len(queries) * len(targets.names))
        return best(queries, targets, count)

    monkeypatch.setattr(routing, "best", counted)
    return counts


def test_strays_find_their_cells_though_they_outnumber_the_nodes_that_may_meet_every_centre(
    monkeypatch, products
):
    monkeypatch.setattr(routing, "CENTRES_PER_NODE", (0, CELLS // 25))
    vectors = np.vstack([VECTORS, np.zeros((2000, 128), np.float32)])
    cells = routing.nearest_cells(vectors, CENTRES, OWN)
    assert np.array_equal(cells[: len(HOMES)], HOMES)
    assert np.isin(cells[len(HOMES) :], OWN).all()
    assert sum(products) < len(vectors) * CELLS / 10


def test_a_shortlist_has_each_querys_own_cell_and_those_that_its_like_want(monkeypatch, products):
    monkeypatch.setattr(routing, "SHORTLIST", (0, CELLS // 25))
    second_interests = 150 + HOMES % 20
    queries = unit(VECTORS + 0.7 * MIDDLES[second_interests])
    probed = routing.probes(queries, CENTRES, HOMES, 4)
    assert np.array_equal(np.sort(probed[:, :2]), np.sort(np.c_[HOMES, second_interests]))
    assert sum(products) <= len(queries) * CELLS / 10


def test_the_cells_that_are_wanted_least_for_their_size_are_not_fetched():
    probed = np.array([[0, 1], [0, 2], [3, NOBODY]])
    sizes = np.array([10, 10, 5, 10, 1])
    assert list(routing.worth_fetching(probed, sizes, 30)) == [True, False, True, True, False]
    assert list(routing.worth_fetching(probed, sizes, 99)) == [True, True, True, True, False]
