"""A run trusts popular neighbours only if their cosines show that they deserve it."""

import numpy as np
import pytest

from graphquilt.method import handles, trust, tuning

DEGREES = np.array([12, 48, 192, 768, 1_000_000])


def trusts(cosines, probes=2000, tail_degree=20):
    def nodes(degrees):
        return handles.make(np.arange(len(degrees)), np.zeros(len(degrees), np.int32), degrees)

    heads = nodes(DEGREES.repeat(probes))
    totals = trust.by_band(nodes(np.full(len(heads), tail_degree)), heads, np.float32(cosines).repeat(probes))
    return trust.by_grade(*totals)[handles.grades(nodes(DEGREES))]


def test_the_best_sellers_of_communities_are_trusted_and_everyones_hub_is_not():
    small, middling, popular, best, hub = trusts([0.59, 0.55, 0.53, 0.49, 0.01])
    assert small == hub == 1 < middling < popular < best
    assert 1.8 < best < 2.3


@pytest.mark.parametrize("cosines", [[0.64, 0.54, 0.45, 0.35, 0], [0.39, 0.28, 0.2, 0.17, 0.03], [-0.1] * 5])
def test_a_graph_whose_cosines_fall_as_usual_is_trained_as_usual(cosines):
    assert trusts(cosines).tolist() == [1] * 5


def test_trust_undoes_the_damping_at_most():
    undamped = (DEGREES / DEGREES[0]) ** -tuning.DAMPING_EXPONENT
    assert trusts([0.1, 1, 1, 1, 0])[:4] == pytest.approx(undamped[:4], rel=0.01)


def test_a_few_probes_or_those_of_small_nodes_prove_nothing():
    assert trusts([0.6] * 5, probes=100).tolist() == trusts([0.6] * 5, tail_degree=3).tolist() == [1] * 5
