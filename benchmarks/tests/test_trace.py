"""A trace accounts for every core-second, from what task processes and samplers leave on each machine."""

import json
from collections import Counter
from unittest.mock import Mock

import pytest

from benchmarks import trace
from graphquilt.driver.attempt_log import AttemptLog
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
