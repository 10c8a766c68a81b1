import numpy as np

from graphquilt.method.bias import TEMPERATURE, bias, ranking_temperature


def test_a_graph_of_up_to_a_million_nodes_is_ranked_at_the_trainers_temperature():
    assert [ranking_temperature(nodes) for nodes in (0, 3, 1_000_000)] == [TEMPERATURE] * 3


def test_at_any_size_a_close_match_outranks_an_unrelated_best_seller():
    for nodes in (1e6, 16e6, 2e8, 2e9):
        degrees, cosines = np.array([60, int(nodes / 1000)]), np.array([0.7, 0.1])
        scores = cosines + bias(degrees, np.zeros(2, np.float32), ranking_temperature(int(nodes)))
        assert scores[0] > scores[1]
