"""The short form: real processes, under load and failing. `python -m tests.faults` is the long one."""

from pathlib import Path

import pytest

from tests.faults import bugs, checker, history, mishaps, recorder
from tests.faults.modes import Mode
from tests.faults.nemesis import Fault

FAULTS = (
    Fault("leader", "pause", "train"),
    Fault("store", "empty", "stitch"),
    Fault("worker", "kill", "train", seconds=1),
    Fault("catalog", "old", seconds=1),
    Fault("everything", "kill", "stitch", seconds=1),
)
MISHAPS = (
    Fault("worker", "sick", "index"),
    Fault("worker", "clock-ahead", "train"),
    Fault("worker", "upgrade", "frame"),
    Fault("neighbour", "foreign"),
)
NIGHTLY = (
    Fault("leader", "kill-mid-task", "frame", seconds=1),
    Fault("worker", "rot", "index"),
    Fault("leader", "kill", "mark", seconds=1),
    Fault("worker", "corrupt", "export", seconds=1),
    Fault("all workers", "dead-links"),
)
OF_ZONES = (
    Fault("leader's zone", "lose", "stitch"),
    Fault("zone", "pause", "train", seconds=8),
    Fault("zone", "empty", "publish", seconds=1),
)
OF_SPOT_MACHINES = (
    Fault("two workers", "drain", "stitch", seconds=0.2),
    Fault("all workers", "reclaim", "cut", seconds=0.2),
    Fault("all workers", "reclaim", "stitch", seconds=0.2),
)
SHORT_POWER_CUT = Fault("two stores", "power-cut", "stitch", seconds=10)
ON_A_STOCK_ENGINE = (
    Fault("worker", "replace", "index", seconds=1),
    Fault("leader", "doze", "frame", seconds=1),
    Fault("worker", "oversleep"),
    Fault("scheduler", "kill", "any", seconds=1),
    Fault("leader", "kill", "any"),
)


def test_every_promise_is_kept_while_machines_fail(tmp_path: Path) -> None:
    load = recorder.Load(seed=0, edges=5e5, partitions=8)
    events = history.load(recorder.record_local(tmp_path, load, recorder.Havoc(FAULTS), {}))

    assert checker.check(events) == []
    assert sum(event.op in ("fault", "outage") for event in events) == len(FAULTS)


def test_every_promise_is_kept_while_machines_fail_under_multiplexers(tmp_path: Path) -> None:
    load = recorder.Load(seed=0, edges=5e5, partitions=8)
    environment = mishaps.environment(tmp_path) | {"MULTIPLEXED": str(notes := tmp_path / "multiplexed")}
    events = history.load(recorder.record_local(tmp_path, load, recorder.Havoc(FAULTS), environment))

    assert checker.check(events) == []
    assert sum(event.op in ("fault", "outage") for event in events) == len(FAULTS)
    first_fault = min(event.start for event in events if event.op in ("fault", "outage"))
    assert max(map(float, notes.read_text().split())) > first_fault, "no multiplexer answered under faults"


def test_every_promise_is_kept_while_whole_zones_fail(tmp_path: Path) -> None:
    load = recorder.Load(seed=0, edges=4e5, partitions=8, episodes=("two_nights",), zones=3)
    events = history.load(recorder.record_local(tmp_path, load, recorder.Havoc(OF_ZONES), {}))

    assert checker.check(events) == []
    assert sum(event.op == "fault" for event in events) == len(OF_ZONES)


def test_every_promise_is_kept_through_chains_of_exported_nights(tmp_path: Path) -> None:
    load = recorder.Load(0, 4e5, 4, episodes=("chain", "deliver_unattended"), settings=recorder.IN_PIECES)
    path = recorder.record_local(tmp_path, load, recorder.Havoc(NIGHTLY), mishaps.environment(tmp_path))
    events = history.load(path)

    assert checker.check(events) == []
    assert sum(event.op == "fault" for event in events) == len(NIGHTLY)
    kinds = {event.sent["recipe"]: event.got["kind"] for event in events if event.op == "reference"}
    pieces = [event.got["pieces"] for event in events if event.op == "reference"]
    assert pieces[0] > 1, "the frame was not made in several pieces"
    assert "fresh" in kinds.values()
    assert (kinds["next-night"], kinds["night-3"]) == ("full", "full"), "another folder needs a night"


@pytest.mark.parametrize("mode", ["dask", pytest.param("ray", marks=pytest.mark.integration)])
def test_every_promise_is_kept_on_a_stock_engine_with_a_bucket_in_bad_weather(
    tmp_path: Path, mode: Mode
) -> None:
    load = recorder.Load(seed=0, edges=4e5, partitions=8, episodes=("single",))
    havoc = recorder.Havoc(ON_A_STOCK_ENGINE)
    events = history.load(recorder.record_local(tmp_path, load, havoc, {}, mode))

    assert checker.check(events) == []
    assert sum(event.op in ("fault", "outage") for event in events) == len(ON_A_STOCK_ENGINE)


@pytest.mark.parametrize("mode", ["cluster", "dask", pytest.param("ray", marks=pytest.mark.integration)])
def test_every_promise_is_kept_on_spot_machines(tmp_path: Path, mode: Mode) -> None:
    load = recorder.Load(seed=0, edges=4e5, partitions=8, episodes=("single",))
    faults = (*OF_SPOT_MACHINES, SHORT_POWER_CUT) if mode == "cluster" else OF_SPOT_MACHINES
    havoc = recorder.Havoc(faults)
    events = history.load(recorder.record_local(tmp_path, load, havoc, {}, mode))

    assert checker.check(events) == []
    assert sum(event.op in ("fault", "outage") for event in events) == len(faults)


def test_planted_bugs_are_caught(tmp_path: Path) -> None:
    """These four break a promise each, whatever the timing. The rest are left to the long form."""
    names = ["one-copy", "two-steps", "unseeded", "no-gate"]

    assert bugs.missed(bugs.trial(tmp_path, names, seed=0), names) == []


def test_every_promise_is_kept_while_operators_act_and_machines_sicken(tmp_path: Path) -> None:
    load = recorder.Load(
        seed=0, edges=2e5, partitions=4, episodes=("cancel", "hold", "roll_back"), counts_copies=True
    )
    path = recorder.record_local(tmp_path, load, recorder.Havoc(MISHAPS), mishaps.environment(tmp_path))
    events = history.load(path)

    assert checker.check(events) == []
    assert sum(event.op in ("fault", "outage") for event in events) == len(MISHAPS)
    assert sum(bool(event.got.get("blobs")) for event in events if event.op == "disks") > 20
    assert {"cancel", "promote", "rollback"} <= {event.op for event in events}
