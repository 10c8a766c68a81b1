import numpy as np
import pytest

from graphquilt.kernels.linalg import unit
from graphquilt.kernels.quantization import decode, encode
from graphquilt.kernels.ranking import Exclusions, count_better


@pytest.mark.parametrize(("candidates", "asked"), [(0, 3), (5, 0), (1, 1), (127, 9), (1000, 203)])
def test_counts_match_scoring_every_candidate(candidates, asked):
    rng = np.random.default_rng(candidates)
    space = rng.normal(size=(3, 128))  # In few dimensions, cosines span their whole range.
    vectors, queries = (unit((rng.normal(size=(n, 3)) @ space).astype("f4")) for n in (candidates, asked))
    weights = np.array([1, 1, 0], "f4")
    biases = rng.normal(size=(candidates, 3)).astype("f4")
    bars = rng.normal(2, 1, (asked, 3)).astype("f4")
    excluded = Exclusions(
        list_of_query=rng.integers(0, 6, asked),
        lists=rng.integers(0, 5, candidates),
        rows=rng.integers(0, max(candidates, 1), candidates, np.int32),
        target_rows=rng.integers(-1, candidates, asked, np.int32),
    )

    codes, queries = encode(vectors), encode(queries)
    better = (unit(decode(queries)) @ unit(decode(codes)).T)[:, :, None] * weights + biases >= bars[
        :, None
    ] - 1e-5
    for query, (own_list, target) in enumerate(
        zip(excluded.list_of_query, excluded.target_rows, strict=True)
    ):
        better[query, excluded.rows[excluded.lists == own_list]] = False
        better[query, np.arange(candidates) == target] = False
    found = count_better(queries, bars, codes, biases, excluded, 20)
    assert found.tolist() == better.sum(axis=1).clip(max=20).tolist()


def test_a_target_loses_a_tie_so_collapsed_vectors_do_not_look_perfect():
    vectors = unit(np.tile(np.random.default_rng(0).normal(size=128).astype("f4"), (50, 1)))
    only_itself = Exclusions(np.zeros(1, "i8"), np.zeros(0, "i8"), np.zeros(0, "i4"), np.zeros(1, "i4"))
    codes = encode(vectors)
    scores, biases = np.array([[1, 0]], "f4"), np.zeros((50, 2), "f4")
    assert count_better(codes[:1], scores, codes, biases, only_itself, 99).tolist() == [[49, 49]]
