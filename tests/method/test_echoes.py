import numpy as np
import pytest

from graphquilt.kernels import fixed_point
from graphquilt.kernels.linalg import unit
from graphquilt.method import echoes, handles
from graphquilt.method.arcs import MOST_ARCS, Arcs
from graphquilt.method.model import Model

NODES = 8000


@pytest.mark.parametrize(("sessions", "is_scattered"), [(40, True), (900, True), (MOST_ARCS, False)])
def test_leaves_give_a_star_that_is_cut_off_no_place_unless_they_may_be_a_sample(sessions, is_scattered):
    """Row 0 is a device, and row 1 its owner."""
    rim = np.arange(1, sessions + 2, dtype=np.int32)
    tails, heads = np.append(0 * rim, rim), np.append(rim, 0 * rim)
    arcs = Arcs.of(tails, heads, np.ones(len(tails), np.float32), NODES)
    nodes = handles.make(np.arange(NODES), np.zeros(NODES, np.int32), arcs.counts())
    before = unit(np.ones((NODES, 128), np.float32))
    model = Model.on(fixed_point.table_of(before), NODES)
    is_owner = np.arange(NODES) == 1

    echoes.scatter_stranded(model, nodes, arcs, arcs.counts(), is_owner, is_owner, seed=0)

    assert ((model.vectors(rim) @ before[0] < 0.4) == is_scattered).all()
