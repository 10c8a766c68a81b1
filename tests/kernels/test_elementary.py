"""The portable logarithm and exponential agree with NumPy's."""

import numpy as np
import pytest

from graphquilt.kernels import elementary


def test_they_agree_with_numpy():
    values = np.geomspace(1e-45, 1e38, 10_001).reshape(-1, 1)
    assert elementary.log(values) == pytest.approx(np.log(values), rel=1e-12, abs=1e-12)
    assert elementary.exp(np.log(values)) == pytest.approx(values, rel=1e-12, abs=0)
    assert elementary.power(values, -0.2) == pytest.approx(values**-0.2, rel=1e-12, abs=0)
    assert (elementary.log(1), elementary.exp(0)) == (0, 1)
