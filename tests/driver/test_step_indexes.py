"""A step index holds the results of a large step, in pages that are spread over the stores."""

import pytest

from graphquilt.dataflow.excerpts import column
from graphquilt.dataflow.tasks import Result
from graphquilt.driver.requests import RESULTS_PER_PAGE, read_step_index, write_step_index
from graphquilt.errors import BlobLostError
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.driver.bench import ref

OUTPUTS = ["a", None, "b"]
RESULTS = [
    Result(blobs={"a": ref("a", n), "b": ref("b", n)}, facts={"number": n})
    for n in range(2 * RESULTS_PER_PAGE + 1)
]


def test_a_long_step_index_comes_back_in_order_with_the_outputs_that_were_asked_for(tmp_path):
    blobs = FolderBlobs(tmp_path)
    step_index, *_ = write_step_index(blobs, "step_indexes", RESULTS, OUTPUTS)
    assert list(read_step_index(blobs, step_index, OUTPUTS)) == RESULTS
    only_b = read_step_index(blobs, step_index, ["b"])
    assert list(only_b) == [Result(blobs={"b": r.blobs["b"]}) for r in RESULTS]
    assert column(only_b, "b") == column(RESULTS, "b")


def test_a_lost_page_is_reported_as_the_step_index_and_is_restored_with_it(tmp_path):
    blobs = FolderBlobs(tmp_path)
    step_index, *_ = write_step_index(blobs, "step_indexes", RESULTS, OUTPUTS)
    blobs.sweep("step_indexes", keep=[step_index])
    with pytest.raises(BlobLostError) as lost:
        read_step_index(blobs, step_index, OUTPUTS)
    assert list(lost.value.digests) == [step_index.digest]
    assert write_step_index(blobs, "step_indexes", RESULTS, OUTPUTS)[0] == step_index
    assert list(read_step_index(blobs, step_index, OUTPUTS)) == RESULTS
