import numpy as np
import pytest

from graphquilt.method.bias import STRENGTHS, TEMPERATURES, Ranking, bounded, choose, usual_temperature
from graphquilt.method.recency import POPULARITY_SCALE


def chosen(gains, usual):
    return choose(gains, voters=np.arange(len(gains)), usual=usual)


def test_the_usual_ranking_stays_unless_another_is_surely_better():
    rng = np.random.default_rng(0)
    luck = [chosen(rng.random((300, 8)), usual=6) for _ in range(100)]
    assert luck.count(6) > 90
    assert chosen(rng.random((300, 8)) + 0.3 * (np.arange(8) == 2), usual=6) == 2


def test_a_modest_lead_decides_only_if_fewer_standard_errors_are_asked_for():
    gains = np.column_stack([np.zeros(400), np.tile([1.1, -0.9], 200)])
    assert chosen(gains, usual=0) == 0
    assert choose(gains, voters=np.arange(400), usual=0, errors=1.5) == 1


def test_a_few_sources_decide_nothing_however_many_edges_they_have():
    assert chosen(np.empty((0, 8)), usual=6) == 6
    gains = np.tile(np.arange(8.0), (1000, 1))
    assert choose(gains, voters=np.arange(1000) % 2, usual=3) == 3


@pytest.mark.parametrize(
    ("trained_at", "top_cosine", "edges", "expected"),
    [(0.13, 0.7, 1000, 0.12), (0.08, 0.7, 1000, 0.075), (0.13, 0.99, 1000, 0.03), (0.13, 0.99, 20, 0.12)],
)
def test_the_bias_starts_cold_only_where_many_edges_show_that_targets_crowd_close(
    trained_at, top_cosine, edges, expected
):
    cosines = np.linspace(0.6 * top_cosine, top_cosine, edges, dtype=np.float32)
    assert usual_temperature(trained_at, cosines) == expected


@pytest.mark.parametrize("edges", [10**9, 10**10, 4 * 10**10])
@pytest.mark.parametrize("held_out", [20, 1000])
def test_best_sellers_from_afar_do_not_fill_a_list_in_a_huge_graph(edges, held_out):
    """The figures are those of a lake of 10 B rows: the 20th best seller has 3e-5 of all edges."""
    cosines = np.linspace(0.1, 0.9, held_out, dtype=np.float32)
    degrees = np.array([100, 3e-5 * edges]).astype(np.int64)
    strength = STRENGTHS[bounded(usual_temperature(0.13, cosines), degrees, edges)]
    ranking = Ranking.of(strength, {}, {None: edges}).following_time([], 7)
    near, famous = ranking.biases(
        None, popularity=degrees * POPULARITY_SCALE, degrees=degrees, base_bias=np.zeros(2, np.float32)
    )
    assert 0.7 + near > 0.2 + famous


@pytest.mark.parametrize("edges", [10**8, 4 * 10**10])
@pytest.mark.parametrize("relation", ["bought", None])
def test_a_cold_bias_offers_a_few_best_sellers_in_a_graph_of_any_size(edges, relation):
    """A twentieth of the edges go by fame. A shopper's twentieth best product is near, and has 100 edges."""
    shares = 0.05 / 15 / np.arange(1, 10_001)
    degrees = np.append(100, edges * shares).astype(np.int64)
    ranking = Ranking(temperature=TEMPERATURES[0], edges=edges, edges_by_relation={"bought": edges})
    near, *famous = ranking.biases(
        relation,
        popularity=POPULARITY_SCALE * degrees,
        degrees=degrees,
        base_bias=np.zeros(10_001, np.float32),
    )
    assert 1 <= np.count_nonzero(np.array(famous) > 0.87 + near) <= 3
