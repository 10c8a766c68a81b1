"""Whom a node listens to: in the trainer's pull, and in the smoothing that follows the stitch."""

import numpy as np

from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, stitching
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Objective
from graphquilt.method.negatives import Population
from tests.method.training import model_of, steady, train

AXES = np.eye(128, dtype=np.float32)


def nodes_with(degrees):
    """Node i starts on axis i, so a vector's numbers are its cosines with where each node started."""
    count = len(degrees)
    return handles.make(np.arange(count), np.zeros(count, np.int32), np.array(degrees)), model_of(
        AXES[:count]
    )


def arcs_of_node_0(heads):
    return Arcs(np.array([0, len(heads)]), np.array(heads, np.int32), np.ones(len(heads), np.float32))


def after_one_step(degrees, heads, population):
    nodes, model = nodes_with(degrees)
    negatives = Population.of(nodes, np.array(population, np.int32), np.ones(len(population), np.float32))
    objective = Objective.of(nodes, arcs_of_node_0(heads), negatives, temperature=1)
    train(model, objective, steady(1, 1024), seed=0)
    return model.vectors(np.zeros(1, np.int32))[0, : len(degrees)]


def test_a_neighbour_pulls_less_if_it_is_a_hub_or_has_no_other_edge():
    # The last node is so popular that it takes all the push.
    _, leaf, ordinary, hub, _ = after_one_step([3, 1, 8, 1024, 10**9], heads=[1, 2, 3], population=[4])
    assert 0 < leaf < 0.7 * ordinary
    assert 0 < hub < 0.5 * ordinary


def test_a_popular_stranger_pushes_harder_than_an_obscure_one():
    _, _, obscure, popular = after_one_step([8, 8, 16, 128], heads=[1], population=[1, 2, 3])
    assert popular < 3 * obscure < 0


def test_smoothing_takes_a_node_with_one_edge_to_its_neighbour_and_leaves_one_with_many():
    def cosine_with_neighbour(degree):
        nodes, model = nodes_with([degree, 50])
        codes = stitching.smoothed(model, nodes, arcs_of_node_0([1]))
        return unit(quantization.decode(codes))[0, 1]

    assert cosine_with_neighbour(1) > 0.6
    assert cosine_with_neighbour(100) < 0.1
