"""The list of a wide step's results, which is too long for two stores to serve to a whole fleet."""

import pytest

from graphquilt.dataflow.tasks import Result
from graphquilt.errors import BlobLostError
from graphquilt.runs.orders import ROSTER_PAGE, read_roster, write_roster
from graphquilt.storage.folder import FolderBlobs

RESULTS = [Result(facts={"number": number}) for number in range(2 * ROSTER_PAGE + 1)]


def test_a_long_roster_comes_back_in_order(tmp_path):
    blobs = FolderBlobs(tmp_path)
    assert read_roster(blobs, write_roster(blobs, "rosters", RESULTS)) == RESULTS


def test_a_lost_page_is_reported_as_the_roster_and_is_restored_with_it(tmp_path):
    blobs = FolderBlobs(tmp_path)
    roster = write_roster(blobs, "rosters", RESULTS)
    blobs.sweep("rosters", keep=[roster])
    with pytest.raises(BlobLostError) as lost:
        read_roster(blobs, roster)
    assert list(lost.value.digests) == [roster.digest]
    assert write_roster(blobs, "rosters", RESULTS) == roster
    assert read_roster(blobs, roster) == RESULTS
