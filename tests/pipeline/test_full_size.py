"""The layout and the arithmetic of production's size, which no test can run."""

import numpy as np
import pyarrow as pa
import pytest

from graphquilt.kernels.keys import Keys
from graphquilt.method import handles
from graphquilt.method.bias import Ranking
from graphquilt.pipeline.common import ShardSize, is_landmark, locate
from graphquilt.pipeline.layout import layout_for
from graphquilt.pipeline.wanted import number_rows
from graphquilt.published.directory import bucket_count, buckets_of
from graphquilt.published.format import (
    Manifest,
    NodeType,
    Shard,
    read_outline,
    read_shards,
)
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.blobs.folder import FolderBlobs

SHARDS = 4096


@pytest.mark.parametrize(
    ("edges", "shards", "partitions"),
    [
        (20e6, 32, 32),
        (300e6, 128, 128),
        (1e9, 256, 512),
        (4e9, 1024, 1024),
        (40e9, SHARDS, 8192),
        (42e9, 2 * SHARDS, 10_240),
        (90e9, 4 * SHARDS, 20_480),
    ],
)
def test_shards_are_as_few_as_memory_allows_once_a_large_fleet_has_work(edges, shards, partitions):
    nodes = int(edges) // 19
    found = layout_for(int(edges), nodes, nodes, RunSettings())
    assert (found.shards, found.partitions) == (shards, partitions)


def test_node_numbers_survive_32_bits():
    ranks, shards = np.array([0, 2**19, 2**20, 2**21 + 1]), np.array([7, 0, 4095, 7])
    nodes = handles.in_shard(handles.make(ranks, np.int32([0, 1, 2, 15]), ranks), shards, SHARDS)
    assert handles.numbers(nodes).tolist() == [7, 2**31, 2**32 + 4095, 2**33 + 4096 + 7]
    assert handles.types(nodes).tolist() == [0, 1, 2, 15]
    assert np.array_equal(locate(handles.numbers(nodes), SHARDS), (shards, ranks))
    sizes = [ShardSize(nodes=2**22, landmarks=2**20)] * SHARDS
    assert is_landmark(nodes, sizes).tolist() == [True, True, False, False]
    listed, rows = number_rows(nodes[:1], nodes, SHARDS)
    assert listed[rows].tolist() == nodes.tolist()


def manifest_of(nodes_per_shard):
    refs = [BlobRef("run", f"{at:064}", 0, 0, 2 * bucket_count(nodes_per_shard), 0) for at in range(SHARDS)]
    types = (NodeType(name="a", textual=False, nodes=nodes_per_shard * SHARDS),)
    return Manifest(
        types=types,
        relations=("bought",),
        ranking=Ranking(temperature=0.1),
        shards=[Shard(keys=ref, vectors=ref, degrees=refs[0], signatures=refs[0]) for ref in refs],
        partition_count=1,
        night=0,
        cells=[refs[0]],
        directory=refs[0],
        unseen=refs[0],
        latest=0,
    )


@pytest.mark.parametrize("nodes_per_shard", [2**19 + 77, 2**21 + 77])
def test_readers_look_in_the_bucket_that_publishing_chose(nodes_per_shard):
    keys = Keys.of(np.zeros(100_000, np.int32), pa.array(np.arange(100_000) << 33))
    shards, buckets = manifest_of(nodes_per_shard).locate(keys)
    assert np.array_equal(shards, keys.hash_ranges(["a"], SHARDS))
    assert np.array_equal(buckets, buckets_of(keys, ["a"], SHARDS, bucket_count(nodes_per_shard)))
    assert len(np.unique(buckets)) == bucket_count(nodes_per_shard)


def test_a_task_reads_only_a_few_hundred_bytes_of_last_nights_manifest(tmp_path, monkeypatch):
    blobs, manifest = FolderBlobs(tmp_path), manifest_of(1000)
    ref, read, sections = manifest.write(blobs, "run"), blobs.read_sections, []
    monkeypatch.setattr(blobs, "read_sections", lambda wanted: sections.extend(read(wanted)) or read(wanted))
    assert read_outline(blobs, ref).shard_count == SHARDS
    assert read_shards(blobs, ref, [4095]) == [manifest.shards[4095]]
    assert sum(map(len, sections)) < 1000
    assert read_shards(blobs, ref, range(SHARDS)) == list(manifest.shards)
