"""Exports and repairs are shared among the workers, whatever becomes of some of them."""

from unittest.mock import Mock

import pytest

from graphquilt.driver import chores
from graphquilt.driver.executor import Executor
from graphquilt.driver.health import Health
from graphquilt.driver.requests import RepairRequest, TaskFailure
from graphquilt.engines import Machine, Report
from graphquilt.published.export import tasks
from graphquilt.published.export.places import OutOfReachError
from tests.driver.bench import ref
from tests.driver.fakes import MemoryBlobs, toy_fleet
from tests.runs import toy


class Workers:
    """An engine whose machines are named after what they do."""

    def __init__(self, folder, *names):
        self.machines = lambda: dict.fromkeys(names, Machine(1, "toy"))
        self.cancel = Mock()
        self._blobs = Mock(take_waits=dict)
        self._executor = Executor(toy, self._blobs, Mock(), folder)

    def submit(self, calls, listener):
        for call in calls:
            if call.machine == "dies":
                listener(Report(call.id, "dropped"))
            elif call.machine == "hangs":
                listener(Report(call.id, "started", call.machine))
            elif call.machine.startswith("blind"):
                failure = TaskFailure(kind="out of reach", message="it has no such folder")
                listener(Report(call.id, "answered", call.machine, failure.model_dump_json()))
            else:
                answer = self._executor.answer(call.request.encode()).decode()
                listener(Report(call.id, "answered", call.machine, answer))

    def shares(self):
        return [call.args[0] for call in self._blobs.repair.call_args_list]


def repaired_by_leader(workers, refs):
    blobs = Mock(repair=lambda refs, **_: refs)
    return chores.repair(
        Mock(engine=workers, health=Health(), blobs=blobs, code_version="toy", catalog="", directions=""),
        refs,
    )


def large_blobs(count):
    return [ref("train", number)._replace(size=chores.BYTES_PER_REPAIR // 2) for number in range(count)]


def test_each_blob_of_a_large_repair_goes_to_one_worker_and_a_small_one_needs_none(tmp_path):
    workers, refs = Workers(tmp_path, "a", "b", "c"), large_blobs(6)
    repaired_by_leader(workers, refs)
    repaired_by_leader(workers, [ref("train")])
    assert [len(share) for share in workers.shares()] == [2, 2, 2]
    assert sorted(ref for share in workers.shares() for ref in share) == refs


def test_a_lost_zone_is_repaired_by_the_workers_in_rounds_and_the_precious_blobs_first(tmp_path):
    """No share may be so large that the driver would be left to finish it, or wait for a silent store."""
    workers = Workers(tmp_path, "a", "b", "c")
    precious = [each._replace(size=1 << 29) for each in large_blobs(200)]
    scratch = [each._replace(space="run-0-pack.scratch") for each in precious]
    freed = set(scratch[-9:])
    fleet = toy_fleet(workers, Mock(repair=lambda *_, **__: []), Health())
    chores.repair(fleet, scratch + precious, still_wanted=lambda refs: [r for r in refs if r not in freed])
    repaired = [each for share in workers.shares() for each in share]
    assert sorted(repaired) == sorted({*precious, *scratch} - freed)
    assert set(repaired[:100]) <= set(precious)
    assert max(map(len, workers.shares())) == 2
    assert not any(call.kwargs["patient"] for call in workers._blobs.repair.call_args_list)


def test_published_blobs_have_their_copies_before_any_time_or_room_goes_to_others(monkeypatch):
    blobs = MemoryBlobs()
    published, of_input, cache, scratch = (
        [blobs.put_sections(f"run-0-{space}", [b"%d" % number]) for number in range(20)]
        for space in ("publish", "snapshot", "index.cache", "pack.scratch")
    )
    turns = []
    monkeypatch.setattr(blobs, "examine", lambda refs, **_: [(1, 0)] * len(refs))
    monkeypatch.setattr(blobs, "repair", lambda refs, **_: turns.append(set(refs)) or [])
    chores.Repairer(
        toy_fleet(Mock(machines=dict), blobs, Health()),
        lasting=lambda: cache + of_input + published,
        passing=lambda: scratch,
        is_cached=of_input.__contains__,
    ).repair()
    assert turns == [set(published), {*of_input, *cache, *scratch}]


def test_the_leader_checks_every_blob_whatever_becomes_of_the_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(chores, "SHARED_REPAIR_SECONDS", 0)
    for workers in (Workers(tmp_path), Workers(tmp_path, "dies", "hangs")):
        assert repaired_by_leader(workers, large_blobs(4)) == large_blobs(4)


def exported_by(workers, monkeypatch):
    monkeypatch.setattr(tasks, "ExportTask", RepairRequest)
    monkeypatch.setattr(tasks, "perform", lambda blobs, task: tasks.Written(bytes=len(task.repair)))
    fleet = Mock(engine=workers, health=Health(), code_version="toy", catalog="", directions="")
    stand_ins = [RepairRequest(repair=large_blobs(n)) for n in range(6)]
    return [written.bytes for written in chores.export(fleet, stand_ins)]


@pytest.mark.parametrize("unfit", ["hangs", "blind", "dies"])
def test_an_export_is_finished_by_the_one_worker_that_can_write_it(tmp_path, monkeypatch, unfit):
    assert exported_by(Workers(tmp_path, unfit, "a"), monkeypatch) == [0, 1, 2, 3, 4, 5]


def test_an_export_that_no_worker_can_reach_says_so(tmp_path, monkeypatch):
    with pytest.raises(OutOfReachError, match="no such folder"):
        exported_by(Workers(tmp_path, "blind-0", "blind-1"), monkeypatch)


def test_a_blob_is_short_only_if_no_worker_counts_all_its_copies(tmp_path):
    workers, refs = Workers(tmp_path, "a", "b"), large_blobs(3)
    workers._blobs.copies = 2
    workers._blobs.audit.side_effect = [[2, 0, 1], [0, 2, 1]]
    fleet = Mock(engine=workers, health=Health(), code_version="toy", catalog="", directions="")
    assert chores.short_to_the_workers(fleet, refs) == refs[2:]


def test_no_store_counts_as_whole_while_new_damage_is_repaired(monkeypatch):
    blobs = MemoryBlobs()
    refs = [blobs.put_sections("graph-a", [b"data"])]
    monkeypatch.setattr(blobs, "examine", lambda refs, **_: [(blobs.copies_found, 0)] * len(refs))
    repairer = chores.Repairer(toy_fleet(Mock(), blobs, Health()), lasting=lambda: refs, passing=list)
    repairer.store_starts = starts = {"store": "1"}
    repairer.repair()

    meanwhile = []
    monkeypatch.setattr(blobs, "repair", lambda *_, **__: meanwhile.append(repairer.counted) or [])
    blobs.copies_found = 1
    repairer.repair()
    repairer.repair()
    assert meanwhile == [{}, starts], "what cannot be repaired has a warning of its own"
    assert (repairer.counted, repairer.short) == (starts, 1)
