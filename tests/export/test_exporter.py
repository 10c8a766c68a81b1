"""The leader's and the client's sides of an export, with a fleet that is a function in this process."""

import itertools
import os
import shutil
import threading
from contextlib import closing, contextmanager
from functools import partial
from unittest.mock import Mock

import pytest
from obstore.exceptions import GenericError
from obstore.store import S3Store

import graphquilt
from graphquilt.cli.runs import rollback
from graphquilt.driver import chores
from graphquilt.driver.exports import export_while_due
from graphquilt.driver.health import Health
from graphquilt.errors import GraphquiltError, RefusedError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.published.export import places, tasks
from graphquilt.published.export.options import ExportOptions
from graphquilt.published.export.places import OutOfReachError
from graphquilt.runs import retention
from graphquilt.runs.exporting import client, writer
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.runs.exporting.exporter import end_due, in_this_process
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.records import Exports, NotDueError
from graphquilt.runs.ledger import LEADER, Ledger
from tests.driver.test_chores import Workers
from tests.export.looking import contents, exported_run
from tests.published_runs import publish, random_nodes

SHARDS = 3
TASKS = 1 + (2 * SHARDS + 1) + 2
"""The claim, two files for each shard and one for the schema, and the mark with its draft."""


class LeaderDied(BaseException):
    pass


class Fleet:
    """`before` is called with each task. It may raise an error, and returns the task to perform."""

    def __init__(self, home, ledger, blobs):
        self.home = home
        self.ledger = ledger
        self.blobs = blobs
        self.before = lambda task: task
        self.said = []
        self.client = ExportClient(ledger, blobs, self.said.append, has_fleet=True)
        self.exports = Exports(ledger)

    def perform_all(self, some):
        return [tasks.perform(self.blobs, self.before(task)) for task in some]

    def unfinished(self):
        return [each.output.place for each in Outputs(self.ledger).listed() if each.output.is_unfinished]

    def elect(self):
        return self.ledger.catalog.commit(expect={}, put={LEADER: b"leader"})

    def end_due(self, fence=None):
        end_due(self.ledger, self.blobs, self.perform_all, fence or self.elect())

    @contextmanager
    def leading(self):
        fence = self.elect()
        stop = threading.Event()

        def lead():
            while not stop.wait(0.01):
                self.end_due(fence)

        (thread := threading.Thread(target=lead)).start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def publish(self, run_id, **fields):
        nodes = random_nodes(len(self.ledger.runs()), product=[*range(300)], term=["a", "b"])
        return publish(self.home, nodes, run_id, SHARDS, **fields)

    def request(self, run_id, place, **fields):
        return self.client.request_with(self.publish(run_id, **fields), ExportOptions(place=str(place)))

    def calm_export(self, run_id):
        with graphquilt.open(self.home, run_id) as run:
            run.export(self.home.parent / "calm")
        return contents(self.home.parent / "calm")


def raising(error):
    def before(_):
        raise error

    return before


@pytest.fixture
def fleet(tmp_path):
    home = Home(tmp_path / "home")
    (tmp_path / "place").mkdir()  # As the client does, before it asks for an export.
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        yield Fleet(home.path, Ledger(catalog), blobs)


def test_the_fleet_writes_the_same_files_as_one_machine(fleet, place):
    with fleet.leading():
        assert fleet.client.export(fleet.publish("run"), ExportOptions(place=place)) == 302
    assert contents(place) == fleet.calm_export("run")
    assert not fleet.said


@pytest.mark.parametrize("state", ["running", "refused", "failed", "cancelled", "held"])
def test_a_run_that_is_not_published_leaves_the_place_empty(fleet, place, state):
    export = fleet.request("run", place, state=state)
    fleet.end_due()
    assert fleet.client.wait(export).state == ("dropped" if state in ("refused", "cancelled") else "waiting")
    assert not contents(place)


def test_a_held_run_is_exported_once_it_is_promoted_even_if_that_client_dies(fleet, place):
    export = fleet.request("run", place, state="held")
    fleet.end_due()
    fleet.client.wait(export)
    fleet.ledger.promote("run")
    fleet.end_due()
    assert exported_run(place) == "run"


@pytest.mark.parametrize("step", range(TASKS))
def test_the_next_leader_finishes_an_export_with_no_client_and_keeps_its_files(
    fleet, place, step, monkeypatch
):
    export = fleet.request("run", place)
    kind = type(places.open_place(place))
    write = kind.write
    written = []
    monkeypatch.setattr(kind, "write", lambda *arguments: (written.append(arguments[1]), write(*arguments)))
    countdown = iter(range(step, -1, -1))
    fleet.before = lambda task: task if next(countdown) else raising(LeaderDied)(task)
    with pytest.raises(LeaderDied):
        fleet.end_due()
    fleet.before = lambda task: task
    fleet.end_due()
    assert fleet.exports.latest(export).state == "complete"
    assert len(written) == len(set(written))
    assert contents(place) == fleet.calm_export("run")


def test_the_next_leader_does_not_claim_again_a_place_that_has_been_emptied(fleet, tmp_path):
    place = tmp_path / "place"
    fleet.request("mon", place)
    fleet.before = lambda task: raising(LeaderDied)(task) if task.action == "draft" else task
    with pytest.raises(LeaderDied):
        fleet.end_due()
    shutil.rmtree(place)
    place.mkdir()
    fleet.before = lambda task: task
    fleet.end_due()
    assert not contents(place)
    fleet.request("tue", place)
    fleet.end_due()
    assert exported_run(place) == "tue"


def test_an_export_whose_claim_was_never_recorded_is_finished_and_mixes_with_no_other(fleet, tmp_path):
    def claim_and_die(task):
        tasks.perform(fleet.blobs, task)
        raise LeaderDied

    place = tmp_path / "place"
    export = fleet.request("mon", place)
    fleet.before = claim_and_die
    with pytest.raises(LeaderDied):
        fleet.end_due()
    (place / places.CLAIM).unlink()
    assert fleet.exports.latest(export) == export, "nothing tells it from one that has not begun"
    later = fleet.request("tue", place)
    fleet.before = lambda task: task
    fleet.end_due()
    assert exported_run(place) == "mon"
    assert fleet.exports.latest(later).state == "refused"


def test_a_deposed_leader_cannot_end_an_export(fleet, place):
    export = fleet.request("run", place)
    deposed = fleet.elect()
    fleet.elect()
    fleet.before = raising(UnavailableError("the workers have left"))
    fleet.end_due(deposed)
    assert fleet.exports.latest(export).state == "waiting"


def test_the_client_writes_what_the_fleet_cannot_reach(fleet, place):
    fleet.before = raising(OutOfReachError("no such folder"))
    with fleet.leading():
        assert fleet.client.export(fleet.publish("run"), ExportOptions(place=place)) == 302
    assert exported_run(place) == "run"
    assert "alone, because the fleet cannot write" in fleet.said[0]


@pytest.mark.parametrize("has_fleet", [True, False])
@pytest.mark.parametrize("exists", [True, False])
def test_the_client_notices_workers_whose_folder_is_not_its_own(fleet, tmp_path, has_fleet, exists):
    if exists:
        (tmp_path / "theirs").mkdir()
    fleet.before = lambda task: task.model_copy(update={"place": f"{tmp_path}/theirs"})
    export = fleet.request("run", tmp_path / "place")
    fleet.end_due()
    waiting = ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=has_fleet)
    assert waiting.wait(export).state == "complete"
    assert exported_run(tmp_path / "place") == "run"
    assert (tmp_path / "theirs").exists() == exists


def test_workers_claim_no_folder_of_their_own_though_the_client_has_gone(fleet, tmp_path):
    (tmp_path / "theirs").mkdir()
    for name in "place", "theirs":  # Both may come from one image.
        os.utime(tmp_path / name, ns=(1, 1))
    fleet.before = lambda task: task.model_copy(update={"place": f"{tmp_path}/theirs"})
    export = fleet.request("run", tmp_path / "place")
    fleet.end_due()
    assert fleet.exports.latest(export).state == "left to the client"
    assert not list((tmp_path / "theirs").iterdir())


def test_a_claim_that_a_killed_worker_began_needs_no_client(fleet, tmp_path):
    fleet.request("run", tmp_path / "place")
    (tmp_path / "place" / ".graphquilt-partial-0").touch()
    os.utime(tmp_path / "place", ns=(1, 1))
    fleet.end_due()
    assert exported_run(tmp_path / "place") == "run"


def test_a_worker_writes_no_file_where_it_does_not_see_the_claim(fleet, tmp_path):
    (tmp_path / "theirs").mkdir()
    elsewhere = {"place": f"{tmp_path}/theirs"}
    fleet.before = lambda task: task if task.action == "claim" else task.model_copy(update=elsewhere)
    export = fleet.request("run", tmp_path / "place")
    fleet.end_due()
    assert fleet.exports.latest(export).state == "left to the client"
    assert not contents(tmp_path / "theirs")


def test_a_client_writes_its_export_if_nobody_takes_it_up(fleet, place, monkeypatch):
    monkeypatch.setattr(client, "UNATTENDED_SECONDS", 0)
    assert fleet.client.export(fleet.publish("run"), ExportOptions(place=place)) == 302
    assert exported_run(place) == "run"
    assert not fleet.exports.due()


def test_a_full_place_fails_only_the_export_which_can_then_be_repeated(fleet, place):
    fleet.before = raising(UnavailableError("the disk is full"))
    with fleet.leading():
        assert fleet.client.wait(fleet.request("run", place)).state == "failed"
        fleet.before = lambda task: task
        again = fleet.client.request_with(fleet.ledger.current(), None)
        assert fleet.client.wait(again).state == "complete"
    assert exported_run(place) == "run"


def test_of_two_runs_that_were_given_one_place_the_first_to_be_exported_keeps_it(fleet, place):
    late = fleet.request("old", place, state="held")
    fleet.request("new", place)
    fleet.end_due()
    fleet.ledger.promote("old")
    fleet.end_due()
    with pytest.raises(UsageError, match="holds the export of run new"):
        client.require_complete(fleet.client.wait(late), "not exported")
    assert contents(place) == fleet.calm_export("new")


def test_a_relation_that_the_run_lacks_refuses_its_export_and_leaves_the_place_free(fleet, place):
    export = fleet.client.request_with(fleet.publish("run"), ExportOptions(place=place, relation="sold"))
    fleet.end_due()
    assert fleet.client.wait(export).state == "refused"
    assert not contents(place)


def test_a_file_that_appears_meanwhile_refuses_the_export_and_is_left_alone(fleet, tmp_path):
    def before(task):
        if isinstance(task.action, tasks.Finish):
            (tmp_path / "out/mine").touch()
        return task

    fleet.before = before
    with fleet.leading(), pytest.raises(UsageError, match="holds mine, which no export wrote"):
        fleet.client.export(fleet.publish("run"), ExportOptions(place=f"{tmp_path}/out"))
    assert "mine" in contents(tmp_path / "out")
    assert "_SUCCESS" not in contents(tmp_path / "out")


def test_retention_spares_a_run_until_its_export_has_ended(fleet, tmp_path):
    fleet.request("old", tmp_path / "place")
    fleet.publish("new")
    fence = fleet.elect()
    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
    assert [run.id for run in fleet.ledger.runs()] == ["old", "new"]
    fleet.end_due(fence)
    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
    assert [run.id for run in fleet.ledger.runs()] == ["new"] and not fleet.exports.all()


@pytest.mark.parametrize("under_way", [False, True])
def test_the_export_of_a_run_that_is_rolled_back_waits_until_someone_returns_to_it(fleet, place, under_way):
    fleet.publish("mon")
    export = fleet.request("tue", place)
    if under_way:
        fleet.before = lambda task: (task.action == "claim" or fleet.ledger.roll_back("mon"), task)[1]
    else:
        fleet.ledger.roll_back("mon")
    fleet.end_due()
    with pytest.raises(RefusedError, match="rolled back"):
        client.require_complete(fleet.client.wait(export), "not exported")
    assert "_SUCCESS" not in contents(place)
    fleet.before = lambda task: task
    fleet.ledger.roll_back("tue")
    fleet.end_due()
    assert exported_run(place) == "tue"


def test_an_export_that_crashes_keeps_no_later_one_from_being_written(fleet, tmp_path, monkeypatch):
    def perform_unless_old(blobs, task, perform=tasks.perform):
        return (
            raising(RuntimeError("a surprise"))(task) if task.claim.run_id == "old" else perform(blobs, task)
        )

    monkeypatch.setattr(tasks, "perform", perform_unless_old)
    old = fleet.request("old", tmp_path / "old")
    fleet.request("new", tmp_path / "place")
    end_due(fleet.ledger, fleet.blobs, in_this_process(fleet.blobs), fleet.elect())
    assert (fleet.exports.latest(old).state, exported_run(tmp_path / "place")) == ("failed", "new")


def test_a_runs_export_that_was_deleted_is_not_reported_as_written_until_it_is(fleet, tmp_path):
    with fleet.leading():
        fleet.client.wait(fleet.request("run", tmp_path / "place"))
        assert fleet.client.request_with(fleet.ledger.current(), None).state == "complete"
        shutil.rmtree(tmp_path / "place")
        fleet.client.wait(fleet.client.request_with(fleet.ledger.current(), None))
    assert exported_run(tmp_path / "place") == "run"


def test_repeating_a_rolled_back_run_does_not_deny_the_export_that_it_left(fleet, place):
    fleet.publish("mon")
    export = fleet.request("tue", place)
    fleet.end_due()
    fleet.ledger.roll_back("mon")
    again = fleet.client.request_with(fleet.ledger.run("tue"), export.options)
    assert fleet.client.wait(again).state == "complete"


def roll_back_during_the_mark(fleet, place, monkeypatch):
    def perform(blobs, task, perform=tasks.perform):
        if isinstance(task.action, tasks.Finish):
            fleet.ledger.roll_back("mon")
        return perform(blobs, task)

    fleet.publish("mon")
    monkeypatch.setattr(tasks, "perform", perform)
    return ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(fleet.request("tue", place))


def test_a_run_that_is_rolled_back_as_its_export_ends_is_not_reported_as_delivered(
    fleet, tmp_path, monkeypatch
):
    export = roll_back_during_the_mark(fleet, tmp_path / "place", monkeypatch)
    with pytest.raises(RefusedError, match="rolled back"):
        client.require_complete(export, "not exported")


@pytest.mark.parametrize("has_fleet", [True, False])
def test_no_mark_appears_after_a_rollback_wherever_its_writer_is_paused(fleet, place, monkeypatch, has_fleet):
    """The rollback comes before each call to the place in turn, from the last file on."""
    fleet.publish("mon")
    kind = type(places.open_place(place))
    countdown = -1
    seen = []

    def pausing(method):
        def call(*arguments):
            nonlocal countdown
            countdown -= 1
            if countdown == -1:
                rollback(Home(fleet.home), "mon")
                seen.append("_SUCCESS" in contents(out))
            return method(*arguments)

        return call

    def mark_point(name):
        nonlocal countdown
        countdown = step if name == "before-marking-export" else countdown

    for name in ("read", "has", "sizes", "write", "mark", "tidy"):
        monkeypatch.setattr(kind, name, pausing(getattr(kind, name)))
    monkeypatch.setattr(writer, "crash_point", mark_point)
    for step in itertools.count():
        out = f"{place}/{step}"
        places.open_place(out).create()
        export = fleet.request(f"tue-{step}", out)
        if has_fleet:
            fleet.end_due()
        else:
            ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(export)
        if len(seen) == step:
            break
        assert ("_SUCCESS" in contents(out)) == seen[-1]
    assert set(seen) == {False, True}


def test_a_rollback_stops_a_mark_at_a_place_that_the_run_was_given_earlier(fleet, place, tmp_path):
    def before(task):
        if isinstance(task.action, tasks.Finish) and task.place == str(place):
            fleet.before = lambda task: task
            for later in ("second", "third"):
                (tmp_path / later).mkdir()
                fleet.client.request_with(run, ExportOptions(place=str(tmp_path / later)))
            fleet.end_due()
            assert exported_run(tmp_path / "third") == "tue"
            rollback(Home(fleet.home), "mon")
        return task

    fleet.publish("mon")
    fleet.request("tue", place)
    run = fleet.ledger.run("tue")
    fleet.before = before
    fleet.end_due()
    assert fleet.ledger.current().id == "mon"
    assert "_SUCCESS" not in contents(place)


def test_a_rollback_does_not_fail_an_export_that_was_asked_for_by_hand(fleet, place):
    fleet.publish("mon")
    own = fleet.request("tue", place)
    fleet.ledger.roll_back("mon")
    rollbacks = [partial(rollback, Home(fleet.home), "mon")]

    def before(task):
        if isinstance(task.action, tasks.Finish) and rollbacks:
            rollbacks.pop()()
        return task

    fleet.before = before
    with fleet.leading():
        assert fleet.client.export(fleet.ledger.run("tue"), own.options) == 302
    assert exported_run(place) == "tue"


def test_a_rollback_that_comes_before_the_delivery_need_not_reach_the_place(fleet, tmp_path, capsys):
    def before(task):
        if task.action == "draft":
            with out_of_reach(tmp_path / "place"):
                rollback(Home(fleet.home), "mon")
        return task

    fleet.publish("mon")
    fleet.request("tue", tmp_path / "place")
    fleet.before = before
    fleet.end_due()
    assert fleet.ledger.current().id == "mon" and "will not be finished" in capsys.readouterr().err
    assert "_SUCCESS" not in contents(tmp_path / "place")


@contextmanager
def out_of_reach(folder):
    hidden = folder.rename(folder.with_name("not mounted"))
    try:
        yield
    finally:
        hidden.rename(folder)


@pytest.mark.parametrize("has_fleet", [True, False])
def test_no_mark_appears_after_a_rollback_has_succeeded_though_it_cannot_reach_the_place(
    fleet, tmp_path, monkeypatch, has_fleet
):
    """It comes before each call to the place or the catalog in turn. Where it fails, its advice works."""
    fleet.publish("mon")
    countdown = -1
    outcomes = []

    def roll_back():
        was_marked = "_SUCCESS" in contents(out)
        try:
            with out_of_reach(out):
                rollback(Home(fleet.home), "mon")
            outcomes.append(("succeeded", was_marked))
        except GraphquiltError as error:
            assert "`graphquilt rollback mon`" in str(error) and str(out) in str(error)
            assert fleet.ledger.current().id == "mon"
            rollback(Home(fleet.home), "mon")
            outcomes.append(("failed", was_marked))

    def pausing(method):
        def call(*arguments, **keywords):
            nonlocal countdown
            countdown -= 1
            if countdown == -1:
                roll_back()
            return method(*arguments, **keywords)

        return call

    def mark_point(name):
        nonlocal countdown
        countdown = step if name == "before-marking-export" else countdown

    for name in ("read", "has", "sizes", "write", "mark", "tidy"):
        monkeypatch.setattr(places.Folder, name, pausing(getattr(places.Folder, name)))
    monkeypatch.setattr(fleet.ledger.catalog, "commit", pausing(fleet.ledger.catalog.commit))
    monkeypatch.setattr(writer, "crash_point", mark_point)
    for step in itertools.count():
        (out := tmp_path / str(step)).mkdir()
        export = fleet.request(f"tue-{step}", out)
        if has_fleet:
            fleet.end_due()
        else:
            ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(export)
        if len(outcomes) == step:
            break
        assert ("_SUCCESS" in contents(out)) == outcomes[-1][1]
    assert {("succeeded", False), ("failed", False)} <= set(outcomes)


@pytest.mark.parametrize("again", ["place", "another place"])
def test_an_export_that_was_complete_fails_no_rollback_once_it_is_deleted_and_asked_for_again(
    fleet, tmp_path, again
):
    fleet.publish("mon")
    fleet.request("tue", tmp_path / "place")
    fleet.end_due()
    shutil.rmtree(tmp_path / "place")
    (tmp_path / again).mkdir()
    fleet.client.request_with(fleet.ledger.run("tue"), ExportOptions(place=str(tmp_path / again)))
    rollback(Home(fleet.home), "mon")
    fleet.end_due()
    assert not contents(tmp_path / again)


def test_a_rollback_fails_while_a_mark_is_on_its_way_to_a_store_that_will_not_copy(
    fleet, s3_url, monkeypatch
):
    def refuse(*_, **__):
        raise GenericError("Server returned non-2xx status code: 501 Not Implemented")

    def write(place, name, *rest, write=places.Bucket.write):
        if name == "_SUCCESS":
            with pytest.raises(GraphquiltError, match="may yet be marked"):
                rollback(Home(fleet.home), "mon")
        write(place, name, *rest)

    monkeypatch.setattr(S3Store, "copy", refuse)
    monkeypatch.setattr(places.Bucket, "write", write)
    fleet.publish("mon")
    fleet.request("tue", s3_url)
    fleet.end_due()
    assert fleet.ledger.current().id == "mon"


def test_a_repeated_rollback_stops_a_mark_though_its_run_has_been_deleted(fleet, tmp_path):
    def before(task):
        if isinstance(task.action, tasks.Finish):
            with out_of_reach(tmp_path / "place"):
                with pytest.raises(GraphquiltError, match="may yet be marked"):
                    rollback(Home(fleet.home), "mon")
                fleet.publish("wed")
                for _ in range(2):
                    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
                assert fleet.ledger.stored("tue") is None
                with pytest.raises(GraphquiltError, match="may yet be marked"):
                    rollback(Home(fleet.home), "wed")
            rollback(Home(fleet.home), "wed")
            tasks.perform(fleet.blobs, task)
            raise LeaderDied
        return task

    fleet.publish("mon")
    fleet.request("tue", tmp_path / "place")
    fleet.before, fence = before, fleet.elect()
    with pytest.raises(LeaderDied):
        fleet.end_due(fence)
    assert "_SUCCESS" not in contents(tmp_path / "place")
    assert not fleet.unfinished()


def test_every_later_rollback_fails_until_it_has_stopped_the_mark_of_a_deleted_run(fleet, tmp_path):
    def before(task):
        if isinstance(task.action, tasks.Finish):
            with out_of_reach(tmp_path / "place"):
                with pytest.raises(GraphquiltError, match="may yet be marked"):
                    rollback(Home(fleet.home), "mon")
                fleet.publish("wed")
                for _ in range(2):
                    retention.clean_up(fleet.ledger, fleet.blobs, fence, keep_runs=1)
                assert fleet.ledger.stored("tue") is None
                fleet.publish("thu")
                for message in "may yet be marked as the export of run tue", "nothing was changed":
                    with pytest.raises(GraphquiltError, match=message):
                        rollback(Home(fleet.home))
                assert fleet.ledger.current().id == "wed"
            fleet.publish("fri")
            rollback(Home(fleet.home))
            tasks.perform(fleet.blobs, task)
            raise LeaderDied
        return task

    fleet.publish("mon")
    fleet.request("tue", tmp_path / "place")
    fleet.before, fence = before, fleet.elect()
    with pytest.raises(LeaderDied):
        fleet.end_due(fence)
    assert "_SUCCESS" not in contents(tmp_path / "place")
    assert not fleet.unfinished()


def test_the_fleet_stops_trying_to_mark_an_export_once_its_run_is_rolled_back(fleet, tmp_path, monkeypatch):
    def down_during_a_rollback(blobs, task, perform=tasks.perform):
        if isinstance(task.action, tasks.Finish):
            fleet.ledger.roll_back("mon")
            raise UnavailableError("the place is down")
        return perform(fleet.blobs, task)

    fleet.publish("mon")
    export = fleet.request("tue", tmp_path / "place")
    monkeypatch.setattr(tasks, "perform", down_during_a_rollback)
    monkeypatch.setattr(chores, "PATIENCE_SECONDS", 30)
    engine = Workers(tmp_path, "a")
    workers = Mock(
        engine=engine, ledger=fleet.ledger, code_version="toy", catalog="", directions="", health=Health()
    )
    end_due(fleet.ledger, fleet.blobs, partial(export_while_due, workers), fleet.elect())
    assert fleet.exports.latest(export).state == "waiting"


def test_a_place_that_now_has_another_run_of_the_same_size_is_not_reported_as_written(fleet, tmp_path):
    with fleet.leading():
        fleet.client.wait(fleet.request("mon", tmp_path / "place"))
        claim = tmp_path / "place" / "_EXPORT"
        claim.write_text(claim.read_text().replace("mon", "tue"))
        again = fleet.client.wait(fleet.client.request_with(fleet.ledger.run("mon"), None))
    assert again.state == "refused" and "holds the export of run tue" in again.reason


def test_a_manifest_that_cannot_be_read_keeps_no_later_export_from_being_written(fleet, tmp_path):
    old = fleet.request("old", tmp_path / "old")
    stored = fleet.ledger.find("old")
    unknown = fleet.blobs.put_sections(stored.record.manifest.space, [b'{"format": "a later one"}'])
    fleet.ledger.change(stored, expect={}, manifest=unknown)
    fleet.request("new", tmp_path / "place")
    fleet.end_due()
    assert (fleet.exports.latest(old).state, exported_run(tmp_path / "place")) == ("failed", "new")


def test_a_leader_that_waits_for_a_worker_drops_its_claim_once_the_client_has_written(
    fleet, tmp_path, monkeypatch
):
    def with_no_worker(waiting):
        ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(export)
        with pytest.raises(NotDueError) as dropped:
            export_while_due(workers, waiting)
        raise dropped.value

    export = fleet.request("mon", tmp_path / "place")
    monkeypatch.setattr(chores, "PATIENCE_SECONDS", 20)
    workers = Mock(
        engine=Workers(tmp_path),
        ledger=fleet.ledger,
        code_version="toy",
        catalog="",
        directions="",
        health=Health(),
    )
    end_due(fleet.ledger, fleet.blobs, with_no_worker, fleet.elect())
    assert fleet.exports.latest(export).state == "complete"


def test_no_leader_claims_again_a_place_that_was_emptied_after_its_client_began(fleet, tmp_path, monkeypatch):
    """`promote` writes without leading, and so does a client that no worker helps."""
    place = tmp_path / "place"
    export = fleet.request("mon", place)
    with monkeypatch.context() as patch, pytest.raises(LeaderDied):
        patch.setattr(tasks, "_draft", Mock(side_effect=LeaderDied))
        ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(export)
    shutil.rmtree(place)
    place.mkdir()
    fleet.end_due()
    assert not contents(place)
    assert fleet.client.wait(export).state == "complete"
