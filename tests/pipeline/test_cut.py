"""The cut leaves no partition much smaller or larger than the others, and keeps neighbours together."""

import numpy as np
import pytest

from support.shapes import communities, edge_table, star
from tests.pipeline.from_outside import night, share_cut


def cut_of(folder, *tables, **settings):
    """Each partition's work as a share of the mean, and the share of arcs that are cut."""
    done = night(folder, *tables, **settings)
    return done.shares_of_work(), share_cut(done, *tables)


@pytest.mark.parametrize("nodes_per_landmark", [None, 200])
def test_hubs_leave_no_partition_nearly_empty(tmp_path, nodes_per_landmark):
    hubs = [star(30_000)[:, hub::2] + np.array([[0], [40_000 + hub]]) for hub in range(6)]
    edges = edge_table(*np.hstack([communities(30_000), *hubs]))
    work, _ = cut_of(tmp_path, edges, partitions=64, nodes_per_landmark=nodes_per_landmark)
    assert 0.8 < work.min() < work.max() < 1.2


def test_shoppers_stay_with_their_products(tmp_path):
    edges = edge_table(*communities(16_000, size=1000), src_type="shopper", dst_type="product")
    _, arcs_cut = cut_of(tmp_path, edges, partitions=32)
    assert arcs_cut < 0.55


def test_separate_markets_are_hardly_cut_even_with_few_landmarks(tmp_path):
    """Landmarks were once linked almost only to their own type, so a market's two sides went apart."""
    random, markets, size = np.random.default_rng(0), 48, 1000
    ends = (random.random((2, markets * size * 12)) ** 2 * size).astype(np.int64)
    ends += size * random.integers(markets, size=ends.shape[1])
    edges = edge_table(*ends, src_type="shopper", dst_type="product")
    _, arcs_cut = cut_of(tmp_path, edges, partitions=8, nodes_per_landmark=20)
    assert arcs_cut < 0.15


def test_shards_with_few_nodes_for_each_partition_still_cut_evenly_and_well(tmp_path):
    edges = edge_table(*communities(30_000))
    _, arcs_cut = cut_of(tmp_path / "one", edges, partitions=64)
    sharded_work, sharded_cut = cut_of(tmp_path / "many", edges, partitions=64, task_memory_gib=0.008)
    assert 0.8 < sharded_work.min() < sharded_work.max() < 1.2
    assert sharded_cut < arcs_cut + 0.03
