"""A trace accounts for every core-second, from what task processes and samplers leave on each machine."""

import json
from collections import Counter
from unittest.mock import Mock

import pytest

from benchmarks import phases, trace
from graphquilt.driver.executor import AttemptLog
from graphquilt.runs.records import TaskId


def attempt(step, number, time, wall, cpu, putting=0.0):
    clocks = {"whole": [wall, cpu, 0], "reading": [0, 0, 0], "putting": [putting, 0, 0]}
    task = {"step": step, "number": number, "segment": 0, "threads": 1}
    return task | clocks | {"time": time, "user": cpu, "system": 0, "faults": 0}


def test_slots_and_cores_both_add_up_to_what_the_run_held():
    attempts = [
        attempt("parse", 0, time=0, wall=2, cpu=1.5, putting=0.5),
        attempt("parse", 1, time=1, wall=3, cpu=3),
        attempt("parse", 1, time=3, wall=2, cpu=2),
        attempt("train", 0, time=6, wall=4, cpu=4),
    ]
    spent = {"states": {"idle": 8}, "processes": {"tasks": 10.5, "store": 1}}
    machines = [trace.Machine("m0", attempts, [{"time": 0, "seconds": 10, "cores": 2, **spent}])]
    timeline = trace.Timeline(attempts)

    slots = sum(trace.slots_account(machines, timeline, None).values(), Counter())
    idle = {"idle, tasks queued": 1, "idle at barrier": 8}
    assert slots == pytest.approx({"computing": 8.5, "awaiting puts": 0.5, "repeats": 2, **idle}, abs=0.05)
    cores = sum(trace.cores_account(machines, timeline).values(), Counter())
    assert cores == pytest.approx({"tasks": 10.5, "stores": 1, "idle": 8, "kernel": 0.5})
    assert {event["tid"] for event in trace.perfetto_events(machines, timeline) if "tid" in event} == {0, 1}


def test_an_attempt_that_fails_still_leaves_costs_that_a_trace_can_read(tmp_path):
    log = AttemptLog(tmp_path, Mock(cpu_seconds=0, **{"put_table.side_effect": OSError}))
    request = Mock(run_id="night", task=TaskId("pack", 7), threads=1)
    with pytest.raises(OSError), log.attempt(request, started=5.0):
        log.blobs.put_table("space", None)
    line = json.loads((tmp_path / "task-costs.jsonl").read_text())
    assert (line["run"], line["step"], line["number"]) == ("night", "pack", 7)
    assert sum(trace.uses(line).values()) == pytest.approx(line["whole"][0])


def fleet_of(attempts_of):
    sample = {"time": 0, "seconds": 20, "cores": 1, "states": {"idle": 10}, "processes": {"tasks": 10}}
    return [trace.Machine(f"m{number}", attempts_of(number), [sample]) for number in range(20)]


def test_a_run_is_cut_at_its_barriers_and_each_tail_gets_its_cause():
    def attempts_of(number):
        sending = attempt("a", number, time=0, wall=6 if number == 3 else 2, cpu=2, putting=4 * (number == 3))
        beside = attempt("b", number, time=7, wall=1, cpu=1)
        heavy = 5 if number == 4 else 1
        lost_race = [attempt("a", 3, time=3, wall=3.5, cpu=3.5)] * (number == 0)
        return [sending, *lost_race, beside, attempt("c", number, time=8, wall=heavy, cpu=heavy)]

    first, *_, last, whole = phases.table(fleet_of(attempts_of), None)

    why = "why the last tenth were last"
    assert [first[name] for name in ("phase", "tasks", "half", "90%", "all")] == ["a", 20, 2, 2, 6]
    assert (first[why], first["last"]) == ("awaited puts 100%", "m3 (1.0)")
    assert last[why].startswith("more work")
    assert (whole["tasks"], whole["all"], whole["all"] - whole["90%"]) == (60, 13, 8)


def test_a_machine_that_is_slow_at_every_step_is_told_from_one_with_more_work():
    def attempts_of(number):
        seconds = 3 if number == 5 else 1
        return [attempt(step, number, 4 * at, seconds, seconds) for at, step in enumerate("abc")]

    *_, whole = phases.table(fleet_of(attempts_of), None)

    assert whole["why the last tenth were last"] == "a slower core 100%"
