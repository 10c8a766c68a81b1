"""Scratch is deleted behind the schedule's back, so what has happened meanwhile must be looked at."""

from unittest.mock import Mock

import pytest

from graphquilt.dataflow.tasks import Output
from graphquilt.driver.driver import _Bookkeeper
from graphquilt.errors import UnavailableError
from tests.driver.bench import Bench, ref, step


@pytest.fixture
def bench():
    """Nothing needs the output of x any more."""
    bench = Bench(
        step("x", 1),
        step("y", 1, reads_all=(Output("x", "out"),)),
        step("z", 1, reads_all=(Output("y", "out"),)),
    )
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y"))
    return bench


def test_scratch_is_not_deleted_until_the_receipt_of_its_last_reader_is_in_the_catalog(bench):
    recorder, fleet = Mock(), Mock()
    recorder.write.side_effect = [UnavailableError("no quorum"), None]
    bookkeeper = _Bookkeeper(bench.schedule, recorder, fleet)
    with pytest.raises(UnavailableError):
        bookkeeper.write()
    bookkeeper.free()
    fleet.blobs.delete.assert_not_called()

    bookkeeper.write()
    bookkeeper.free()
    receipts, _, _ = recorder.write.call_args.args
    assert [receipt.task.step for receipt in receipts] == ["x", "y"]
    fleet.blobs.delete.assert_called_once_with([ref("x")])


def test_a_blob_that_was_written_again_meanwhile_is_not_deleted(bench):
    fleet = Mock()
    bookkeeper = _Bookkeeper(bench.schedule, Mock(), fleet)
    bookkeeper.write()
    bench.lost = {ref("y")}
    bench.fail(bench.latest("z"), "lost", ref("y"))
    bench.finish(bench.latest("x"))
    bookkeeper.free()
    fleet.blobs.delete.assert_not_called()
