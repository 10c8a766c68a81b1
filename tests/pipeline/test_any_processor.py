"""Promise 4: a retry lands on another processor, and must give the same bits there."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

from support.inprocess import prepare, run
from support.shapes import communities, edge_table, star, write_graph

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or not __cpu_features__["AVX2"], reason="imitates older x86 processors"
)

PROCESSORS = {
    "SSE2": ("x86-64", "", "Nehalem", __cpu_dispatch__),
    "AVX2": ("haswell", "+avx,+avx2,+fma", "Haswell", [f for f in __cpu_dispatch__ if f != "X86_V3"]),
}


def digest(graph, scratch):
    """Of the vectors, the queries and the biases, and of the ranks behind the run's score."""
    done = run(*prepare(graph, scratch, partitions=2, effort=0.2, holdout_share=0.05))
    return done.facts("write_manifest", "digest")[0] + done.results["rank_targets"][0].blobs["rivals"].digest


@pytest.mark.parametrize("processor", PROCESSORS)
def test_another_processor_gives_the_same_digest(tmp_path, processor):
    edges = communities(400)
    times = (np.arange(edges.shape[1]) * 7919 % 10**7).astype("datetime64[s]")
    graph = write_graph(
        tmp_path / "graph", edge_table(*edges, time=times), edge_table(*star(1600), weight=0.3)
    )
    name, features, blas, disabled = PROCESSORS[processor]
    imitation = {
        "NUMBA_CPU_NAME": name,
        "NUMBA_CPU_FEATURES": features,
        "NUMBA_CACHE_DIR": str(tmp_path / "kernels"),
        "OPENBLAS_CORETYPE": blas,
        "NPY_DISABLE_CPU_FEATURES": " ".join(disabled),
        "PYTHONHASHSEED": "random",
    }
    there = subprocess.check_output(
        [sys.executable, "-m", "tests.pipeline.test_any_processor", graph, tmp_path / "there"],
        env=os.environ | imitation,
        cwd=Path(__file__).parents[2],
        text=True,
    )
    assert there.strip() == digest(graph, tmp_path / "here")


if __name__ == "__main__":
    print(digest(*sys.argv[1:]))
