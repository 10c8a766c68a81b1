"""The portable logarithm and exponential agree with NumPy's."""

import subprocess
import sys

import numpy as np
import pytest

from graphquilt.kernels import elementary


def test_they_agree_with_numpy():
    values = np.geomspace(1e-45, 1e38, 10_001).reshape(-1, 1)
    assert elementary.log(values) == pytest.approx(np.log(values), rel=1e-12, abs=1e-12)
    assert elementary.exp(np.log(values)) == pytest.approx(values, rel=1e-12, abs=0)
    assert elementary.power(values, -0.2) == pytest.approx(values**-0.2, rel=1e-12, abs=0)
    assert (elementary.log(1), elementary.exp(0)) == (0, 1)


def test_a_table_has_the_kernels_bits():
    values = np.geomspace(1e-30, 1e30, 2001)
    for bases, exponents in ((values, -0.37), (2, np.arange(255) / 8)):
        assert np.array_equal(
            elementary.table_of_powers(bases, exponents), elementary.power(bases, exponents)
        )


def test_importing_the_plan_loads_no_kernel():
    """A command that only submits a run would spend half a second on starting the compiler."""
    program = "import sys, graphquilt.pipeline.plan; sys.exit('numba.np.arraymath' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0
