"""A halo that is kept from last night spares most of the gather, and changes no bit."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.pipeline.common import CoarseVectors
from graphquilt.pipeline.train.alone import train
from support.inprocess import Run, prepare, run
from support.shapes import communities, edge_table

PARTITIONS = 4


@pytest.fixture(scope="module")
def third(tmp_path_factory):
    """Each night brings a few edges and nodes, which shift the others' numbers."""
    folder = tmp_path_factory.mktemp("kept-halo")
    (edges := folder / "graph/edges").mkdir(parents=True)
    random = np.random.default_rng(0)
    previous = cache = None
    with mock.patch("graphquilt.inputs.splits.split_rows", lambda _: 5000):
        for night in range(3):
            rows = random.integers(3000 + 20 * night, size=(2, 100)) if night else communities(3000)
            pq.write_table(edge_table(*rows), edges / f"{night}.parquet")
            spec, blobs = prepare(
                edges.parent, folder / "blobs", previous, cache=cache, partitions=PARTITIONS
            )
            use = spec.cache and spec.cache.model_copy(update={"on_workers": True})
            done = run(spec.model_copy(update={"cache": use}), blobs, space=f"night-{night}.scratch")
            previous, cache = done.manifest, done.leave_cache()
    assert done.spec.keeps_halo
    return done


def reread(done, **options):
    return run(done.spec.model_copy(update={"cache": None}), done.blobs, **options)


def finished(results):
    return [(each.blobs["embedding"].digest, each.blobs["memory"].digest) for each in results]


def rows_gathered(done: Run) -> int:
    with mock.patch.object(Lookup, "_fetch", autospec=True, side_effect=Lookup._fetch) as fetch:
        results = [done.perform("last_stitch", each) for each in range(PARTITIONS)]
    # The halo that it leaves counts too, since two machines that race are compared on all that they return.
    assert [{name: ref.digest for name, ref in each.blobs.items()} for each in results] == [
        {name: ref.digest for name, ref in each.blobs.items()} for each in done.results["last_stitch"]
    ]
    return sum(len(call.args[2]) for call in fetch.call_args_list)


def test_most_rows_are_not_gathered_again_unless_they_are_lost_or_damaged(third):
    calm = reread(third)
    assert calm.summary["digest"] == third.summary["digest"]
    assert 0 < rows_gathered(third) < rows_gathered(calm) / 2
    files = {file: file.read_bytes() for file in third.blobs.folder.glob("night-1*-spare.cache/*")}
    assert len(files) == PARTITIONS
    for at, (file, data) in enumerate(files.items()):
        file.unlink() if at % 2 else file.write_bytes(data[:-99] + bytes(99))
    assert rows_gathered(third) == rows_gathered(calm)
    for file, data in files.items():
        file.write_bytes(data)


def test_the_kept_rows_of_a_partition_that_has_saved_others_are_not_used(third):
    def save_others(task, *inputs):
        trained = train.function(task, *inputs)
        codes = trained.vectors.read().codes
        codes[:, 0] ^= np.uint8(task.index == 1)
        return replace(trained, vectors=Lookup.write(task, CoarseVectors(codes)))

    options = {"replace": {"train": save_others}, "until": "last_stitch"}
    kept, calm = run(third.spec, third.blobs, **options), reread(third, **options)
    assert finished(kept.results["last_stitch"]) == finished(calm.results["last_stitch"])
