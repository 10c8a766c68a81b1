"""A sparse graph that lists no nodes is laid out again once its nodes have been counted."""

import tracemalloc

from graphquilt.pipeline.layout import layout
from graphquilt.pipeline.plan import plan
from support.inprocess import Run, prepare, run
from support.shapes import communities, edge_table, pairs, write_graph

MEMORY_GIB = 0.04


def prepared(folder, edges):
    graph = write_graph(folder / "graph", edge_table(*edges))
    return prepare(graph, folder / "blobs", task_memory_gib=MEMORY_GIB, max_alignment_error=2)


def peak_gib_of_training(done: Run) -> float:
    largest = max(range(layout(done.spec).partitions), key=done.facts("train", "nodes").__getitem__)
    tracemalloc.start()
    try:
        done.perform("train", largest)
        return tracemalloc.get_traced_memory()[1] / 2**30
    finally:
        tracemalloc.stop()


def test_training_a_sparse_graph_keeps_to_the_memory_setting(tmp_path):
    spec, blobs = prepared(tmp_path, pairs(80_000))
    done = run(spec, blobs, until="train")
    assert done.spec == spec.model_copy(update={"nodes": 80_000})
    assert (layout(spec).partitions, layout(done.spec).partitions) == (1, 8)
    assert peak_gib_of_training(done) < MEMORY_GIB


def test_a_dense_graph_is_not_replanned(tmp_path):
    spec, blobs = prepared(tmp_path, communities(2000))
    assert run(spec, blobs, until="census").spec == spec


def test_every_step_after_the_census_waits_for_it(tmp_path):
    steps = plan(prepared(tmp_path, pairs(10))[0])
    waiting = {"census"}
    for step in steps[[step.name for step in steps].index("census") + 1 :]:
        assert waiting & {output.step for output in (*step.reads_all, *step.reads_own)}, step.name
        waiting.add(step.name)
