"""The schedule's behaviour, with each race written out in order."""

import dataclasses

import pytest

from graphquilt.dataflow.tasks import Output
from graphquilt.driver import chores, dispatcher, racing
from graphquilt.driver.requests import read_step_index
from graphquilt.engines import Report
from graphquilt.runs.patience import GIVE_UP_SECONDS
from graphquilt.runs.records import TaskId
from graphquilt.storage.formats import STASHED, is_scratch, step_space
from tests.driver.bench import PATIENCE, Bench, ref, step
from tests.driver.fakes import COST

CHAIN = step("x", 1), step("y", 1, reads_all=(Output("x", "out"),))


def workers_tried(bench):
    return [start.worker for start in bench.starts]


def test_a_task_that_reads_its_own_number_does_not_wait_for_the_whole_step():
    bench = Bench(step("x", 2), step("y", 2, reads_own=(Output("x", "out"),)))
    bench.finish(bench.latest("x", 1))
    assert bench.started()[-1] == "y/1"


def test_a_single_task_goes_before_a_wide_step():
    assert Bench(step("wide", 5), step("one", 1), workers=[("a", 1)]).started() == ["one/0"]


def order_on_one_slot(*plan):
    bench = Bench(*plan, workers=[("a", 1)], roster="a")
    while bench.running():
        bench.finish(bench.running()[0])
    return [start.request.task.step for start in bench.starts]


@pytest.mark.parametrize("reads", ["reads_all", "reads_own"])
def test_work_with_fewer_steps_ahead_only_fills_free_slots(reads):
    last = step("last", 1, reads_all=(Output("aside"), Output("y")))
    order = order_on_one_slot(step("aside", 2), step("x", 2), step("y", 2, **{reads: (Output("x"),)}), last)
    assert order[:2] == ["x", "x"]


def test_a_follower_jumps_the_queue_except_in_the_last_waves_of_its_source():
    aside, last = step("aside", 9, reads_own=(Output("x"),)), step("last", 1, reads_all=(Output("x"),))
    order = "".join(name[0] for name in order_on_one_slot(step("x", 9), aside, last))
    assert order.startswith("xxa") and "xxx" in order


def test_a_wide_step_is_read_through_its_step_index():
    bench = Bench(step("x", 50), step("y", 1, reads_all=(Output("x", "out"),)), workers=[("a", 50)])
    for start in bench.running():
        bench.finish(start)
    request = bench.latest("y").request
    assert request.every == {}
    results = read_step_index(bench.blobs, request.step_indexes["x"], ["out"])
    assert [result.blobs["out"] for result in results] == [ref("x", n) for n in range(50)]


def test_threaded_tasks_share_only_the_cores_that_would_be_idle():
    def threads(tasks, workers=(("a", 8),)):
        return [
            start.request.threads for start in Bench(step("x", tasks, threaded=True), workers=workers).starts
        ]

    assert (threads(1), threads(3), threads(20)) == ([8], [2, 2, 2], [1] * 8)
    assert threads(1, workers=[("a", 8), ("b", 8)]) == [8]


def test_scratch_is_freed_after_the_receipt_of_its_last_reader():
    bench = Bench(step("x", 1), step("y", 2, reads_all=(Output("x", "out"),), keeps=("out",)))
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y", 0))
    assert not bench.schedule.unneeded
    bench.finish(bench.latest("y", 1))
    assert bench.schedule.unneeded == [ref("x")]


def test_the_tasks_of_a_silent_worker_start_elsewhere_and_its_store_is_avoided():
    bench = Bench(step("x", 3), roster="ab")
    del bench.engine.listed["a"]
    bench.wait(1)
    assert [start.worker for start in bench.engine.killed] == ["a"]
    while bench.running():
        bench.finish(bench.running()[0])
    assert workers_tried(bench) == list("abbb")
    assert bench.starts[-1].request.avoid == ("a",)


def test_a_call_that_the_engine_has_lost_is_sent_again_and_blames_nobody():
    bench = Bench(step("x", 1))
    [start] = bench.running()
    del bench.engine.running[start.call.id]
    start.listener(Report(start.call.id, "dropped", text="the scheduler has gone"))
    bench.wait(1)
    assert bench.started() == ["x/0"] * 2
    assert not bench.health.strikes


def test_a_straggler_is_raced_once_and_has_one_receipt():
    bench = Bench(step("x", 2), workers=[("a", 1), ("b", 1), ("c", 1)])
    slow = bench.latest("x", 1)
    bench.finish(bench.latest("x", 0))
    bench.wait(10)
    assert bench.started().count("x/1") == 2
    bench.finish(bench.latest("x", 1))
    bench.finish(slow)
    assert [receipt.task for receipt in bench.receipts] == [TaskId("x", 0), TaskId("x", 1)]


def test_a_step_whose_tasks_differ_widely_is_not_raced():
    bench = Bench(step("x", 30), workers=[(str(n), 1) for n in range(30)])
    for number, seconds in enumerate([2] * 20 + [4] * 9 + [7]):
        bench.wait(seconds - bench.now)
        bench.finish(bench.latest("x", number), cost=COST.model_copy(update={"seconds": seconds}))
    assert len(bench.starts) == 30


@pytest.mark.parametrize("tasks", [1, 30])
def test_no_task_is_raced_that_may_end_before_the_wait_for_a_loser_would(tasks):
    bench = Bench(step("x", tasks), workers=[(str(n), 1) for n in range(100)])
    for start in bench.running()[1:]:
        bench.finish(start)
    bench.wait(racing.LOSER_SECONDS)
    assert len(bench.starts) == tasks


def test_the_longest_of_hundreds_of_sound_tasks_is_not_raced():
    bench = Bench(step("x", 400), workers=[(str(n), 100) for n in range(4)])
    for number, seconds in enumerate([4] * 380 + [7] * 19 + [12]):
        bench.wait(seconds - bench.now)
        bench.finish(bench.latest("x", number), cost=COST.model_copy(update={"seconds": seconds}))
    assert len(bench.starts) == 400


def test_an_engine_that_lags_is_sent_no_call_twice():
    bench = Bench(
        step("x", 1), step("y", 60, reads_all=(Output("x"),)), workers=[(name, 8) for name in "abcdefghij"]
    )
    bench.engine.paused.update("abcdefghij")
    bench.finish(bench.latest("x"))
    bench.wait(30)
    assert len(bench.engine.submitted) == 61


def test_a_machine_that_joins_late_gets_the_tasks_whose_blobs_it_has():
    bench = Bench(step("x", 8), workers=[("a", 1)], roster="ab")
    bench.engine.join("b", 1)
    bench.wait(0.5)
    sent = [(start.request.task.number, start.worker) for start in bench.engine.submitted]
    assert sorted(sent) == list(enumerate("abababab"))


def test_a_large_machine_gets_the_share_of_its_slots():
    bench = Bench(step("x", 44), workers=[("a", 8), ("b", 1), ("c", 1), ("d", 1)], roster="abcd")
    for _ in range(4):
        for start in bench.running():
            bench.finish(start)
    assert workers_tried(bench).count("a") >= 29


def test_a_lone_task_is_raced_sooner_the_more_machines_wait_for_it():
    def threads(machines):
        bench = Bench(step("one", 1, threaded=True), workers=[(str(n), 2) for n in range(machines)])
        bench.wait(6)
        return [start.request.threads for start in bench.starts]

    assert (threads(3), threads(30)) == ([2], [2, 2])


def test_a_machine_that_keeps_losing_races_is_rested_and_gets_another_chance():
    bench = Bench(
        *(step(f"x{n}", 2, reads_all=(Output(f"x{n - 1}"),) if n else ()) for n in range(50)), roster="ab"
    )
    while not bench.health.failing():
        for start in bench.running():
            if start.worker == "b":
                bench.finish(start)
        bench.wait(0.5)
    assert "a later attempt elsewhere" in bench.health.failing()["a"]
    earlier = len(bench.starts)
    for _ in range(20):
        for start in bench.running():
            if start.worker == "b":
                bench.finish(start)
        bench.wait(0.5)
    assert {(start.worker, start.request.avoid) for start in bench.starts[earlier:]} == {("b", ("a",))}
    while bench.health.failing():
        for start in bench.running():
            bench.finish(start)
        bench.wait(2)


def test_a_run_says_what_it_waits_for():
    assert Bench(step("x", 1), workers=[]).schedule.waiting_for == "waiting for a worker"
    bench = Bench(step("x", 1))
    bench.fail(bench.latest("x"), "unavailable")
    assert "oh dear" in bench.schedule.waiting_for
    bench.wait(1)
    bench.finish(bench.latest("x"))
    assert bench.schedule.waiting_for is None


def test_lost_scratch_is_remade_back_through_freed_inputs():
    bench = Bench(*CHAIN, step("z", 1, reads_own=(Output("y", "out"),)))
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y"))
    bench.lost = {ref("y")}
    bench.fail(bench.latest("z"), "lost", ref("y"))
    assert bench.blobs.deep_repairs == [[ref("y")]]
    for name in "xy":
        bench.wait(1)
        bench.finish(bench.latest(name))
    bench.wait(1)
    assert bench.started()[3:] == ["x/0", "y/0", "z/0"]
    assert len(bench.receipts) == 2


def test_the_work_that_was_redone_is_counted_apart_and_outlasts_its_driver():
    bench = Bench(*CHAIN)
    bench.finish(bench.latest("x"))
    bench.lost = {ref("x")}
    bench.fail(bench.latest("y"), "lost", ref("x"))
    bench.finish(bench.latest("x"))
    x, y = steps = bench.schedule.progress().steps
    assert (x.done, x.cpu_seconds, x.redone, x.redone_cpu_seconds, y.redone) == (1, 1, 1, 1, 0)

    successor = Bench(*CHAIN, workers=[]).schedule
    successor.resume(bench.receipts, earlier=steps)
    assert successor.progress().steps == steps


def test_a_checkpoint_is_kept_until_the_next_one_though_nothing_reads_it():
    plan = [dataclasses.replace(CHAIN[0], checkpointed={"out": "z"}), CHAIN[1]]
    bench = Bench(*plan, step("z", 1, reads_own=(Output("y", "out"),)))
    bench.finish(bench.latest("x"))
    bench.finish(bench.latest("y"))
    bench.lost = {ref("y")}
    bench.fail(bench.latest("z"), "lost", ref("y"))
    for name in "yz":
        assert ref("x") not in bench.schedule.unneeded
        bench.wait(1)
        bench.finish(bench.latest(name))
    assert bench.started()[3:] == ["y/0", "z/0"]
    assert ref("x") in bench.schedule.unneeded


def test_step_indexes_are_repaired_and_one_miss_has_them_all_written_again():
    reads = (Output("w", "out"), Output("x", "out"))
    bench = Bench(step("w", 9), step("x", 9), step("y", 1, reads_all=reads), workers=[("a", 18)])
    for start in bench.running():
        bench.finish(start)
    indexes = list(bench.latest("y").request.step_indexes.values())
    assert len(indexes) == 2
    assert set(indexes) <= set(bench.schedule.recovery.at_risk())

    for index in indexes:
        del bench.blobs.data[index]
    bench.fail(bench.latest("y"), "lost", indexes[0])
    assert set(indexes) <= bench.blobs.data.keys()


def test_a_stashed_blob_is_freed_but_never_looked_for():
    bench = Bench(*CHAIN)
    stashed = ref("x")._replace(space=step_space(ref("x").space) + STASHED)
    bench.finish(bench.latest("x"), blob=stashed)
    assert bench.schedule.backlog.stored() == []
    bench.finish(bench.latest("y"))
    assert stashed in bench.schedule.unneeded


def test_queued_tasks_whose_input_is_lost_wait_until_it_is_remade():
    bench = Bench(step("x", 1), step("y", 20, reads_all=(Output("x", "out"),)), workers=[("a", 1)])
    bench.finish(bench.latest("x"))
    bench.lost = {ref("x")}
    while bench.started().count("x/0") == 1:
        bench.fail(bench.running()[0], "lost", ref("x"))
    assert len(bench.starts) <= 4


def test_a_task_that_is_withdrawn_for_a_lost_input_still_counts_as_in_trouble():
    """Otherwise a blob that is lost again each time that it is remade would keep the run going for ever."""
    bench = Bench(*CHAIN)
    bench.lost = {ref("x")}
    while not bench.end:
        for start in bench.running():
            if start.request.task.step == "x":
                bench.finish(start)
            else:
                bench.fail(start, "lost", ref("x"))
        bench.wait(10)
    assert bench.end.reason.startswith("gave up after 60 minutes")


def test_a_saved_partition_is_waited_for_until_patience_ends():
    bench = Bench(step("train", 1, keeps=("out",)), step("z", 1, reads_all=(Output("train", "out"),)))
    bench.finish(bench.latest("train"))
    bench.lost = {ref("train")}
    while bench.started().count("train/0") == 1:
        bench.fail(bench.latest("z"), "lost", ref("train"))
        bench.wait(5)
    assert bench.now > PATIENCE


def test_a_saved_partition_that_is_on_no_disk_is_not_waited_for():
    bench = Bench(step("train", 1, keeps=("out",)), step("z", 1, reads_all=(Output("train", "out"),)))
    bench.finish(bench.latest("train"))
    bench.lost = {ref("train")}
    bench.blobs.gone = lambda refs, overdue: bench.blobs.lost(refs)
    bench.fail(bench.latest("z"), "lost", ref("train"))
    bench.wait(5)
    assert bench.started()[:3] == ["train/0", "z/0", "train/0"]


def test_nothing_is_published_while_a_kept_blob_lacks_a_copy():
    bench = Bench(step("x", 1, keeps=("out",)))
    bench.blobs.copies_found = 1
    bench.finish(bench.latest("x"))
    bench.wait(1)
    assert not bench.end
    assert "storage" in bench.schedule.waiting_for
    bench.blobs.copies_found = 2
    bench.wait(1)
    assert bench.end.state == "published"


def test_a_run_that_waits_for_an_hour_gives_up_and_says_what_it_waited_for():
    no_workers, no_storage = Bench(step("x", 1), workers=[]), Bench(step("x", 1))
    no_workers.wait(GIVE_UP_SECONDS)
    while not no_storage.end:
        no_storage.fail(no_storage.latest("x"), "unavailable")
        no_storage.wait(6)
    assert "waiting for a worker" in no_workers.end.reason
    assert "oh dear" in no_storage.end.reason
    assert no_storage.now >= GIVE_UP_SECONDS


def test_the_coordinators_own_waits_have_the_same_bound():
    bench = Bench(step("x", 1))
    bench.loop.later = lambda *_, **__: None
    bench.loop.waiting_for = "waiting for a store"
    bench.finish(bench.latest("x"))
    bench.wait(GIVE_UP_SECONDS)
    assert "waiting for a store" in bench.end.reason


@pytest.mark.parametrize("fault", ["crash", "unavailable"])
def test_a_short_wait_of_the_drivers_own_does_not_fail_a_run_whose_retry_is_long(fault):
    bench = Bench(step("x", 1))
    bench.fail(bench.latest("x"), fault)
    bench.wait(GIVE_UP_SECONDS + 10)
    bench.loop.waiting_for = "waiting for the catalog"
    bench.wait(10)
    assert not bench.end
    bench.wait(GIVE_UP_SECONDS)
    assert "waiting for the catalog" in bench.end.reason


def test_a_task_that_is_merely_long_is_left_to_finish():
    bench = Bench(step("x", 1), workers=[(name, 1) for name in "abcd"])
    bench.wait(2 * GIVE_UP_SECONDS)
    assert workers_tried(bench) == list("abc")
    assert not (bench.end or bench.engine.killed)
    assert bench.schedule.waiting_for == "waiting for task x/0, which has run for 120 minutes on a"


def test_attempts_that_never_end_are_killed_once_a_third_has_finished():
    bench = Bench(*CHAIN, workers=[(name, 1) for name in "abc"])
    bench.wait(120)
    first, second, third = bench.starts
    bench.finish(third)
    bench.wait(63)
    assert not bench.engine.killed
    bench.wait(2)
    assert bench.engine.killed == [first, second]


def test_a_receipt_is_dated_by_the_coordinators_clock():
    bench = Bench(step("x", 1))
    bench.wait(5)
    bench.finish(bench.latest("x"), cost=COST.model_copy(update={"started": 7200.0, "seconds": 2.0}))
    assert bench.receipts[0].cost.started == 3


def test_workers_of_another_code_version_get_no_tasks_and_the_run_says_so():
    bench = Bench(step("x", 1), workers=[("a", 1, "next")])
    assert bench.schedule.waiting_for == "waiting for a worker; a: it has code version next, not toy"
    bench.engine.join("b", 1)
    bench.wait(1)
    assert workers_tried(bench) == ["b"]


def test_few_tasks_of_a_wide_step_are_raced_before_any_has_finished():
    bench = Bench(step("x", 200), workers=[(str(n), 8) for n in range(100)])
    bench.wait(120)
    assert 200 < len(bench.starts) <= 210


def test_a_retry_that_runs_well_is_not_said_to_wait_for_storage():
    bench = Bench(step("x", 1))
    bench.fail(bench.latest("x"), "unavailable")
    bench.wait(20)
    assert bench.schedule.waiting_for is None


def test_retries_that_fail_slowly_are_still_reported_and_given_up():
    bench = Bench(step("x", 1), workers=[("a", 1)])
    while not bench.end:
        bench.wait(100)
        assert bench.now == 100 or "oh dear" in bench.schedule.waiting_for
        bench.fail(bench.latest("x"), "unavailable")
    assert GIVE_UP_SECONDS <= bench.now < 2 * GIVE_UP_SECONDS


def test_each_saved_partition_that_goes_missing_is_waited_for_in_full():
    bench = Bench(step("train", 8, keeps=("out",)), step("last", 1), workers=[("a", 9)])
    for number in range(8):
        bench.finish(bench.latest("train", number))
    bench.blobs.copies_found = 1
    bench.finish(bench.latest("last"))
    for number in range(8):
        bench.lost = {ref("train", number)}
        bench.wait(PATIENCE / 4)
    assert len(bench.starts) == 9


def test_a_partition_gets_no_receipt_while_it_lacks_a_copy():
    bench = Bench(step("train", 1))
    bench.blobs.copies_found = 1
    bench.finish(bench.latest("train"))
    bench.wait(10)
    assert not bench.receipts
    assert bench.schedule.waiting_for == "waiting for storage nodes: 1 partition(s) lack a copy"
    bench.blobs.copies_found = 2
    bench.wait(2)
    assert (len(bench.receipts), len(bench.starts), bench.end.state) == (1, 1, "published")


def test_a_partition_that_was_lost_before_it_was_reported_is_trained_again_at_once():
    bench = Bench(step("train", 1))
    bench.lost = {ref("train")}
    bench.finish(bench.latest("train"))
    assert (len(bench.receipts), len(bench.starts)) == (0, 2)


def test_a_task_goes_to_its_preferred_machine_and_is_moved_only_to_a_worker_with_nothing_of_its_own():
    bench = Bench(step("work", 6), roster=("b", "a"))
    for number in (1, 3, 5):
        bench.wait(1)
        assert bench.latest("work", number).worker == "a"
        bench.finish(bench.latest("work", number))
    bench.wait(1.5)
    assert [bench.latest("work", number).worker for number in (0, 4)] == ["b", "a"]


def test_a_queued_task_stays_at_home_until_it_has_waited_as_long_as_its_data_would_travel():
    bench = Bench(step("work", 6), roster=("b", "a"))
    for number in (1, 3, 5):
        large = ref("work", number)._replace(space="run-0-work.scratch", size=1 << 20)
        bench.finish(bench.latest("work", number), blob=large, storage_seconds=10)
    bench.wait(9)
    assert not any(start.request.task.number == 4 for start in bench.starts)
    bench.wait(2)
    assert bench.latest("work", 4).worker == "a"


def test_only_steps_that_keep_nothing_and_train_no_partition_write_scratch():
    plan = step("passing", 1), step("keeping", 1, keeps=("out",)), step("train", 1)
    bench = Bench(*plan, workers=[("a", 3)])
    assert [is_scratch(bench.latest(each.name).request.space) for each in plan] == [True, False, False]


def test_what_has_a_receipt_is_not_started_again_and_gets_no_second():
    first = Bench(*CHAIN)
    first.finish(first.latest("x"))
    second = Bench(*CHAIN, receipts=first.receipts)
    assert (second.started(), second.receipts) == (["y/0"], [])


def test_a_new_driver_prepares_nothing_for_the_steps_that_are_done():
    plan = step("x", 20), step("y", 1, reads_all=(Output("x", "out"),)), step("z", 1)
    first = Bench(*plan, workers=[("a", 30)])
    for number in range(20):
        first.finish(first.latest("x", number))
    first.finish(first.latest("y"))
    second = Bench(*plan, receipts=first.receipts)
    assert second.started() == ["z/0"]
    assert [ref.space for ref in second.blobs.data] == ["run-0"]


def test_a_new_driver_remakes_scratch_that_the_last_one_freed():
    plan = (
        *CHAIN,
        step("z", 1, reads_all=(Output("y", "out"),)),
        step("w", 1, reads_own=(Output("z", "out"),)),
    )
    first = Bench(*plan, workers=[("a", 1)])
    first.finish(first.latest("x"))
    first.finish(first.latest("y"))
    first.finish(first.latest("z"))
    second = Bench(*plan, receipts=first.receipts)
    second.lost = {ref("z")}
    second.fail(second.latest("w"), "lost", ref("z"))
    assert second.started()[-1] == "x/0"


def test_making_lost_scratch_again_is_progress_however_long_it_takes():
    names = [f"x{n}" for n in range(6)]
    plan = [
        step(name, 1, reads_all=(Output(f"x{n - 1}", "out"),) if n else ()) for n, name in enumerate(names)
    ]
    bench = Bench(*plan, workers=[("a", 1)])
    for name in names[:-1]:
        bench.finish(bench.latest(name))
    bench.lost = {ref("x4")}
    bench.fail(bench.latest("x5"), "lost", ref("x4"))
    for name in names:
        bench.wait(GIVE_UP_SECONDS / 3)
        assert (bench.end, bench.schedule.waiting_for) == (None, None)
        bench.finish(bench.latest(name))
    assert bench.end.state == "published"


@pytest.mark.parametrize("fault", ["restart", "unavailable", "crash"])
def test_a_straggler_is_raced_again_on_a_machine_where_its_racer_failed(fault):
    bench = Bench(step("x", 1))
    bench.wait(racing.RACE_BLIND_SECONDS + 1)
    bench.restart("b") if fault == "restart" else bench.fail(bench.latest("x"), fault)
    bench.wait(racing.THIRD_ATTEMPT_SECONDS / 2)
    assert workers_tried(bench) == list("ab")
    bench.wait(racing.THIRD_ATTEMPT_SECONDS)
    assert workers_tried(bench) == list("abb")


@pytest.mark.parametrize("machines", ["a", "abcd"])
def test_a_task_that_loops_fails_the_run(machines):
    bench = Bench(step("x", 2), workers=[(name, 1) for name in machines])
    bench.finish(bench.latest("x", 0))
    bench.wait(0.99 * GIVE_UP_SECONDS)
    assert not bench.end
    bench.wait(0.1 * GIVE_UP_SECONDS)
    assert "task x/1 did not end in 60 minutes" in bench.end.reason


@pytest.mark.parametrize(("stage", "loops"), [("pack", True), ("train", False)])
def test_a_lone_task_is_measured_against_the_work_before_it(stage, loops):
    bench = Bench(CHAIN[0], dataclasses.replace(CHAIN[1], stage=stage), workers=[("a", 1)])
    bench.finish(bench.latest("x"), cost=COST.model_copy(update={"seconds": 100.0}))
    bench.wait(1.1 * GIVE_UP_SECONDS)
    assert bool(bench.end) == loops


def test_a_first_task_that_loops_is_given_a_day(monkeypatch):
    monkeypatch.setattr(dispatcher, "LONGEST_TICK_SECONDS", racing.ENDLESS_SECONDS)
    bench = Bench(step("x", 1), workers=[("a", 1)])
    for hour in range(24):
        assert not bench.end, hour
        bench.agenda.now += 3600
        bench.settle()
    assert "endless loop" in bench.end.reason


def test_a_task_is_not_taken_to_loop_because_everything_was_paused_or_its_step_is_slow():
    paused, slow = Bench(step("x", 2), workers=[("a", 1)]), Bench(step("x", 2), workers=[("a", 1)])
    paused.finish(paused.latest("x", 0))
    paused.agenda.now += 2 * racing.ENDLESS_SECONDS
    paused.wait(10)
    slow.finish(slow.latest("x", 0), cost=COST.model_copy(update={"seconds": 600.0}))
    slow.wait(2 * GIVE_UP_SECONDS)
    assert not (paused.end or slow.end)


def fail_for_want_of(bench, blob, *, seconds):
    while bench.now < seconds and not bench.end:
        for start in bench.running():
            bench.fail(start, "lost", blob)
        bench.wait(5)


def test_a_saved_partition_that_is_only_out_of_reach_is_never_trained_again():
    bench = Bench(step("train", 1, keeps=("out",)), step("z", 1, reads_all=(Output("train", "out"),)))
    bench.finish(bench.latest("train"))
    bench.lost = {ref("train")}
    bench.blobs.gone = lambda refs, overdue: []
    fail_for_want_of(bench, ref("train"), seconds=2 * GIVE_UP_SECONDS)
    assert bench.started().count("train/0") == 1
    assert "Repeat the command to resume" in bench.end.reason


def test_the_workers_count_the_copies_that_the_driver_cannot_reach(monkeypatch):
    bench = Bench(step("train", 1, keeps=("out",)))
    bench.lost = {ref("train")}
    bench.blobs.unreachable = lambda seconds: ["store"]
    monkeypatch.setattr(chores, "short_to_the_workers", lambda fleet, refs: [], raising=False)
    bench.finish(bench.latest("train"))
    bench.wait(2 * PATIENCE)
    assert bench.started() == ["train/0"]
    assert bench.end.state == "published"


def test_a_remake_is_called_off_when_the_lost_blobs_come_back():
    last = step("z", 1, reads_own=(Output("y", "out"),))
    plan = step("w", 1), step("x", 1, reads_all=(Output("w", "out"),)), CHAIN[1], last
    bench = Bench(*plan, workers=[("a", 1)])
    for name in "wxy":
        bench.finish(bench.latest(name))
    bench.lost = {ref("y")}
    bench.fail(bench.latest("z"), "lost", ref("y"))
    bench.finish(bench.latest("w"))
    bench.wait(5)
    bench.schedule.unneeded.clear()
    bench.lost = set()
    bench.wait(5)
    assert [str(start.request.task) for start in bench.running()] == ["z/0"]
    assert bench.schedule.unneeded == [ref("w")]
    bench.finish(bench.latest("z"))
    assert bench.started()[4:] == ["w/0", "x/0", "z/0"]
    assert bench.end.state == "published"
