"""A step index holds the results of a large step, in pages that are spread over the stores."""

import pytest

from graphquilt.dataflow.tasks import Result
from graphquilt.errors import BlobLostError
from graphquilt.runs.task_requests import STEP_INDEX_PAGE, read_step_index, write_step_index
from graphquilt.storage.folder import FolderBlobs

RESULTS = [Result(facts={"number": number}) for number in range(2 * STEP_INDEX_PAGE + 1)]


def test_a_long_step_index_comes_back_in_order(tmp_path):
    blobs = FolderBlobs(tmp_path)
    assert read_step_index(blobs, write_step_index(blobs, "step_indexes", RESULTS)) == RESULTS


def test_a_lost_page_is_reported_as_the_step_index_and_is_restored_with_it(tmp_path):
    blobs = FolderBlobs(tmp_path)
    step_index = write_step_index(blobs, "step_indexes", RESULTS)
    blobs.sweep("step_indexes", keep=[step_index])
    with pytest.raises(BlobLostError) as lost:
        read_step_index(blobs, step_index)
    assert list(lost.value.digests) == [step_index.digest]
    assert write_step_index(blobs, "step_indexes", RESULTS) == step_index
    assert read_step_index(blobs, step_index) == RESULTS
