"""Scratch is deleted behind the schedule's back, so what has happened meanwhile must be looked at."""

from unittest.mock import Mock

import pytest

from graphquilt.dataflow.tasks import Output
from graphquilt.driver.bookkeeper import Bookkeeper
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


class Books:
    """A bookkeeper whose pauses and jobs end only when the test says so."""

    def __init__(self, bench):
        self.world = Mock()
        self.fleet, self.recorder, self.loop = self.world.fleet, self.world.recorder, Mock()
        self.keeper = Bookkeeper(bench.schedule, self.recorder, self.fleet, self.loop)
        self.keeper.start()
        self._commit, self._free = (call.args[1] for call in self.loop.after.call_args_list)

    def begin_commit(self):
        self._commit()
        return self._latest_job()

    def free(self):
        self._free()
        self._latest_job()()

    def committed(self):
        return [
            [receipt.task.step for receipt in call.args[0]] for call in self.recorder.write.call_args_list
        ]

    def _latest_job(self):
        job, then = self.loop.later.call_args.args
        return lambda: then(job())


def test_scratch_is_not_deleted_until_the_receipt_of_its_last_reader_is_in_the_catalog(bench):
    books = Books(bench)
    books.recorder.write.side_effect = [UnavailableError("no quorum"), None]
    commit = books.begin_commit()
    with pytest.raises(UnavailableError):
        commit()
    books.free()
    books.fleet.blobs.delete.assert_not_called()

    commit()
    books.free()
    assert books.committed()[-1] == ["x", "y"]
    books.fleet.blobs.delete.assert_called_once_with([ref("x")])


def test_a_blob_that_was_written_again_meanwhile_is_not_deleted(bench):
    books = Books(bench)
    books.begin_commit()()
    bench.lost = {ref("y")}
    bench.fail(bench.latest("z"), "lost", ref("y"))
    bench.finish(bench.latest("x"))
    books.free()
    books.fleet.blobs.delete.assert_not_called()


def test_the_last_flush_follows_a_batch_that_is_still_in_flight_and_is_not_undone_by_it(bench):
    books = Books(bench)
    late_commit = books.begin_commit()
    bench.finish(bench.latest("z"))
    books.keeper.flush(lambda job: job())
    late_commit()
    assert books.committed() == [["x", "y"], ["z"]]


def test_a_partition_loses_its_permit_before_it_gets_its_receipt():
    bench = Bench(step("train", 2))
    books = Books(bench)
    bench.finish(bench.latest("train", 0))
    commit = books.begin_commit()
    bench.finish(bench.latest("train", 1))
    commit()
    post, write = books.world.mock_calls
    assert (post[0], post.args[-1]) == ("fleet.permits.post", {1})
    assert [receipt.task.number for receipt in write.args[0]] == [0]
