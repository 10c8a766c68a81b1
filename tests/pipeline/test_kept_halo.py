"""A halo that is kept from last night spares most of the gather, and changes no bit."""

from contextlib import contextmanager
from dataclasses import replace
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.dataflow.cache import find
from graphquilt.pipeline.common import CoarseVectors
from graphquilt.pipeline.train import alone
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


def rows_gathered(done: Run, steps=("stitch-1", "stitch-2", "last_stitch")) -> int:
    real = Lookup.gather_grouped
    with mock.patch.object(Lookup, "gather_grouped", autospec=True, side_effect=real) as gather:
        results = [done.perform(step, each) for step in steps for each in range(PARTITIONS)]
    calm = [each for step in steps for each in done.results[step]]
    # The halo that it leaves counts too, since two machines that race are compared on all that they return.
    assert [{name: ref.digest for name, ref in each.blobs.items()} for each in results] == [
        {name: ref.digest for name, ref in each.blobs.items()} for each in calm
    ]
    return sum(len(call.args[2]) for call in gather.call_args_list)


@contextmanager
def spoiled(done: Run, refs):
    """Half of them are lost, and the others damaged."""
    files = {file: file.read_bytes() for ref in refs for file in done.blobs.folder.glob(f"*/{ref.digest}*")}
    assert len(files) == PARTITIONS
    for at, (file, data) in enumerate(files.items()):
        file.unlink() if at % 2 else file.write_bytes(data[:-9] + bytes(9))
    yield
    for file, data in files.items():
        file.write_bytes(data)


@pytest.mark.parametrize("output", ["stitch-1.whole", "last_stitch.patch"])
def test_most_rows_are_not_gathered_again_unless_they_are_lost_or_damaged(third, output):
    calm = reread(third)
    assert calm.summary["digest"] == third.summary["digest"]
    assert 0 < rows_gathered(third) < rows_gathered(calm) / 2
    halos = sum(len(third.output("meet", each, "every").rows_here) for each in range(PARTITIONS))
    with spoiled(third, [find(third.blobs, third.spec.cache.index, output, at) for at in range(PARTITIONS)]):
        assert rows_gathered(third) == halos


def test_only_the_first_round_gathers_unless_its_halo_is_lost_or_damaged(third):
    later = "stitch-2", "last_stitch"
    assert rows_gathered(third, later) == 0
    with spoiled(third, [each.blobs["whole"] for each in third.results["stitch-1"]]):
        assert rows_gathered(third, later) == rows_gathered(reread(third), later) > 0


def test_the_kept_rows_of_a_partition_that_has_saved_others_are_not_used(third):
    def save_others(task, *inputs):
        trained = alone.train.function(task, *inputs)
        codes = trained.vectors.read().codes
        codes[:, 0] ^= np.uint8(task.index == 1)
        return replace(trained, vectors=Lookup.write(task, CoarseVectors(codes)))

    options = {"replace": {"train": save_others}, "until": "last_stitch"}
    kept, calm = run(third.spec, third.blobs, **options), reread(third, **options)
    assert finished(kept.results["last_stitch"]) == finished(calm.results["last_stitch"])


def test_the_kept_rows_of_a_partition_that_was_retrained_are_not_used(third):
    def fail_once(task, night, attempt, *others):
        error = make_attempt(task, night, attempt, *others)
        return 9.0 if task.index == 1 and attempt.effort == 1 else error

    make_attempt = alone._make_attempt
    with mock.patch.object(alone, "_make_attempt", fail_once):
        kept = run(third.spec, third.blobs, until="last_stitch")
        calm = reread(third, until="last_stitch")
    retrained, usual = (each.output("train", 1, "vectors").read().codes for each in (kept, third))
    assert (retrained != usual).any(axis=1).mean() > 0.9
    assert finished(kept.results["last_stitch"]) == finished(calm.results["last_stitch"])
