"""The schedule avoids a machine that the others keep waiting for, and no other."""

import pytest

from graphquilt.runs.scheduling.events import Start
from graphquilt.runs.scheduling.slow_machines import FIRST_AVOIDED_SECONDS
from tests.runs.bench import Bench, step


def fleet(workers=12, slots=1):
    return Bench(step("parse", 1000), workers=[(f"m{number}", slots) for number in range(workers)])


def latest_on(bench, worker):
    return [start for start in bench.all(Start) if start.worker == worker][-1]


def report(bench, waits):
    for worker, waited in waits:
        bench.finish(latest_on(bench, worker), waited)
    bench.wait(0.5)


def avoided(bench):
    bench.finish(latest_on(bench, "m1"))
    return bench.all(Start)[-1].request.avoid


def test_a_slow_machine_loses_its_task_is_named_to_all_and_gets_another_chance():
    bench = fleet()
    stuck = latest_on(bench, "m0")
    report(bench, [(f"m{number}", {"m0": 2.0}) for number in range(1, 5)])
    assert avoided(bench) == ("m0",)
    assert latest_on(bench, "m1").request.task == stuck.request.task

    bench.finish(stuck)
    assert latest_on(bench, "m0") is stuck
    bench.wait(FIRST_AVOIDED_SECONDS)
    assert latest_on(bench, "m0") is not stuck
    assert avoided(bench) == ()


@pytest.mark.parametrize(
    "waits",
    [
        [("m2", {"m0": 5.0})] * 10,
        [(f"m{n}", {f"m{(n + k) % 12}": 3.0 for k in (1, 2, 3)}) for n in range(12)],
        [(f"m{n}", {"m0": 1.0}) for n in range(1, 12)],
    ],
    ids=["one worker's word", "everyone is overloaded", "it is only busy"],
)
def test_nobody_is_avoided_without_good_reason(waits):
    bench = fleet()
    report(bench, waits)
    assert avoided(bench) == ()


def test_a_machine_that_gives_more_slots_than_it_costs_is_kept():
    bench = fleet(slots=8)
    report(bench, [(f"m{number}", {"m0": 2.0}) for number in range(1, 5)])
    assert avoided(bench) == ()


def test_a_small_cluster_needs_all_its_machines():
    bench = fleet(5)
    report(bench, [(f"m{number}", {"m0": 9.0}) for number in range(1, 5)])
    assert avoided(bench) == ()


def test_only_a_few_machines_are_avoided_at_once():
    bench = fleet()
    for slow in ("m0", "m11"):
        report(bench, [(f"m{number}", {slow: 5.0}) for number in range(1, 5)])
    assert avoided(bench) == ("m0",)
