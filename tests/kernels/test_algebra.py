"""Our fixed-order linear algebra, against NumPy's in double precision."""

import numpy as np
import pytest

from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import cross_products, multiply, svd, unit
from graphquilt.method import procrustes

EYE = np.eye(128)


def normal(rows, seed=0):
    return np.random.default_rng(seed).normal(size=(rows, 128)).astype(np.float32)


def plain_unit(vectors):
    return vectors / np.linalg.norm(vectors.astype(np.float64), axis=1, keepdims=True)


TURN = np.linalg.qr(normal(128, 9))[0]


@pytest.mark.parametrize("rows", [0, 1, 3, 4, 5, 256, 1001])
def test_products_of_any_number_of_rows(rows):
    a, b = normal(rows), normal(rows, 1)
    assert np.allclose(multiply(a, TURN), a.astype(np.float64) @ TURN, atol=1e-4)
    assert np.allclose(cross_products(a, b), a.T.astype(np.float64) @ b, atol=1e-3)


@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e20])
@pytest.mark.parametrize("rank", [1, 40, 128])
def test_svd(scale, rank):
    matrix = normal(rank).T @ normal(rank, 1) / 128
    u, s, v = svd(matrix * np.float32(scale))
    expected = np.linalg.svd(matrix.astype(np.float64), compute_uv=False) * scale
    assert np.allclose(np.sort(s)[::-1], expected, atol=1e-4 * scale)
    assert np.allclose(u.T * s @ v, matrix * scale, atol=1e-4 * scale)
    assert np.allclose(u @ u.T, EYE, atol=1e-4)


def test_procrustes_finds_the_best_weighted_rotation():
    anchors, weights = normal(2000), np.linspace(0.1, 5, 2000, dtype=np.float32)
    frame = anchors @ TURN + normal(2000, 1)
    left, _, right = np.linalg.svd((plain_unit(anchors) * weights[:, None]).T @ plain_unit(frame))
    assert np.allclose(procrustes.fit(anchors, frame, weights).rotation, left @ right, atol=1e-3)


@pytest.mark.parametrize("count", [0, 1, 10, 127, 128])
def test_a_rotation_is_orthogonal_however_few_anchors_it_has(count):
    anchors = normal(count)
    fitted = procrustes.fit(anchors, anchors @ TURN, np.ones(count, np.float32))
    assert np.allclose(fitted.rotation @ fitted.rotation.T, EYE, atol=1e-3)
    assert np.allclose(anchors @ fitted.rotation, anchors @ TURN, atol=0.1)


def error_of(vectors, frame, everywhere):
    fitted = procrustes.fit(vectors[100:], frame[100:], np.ones(len(frame) - 100, np.float32))
    return procrustes.alignment_error(fitted, vectors[:100], frame[:100], everywhere)


@pytest.mark.parametrize("shared", [0, 1])
def test_the_error_is_0_for_a_turn_and_1_for_a_shuffle_even_if_all_vectors_point_one_way(shared):
    frame = normal(3000) + shared * normal(1, 1)
    assert error_of(frame @ TURN, frame, frame) < 0.001
    assert error_of(np.random.default_rng(0).permutation(frame), frame, frame) == pytest.approx(1, abs=0.05)


def test_anchors_in_a_few_directions_fail_though_the_judges_land_perfectly():
    flat = normal(3000) * (np.arange(128) < 8)
    assert error_of(flat @ TURN, flat, everywhere=normal(2000, 1)) == 1


@pytest.mark.parametrize("scale", [1e-10, 1, 1e10])
def test_codes_move_a_vector_by_little(scale):
    vectors = normal(100) * np.float32(scale)
    moved = np.linalg.norm(quantization.decode(quantization.encode(vectors)) - vectors, axis=1)
    assert (moved < 1e-2 * np.linalg.norm(vectors, axis=1)).all()


def test_a_zero_vector_stays_zero():
    zero = np.zeros((1, 128), np.float32)
    assert not unit(zero).any()
    assert not quantization.decode(quantization.encode(zero)).any()
