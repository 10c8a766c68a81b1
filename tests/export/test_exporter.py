"""The leader's side of an export, with workers that are threads of this process."""

import asyncio
import json
import threading
from collections import Counter
from contextlib import closing, contextmanager, suppress

import pytest

import graphquilt
from graphquilt.errors import GraphquiltError
from graphquilt.export import tasks
from graphquilt.export.options import ExportOptions
from graphquilt.home import Home
from graphquilt.runs import receipt_batches
from graphquilt.runs.exporting import client, crew
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.runs.exporting.exporter import Exporter
from graphquilt.runs.exporting.records import EXPORT_REQUEST, Exports
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.maintenance import retention
from graphquilt.runs.records import CONTENTS_STEP, Receipt, TaskId
from tests.export.looking import contents, exported_run, uploads_under
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes

SHARDS = 6


class Fleet:
    """`fault` is called with a worker and a task's name, and may return a reply in its place or block."""

    def __init__(self, home, ledger, blobs):
        self.home, self.ledger, self.blobs = home, ledger, blobs
        self.workers, self.fault, self.done, self.said = {"a": 1, "b": 1}, lambda *_: None, Counter(), []
        self.client = ExportClient(ledger, blobs, self.said.append, has_fleet=True)
        self.exports = Exports(ledger)

    def slots(self):
        return self.workers

    async def call(self, worker, request):
        request = request.removeprefix(EXPORT_REQUEST)
        action = json.loads(request)["action"]
        name = action if isinstance(action, str) else action.get("step", action.get("number"))
        if (reply := self.fault(worker, name)) == "hang":
            await asyncio.Event().wait()
        if reply in (None, "no answer"):
            answer = await asyncio.to_thread(tasks.answer, self.blobs, request)
            self.done[name] += 1
            return await asyncio.Event().wait() if reply else answer
        return tasks.Failed(kind=reply, message="it was made to fail").model_dump_json().encode()

    @contextmanager
    def leading(self):
        fence = self.ledger.catalog.commit(expect={}, put={LEADER: b"leader"})
        stop = threading.Event()

        async def lead():
            serving = asyncio.create_task(Exporter(self.ledger, self.blobs, self, fence).serve())
            await asyncio.to_thread(stop.wait)
            serving.cancel()
            with suppress(asyncio.CancelledError):
                await serving

        (thread := threading.Thread(target=asyncio.run, args=[lead()])).start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def publish(self, run_id, **fields):
        nodes = random_nodes(len(self.ledger.runs()), product=[*range(300)], term=["a", "b"])
        return publish(self.home, nodes, run_id, SHARDS, **fields)

    def being_scored(self, run_id, place):
        """A run that has written its shards, and its export."""
        run = self.publish(run_id, state="running")
        result, task = {"blobs": {"result": run.manifest}}, TaskId(CONTENTS_STEP, 0)
        receipt = Receipt(task=task, result=result, worker="a", cost=run.snapshot_cost)
        [put] = receipt_batches.commits(run, [receipt])
        self.ledger.change(self.ledger.find(run_id), expect={}, also_put=put, manifest=None)
        return run, self.client.request_with(run, ExportOptions(place=place))

    def end(self, run, state):
        fields = {"state": state, "manifest": run.manifest, "make_current": state == "published"}
        assert self.ledger.change(self.ledger.find(run.id), expect={}, **fields)

    def await_record(self, export, **fields):
        eventually(lambda: dict(self.exports.latest(export)).items() >= fields.items())


@pytest.fixture
def fleet(tmp_path):
    home = Home(tmp_path / "home")
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        yield Fleet(home.path, Ledger(catalog), blobs)


def test_the_fleet_drafts_during_scoring_and_writes_the_same_files_as_one_machine(fleet, place, tmp_path):
    with fleet.leading():
        fleet.client.export(fleet.publish("old"), ExportOptions(place=place))
        before = contents(place)
        run, export = fleet.being_scored("new", place)
        fleet.await_record(export, done=SHARDS)
        assert contents(place).items() >= before.items()
        fleet.end(run, "published")
        assert fleet.client.wait(export).vectors == 302
    assert exported_run(place) == "new"
    with graphquilt.open(fleet.home) as reader:
        reader.export(tmp_path / "here")
    assert contents(place) == contents(tmp_path / "here")
    assert not fleet.said and not fleet.ledger.catalog.scan("export-receipts/")


@pytest.mark.parametrize("state", ["refused", "failed", "cancelled", "held"])
def test_a_run_that_is_not_published_leaves_the_place_as_it_was(fleet, place, state):
    with fleet.leading():
        fleet.client.export(fleet.publish("old"), ExportOptions(place=place))
        before = contents(place)
        run, export = fleet.being_scored("new", place)
        fleet.await_record(export, done=SHARDS)
        fleet.end(run, state)
        fleet.await_record(export, state="dropped")
    assert contents(place) == before and not uploads_under(place)


@pytest.mark.parametrize("fault", ["hang", "no answer"])
@pytest.mark.parametrize("step", ["begin", 3, "clear", "reveal", "mark"])
def test_the_next_leader_finishes_an_export_with_no_client_and_keeps_its_drafts(fleet, place, step, fault):
    export = fleet.client.request_with(fleet.publish("run"), ExportOptions(place=place))
    reached = threading.Event()
    fleet.fault = lambda _, name: (reached.set() or fault) if name == step else None
    with fleet.leading():
        eventually(lambda: reached.is_set() and (fault == "hang" or fleet.done[step]))
        fleet.await_record(export, done={"begin": 0, 3: SHARDS - 1}.get(step, SHARDS))
    fleet.fault = lambda *_: None
    with fleet.leading():
        fleet.await_record(export, state="complete", vectors=302)
    assert exported_run(place) == "run"
    assert all(fleet.done[shard] == 1 for shard in range(SHARDS) if shard != step)


def test_a_task_that_hangs_is_raced(fleet, place, monkeypatch):
    monkeypatch.setattr(crew, "RACE_AT_LEAST_SECONDS", 0)
    hangs = ["hang"]
    fleet.fault = lambda _, name: hangs.pop() if name == 2 and hangs else None
    with fleet.leading():
        assert fleet.client.export(fleet.publish("run"), ExportOptions(place=place)) == 302
    assert exported_run(place) == "run"


@pytest.mark.parametrize("blind", [{"a"}, {"a", "b"}])
def test_only_machines_that_see_the_folder_write_it_and_the_client_is_the_last_resort(fleet, tmp_path, blind):
    fleet.fault = lambda worker, _: "out of reach" if worker in blind else None
    with fleet.leading():
        assert fleet.client.export(fleet.publish("run"), ExportOptions(place=f"{tmp_path}/out")) == 302
    assert exported_run(tmp_path / "out") == "run"
    assert any("alone, because the fleet cannot write" in line for line in fleet.said) == ("b" in blind)


@pytest.mark.parametrize(
    "action", ["begin", "discard", {"step": "clear", "run_id": "", "digest": "", "drafts": []}]
)
@pytest.mark.parametrize("folder", ["", "absent"])
def test_a_worker_touches_no_folder_that_lacks_the_clients_ticket(tmp_path, action, folder):
    options = ExportOptions(place=str(tmp_path / folder))
    task = tasks.ExportTask(options=options, ticket="_REQUEST-1", marker="_WRITING-1", action=action)
    assert json.loads(tasks.answer(None, task.model_dump_json().encode()))["kind"] == "out of reach"
    assert not list(tmp_path.iterdir())


def test_a_client_writes_its_export_if_no_worker_comes(fleet, tmp_path, monkeypatch):
    monkeypatch.setattr(client, "UNATTENDED_SECONDS", 0.5)
    fleet.workers = {}
    with fleet.leading():
        assert fleet.client.export(fleet.publish("run"), ExportOptions(place=f"{tmp_path}/out")) == 302
    assert exported_run(tmp_path / "out") == "run"


def test_a_full_place_fails_only_the_export_which_can_then_be_repeated(fleet, place, monkeypatch):
    monkeypatch.setattr(crew, "PATIENCE_SECONDS", 0.5)
    with fleet.leading():
        fleet.client.export(fleet.publish("old"), ExportOptions(place=place))
        fleet.fault = lambda _, name: "unavailable" if name == 4 else None
        run = fleet.publish("new")
        assert fleet.client.wait(fleet.client.request_with(run, ExportOptions(place=place))).state == "failed"
        assert exported_run(place) == "old"
        fleet.fault = lambda *_: None
        assert fleet.client.wait(fleet.client.request_with(run, None)).state == "complete"
    assert exported_run(place) == "new"


def test_an_export_begins_again_if_another_takes_over_its_place(fleet, place):
    fleet.publish("old")
    with fleet.leading(), graphquilt.open(fleet.home) as old:
        run, export = fleet.being_scored("new", place)
        fleet.await_record(export, done=SHARDS)
        old.export(place)
        fleet.end(run, "published")
        assert fleet.client.wait(export).state == "complete"
    assert exported_run(place) == "new"


def test_a_late_export_of_last_night_does_not_replace_tonights(fleet, tmp_path):
    options = ExportOptions(place=f"{tmp_path}/out")
    old, new = (fleet.publish(name) for name in ("old", "new"))
    with fleet.leading():
        fleet.client.wait(fleet.client.request_with(new, options))
        assert (
            "run new, which has replaced it"
            in fleet.client.wait(fleet.client.request_with(old, options)).reason
        )
    assert exported_run(tmp_path / "out") == "new"


def test_a_file_that_appears_meanwhile_fails_the_export_and_is_left_alone(fleet, tmp_path):
    fleet.fault = lambda _, name: (tmp_path / "out/mine").touch() if name == "clear" else None
    with fleet.leading(), pytest.raises(GraphquiltError, match="holds mine, which no export wrote"):
        fleet.client.export(fleet.publish("run"), ExportOptions(place=f"{tmp_path}/out"))
    assert contents(tmp_path / "out") == {"mine": b""}


def test_retention_spares_a_run_until_its_export_has_ended(fleet, tmp_path):
    old = fleet.publish("old")
    export = fleet.client.request_with(old, ExportOptions(place=f"{tmp_path}/out"))
    fleet.publish("new")
    fence = fleet.ledger.catalog.commit(expect={}, put={LEADER: b"leader"})
    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
    assert [run.id for run in fleet.ledger.runs()] == ["old", "new"]
    fleet.exports.change(export, ["waiting"], state="complete")
    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
    assert [run.id for run in fleet.ledger.runs()] == ["new"] and not fleet.exports.all()


@pytest.mark.parametrize("names", [{"ticket": "theirs/file"}, {"marker": "theirs"}])
def test_a_worker_takes_no_other_file_for_a_ticket_or_a_marker(fleet, tmp_path, names):
    (theirs := tmp_path / "theirs").mkdir()
    (theirs / "file").touch()
    (tmp_path / "_REQUEST-0").touch()
    task = {"options": {"place": str(tmp_path)}, "ticket": "_REQUEST-0", "marker": None, "action": "discard"}
    assert "message" in json.loads(tasks.answer(fleet.blobs, json.dumps(task | names).encode()))
    assert (theirs / "file").exists()
