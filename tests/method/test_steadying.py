"""What steadying does to a node that has changed, and so has no vector of last night to go back to."""

import numpy as np

from graphquilt.kernels import fixed_point, quantization
from graphquilt.kernels.linalg import unit
from graphquilt.method import handles, steadying
from graphquilt.method.arcs import Arcs

NODES = 2000
_RANDOM = np.random.default_rng(0)
PLACES = unit(_RANDOM.normal(size=(NODES, 128)).astype(np.float32))
MOVE = 0.35 * unit(_RANDOM.normal(size=(1, 128)).astype(np.float32))
ENDS = np.stack([np.arange(NODES).repeat(4), _RANDOM.integers(0, NODES, 4 * NODES)]).astype(np.int32)


def around(nodes):
    """With their neighbours."""
    return np.union1d(nodes, ENDS[:, np.isin(ENDS, nodes).any(axis=0)])


def cosine_of_node_0_with_its_place(moved):
    tails, heads = ENDS.ravel(), ENDS[::-1].ravel()
    arcs = Arcs.of(tails, heads, np.ones(len(tails), np.float32), NODES)
    nodes = handles.make(np.arange(NODES), np.zeros(NODES, np.int32), arcs.counts())
    tonight, last_night, changed = PLACES.copy(), quantization.encode(PLACES), np.arange(NODES) == 0
    tonight[moved] += MOVE
    last_night[changed] = 0
    codes = quantization.encode(unit(tonight))
    steadying.steady(codes, last_night, changed, nodes, arcs, fixed_point.table_of(unit(tonight)))
    return unit(quantization.decode(codes))[0] @ PLACES[0]


def test_a_changed_node_comes_along_when_all_the_others_are_moved_back():
    assert cosine_of_node_0_with_its_place(moved=np.arange(NODES)) > 0.99


def test_a_changed_node_does_not_go_back_with_those_that_it_has_dragged():
    assert cosine_of_node_0_with_its_place(moved=around(around([0]))[1:]) > 0.97
