"""Deletions that a storage node has missed are repeated, but never under a task that writes the blob."""

from graphquilt.driver.unfreed import RETRY_SECONDS, Unfreed
from tests.driver.bench import Bench, ref, step


def test_a_missed_deletion_is_repeated_after_a_pause_and_only_once_its_task_is_done():
    bench, unfreed = Bench(step("x", 2)), Unfreed()
    backlog = bench.schedule.backlog
    first, second = (ref("x", number)._replace(digest="freed", place=number) for number in (0, 1))
    bench.finish(bench.latest("x", 0))
    unfreed.add([first, second])
    assert set(unfreed.take(backlog, 0)) == {first, second}

    unfreed.add_missed([first, second])
    assert unfreed.take(backlog, RETRY_SECONDS / 2) == []
    assert unfreed.take(backlog, RETRY_SECONDS) == [first]
    bench.finish(bench.latest("x", 1))
    assert unfreed.take(backlog, 2 * RETRY_SECONDS) == [second]
    assert unfreed.take(backlog, 3 * RETRY_SECONDS) == []


def test_a_blob_that_was_written_again_meanwhile_is_not_deleted():
    bench, unfreed = Bench(step("x", 1, keeps=("out",))), Unfreed()
    unfreed.add([ref("x")])
    unfreed.add_missed([ref("x")])
    bench.finish(bench.latest("x"))
    assert unfreed.take(bench.schedule.backlog, 0) == []
