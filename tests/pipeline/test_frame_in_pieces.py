"""A frame that is made in pieces is as good as one that a single task makes, and no piece holds it all."""

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import unit
from graphquilt.method import tuning
from graphquilt.method.landmarks import LINKS
from graphquilt.pipeline import layout as layouts
from graphquilt.pipeline.layout import layout, layout_for
from graphquilt.published.format import Vectors
from graphquilt.settings import InputSettings, RunSettings
from support.inprocess import run
from support.shapes import communities, edge_table, star, write_graph
from tests.pipeline.embedding import by_id, cosines, embed

NODES = 20_000
IN_FOUR_PIECES = {"nodes_per_landmark": 1, "task_memory_gib": 0.02, "partitions": 6}


def frame_of(done, step):
    parts = [result.blobs["vectors"] for result in done.results[step]]
    return unit(quantization.decode(Lookup(done.blobs, parts, Vectors).read().codes))


def arcs_cut(done):
    return sum(done.facts("pack", "cut_arcs")) / sum(done.facts("pack", "arcs"))


@pytest.fixture(scope="module")
def spread(tmp_path_factory):
    done = embed(tmp_path_factory.mktemp("spread"), edge_table(*communities(NODES)), **IN_FOUR_PIECES)
    assert layout(done.spec).pieces == 4
    return done


def test_pieces_make_the_frame_and_the_cut_that_one_task_would(spread, monkeypatch):
    in_one_piece = layout(spread.spec)._replace(pieces=1)
    monkeypatch.setattr(layouts, "layout_for", lambda *_: in_one_piece)
    whole = run(spread.spec, spread.blobs, until="pack")
    last = f"diffuse-{tuning.DIFFUSIONS - 1}"
    assert (frame_of(spread, last) * frame_of(whole, last)).sum(axis=1).mean() > 0.95
    assert arcs_cut(spread) < arcs_cut(whole) + 0.02
    assert max(spread.facts("pack", "arcs")) < 1.15 * np.mean(spread.facts("pack", "arcs"))
    assert all(len(errors) == 1 for errors in spread.facts("train", "errors"))


def next_night(last, folder, edges, until=None):
    graph = write_graph(folder / "graph", edge_table(*edges))
    snapshot = take_snapshot(str(graph), last.blobs, "input", InputSettings())
    tonight = {"snapshot": snapshot, "previous": last.manifest, "continuation": "full"}
    return run(last.spec.model_copy(update=tonight), last.blobs, until=until)


def test_pieces_continue_last_nights_frame_and_place_the_newcomers(spread, tmp_path):
    old, new = np.arange(NODES), NODES + np.arange(500)
    edges = communities(NODES)
    twins = edges[:, edges[0] < len(new)] + np.array([[NODES], [0]])
    tonight = next_night(spread, tmp_path, np.hstack([edges, twins]))
    before, after = by_id(spread)[0], by_id(tonight)[0]
    assert (before * after[old]).sum(axis=1).mean() > 0.8
    assert cosines(after, new, new - NODES).mean() > 0.7


def test_pieces_start_afresh_on_another_graph_with_the_same_ids(spread, tmp_path):
    shuffled = np.random.default_rng(0).permutation(NODES)[communities(NODES)]
    assert next_night(spread, tmp_path, shuffled, "fit_planes").spec.continuation == "space"


def test_the_piece_of_a_hub_holds_no_more_links_than_any_other(tmp_path):
    done = embed(tmp_path, edge_table(*star(NODES)), until="start_piece", **IN_FOUR_PIECES)
    assert max(done.output("start_piece", piece, "piece").lengths.max() for piece in range(4)) <= LINKS


@pytest.mark.parametrize("partitions", [3, 16])
def test_pieces_and_partitions_may_be_empty(tmp_path, monkeypatch, partitions):
    monkeypatch.setattr(layouts, "_pieces", lambda *_: 4)
    done = embed(tmp_path, edge_table([1, 2], [2, 3]), partitions=partitions)
    assert np.isfinite(by_id(done)[0]).all()
    assert len(by_id(done)[0]) == 3


@pytest.mark.parametrize("nodes_per_landmark", [None, 1])
def test_the_pieces_grow_in_number_with_the_graph(nodes_per_landmark):
    settings = RunSettings(nodes_per_landmark=nodes_per_landmark)
    for nodes in (2 * 10**8, 2 * 10**9, 2 * 10**11):
        shards, _, pieces = layout_for(20 * nodes, nodes, 0, settings)
        assert 4096 <= nodes / (nodes_per_landmark or 200) / pieces < 110_000
        assert shards % pieces == 0


def test_counting_the_nodes_changes_the_pieces_only_if_it_must():
    def pieces(edges, counted):
        return layout_for(edges, 0, counted, RunSettings()).pieces

    assert pieces(300 * 10**6, 0) == pieces(300 * 10**6, 50 * 10**6)
    assert pieces(4 * 10**9, 0) == pieces(4 * 10**9, 150 * 10**6) == pieces(4 * 10**9, 10**9) > 1
    assert pieces(4 * 10**9, 10**6) < pieces(4 * 10**9, 0)
