"""What the steps of a continued night read."""

import shutil

import numpy as np

from graphquilt.published.format import Manifest
from graphquilt.storage.blobs.folder import FolderBlobs
from support import shapes
from support.inprocess import Run, prepare, run


def test_only_the_steps_that_training_waits_for_read_last_nights_run(tmp_path):
    edges = shapes.communities(2000)
    times = np.arange(edges.shape[1]).astype("datetime64[m]").astype("datetime64[s]")
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*edges[:, :-99], time=times[:-99]))
    graph = shapes.write_graph(tmp_path / "graph", shapes.edge_table(*edges, time=times))
    last = run(*prepare(before, tmp_path / "blobs", partitions=2), space="yesterday")
    calm = run(*prepare(graph, tmp_path / "blobs", last.manifest, partitions=2))

    earlier = ["train"]
    for name in earlier:  # The list grows while it is read.
        step = calm.steps[name]
        earlier += {each.step for each in (*step.reads_all, *step.reads_own)}.difference(earlier)
    shutil.rmtree(tmp_path / "blobs/yesterday")
    done = {name: calm.results[name] for name in earlier[1:]}
    bereft = Run(calm.spec, FolderBlobs(tmp_path / "blobs"), results=done).finish()
    ours, theirs = (Manifest.read(calm.blobs, each.manifest) for each in (bereft, calm))
    assert ours.model_dump_json() == theirs.model_dump_json()
    assert all(calm.blobs.audit(ours.refs, deep=True))
    assert bereft.manifest == calm.manifest
