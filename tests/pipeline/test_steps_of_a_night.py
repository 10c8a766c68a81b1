"""What the steps of a continued night read, and how much a refresh trains."""

import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from graphquilt.pipeline.held import Mark
from graphquilt.published.format import Manifest
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.tools.synth.recipe import Recipe
from graphquilt.tools.synth.writing import write_graph
from support import shapes
from support.inprocess import Run, prepare, run


def test_a_refresh_has_under_six_tenths_of_the_work_but_for_its_bystanders(tmp_path, monkeypatch):
    """Their arcs are the price of forgetting erased edges, and must hide no other growth."""

    def embed(night, *before):
        write_graph(graph := tmp_path / f"graph-{night}", Recipe(edges=300_000, night=night), threads=1)
        return run(*prepare(graph, tmp_path / "blobs", *before, partitions=4, task_memory_gib=0.04))

    first = last = embed(0)
    no_bystanders = SimpleNamespace(**Mark.__members__ | {"FORGETTING": 0})
    monkeypatch.setattr("graphquilt.pipeline.cut.votes.Mark", no_bystanders)
    for night in range(1, 11):
        last = embed(night, last.manifest, "incremental")
        assert sum(last.facts("train", "work")) < 0.6 * sum(first.facts("train", "work"))


@pytest.mark.parametrize("continuation", ["full", "incremental"])
def test_only_the_steps_that_training_waits_for_read_last_nights_run(tmp_path, continuation):
    edges = shapes.communities(2000)
    times = np.arange(edges.shape[1]).astype("datetime64[m]").astype("datetime64[s]")
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*edges[:, :-99], time=times[:-99]))
    graph = shapes.write_graph(tmp_path / "graph", shapes.edge_table(*edges, time=times))
    last = run(*prepare(before, tmp_path / "blobs", partitions=2), space="yesterday")
    calm = run(*prepare(graph, tmp_path / "blobs", last.manifest, continuation, partitions=2))
    assert calm.spec.continuation == continuation

    earlier = ["train"]
    for name in earlier:  # The list grows while it is read.
        step = calm.steps[name]
        earlier += {each.step for each in (*step.reads_all, *step.reads_own)}.difference(earlier)
    shutil.rmtree(tmp_path / "blobs/yesterday")
    done = {name: calm.results[name] for name in earlier[1:]}
    bereft = Run(calm.spec, FolderBlobs(tmp_path / "blobs"), results=done).finish()
    # A refresh puts back the blobs that it shares.
    ours, theirs = (Manifest.read(calm.blobs, each.manifest) for each in (bereft, calm))
    assert ours.model_dump_json() == theirs.model_dump_json()
    assert all(calm.blobs.audit(ours.refs, deep=True))
    assert bereft.manifest == calm.manifest
