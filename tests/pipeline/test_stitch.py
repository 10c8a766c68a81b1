"""Every round of the stitch counts."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.pipeline.common import CoarseVectors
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


def test_a_continued_night_gathers_every_neighbour_twice_and_between_only_those_that_changed(continued):
    def rows_gathered(step):
        with mock.patch.object(Lookup, "_fetch", autospec=True, side_effect=Lookup._fetch) as fetch:
            continued.perform(step, 0)
        return sum(len(call.args[2]) for call in fetch.call_args_list)

    everyone = rows_gathered("gather_halo")
    assert rows_gathered("stitch-1") == 0
    assert 0 < rows_gathered("stitch-2") == rows_gathered("stitch-3") < everyone / 10
    assert rows_gathered("last_stitch") == everyone


def test_handing_rows_out_changes_no_bit_of_a_continued_night(continued):
    handed = continued.again("train", low_memory=True)
    assert "hand_out-4" in handed.results
    assert handed.summary["digest"] == continued.summary["digest"]
