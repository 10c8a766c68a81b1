import numpy as np
import pytest

from graphquilt.kernels.best_scores import Lists, best_scores
from graphquilt.kernels.grouping import bounds_of
from graphquilt.kernels.linalg import unit
from graphquilt.kernels.quantization import decode, encode, normalise


@pytest.mark.parametrize("dimensions", [1, 3, 128])
@pytest.mark.parametrize(("candidates", "asked"), [(0, 3), (1, 1), (19, 9), (33, 8), (9000, 61)])
def test_the_scores_match_those_of_every_candidate(candidates, asked, dimensions):
    rng = np.random.default_rng(candidates)
    space = rng.normal(size=(dimensions, 128))
    vectors, queries = (
        unit((rng.normal(size=(n, dimensions)) @ space).astype("f4")) for n in (candidates, asked)
    )
    queries[0] = 0
    steps = np.abs(queries).max(axis=1, keepdims=True).clip(min=1e-30) / np.float32(63)
    rounded = np.rint(queries / steps) * steps
    normalise(codes := encode(vectors))
    biases = (rng.normal(size=(3, candidates)) * [[0], [0.01], [1]]).astype("f4")
    askers, rankings = rng.integers(0, [[asked], [3]], (2, 3 * asked), np.int32)
    scores = (rounded @ decode(codes).T)[askers] + biases[rankings]
    excluded = [np.append(np.argsort(-row)[: rng.integers(60) : 2], -1).astype("i4") for row in scores]
    for row, some in zip(scores, excluded, strict=True):
        row[some[:-1]] = -np.inf

    lists = Lists(askers, rankings, bounds_of(list(map(len, excluded))), np.concatenate(excluded))
    expected = -np.sort(-np.pad(scores, ((0, 0), (0, 20)), constant_values=-np.inf))[:, :20]
    np.testing.assert_allclose(best_scores(queries, codes, biases, lists, 20), expected, atol=2e-6)
