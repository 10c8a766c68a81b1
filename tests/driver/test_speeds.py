"""Sound machines have hiccups and bad minutes. Those must not cost them their shares for the night."""

import pytest

from graphquilt.dataflow.tasks import Output
from graphquilt.driver.health import Health
from graphquilt.driver.speeds import FIRST_REST_SECONDS, Speeds, Timing
from graphquilt.storage.laggards import Wait
from tests.driver.bench import Bench, step
from tests.driver.fakes import COST


def night(seconds_of=lambda start, now: 1, waits=lambda now: {}, probed=lambda now: {}, own=None, steps=60):
    """Each call's time and whether it treats d as slow. If `own` is given, a task otherwise waits."""
    plan = (step(f"x{n}", 12, reads_all=(Output(f"x{n - 1}"),) if n else ()) for n in range(steps))
    bench, began = Bench(*plan, workers=[(name, 1) for name in "abcd"], roster="abcd"), {}
    bench.blobs.probe = lambda suspects, without: probed(bench.now)
    while not bench.end:
        began = {start.call.id: bench.now for start in bench.running()} | began
        bench.wait(0.5)
        for start in bench.running():
            since = began.get(start.call.id, bench.now)
            if bench.now >= since + (seconds := seconds_of(start, since)):
                bench.finish(
                    start,
                    COST.model_copy(update={"seconds": seconds}),
                    storage_seconds=seconds - own(start) if own else 0,
                    waits=waits(bench.now) if start.worker != "d" else {},
                )
        if "d" in bench.schedule.dispatcher.machines.speeds:
            began.setdefault("slow", []).append(bench.now)
    return began.get("slow", []), bench.health.speeds.end_night()


def night_of_d(seconds, since, until):
    return night(lambda start, now: seconds if start.worker == "d" and since <= now < until else 1)


@pytest.mark.parametrize("times", [(10, 12), (10, 13), (10, 25), (10, 25, 40, 55)])
def test_hiccups_of_a_store_that_everyone_sees_cost_it_nothing(times):
    assert night(waits=lambda now: {"d": Wait(1.2, 0.03)} if now in times else {}) == ([], {})


def test_nor_does_a_hiccup_that_meets_the_probe():
    hiccup = {"d": Wait(1, 0.03)}
    slow, _ = night(
        waits=lambda now: hiccup if now == 10 else {}, probed=lambda now: hiccup if 10 <= now < 11 else {}
    )
    assert not slow


@pytest.mark.parametrize("fleet", [8, 500])
def test_one_long_stall_is_one_wait_however_many_tasks_and_steps_see_it(fleet):
    speeds = Speeds()
    for witness in range(1, fleet):
        for name in "xyxy":
            speeds.note_wait("0", str(witness), Timing(name, 5, 0.1), 0, 6, fleet)
        speeds.note_wait("0", str(witness), Timing("z", 0.3, 0.02), 6, 7, fleet)
    assert speeds.review(7).keys() == {"0"}
    speeds.note_probe(["0"], {}, 7)
    assert (speeds.of("0"), speeds.review(100)) == (1, {})


def test_a_link_that_goes_slow_rests_within_seconds_of_one_wait_each_and_until_it_is_mended():
    lag = {"d": Wait(1, 0.03)}
    slow, remembered = night(
        waits=lambda now: lag if now == 10 else {}, probed=lambda now: lag if 9 < now < 100 else {}
    )
    assert slow[0] <= 12 and 100 <= slow[-1] <= 100 + FIRST_REST_SECONDS
    assert len(slow) == 2 * (slow[-1] - slow[0]) + 1 and not remembered


def test_a_store_that_was_bad_for_a_few_seconds_soon_has_its_share_back():
    slow, remembered = night(waits=lambda now: {"d": Wait(0.9, 0.03)} if 10 <= now < 18 else {})
    assert slow and slow[-1] < 25 and not remembered


def test_a_slow_disk_that_passes_the_probes_is_tried_ever_more_rarely():
    slow, _ = night(waits=lambda now: {"d": Wait(0.9, 0.03)})
    assert slow[0] < 8 and len([now for now in slow if 100 <= now < 200]) > 0.9 * 200


@pytest.mark.parametrize("seconds", [3, 8])
def test_a_machine_that_had_a_bad_half_minute_has_its_share_back_within_the_night(seconds):
    slow, _ = night_of_d(seconds, since=10, until=40)
    assert slow and slow[-1] < 40 + 3 * FIRST_REST_SECONDS


def test_a_machine_that_stays_slow_keeps_its_smaller_share():
    slow, remembered = night_of_d(3, since=0, until=1000)
    assert slow[0] < 20 and len(slow) == 2 * (slow[-1] - slow[0]) + 1 and slow[-1] > 180
    assert remembered == {"d": 0.33}


def test_tasks_that_mostly_wait_say_nothing_of_a_processor():
    assert night(lambda start, now: 2, own=lambda start: 0.6 if start.worker == "d" else 0.1) == ([], {})


def test_one_pause_and_a_few_short_late_tasks_do_not_make_a_machine_slow():
    speeds = Speeds()
    for part in range(8):
        speeds.note_pace("d", "x", Timing(part, 5, 0.1), 0, 5)
    for part in range(8):
        speeds.note_pace("d", f"y{part}", Timing(part, 0.03, 0.01), 5 + part, 6 + part)
    assert speeds.of("d") == 1


def test_failed_probes_do_not_raise_the_bar_for_the_next():
    speeds, limits = Speeds(), []
    speeds.begin_night({}, {"d": Wait(0.6, 0.02)}, 0)
    for now, seconds in [(10, 0.5), (50, 0.41), (90, 0.41)]:
        limits.append(speeds.review(now)["d"])
        speeds.note_probe(["d"], {"d": Wait(seconds, 0.4)}, now)
    assert limits == pytest.approx([0.4] * 3)


def with_paces(*plan, **seconds):
    health = Health(len(seconds))
    for name, each in seconds.items():
        health.speeds.note_task(name, Timing(0, 10 * each, 10))
    return Bench(*plan, workers=[(name, 1) for name in seconds], roster=list(seconds), health=health)


def test_a_lone_task_goes_to_the_machine_that_has_been_fastest():
    assert [start.worker for start in with_paces(step("x", 1), a=1.1, b=0.8, c=1).starts] == ["b"]


def test_the_fastest_idle_machine_relieves_the_slowest_queue_and_a_slow_one_relieves_none():
    bench = with_paces(step("x", 6), a=1.6, b=1, c=0.8, d=1.5)
    for number in (3, 2):
        bench.finish(bench.latest("x", number))
    bench.wait(1.5)
    assert [(start.request.task.number, start.worker) for start in bench.starts[4:]] == [(4, "c")]


@pytest.mark.parametrize(("seconds", "speed"), [(5, 0.25), (2, 1)])
def test_a_machine_that_has_been_far_slower_all_night_is_not_cleared_by_a_probe(seconds, speed):
    speeds = Speeds()
    speeds.begin_night({}, {"d": Wait(1, 0.05)}, 0)
    for part in range(3):
        speeds.note_task("d", Timing(part, seconds, 1))
    speeds.note_probe(["d"], {}, 10)
    speeds.review(100)
    assert (speeds.of("d"), speeds.resting(10)) == (speed, [])


def test_even_a_slow_machine_relieves_one_that_is_stuck():
    bench = with_paces(step("x", 3), a=1, d=2)
    bench.finish(bench.latest("x", 1))
    bench.wait(20)
    assert bench.latest("x", 2).worker == "d"


def test_a_machine_whose_store_has_just_gone_slow_is_not_expected_to_keep_its_pace():
    speeds = Speeds()
    speeds.note_task("d", Timing(0, 10, 10))
    for now in (0, 1):
        speeds.note_probe(["d"], {"d": Wait(1, 0.3)}, now)
    assert speeds.expected("d") == 0.3
