"""Whether a failure is held against the machine, or against the task and its input."""

import itertools

import pytest

from graphquilt.dataflow.tasks import Output
from graphquilt.driver import blame
from graphquilt.driver.health import STRIKES_TO_REST, Health
from graphquilt.driver.recorder import End
from graphquilt.driver.speeds import FIRST_REST_SECONDS, LONGEST_REST_SECONDS
from graphquilt.storage.laggards import Wait
from graphquilt.storage.shares import Shares
from tests.driver.bench import PATIENCE, Bench, ref, step
from tests.driver.fakes import COST


def fleet(names):
    return [(name, 1) for name in names]


def play(bench, fails, kind="crash", seconds=10):
    """An attempt for which `fails` is true does so at once. Any other takes so many seconds."""
    began = {}
    while not (bench.end or bench.schedule.backlog.is_empty()):
        for start in bench.running():
            if fails(start):
                bench.fail(start, kind)
            elif bench.now >= began.setdefault(start.call.id, bench.now) + seconds:
                bench.finish(start)
        bench.wait(0.5)
    return bench


def has_failed(bench):
    return bench.end is not None and bench.end.state != "published"


def workers_tried(bench):
    return [start.worker for start in bench.starts]


@pytest.mark.parametrize("kind", ["crash", "usage", "unavailable", "broken promise"])
def test_a_sick_worker_is_rested_and_named_and_the_run_goes_on(kind):
    bench = play(Bench(step("x", 30), workers=fleet("abc")), lambda start: start.worker == "a", kind)
    assert not has_failed(bench)
    [(name, reason)] = bench.health.failing().items()
    assert name == "a"
    assert "oh dear" in reason


@pytest.mark.parametrize("kind", ["crash", "usage"])
def test_a_failed_task_waits_for_a_healthy_worker_however_many_sick_ones_are_idle(kind):
    bench = play(Bench(step("x", 9), workers=fleet("abcdefgh")), lambda start: start.worker != "h", kind)
    assert not has_failed(bench)


def test_a_worker_is_remembered_from_run_to_run_and_recovers_by_succeeding():
    health = Health(2)
    for _ in range(STRIKES_TO_REST):
        play(Bench(step("x", 1), health=health), lambda start: start.worker == "a", "usage")
    assert list(health.failing()) == ["a"]
    bench = Bench(step("x", 2), health=health)
    assert workers_tried(bench) == ["b"]
    play(bench, lambda start: False, seconds=2 * FIRST_REST_SECONDS)
    assert not health.failing()


def test_the_last_worker_is_never_rested():
    health = Health(2)
    for _ in range(STRIKES_TO_REST):
        health.strike("a", "x", "oh dear", 0)
    assert workers_tried(Bench(step("x", 1), workers=fleet("a"), health=health)) == ["a"]


def test_at_most_half_of_the_workers_are_avoided_at_once():
    health = Health(4)
    for name in "abc" * STRIKES_TO_REST:
        health.strike(name, "x", "oh dear", 0)
    bench = Bench(step("x", 4), workers=fleet("abcd"), health=health)
    assert {start.request.avoid for start in bench.starts} == {("a", "b")}
    assert set(workers_tried(bench)) == {"c", "d"}


def test_nobody_is_blamed_when_all_are_equally_slow():
    bench = play(Bench(step("x", 3), workers=fleet("abcdef")), lambda start: False, seconds=200)
    assert len(bench.starts) > 3
    assert not bench.health.strikes


def test_bad_input_is_blamed_once_other_machines_agree():
    bench = play(Bench(step("x", 1), workers=fleet("abcdefgh")), lambda start: True, "usage")
    assert bench.end == End("failed", "oh dear (on a, b, c, d)", 2)
    assert not bench.health.strikes


@pytest.mark.parametrize("kind", ["bad input", "usage", "crash"])
@pytest.mark.parametrize("workers", ["abc", "ab", "abcde"])
def test_most_machines_may_blame_the_input_though_another_cannot_reach_storage(kind, workers):
    """The last two of them fail at the task, or the last one of two. The rest cannot read its input."""
    bench = Bench(step("x", 1), workers=fleet(workers))
    while not bench.end and bench.now < 2 * blame.SECOND_MACHINE_SECONDS:
        for start in bench.running():
            bench.fail(start, kind if start.worker in workers[1:][-2:] else "unavailable")
        bench.wait(0.5)
    assert has_failed(bench) == ((kind, workers) == ("bad input", "abc"))
    assert bench.now >= blame.SECOND_MACHINE_SECONDS


def test_bad_input_is_not_retried_where_there_is_one_machine():
    bench = play(Bench(step("x", 1), workers=fleet("a")), lambda start: True, "usage")
    assert (bench.end, workers_tried(bench)) == (End("failed", "oh dear", 2), ["a"])


def test_the_first_worker_to_join_a_leader_cannot_fail_the_run_alone():
    bench = Bench(step("x", 1), workers=fleet("a"), health=Health(3))
    bench.fail(bench.latest("x"), "usage")
    assert "failed on a: oh dear" in bench.schedule.waiting_for
    play(bench, lambda start: True, "usage")
    assert bench.now >= blame.SECOND_MACHINE_SECONDS


def test_a_sick_worker_cannot_fail_the_run_while_the_only_other_one_restarts():
    bench = Bench(step("x", 1), workers=fleet("ab"))
    bench.fail(bench.latest("x"), "usage")
    bench.wait(2 * blame.SECOND_MACHINE_SECONDS)
    bench.engine.leave("b")
    bench.wait(1)
    bench.fail(bench.latest("x"), "usage")
    bench.engine.join("b", 1)
    play(bench, lambda start: start.worker == "a", "usage")
    assert not has_failed(bench)


def test_an_outage_of_storage_is_held_against_no_worker():
    bench = Bench(step("x", 30), workers=fleet("abc"))
    play(bench, lambda start: bench.now < 60, "unavailable", seconds=1)
    assert not bench.health.strikes


def test_crashes_of_machines_are_not_held_against_a_task_as_its_own_are():
    bench = Bench(step("x", 1))
    for _ in range(3 * blame.MAX_CRASHES):
        bench.restart(bench.latest("x").worker)
    earlier = len(bench.starts) - 1
    play(bench, lambda start: True)
    assert len(bench.starts) - earlier == blame.MAX_CRASHES
    assert (bench.end.state, bench.end.exit_code) == ("failed", 1)


def test_a_task_that_kills_whole_machines_does_not_loop():
    bench = Bench(step("x", 1))
    for _ in range(blame.MAX_MACHINES_GONE):
        bench.restart(bench.latest("x").worker)
    assert bench.end.state == "failed"


def test_one_machine_that_dies_under_every_task_does_not_fail_the_run():
    bench = Bench(step("x", 2))
    while bench.now < 2 * LONGEST_REST_SECONDS:
        bench.restart("a")
        bench.wait(0.5)
    assert not has_failed(bench)
    assert "went down" in bench.health.failing()["a"]


@pytest.mark.parametrize("kind", ["crash", "unavailable"])
def test_a_sick_worker_is_named_before_any_long_task_has_finished_and_does_not_drain_the_queue(kind):
    bench = Bench(step("x", 2000), workers=[(name, 8) for name in "abcdef"])
    while bench.now < 300:
        for start in bench.running():
            if start.worker == "a":
                bench.fail(start, kind)
        bench.wait(1)
    assert list(bench.health.failing()) == ["a"]
    assert workers_tried(bench).count("a") < 100


def test_a_worker_that_was_only_the_first_to_meet_bad_input_is_not_named():
    bench = Bench(step("x", 100), workers=fleet("ab"))
    play(bench, lambda start: start.worker == "a" or bench.now > 20, "usage", seconds=60)
    assert bench.end.exit_code == 2
    assert not bench.health.failing()


def test_a_broken_invariant_ends_the_run_once_other_machines_agree():
    bench = play(Bench(step("x", 1), workers=fleet("abcdef")), lambda start: True, "broken promise")
    assert bench.end == End("failed", "task x/0: oh dear (on a, b, c, d)", 1)


def play_missing(bench, misses, seconds):
    """Like `play`, but an attempt fails for want of a blob of last night's run."""
    began = {}
    while not (bench.end or bench.schedule.backlog.is_empty()):
        for start in bench.running():
            if misses(start):
                bench.fail(start, "lost", ref("previous"))
            elif bench.now >= began.setdefault(start.call.id, bench.now) + seconds:
                bench.finish(start)
        bench.wait(1)
    return bench


@pytest.mark.parametrize(("tasks", "seconds"), [(60, 5), (4, 2 * PATIENCE)])
def test_one_worker_that_cannot_reach_a_blob_does_not_fail_the_run(tasks, seconds):
    bench = Bench(step("x", tasks), workers=fleet("abc"))
    play_missing(bench, lambda start: start.worker == "a" and start.request.task.number % 3 == 0, seconds)
    assert bench.now > PATIENCE
    assert not has_failed(bench)


def test_a_blob_that_no_worker_can_read_fails_the_run_when_patience_ends():
    bench = play_missing(Bench(step("x", 9), workers=fleet("abcdef")), lambda start: True, 1)
    assert "of the snapshot" in bench.end.reason
    assert PATIENCE <= bench.now < 2 * PATIENCE


@pytest.mark.parametrize("machines", ["a", "abcdef"])
def test_a_lost_snapshot_fails_the_run_at_once_where_there_is_no_storage_node_to_wait_for(machines):
    bench = Bench(step("x", 1), workers=fleet(machines))
    bench.schedule.recovery._overdue_seconds = 0
    readings = itertools.count()
    bench.loop.now = lambda: bench.now + 1e-9 * next(readings)  # A real clock never reads the same twice.
    play_missing(bench, lambda start: True, 1)
    assert "of the snapshot" in bench.end.reason


@pytest.mark.parametrize("struck", ["", "bcd"])
def test_after_an_outage_the_retries_do_not_stay_on_the_one_worker_that_is_still_cut_off(struck):
    health = Health(4)
    for name in struck:
        health.strike(name, "another step", "oh dear", 0)
    bench = Bench(step("x", 1), workers=fleet("abcd"), health=health)
    play(bench, lambda start: bench.now < 30 or start.worker == "a", "unavailable", seconds=1)
    assert not has_failed(bench)
    assert bench.now < 60


def test_silent_stores_get_no_worker_blamed_though_each_attempt_takes_long_to_fail():
    bench = Bench(step("x", 4), workers=fleet("abcd"))
    seconds, began = {"a": 15, "b": 20, "c": 30, "d": 34}, {}
    while bench.now < 600:
        for start in bench.running():
            if bench.now >= began.setdefault(start.call.id, bench.now) + seconds[start.worker]:
                bench.fail(start, "unavailable")
        bench.wait(1)
        assert not bench.health.strikes


def test_a_machine_that_has_just_stalled_is_raced_soon_and_is_neither_waited_for_nor_given_a_lone_task():
    bench = Bench(step("x", 1), step("y", 1, reads_all=(Output("x", "out"),)))
    bench.health.strike("a", None, "it lost a race", bench.now)
    bench.wait(2)
    bench.finish(bench.latest("x"))
    bench.wait(1)
    assert bench.started() == ["x/0", "x/0", "y/0"]
    assert [start.worker for start in bench.starts] == ["a", "b", "b"]


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_driver_that_misses_stores_takes_no_single_workers_word_that_scratch_is_lost(is_lost):
    """That worker may be on the driver's machine, and cut off with it."""
    bench = Bench(step("x", 1), step("y", 1, reads_all=(Output("x", "out"),)))
    bench.finish(bench.latest("x"))
    bench.lost.add(ref("x"))
    bench.blobs.unreachable = lambda seconds: ["one store", "another"]
    bench.fail(bench.latest("y"), "lost", ref("x"))
    bench.wait(1)
    assert bench.started() == ["x/0", "y/0", "y/0"]
    if is_lost:
        bench.fail(bench.latest("y"), "lost", ref("x"))
    else:
        bench.finish(bench.latest("y"))
    assert bench.started()[3:] == ["x/0"] * is_lost


def play_rounds(seconds_of, *, is_waiting=False, health=None):
    """If a task `is_waiting`, it waits for storage for all but a second."""
    plan = (step(f"x{n}", 12, reads_all=(Output(f"x{n - 1}"),) if n else ()) for n in range(20))
    bench, began = Bench(*plan, workers=fleet("abcd"), roster="abcd", health=health), {}
    while not bench.end:
        for start in bench.running():
            if bench.now >= began.get(start.call.id, bench.now) + seconds_of(start):
                cost = COST.model_copy(update={"seconds": seconds_of(start)})
                bench.finish(start, cost, storage_seconds=is_waiting * (cost.seconds - 1))
        began = {start.call.id: bench.now for start in bench.running()} | began
        bench.wait(0.5)
    return bench


def test_a_machine_with_a_sixth_of_the_speed_costs_little_more_than_its_absence():
    bench = play_rounds(lambda start: 6 if start.worker == "d" else 1)
    assert bench.now < 1.6 * play_rounds(lambda start: 1).now
    assert ("d",) in {start.request.avoid for start in bench.starts}


def test_a_slow_machine_gets_the_share_of_its_speed_from_the_next_nights_start():
    def night(seconds_on_d):
        health = Health(4)
        health.speeds.begin_night(remembered, {}, 0)
        bench = play_rounds(lambda start: seconds_on_d if start.worker == "d" else 1, health=health)
        sent = [start.worker for start in bench.engine.submitted[:12]]
        return sent.count("d"), bench.now, health.speeds.end_night()

    remembered = {}
    share, first, remembered = night(3)
    assert (share, remembered) == (3, {"d": 0.33})
    share, second, remembered = night(3)
    assert (share, remembered) == (1, {"d": 0.33})
    assert second < first and second <= 20 * 4 + 1
    _, _, remembered = night(1)
    assert night(1)[0] == 3 and not remembered


@pytest.mark.parametrize("names", ["ad", "d"])
def test_a_slow_machine_gets_no_homeless_task_for_being_idle_unless_it_is_the_fastest(names):
    health = Health(2)
    health.speeds.begin_night({"d": 0.3}, {}, 0)
    bench = Bench(step("x", 3), workers=fleet(names), health=health)
    assert {start.worker for start in bench.engine.submitted} == {names[0]}


def test_a_share_is_a_whole_number_of_tasks_for_each_slot():
    speeds = Health().speeds
    speeds.begin_night({"0": 0.3, "1": 0.6, "2": 0.75}, {}, 0)
    assert speeds.shares({str(n): 8 for n in range(600)}, 8192) == {"0": 0, "1": 0.5, "2": 0.5}
    assert speeds.shares({str(n): 1 for n in range(4)}, 64) == {"0": 0.28, "1": 0.6, "2": 0.72}


@pytest.mark.parametrize(
    ("witnesses", "steps", "rests"), [("ab", 2, True), ("a", 2, False), ("abc", 1, False)]
)
def test_a_store_for_which_several_machines_wait_in_two_steps_is_rested(witnesses, steps, rests):
    plan = (step(f"x{n}", 4, reads_all=(Output(f"x{n - 1}"),) if n else ()) for n in range(3))
    bench = Bench(*plan, workers=fleet("abcd"), roster="abcd")
    for turn in range(2):
        for start in bench.running():
            waits = {"d": Wait(2, 0.1)} if start.worker in witnesses and turn < steps else {}
            bench.finish(start, waits=waits)
    assert {start.request.avoid for start in bench.running()} == {("d",) if rests else ()}
    assert bench.health.speeds.end_night() == ({"d": 0.05} if rests else {})


def test_a_store_that_was_slow_last_night_rests_only_if_it_is_still_slow():
    health = Health(4)
    health.speeds.begin_night({"c": 0.05, "d": 0.05}, {"d": Wait(1, 0.05)}, 0)
    assert health.resting(LONGEST_REST_SECONDS - 1) == ["d"]
    assert health.speeds.end_night() == {"d": 0.05}


def test_the_second_holder_takes_a_waiting_task_at_once_and_others_only_later():
    bench = Bench(step("x", 6), workers=[], roster="abc")
    bench.blobs.shares_of = lambda _, speeds: Shares("abc", lambda p: "abcab"[p % 3 :][:2], speeds)
    for worker in fleet("abc"):
        bench.engine.join(*worker)
    bench.wait(0.5)
    for number in (2, 5):
        bench.finish(bench.latest("x", number))
    bench.wait(0.5)
    assert (bench.latest("x", 4).worker, "x/3" in bench.started()) == ("c", False)


def test_a_machine_is_not_taken_for_slow_because_one_of_its_partitions_is_large():
    bench = play_rounds(lambda start: 30 if start.request.task.number == 11 else 1)
    assert not any(start.request.avoid for start in bench.starts)


def test_one_hiccup_of_a_large_machine_does_not_rest_it():
    bench = Bench(step("x", 32), workers=[(name, 8) for name in "abcd"], roster="abcd")
    for names in ("abc", "d"):
        for start in [start for start in bench.running() if start.worker in names]:
            bench.finish(start)
        bench.wait(5)
    assert not bench.health.resting(bench.now)


def test_calls_find_the_one_worker_that_other_people_have_left_free():
    bench = Bench(step("x", 1), step("y", 1, reads_all=(Output("x"),)), workers=fleet("abcd"))
    bench.engine.paused.update("abc")
    bench.finish(bench.latest("x"))
    bench.wait(20)
    assert bench.latest("y").worker == "d"


def test_a_machine_is_not_taken_for_slow_because_its_tasks_wait_for_anothers_store():
    bench = play_rounds(lambda start: 4 if start.worker == "d" else 1, is_waiting=True)
    assert not any(start.request.avoid for start in bench.starts)


def test_a_machine_rests_while_its_timers_are_late_and_the_others_are_not():
    health = Health(3)
    for lags, resting in [((0, 0.01, 0.4), ["c"]), ((0.3, 0.3, 0.4), []), ((0, 0, 0.02), [])]:
        health.note_lags(dict(zip("abc", lags, strict=True)))
        assert health.resting(0) == resting


def test_a_machine_whose_lag_changes_is_rested_and_has_not_gone():
    bench = Bench(step("x", 3), step("y", 3, reads_all=(Output("x"),)), workers=[(name, 1) for name in "abc"])
    listed = bench.engine.machines()
    bench.engine.machines = lambda: {**listed, "c": listed["c"]._replace(lag=0.4)}
    bench.wait(0.5)
    for start in bench.running():
        bench.finish(start)
    assert bench.started()[:3] == ["x/0", "x/1", "x/2"] and len(bench.starts) == 5
    assert [start.request.avoid for start in bench.running()] == [("c",)] * 2
