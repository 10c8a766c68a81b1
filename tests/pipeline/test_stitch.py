"""Every round of the stitch counts."""

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.pipeline.common import CoarseVectors
from graphquilt.pipeline.train.stitch import Stitched, stitch
from support.shapes import communities, edge_table, node_table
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
    assert handed.facts("write_manifest", "digest") == sound.facts("write_manifest", "digest")
