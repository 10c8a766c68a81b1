"""The schedule's behaviour, with each race written out as an ordered list of events."""

import pytest

from graphquilt.dataflow.tasks import Output, Result
from graphquilt.runs.records import Receipt, TaskId
from graphquilt.runs.scheduling import schedule as limits
from graphquilt.runs.scheduling.events import (
    Abort,
    Audit,
    Audited,
    CopiesEnsured,
    End,
    EnsureCopies,
    Evict,
    Free,
    Joined,
    Left,
    Reported,
    Start,
    StepIndexWritten,
    Ticked,
    WriteStepIndex,
)
from graphquilt.runs.task_requests import REQUEST_EXPIRY_SECONDS, TaskSuccess
from graphquilt.storage.blobs import is_scratch
from tests.runs.bench import PATIENCE, Bench, ref, step
from tests.runs.simulation import COST


def test_a_task_that_reads_its_own_number_does_not_wait_for_the_whole_step():
    bench = Bench(step("x", 2), step("y", 2, reads_own=(Output("x", "out"),)))
    bench.finish(bench.latest("x", 1))
    assert bench.started()[-1] == "y/1/0"


def test_a_single_task_goes_before_a_wide_step():
    assert Bench(step("wide", 5), step("one", 1), workers=[("a", 1)]).started() == ["one/0/0"]


def test_a_fleet_wider_than_the_steps_keeps_to_the_same_workers_quickest_first():
    bench = Bench(
        step("x", 2), step("y", 2, reads_all=(Output("x", "out"),)), workers=[(name, 1) for name in "abcd"]
    )
    bench.finish(bench.latest("x", 1))
    bench.finish(bench.latest("x", 0))
    assert [start.worker for start in bench.all(Start)] == list("abba")


def test_a_wide_step_is_read_through_its_step_index():
    bench = Bench(step("x", 50), step("y", 1, reads_all=(Output("x", "out"),)), workers=[("a", 50)])
    for start in bench.all(Start):
        bench.finish(start)
    [wanted] = bench.all(WriteStepIndex)
    assert [result.blobs["out"] for result in wanted.results] == [ref("x", n) for n in range(50)]
    bench.tell(StepIndexWritten("x", ref("step_indexes")))
    request = bench.latest("y").request
    assert (request.every, request.step_indexes) == ({}, {"x": ref("step_indexes")})


@pytest.mark.parametrize(
    ("name", "seconds", "under_way"), [("x", 0.1, 8), ("x", 0.4, 4), ("x", 1, 2), ("train", 0.1, 2)]
)
def test_only_short_tasks_are_queued_on_a_worker_and_never_partitions(name, seconds, under_way):
    bench, cost = Bench(step(name, 200), workers=[("a", 2)]), COST.model_copy(update={"seconds": seconds})
    for finished in range(100):
        bench.tell(Reported(bench.all(Start)[finished].attempt, TaskSuccess(result=Result(), cost=cost)))
    assert len(bench.all(Start)) == 100 + under_way
    bench.tell(Left("a"), Joined("b", 200, "toy"))
    assert len([start for start in bench.all(Start) if start.worker == "b"]) == 100


def test_threaded_tasks_share_only_the_cores_that_would_be_idle():
    def threads(tasks):
        bench = Bench(step("x", tasks, threaded=True), workers=[("a", 8)])
        return [start.request.threads for start in bench.all(Start)]

    assert (threads(1), threads(3), threads(20)) == ([8], [2, 3, 3], [1] * 8)


def test_a_lone_task_with_threads_gets_a_machine_or_half_of_the_only_one():
    def threads(workers):
        bench = Bench(step("one", 1, threaded=True), step("wide", 100), workers=workers)
        return bench.latest("one").request.threads

    assert (threads([("a", 8), ("b", 8)]), threads([("a", 8)])) == (8, 4)


def test_scratch_is_freed_after_the_receipt_of_its_last_reader():
    bench = Bench(step("x", 1), step("y", 2, reads_all=(Output("x", "out"),), keeps=("out",)))
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y", 0))
    assert not bench.all(Free)
    bench.finish(bench.latest("y", 1))
    assert [type(item) for item in bench.out[-3:]] == [Receipt, Free, EnsureCopies]
    assert bench.all(Free) == [Free([ref("x")])]


def test_a_crash_loses_one_segment_at_most():
    bench = Bench(step("x", 1))
    bench.finish(bench.latest("x"), unfinished=True, facts={"at": 1})
    bench.tell(Left(bench.latest("x").worker))
    assert bench.started() == ["x/0/0", "x/0/1", "x/0/1"]
    assert bench.latest("x").request.last_segment.facts == {"at": 1}


def test_a_silent_worker_is_raced_then_evicted():
    bench = Bench(step("x", 1))
    bench.wait(3, silent=["a"])
    assert [start.worker for start in bench.all(Start)] == ["a", "b"]
    bench.wait(limits.EVICT_SECONDS, silent=["a"])
    assert bench.all(Evict) == [Evict("a")]


def test_a_coordinator_that_stood_still_blames_no_worker():
    bench = Bench(step("x", 1))
    bench.now += 100
    bench.tell(Ticked())
    assert len(bench.all(Start)) == 1
    assert not bench.all(Evict)


def test_a_straggler_is_raced_once_and_has_one_receipt():
    bench = Bench(step("x", 2), workers=[("a", 1), ("b", 1), ("c", 1)])
    slow = bench.latest("x", 1)
    bench.finish(bench.latest("x", 0))
    bench.wait(10)
    assert bench.started().count("x/1/0") == 2
    bench.finish(bench.latest("x", 1))
    bench.finish(slow)
    assert [receipt.task for receipt in bench.all(Receipt)] == [TaskId("x", 0), TaskId("x", 1)]


def test_a_lone_task_is_raced_sooner_the_more_machines_wait_for_it():
    def threads(machines):
        bench = Bench(step("one", 1, threaded=True), workers=[(str(n), 2) for n in range(machines)])
        bench.wait(3)
        return [start.request.threads for start in bench.all(Start)]

    assert (threads(3), threads(30)) == ([2], [2, 2])


def test_a_duplicate_with_another_result_fails_the_run():
    bench = Bench(step("x", 1))
    bench.wait(3, silent=["a"])
    first, second = bench.all(Start)
    bench.finish(first)
    bench.finish(second, facts={"differs": True})
    [end] = bench.all(End)
    assert end.state == "failed"
    assert "x/0/0 differs between a and b" in end.reason


def test_a_run_says_what_it_waits_for():
    assert Bench(step("x", 1), workers=[]).schedule.waiting_for == "waiting for a worker"
    bench = Bench(step("x", 1))
    bench.fail(bench.latest("x"), "unavailable")
    assert "oh dear" in bench.schedule.waiting_for
    bench.wait(1)
    bench.finish(bench.latest("x"))
    assert bench.schedule.waiting_for is None


def test_lost_scratch_is_remade_back_through_freed_inputs():
    bench = Bench(
        step("x", 1),
        step("y", 1, reads_all=(Output("x", "out"),)),
        step("z", 1, reads_own=(Output("y", "out"),)),
    )
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y"))
    bench.fail(bench.latest("z"), "lost", ref("y"))
    assert bench.all(Audit) == [Audit([ref("y")])]
    bench.tell(Audited([ref("y")], [ref("y")]))
    for name in "xy":
        bench.wait(1)
        bench.finish(bench.latest(name))
    assert bench.started()[3:] == ["x/0/0", "y/0/0", "z/0/0"]
    assert len(bench.all(Receipt)) == 2


def test_a_saved_partition_is_waited_for_until_patience_ends():
    bench = Bench(step("train", 1, keeps=("out",)), step("z", 1, reads_all=(Output("train", "out"),)))
    bench.finish(bench.latest("train"))
    while bench.started().count("train/0/0") == 1:
        bench.fail(bench.latest("z"), "lost", ref("train"))
        bench.tell(Audited([ref("train")], [ref("train")]))
        bench.wait(5)
    assert bench.now > PATIENCE


def test_nothing_is_published_while_a_kept_blob_lacks_a_copy():
    bench = Bench(step("x", 1, keeps=("out",)))
    bench.finish(bench.latest("x"))
    bench.tell(CopiesEnsured([], short_of_copies=1))
    bench.wait(2)
    assert not bench.all(End)
    assert "storage" in bench.schedule.waiting_for
    assert bench.all(EnsureCopies) == [EnsureCopies([ref("x")])] * 2
    bench.tell(CopiesEnsured([], short_of_copies=0))
    assert [end.state for end in bench.all(End)] == ["published"]


def test_a_run_that_waits_for_an_hour_gives_up_and_says_what_it_waited_for():
    no_workers, no_storage = Bench(step("x", 1), workers=[]), Bench(step("x", 1))
    no_workers.wait(limits.GIVE_UP_SECONDS)
    while not no_storage.all(End):
        no_storage.fail(no_storage.latest("x"), "unavailable")
        no_storage.wait(6)
    assert "waiting for a worker" in no_workers.all(End)[0].reason
    assert "oh dear" in no_storage.all(End)[0].reason
    assert no_storage.now >= limits.GIVE_UP_SECONDS


def test_the_coordinators_own_waits_have_the_same_bound():
    bench = Bench(step("x", 1))
    bench.finish(bench.latest("x"))
    while not bench.all(End):
        bench.now += 1
        bench.tell(Ticked(held_up="waiting for a store"))
    assert "waiting for a store" in bench.all(End)[0].reason


def test_a_task_that_is_merely_long_is_left_to_finish():
    bench = Bench(step("x", 1), workers=[(name, 1) for name in "abcd"])
    bench.wait(2 * limits.GIVE_UP_SECONDS)
    assert [start.worker for start in bench.all(Start)] == list("abc")
    assert not bench.all(End) + bench.all(Abort)
    assert bench.schedule.waiting_for == "waiting for task x/0/0, which has run for 120 minutes on a, b, c"


def test_attempts_that_never_end_are_aborted_once_a_third_has_finished():
    bench = Bench(
        step("x", 1), step("y", 1, reads_all=(Output("x", "out"),)), workers=[(name, 1) for name in "abc"]
    )
    bench.wait(120)
    first, second, third = bench.all(Start)
    bench.finish(third)
    bench.wait(2 * limits.UNWANTED_SECONDS)
    assert bench.all(Abort) == [Abort(first.attempt, "a"), Abort(second.attempt, "b")]


def test_a_partition_is_not_called_saved_while_a_request_to_train_it_is_valid():
    bench = Bench(
        step("train", 1), step("y", 1, reads_all=(Output("train", "out"),)), workers=[("a", 1), ("b", 1)]
    )
    while len(bench.all(Start)) == 1:
        bench.wait(0.5)
    bench.finish(bench.all(Start)[0])
    bench.finish(bench.latest("y"))
    bench.wait(REQUEST_EXPIRY_SECONDS)
    assert not bench.all(Receipt) + bench.all(Free) + bench.all(EnsureCopies)
    bench.wait(1)
    assert [receipt.task.step for receipt in bench.all(Receipt)] == ["train", "y"]


def test_a_new_leader_waits_for_its_predecessors_requests_to_expire():
    plan = step("x", 1), step("train", 1, reads_all=(Output("x", "out"),))
    first = Bench(*plan)
    first.finish(first.latest("x"))
    second = Bench(*plan, receipts=first.all(Receipt))
    second.finish(second.latest("train"))
    assert not second.all(Receipt)
    second.wait(REQUEST_EXPIRY_SECONDS + 1)
    assert second.all(Receipt)


def test_a_receipt_is_dated_by_the_coordinators_clock():
    bench = Bench(step("x", 1))
    bench.wait(5)
    skewed = COST.model_copy(update={"started": 7200.0, "seconds": 2.0})
    bench.tell(Reported(bench.latest("x").attempt, TaskSuccess(result=Result(), cost=skewed)))
    assert bench.all(Receipt)[0].cost.started == 3


def test_workers_of_another_code_version_get_no_tasks_and_the_run_says_so():
    bench = Bench(step("x", 1), workers=[])
    bench.tell(Joined("a", 1, "next"))
    assert bench.schedule.waiting_for == "waiting for a worker with code version toy, not next"
    bench.tell(Joined("b", 1, "toy"))
    assert [start.worker for start in bench.all(Start)] == ["b"]


def test_few_tasks_of_a_wide_step_are_raced_before_any_has_finished():
    bench = Bench(step("x", 200), workers=[(str(n), 8) for n in range(100)])
    bench.wait(120)
    assert 200 < len(bench.all(Start)) <= 210


def test_a_retry_that_runs_well_is_not_said_to_wait_for_storage():
    bench = Bench(step("x", 1))
    bench.fail(bench.latest("x"), "unavailable")
    bench.wait(20)
    assert bench.schedule.waiting_for is None


def test_retries_that_fail_slowly_are_still_reported_and_given_up():
    bench = Bench(step("x", 1), workers=[("a", 1)])
    while not bench.all(End):
        bench.wait(100)
        assert bench.now == 100 or "oh dear" in bench.schedule.waiting_for
        bench.fail(bench.latest("x"), "unavailable")
    assert limits.GIVE_UP_SECONDS <= bench.now < 2 * limits.GIVE_UP_SECONDS


def test_each_saved_partition_that_goes_missing_is_waited_for_in_full():
    bench = Bench(step("train", 8, keeps=("out",)), workers=[("a", 8)])
    for start in bench.all(Start):
        bench.finish(start)
    for number in range(8):
        bench.tell(CopiesEnsured([ref("train", number)], short_of_copies=1))
        bench.wait(PATIENCE / 4)
    assert len(bench.all(Start)) == 8


def test_a_task_goes_to_its_home_and_is_stolen_only_by_a_worker_with_nothing_of_its_own():
    bench = Bench(step("work", 6), homes=("b", "a"))
    for number in (1, 3, 5):
        assert bench.latest("work", number).worker == "a"
        bench.finish(bench.latest("work", number))
    assert [bench.latest("work", number).worker for number in (0, 2)] == ["b", "a"]


def test_only_steps_that_keep_nothing_and_train_no_partition_write_scratch():
    plan = step("passing", 1), step("keeping", 1, keeps=("out",)), step("train", 1)
    bench = Bench(*plan, workers=[("a", 3)])
    assert [is_scratch(bench.latest(each.name).request.space) for each in plan] == [True, False, False]
