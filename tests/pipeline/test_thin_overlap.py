"""Where partitions share few nodes or none, rotations are still determined and make no false neighbours."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.method import procrustes
from support.shapes import chain, communities, edge_table, islands
from tests.pipeline.embedding import by_id, embed, nearest
from tests.pipeline.probes import landmarks_of


def test_regions_with_no_edge_between_them_stay_apart_and_every_rotation_is_determined(tmp_path):
    edges = np.hstack([communities(2000, degree=10) + 2000 * region for region in range(8)])
    with mock.patch.object(procrustes, "fit", wraps=procrustes.fit) as fit:
        done = embed(tmp_path, edge_table(*edges), shards=2, partitions=8)
    assert fit.call_count == 8
    for call in fit.call_args_list:
        one, other = (
            procrustes.fit(*(part[half::2].copy() for part in call.args)).rotation for half in (0, 1)
        )
        assert np.trace(one @ other.T) / 128 > 0.6, "either half of the anchors gives about the same rotation"
    assert min(done.facts("train", "held_out_anchors")) >= 32
    vectors, asking = by_id(done)[0], np.arange(0, 16_000, 17)
    assert (nearest(vectors, asking) // 2000 == asking // 2000).all()


def test_a_sparse_region_and_a_rare_type_beside_a_dense_region_have_landmarks_and_true_neighbours(tmp_path):
    done = embed(
        tmp_path,
        edge_table(*communities(12_000, degree=30)),
        edge_table(*chain(3000) + 12_000),
        edge_table(*islands(3000) + 15_000),
        edge_table(*islands(12), src_type="rare", dst_type="rare"),
        shards=4,
        partitions=6,
    )
    assert len(landmarks_of(done, "rare"))
    assert np.bincount(landmarks_of(done, "node") // 1000, minlength=18).min() >= 10
    vectors = np.vstack([by_id(done)[0], by_id(done, "rare")[0]])
    on_chain, on_islands = np.arange(12_000, 15_000, 7), np.r_[15_000:18_000:7, 18_000:18_012]
    assert (abs(nearest(vectors, on_chain) - on_chain) <= 10).all()
    assert (nearest(vectors, on_islands) // 6 == on_islands // 6).all()


@pytest.mark.parametrize("shards", [1, 4])
def test_the_share_of_landmarks_can_be_forced_on_a_small_graph(tmp_path, shards):
    edges = edge_table(*communities(8000))
    done = embed(tmp_path, edges, shards=shards, before="train", nodes_per_landmark=200)
    assert 40 <= len(landmarks_of(done, "node")) < 40 + shards
