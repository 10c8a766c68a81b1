"""The shards send each partition its sample of the whole graph."""

from types import SimpleNamespace

import numpy as np
import pytest

from graphquilt.dataflow import Shuffle
from graphquilt.kernels.randomness import derive
from graphquilt.method import tuning
from graphquilt.pipeline import graph_sample
from graphquilt.pipeline.common import Nodes, ShardSize
from graphquilt.pipeline.graph_sample import Drawn, GraphSample

PARTITIONS = 9


def part_for(partition, sent):
    rows = [each.rows.handles[each.bounds[partition] : each.bounds[partition + 1]] for each in sent]
    return Shuffle(Nodes(np.concatenate(rows)), np.cumsum([0, *map(len, rows)]))


@pytest.mark.parametrize(
    ("landmarks", "others"),
    [([900, 0, 1500, 700], [20_000, 3, 0, 40_000]), ([5, 2], [9, 0]), ([0], [4]), ([0, 0], [0, 0])],
)
def test_a_partition_gets_consecutive_offers_from_where_its_seed_says(monkeypatch, landmarks, others):
    def task(index):
        return SimpleNamespace(index=index, spec=SimpleNamespace(settings=SimpleNamespace(seed=7)))

    monkeypatch.setattr(graph_sample, "layout", lambda _: SimpleNamespace(partitions=PARTITIONS))
    sizes = [ShardSize(nodes=a + b, landmarks=a) for a, b in zip(landmarks, others, strict=True)]
    nodes = [np.arange(size.nodes) * len(sizes) + shard for shard, size in enumerate(sizes)]
    sent = [Drawn.from_shard(task(shard), Nodes(own), sizes) for shard, own in enumerate(nodes)]
    most = 2 * tuning.SAMPLED_NODES // len(sizes)
    offers = (
        np.concatenate([own[:count] for own, count in zip(nodes, landmarks, strict=True)]),
        np.concatenate([own[count:][:most] for own, count in zip(nodes, landmarks, strict=True)]),
    )
    for partition in range(PARTITIONS):
        kinds = [each.landmarks for each in sent], [each.others for each in sent]
        sample = GraphSample.received(
            task(partition), Drawn(*(part_for(partition, it) for it in kinds)), sizes
        )
        counts = tuning.GLOBAL_ANCHORS, tuning.SAMPLED_NODES
        for found, offered, count in zip(sample, offers, counts, strict=True):
            first = derive(7, "sample", partition) % max(len(offered), 1)
            assert np.array_equal(found, np.roll(offered, -first)[:count])
