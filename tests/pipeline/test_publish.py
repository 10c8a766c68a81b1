"""Promises 2 and 4: a run with a vector amiss is not published, and a retry changes nothing."""

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.errors import BrokenPromiseError
from graphquilt.pipeline.common import Embedding
from graphquilt.pipeline.train.stitch import Finished, last_stitch
from support.shapes import communities, edge_table
from tests.pipeline.embedding import embed


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return embed(tmp_path_factory.mktemp("sound"), edge_table(*communities(1000)), shards=2, partitions=2)


@pytest.mark.parametrize(("column", "value"), [("codes", 0), ("base_bias", np.nan)])
def test_one_node_without_a_vector_or_a_bias_stops_the_run(sound, column, value):
    def spoiled(task, *inputs):
        finished = last_stitch.function(task, *inputs)
        rows = finished.embedding.read()
        columns = {"codes": rows.codes.copy(), "base_bias": rows.base_bias.copy()}
        columns[column][7] = value
        return Finished(Lookup.write(task, Embedding.sealed(**columns)), finished.memory, finished.leanings)

    with pytest.raises(BrokenPromiseError, match="sound vectors"):
        sound.again("last_stitch", {"last_stitch": spoiled})


def test_a_partition_that_has_lost_a_node_stops_the_run(sound):
    short = sound.again("publish", until="publish")
    first, second = short.results["train"]
    lessened = first.model_copy(update={"facts": first.facts | {"nodes": first.facts["nodes"] - 1}})
    short.results["train"] = [lessened, second]
    with pytest.raises(BrokenPromiseError, match="the graph has 1000 nodes"):
        short.finish()


def test_a_retry_of_any_task_gives_the_same_bytes(sound):
    for step, results in sound.results.items():
        assert sound.perform(step, 0) == results[0], step
