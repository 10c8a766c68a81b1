"""Every round of the stitch counts."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.dataflow.transport import read_shuffle
from graphquilt.pipeline.common import CoarseVectors
from graphquilt.pipeline.train.halo import Halo, Outside
from graphquilt.pipeline.train.memory import Memory
from graphquilt.pipeline.train.stitch import Stitched, stitch
from support.inprocess import prepare, run
from support.shapes import communities, edge_table, node_table, write_graph
from tests.pipeline.embedding import by_id, embed

EDGES = communities(4000, size=500, degree=6, mixing=0.2)


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    tables = edge_table(*EDGES), node_table(np.arange(4000))
    return embed(tmp_path_factory.mktemp("sound"), *tables, partitions=8, nodes_per_landmark=20)


@pytest.mark.parametrize("step", ["stitch-1", "stitch-2", "stitch-3"])
def test_the_published_vectors_carry_on_from_every_round(sound, step):
    """Turning every vector round leaves the loss as it was, so the later rounds do not undo it."""

    def turned_round(task, *inputs):
        stitched = stitch.function(task, *inputs)
        opposite = CoarseVectors(~stitched.vectors.read().codes)
        return Stitched(vectors=Lookup.write(task, opposite), proposals=stitched.proposals)

    turned, _ = by_id(sound.again(step, {step: turned_round}))
    assert np.mean(np.sum(turned * by_id(sound)[0], axis=1)) < -0.9


def test_rows_that_are_handed_out_give_the_same_vectors_as_rows_that_are_gathered(sound, tmp_path):
    tables = edge_table(*EDGES), node_table(np.arange(4000))
    handed = embed(tmp_path, *tables, partitions=8, nodes_per_landmark=20, low_memory=True)
    assert "hand_out-4" in handed.results
    assert handed.summary["digest"] == sound.summary["digest"]


@pytest.fixture(scope="module")
def continued(tmp_path_factory):
    """One node in twenty has gained an edge."""
    folder = tmp_path_factory.mktemp("continued")
    first = embed(folder, edge_table(*EDGES), partitions=8)
    more = np.arange(0, 4000, 20).reshape(2, -1)
    graph = write_graph(folder / "tonight", edge_table(*np.hstack([EDGES, more])))
    return run(*prepare(graph, folder / "blobs", first.manifest, partitions=8))


def moved_to(done, step, partition):
    return read_shuffle(
        done.blobs, Outside, [result.blobs["moved"] for result in done.results[step]], partition
    )


def test_a_continued_night_gathers_every_neighbour_once_and_then_sends_only_rows_that_moved(continued):
    def rows_gathered(step):
        with mock.patch.object(Lookup, "_fetch", autospec=True, side_effect=Lookup._fetch) as fetch:
            continued.perform(step, 0)
        return sum(len(call.args[2]) for call in fetch.call_args_list)

    halo = len(continued.output("meet", 0, "every").rows_here)
    own = continued.output("last_stitch", 0, "memory").count
    assert rows_gathered("stitch-2") == 0
    assert halo / 2 < rows_gathered("stitch-1") - own + rows_gathered("last_stitch") <= halo
    for step in "stitch-1", "stitch-2":
        assert 0 < len(moved_to(continued, step, 0).rows.codes) < halo / 10


def test_every_halo_ends_as_a_copy_of_the_rows_that_are_published_as_shown(continued):
    """So a halo can be kept for the next night, or be gathered again with the same bits."""
    shown = [
        Lookup(continued.blobs, [each.blobs["memory"]], Memory).read().shown
        for each in continued.results["last_stitch"]
    ]
    for each in range(8):
        neighbours = continued.output("meet", each, "every")
        with mock.patch.object(Halo, "receive", autospec=True, side_effect=Halo.receive) as receive:
            continued.perform("last_stitch", each)
        halo = receive.call_args.args[0].so_far()
        owners = np.arange(8).repeat(np.diff(neighbours.bounds))
        theirs = [shown[owner][row] for owner, row in zip(owners, neighbours.rows_there, strict=True)]
        assert np.array_equal(halo.codes[np.argsort(halo.places)], theirs)


def test_handing_rows_out_changes_no_bit_of_a_continued_night(continued):
    handed = continued.again("train", low_memory=True)
    assert "hand_out" in handed.results
    assert handed.summary["digest"] == continued.summary["digest"]
