"""A machine that has stopped holds nothing up, and a false alarm loses no work."""

from unittest.mock import Mock

import pytest

from graphquilt.driver import lookout
from graphquilt.driver.health import Health
from tests.driver.bench import Bench, step

WORKERS = (("a", 1), ("b", 1), ("c", 1))


@pytest.fixture
def bench():
    """Only the machine a has not finished its first task."""
    bench = Bench(step("x", 6), step("y", 3, reads_all=(("x", "out"),)), workers=WORKERS, roster="abc")
    for _ in range(2):
        for start in bench.running():
            if start.worker != "a":
                bench.finish(start)
    bench.health.quiet = ["a"]
    bench.wait(0.5)
    return bench


def test_the_tasks_of_a_quiet_machine_go_on_elsewhere_at_once(bench):
    [stopped] = [start for start in bench.running() if start.worker == "a"]
    others = [start for start in bench.running() if start != stopped]
    assert {start.request.task.number for start in others} == {0, 3}
    for start in others:
        bench.finish(start)
    bench.wait(0.5)
    assert bench.engine.killed == [stopped]
    assert {(start.request.task.step, start.worker) for start in bench.running()} == {("y", "b"), ("y", "c")}
    assert {start.request.avoid for start in bench.running()} == {("a",)}


def test_a_machine_that_was_taken_for_quiet_keeps_its_work_and_its_good_name(bench):
    bench.health.quiet = []
    bench.wait(0.5)
    while running := [start for start in bench.running() if start.request.task.step == "x"]:
        bench.finish(min(running, key=lambda start: start.worker))
    bench.wait(0.5)
    assert not bench.engine.killed
    assert not bench.health.strikes
    assert {start.worker for start in bench.running()} == set("abc")


@pytest.mark.parametrize(
    ("answers", "rests_at"),
    [
        (lambda second: second != 5, {5, 6}),
        (lambda second: second % 2, set(range(60))),
        (lambda second: False, set(range(31))),
    ],
    ids=["it misses one ping", "it stutters", "only we cannot reach it"],
)
def test_a_machine_rests_until_it_answers_steadily(monkeypatch, answers, rests_at):
    fleet, rested = Mock(health=Health(2)), set()
    watch = lookout.Lookout(fleet, {"a": 1, "b": 1})
    for second in range(60):
        monkeypatch.setattr(lookout, "time", Mock(monotonic=Mock(return_value=second)))
        fleet.blobs.quiet.return_value = set() if answers(second) else {"a"}
        watch.look()
        if fleet.health.resting(second) == ["a"]:
            rested.add(second)
    assert rested == rests_at


def test_a_large_fleet_rests_only_a_machine_that_misses_a_second_ping():
    fleet = Mock(health=Health(100))
    silent = iter([{"1", "2"}, {"1"}])
    fleet.blobs.quiet.side_effect = lambda names: set(names) & next(silent)
    lookout.Lookout(fleet, {str(number): int(number < 10) for number in range(100)}).look()
    assert fleet.health.resting(0) == ["1"]


def test_the_rest_of_a_lost_rack_is_found_within_two_looks_of_its_first_machine():
    def quiet(nodes):
        """As the stores' client judges, if one of its controls is in that rack too."""
        silent, controls = {node for node in nodes if node in rack}, min(len(nodes), 16)
        return silent if 2 * (len(silent) + 1) <= len(nodes) + controls else set()

    load = {str(number): 1 for number in range(200)}
    rack, fleet = {name for name in load if name.endswith("0")}, Mock(health=Health(200))
    fleet.blobs.quiet, fleet.blobs.place_of = quiet, lambda name: ("", name[-1])
    watcher = lookout.Lookout(fleet, load)
    for _ in range(100):
        if not fleet.health.quiet:
            watcher.look()
    watcher.look()
    watcher.look()
    assert set(fleet.health.quiet) == rack
