"""What the steps of a continued night read."""

import shutil
from unittest import mock

import numpy as np

from graphquilt.pipeline.publish.members import read_last_night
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


def test_nodes_that_move_bring_their_past_so_that_no_partition_reads_anothers_part(tmp_path):
    edges = shapes.communities(2000)
    before = shapes.write_graph(tmp_path / "before", shapes.edge_table(*edges[:, :-999]))
    graph = shapes.write_graph(tmp_path / "graph", shapes.edge_table(*edges))
    last = run(*prepare(before, tmp_path / "blobs", partitions=4), space="yesterday")
    night = run(*prepare(graph, tmp_path / "blobs", last.manifest, partitions=4), until="read_last_night")
    assert sum(len(night.output("pack", each, "carried").rows) for each in range(4)) > 0

    def gathering_all(task, before, _):
        return read_last_night.function(task, before, None)

    for each in range(4):
        with mock.patch.object(night.blobs, "gather_rows", wraps=night.blobs.gather_rows) as gather:
            night.perform("assign", each), night.perform("read_last_night", each)
        assert {ref.affinity for call in gather.call_args_list for ref, _ in call.args[0]} == {each}
        assert night.perform("read_last_night", each, gathering_all) == night.results["read_last_night"][each]
