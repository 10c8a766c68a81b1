"""In a large graph a split hardly has a node twice, so a shard is sent more keys than it has rows."""

import tracemalloc

import pytest

from graphquilt.inputs import splits
from graphquilt.pipeline import layout
from graphquilt.pipeline.index import directory
from graphquilt.tools.synth import Recipe, lake
from support.inprocess import prepare, run


@pytest.fixture
def numbered(tmp_path, monkeypatch):
    lake.write_lake(tmp_path / "lake", Recipe(edges=300_000), threads=1)
    monkeypatch.setattr(splits, "split_rows", lambda _: 2000)
    return run(*prepare(tmp_path / "lake", tmp_path / "blobs"), until="number")


def test_numbering_in_batches_gives_the_same_bytes_and_keeps_to_its_memory(numbered, monkeypatch):
    rows = numbered.spec.snapshot.edge_rows / layout.layout(numbered.spec).shards
    monkeypatch.setattr(directory, "_KEYS_AT_ONCE", 1000)
    tracemalloc.start()
    try:
        assert numbered.perform("number", 0) == numbered.results["number"][0]
        assert tracemalloc.get_traced_memory()[1] / rows < layout._OF_A_SHARD.per_row
    finally:
        tracemalloc.stop()
