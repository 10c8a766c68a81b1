"""A rollback stops a run's unfinished exports, tables and groups, or else it fails."""

# ruff: noqa: F811

import errno
import shutil
from contextlib import suppress
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.cli.runs import rollback
from graphquilt.driver.caller import Caller
from graphquilt.errors import AccessDeniedError, GraphquiltError, RefusedError, UnavailableError
from graphquilt.home import Home
from graphquilt.published.export import places, tasks
from graphquilt.published.export.options import ExportOptions, Screen, TableOptions
from graphquilt.runs import backups
from graphquilt.runs.exporting import exporter
from graphquilt.runs.exporting.client import ExportClient
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.records import ExportRecord
from graphquilt.storage.catalog import folder_files, generations
from tests.export.looking import contents, exported_run
from tests.export.test_exporter import LeaderDied, fleet, out_of_reach, raising  # noqa: F401


@pytest.fixture
def run(fleet):
    for day in "sun", "mon", "tue":
        fleet.publish(day)
    with graphquilt.open(fleet.home) as run:
        yield run


def before_the_mark(monkeypatch, place, act):
    kind = type(places.open_place(str(place)))
    mark = kind.mark

    def late(*arguments):
        monkeypatch.setattr(kind, "mark", mark)
        act()
        mark(*arguments)

    monkeypatch.setattr(kind, "mark", late)


def test_a_rollback_stops_a_mark_that_is_on_its_way(fleet, run, place, monkeypatch):
    before_the_mark(monkeypatch, place, lambda: rollback(Home(fleet.home)))
    with pytest.raises(RefusedError, match="rolled back"):
        run.groups("product", seeds=[1], out=place)
    assert "_SUCCESS" not in contents(place)


@pytest.mark.parametrize("by_fleet", [False, True])
def test_a_rollback_stops_an_export_which_its_open_reader_can_then_repeat(
    fleet, run, place, monkeypatch, by_fleet
):
    opened = fleet.ledger.current()

    def export():
        return fleet.client.export(opened, ExportOptions(place=place)) if by_fleet else run.export(place)

    before_the_mark(monkeypatch, place, lambda: rollback(Home(fleet.home)))
    with fleet.leading(), pytest.raises(RefusedError, match="rolled back"):
        export()
    # The client gives up as soon as it sees the rollback. Only now have that and the late mark both ended.
    assert "_SUCCESS" not in contents(place)
    with fleet.leading():
        export()
    assert exported_run(place) == "tue"
    assert [each.is_live for each in Outputs(fleet.ledger).listed()] == [False]


def test_a_client_that_may_only_read_takes_its_late_export_back_and_can_repeat_it(
    fleet, run, place, monkeypatch
):
    monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    before_the_mark(monkeypatch, place, lambda: rollback(Home(fleet.home)))
    with pytest.raises(RefusedError, match="rolled back"):
        run.export(place)
    assert "_SUCCESS" not in contents(place)
    run.export(place)
    assert exported_run(place) == "tue"


def test_the_table_of_a_run_that_is_rolled_back_is_marked_only_if_it_is_asked_for_again(
    fleet, run, tmp_path, monkeypatch
):
    def after_a_rollback(caller, job, with_fleet=Caller.with_fleet):
        rollback(Home(fleet.home), "mon")
        return with_fleet(caller, job)

    monkeypatch.setattr(Caller, "with_fleet", after_a_rollback)
    with pytest.raises(RefusedError, match="rolled back"):
        run.similar_all("product", tmp_path / "lists", workers=1)
    assert "_SUCCESS" not in contents(tmp_path / "lists")
    with graphquilt.open(fleet.home, "tue") as again:
        again.similar_all("product", tmp_path / "lists", workers=1)
    assert exported_run(tmp_path / "lists") == "tue"


def test_a_writer_that_may_only_read_the_catalog_takes_its_late_mark_back(fleet, run, place, monkeypatch):
    def deny(*_):
        raise AccessDeniedError("a reader may only read")

    monkeypatch.setattr(Outputs, "put", deny)
    run.groups("product", seeds=[1], out=f"{place}/calm")
    before_the_mark(monkeypatch, place, lambda: rollback(Home(fleet.home)))
    for name in "late", "calm":
        with pytest.raises(RefusedError, match="rolled back"):
            run.groups("product", seeds=[1], out=f"{place}/{name}")
    assert "_SUCCESS" not in contents(f"{place}/late")
    assert "_SUCCESS" in contents(f"{place}/calm")


def test_a_mark_that_cannot_be_taken_back_is_reported(fleet, run, place, monkeypatch):
    monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    refuse = Mock(side_effect=places.OutOfReachError("no right to delete"))

    def roll_back():
        rollback(Home(fleet.home))
        monkeypatch.setattr(type(places.open_place(place)), "remove", refuse)

    before_the_mark(monkeypatch, place, roll_back)
    with pytest.raises(RefusedError, match="Delete its _SUCCESS"):
        run.groups("product", seeds=[1], out=place)


def test_groups_that_are_denied_the_look_after_their_mark_are_not_confirmed(fleet, run, place, monkeypatch):
    def roll_back():
        rollback(Home(fleet.home))
        monkeypatch.setattr(type(fleet.ledger), "find_again", Mock(side_effect=AccessDeniedError("expired")))

    monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    before_the_mark(monkeypatch, place, roll_back)
    with pytest.raises(AccessDeniedError, match="expired"):
        run.groups("product", seeds=[1], out=place)


def test_a_rollback_need_not_reach_exports_that_are_complete(fleet, run, tmp_path):
    run.groups("product", seeds=[1], out=tmp_path / "place/alone")
    with fleet.leading():
        fleet.client.export(fleet.ledger.current(), ExportOptions(place=f"{tmp_path}/place/by-fleet"))
    with out_of_reach(tmp_path / "place"):
        rollback(Home(fleet.home))
    assert not fleet.unfinished()


def test_a_script_that_repeats_a_failed_rollback_does_not_go_back_twice(fleet, run, tmp_path, monkeypatch):
    def fail_twice():
        for message in "may yet be marked", "nothing was changed":
            with out_of_reach(tmp_path / "place"), pytest.raises(GraphquiltError, match=message):
                rollback(Home(fleet.home))
        assert fleet.ledger.current().id == "mon"
        rollback(Home(fleet.home), "mon")

    before_the_mark(monkeypatch, tmp_path, fail_twice)
    with pytest.raises(RefusedError):
        run.groups("product", seeds=[1], out=tmp_path / "place")
    rollback(Home(fleet.home))
    assert fleet.ledger.current().id == "sun"


def test_a_request_that_arrives_again_late_does_not_reopen_its_export(fleet, run, place, monkeypatch):
    catalog, requests = fleet.ledger.catalog, []

    def commit(commit=catalog.commit, **request):
        if any(key.startswith("exports/") for key in request.get("put", ())):
            requests.append(request)
        return commit(**request)

    monkeypatch.setattr(catalog, "commit", commit)
    with fleet.leading():
        fleet.client.export(fleet.ledger.current(), ExportOptions(place=place))
    commit(**requests[0])
    assert [export.state for export in fleet.exports.all()] == ["complete"]


def test_the_leader_passes_over_an_export_that_ended_while_it_wrote_another(fleet, tmp_path, s3_url):
    def meanwhile(task):
        fleet.before = lambda task: task
        ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False).wait(queued)
        for name in contents(s3_url):
            places.Bucket(s3_url).remove(name)
        return task

    fleet.request("mon", tmp_path / "place")
    queued = fleet.request("tue", s3_url)
    fleet.before = meanwhile
    fleet.end_due()
    assert fleet.exports.latest(queued).state == "complete"
    assert not contents(s3_url)


def test_a_new_leader_writes_vectors_before_it_begins_a_table_again(fleet, tmp_path, monkeypatch):
    run, order = fleet.publish("mon"), []
    table = TableOptions(type="product", among="product", k=1, with_bias=False, code_version="1")
    fleet.exports.put(ExportRecord.of(run, ExportOptions(place="/lists", table=table), with_run=False))
    fleet.request("tue", tmp_path / "place")
    monkeypatch.setattr(
        exporter, "write", lambda _, _blobs, export, *__, **___: order.append(export.run_id) or {}
    )
    fleet.end_due()
    assert order == ["tue", "mon"]


@pytest.mark.parametrize("has_marked", [False, True])
def test_a_rollback_need_not_reach_an_export_that_a_repeat_has_finished(
    fleet, run, tmp_path, monkeypatch, has_marked
):
    def die(place, draft, mark=places.Folder.mark):
        if has_marked:
            mark(place, draft)
        raise SystemExit

    with monkeypatch.context() as killed:
        killed.setattr(places.Folder, "mark", die)
        killed.setattr(places.Folder, "remove", lambda *_: None)
        for name in "place", "unfinished":
            with pytest.raises(SystemExit):
                run.groups("product", seeds=[1], out=tmp_path / name)
    run.groups("product", seeds=[1], out=tmp_path / "place")
    assert fleet.unfinished() == [f"{tmp_path}/unfinished"]
    with out_of_reach(tmp_path / "place"):
        rollback(Home(fleet.home))


def test_a_repeated_rollback_of_an_older_runs_promotion_does_not_go_back_twice(fleet, tmp_path):
    fleet.publish("mon")
    fleet.request("tue", tmp_path / "place", state="held")
    fleet.publish("wed")
    fleet.ledger.promote("tue")
    fleet.before = lambda task: raising(LeaderDied)(task) if isinstance(task.action, tasks.Finish) else task
    with pytest.raises(LeaderDied):
        fleet.end_due()
    shutil.rmtree(tmp_path / "place")
    for named in None, "wed":
        with pytest.raises(GraphquiltError, match="may yet be marked"):
            rollback(Home(fleet.home), named)
        with pytest.raises(GraphquiltError, match="nothing was changed"):
            rollback(Home(fleet.home))
    assert fleet.ledger.current().id == "wed"


def test_a_rollback_does_not_concern_a_table_of_suspects(fleet, run):
    screen = Screen(min_score=0.2, min_degree=1)
    table = TableOptions(
        type="product", among="product", k=2, with_bias=False, screen=screen, code_version="1"
    )
    record = fleet.ledger.current()
    export = ExportRecord.of(record, ExportOptions(place="/suspects", table=table), with_run=False)
    fleet.exports.put(export)
    rollback(Home(fleet.home))
    assert not Outputs(fleet.ledger).listed()
    assert [each for each, _ in fleet.exports.due()] == [export]


@pytest.mark.parametrize("failures", [1, 2])
def test_a_late_mark_is_taken_back_or_reported_though_its_claim_fails_to_read(
    fleet, run, tmp_path, monkeypatch, failures
):
    errors = []

    def read_claim(place, read=places.read_claim):
        if errors:
            raise errors.pop()
        return read(place)

    def roll_back():
        rollback(Home(fleet.home))
        errors.extend([UnavailableError("no answer")] * failures)

    monkeypatch.setattr(Outputs, "put", Mock(side_effect=AccessDeniedError("a reader may only read")))
    monkeypatch.setattr(places, "read_claim", read_claim)
    before_the_mark(monkeypatch, tmp_path, roll_back)
    with pytest.raises(RefusedError, match="rolled back") as raised:
        run.groups("product", seeds=[1], out=tmp_path / "place")
    assert (tmp_path / "place/_SUCCESS").exists() == ("Delete its" in str(raised.value)) == (failures == 2)


@pytest.mark.parametrize("has_leave_to_mark", [False, True])
def test_a_rollback_after_a_restore_leaves_no_mark_of_a_writer_from_before(
    fleet, run, place, tmp_path, monkeypatch, has_leave_to_mark
):
    def restore_and_roll_back():
        backups.restore(Home(tmp_path / "backup"), Home(fleet.home))
        rollback(Home(fleet.home))

    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    if has_leave_to_mark:
        before_the_mark(monkeypatch, place, restore_and_roll_back)
    else:
        restore_and_roll_back()
    with pytest.raises(RefusedError, match="restored"):
        run.groups("product", seeds=[1], out=place)
    assert "_SUCCESS" not in contents(place)


def test_a_writer_from_before_a_restore_spares_the_mark_of_its_repeat(
    fleet, run, place, tmp_path, monkeypatch
):
    def restore_and_repeat():
        backups.restore(Home(tmp_path / "backup"), Home(fleet.home))
        with graphquilt.open(fleet.home) as again:
            again.groups("product", seeds=[1], out=place)

    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    before_the_mark(monkeypatch, place, restore_and_repeat)
    with pytest.raises(RefusedError, match="restored"):
        run.groups("product", seeds=[1], out=place)
    assert "_SUCCESS" in contents(place)


@pytest.mark.parametrize("may_reach", [False, True])
def test_a_rollback_knows_of_a_paused_writer_whose_path_was_used_on_another_disk(
    fleet, run, tmp_path, monkeypatch, may_reach
):
    place = tmp_path / "place"

    def on_another_machine():
        ours = place.rename(tmp_path / "our-disk")
        run.groups("product", seeds=[1], out=place)
        with pytest.raises(GraphquiltError, match="may yet be marked"):
            rollback(Home(fleet.home))
        place.rename(tmp_path / "their-disk")
        ours.rename(place)
        if may_reach:
            rollback(Home(fleet.home), "mon")

    before_the_mark(monkeypatch, place, on_another_machine)
    with pytest.raises(RefusedError, match="rolled back"):
        run.groups("product", seeds=[1], out=place)
    assert not (place / "_SUCCESS").exists()
    assert not any(each.is_live for each in Outputs(fleet.ledger).listed())


@pytest.mark.parametrize("known_to", ["the backup", "the replaced catalog"])
def test_a_rollback_after_a_restore_stops_the_paused_export_of_a_night(fleet, place, tmp_path, known_to):
    def restore_and_roll_back():
        home = Home(fleet.home if known_to == "the replaced catalog" else tmp_path / "new")
        backups.restore(Home(tmp_path / "backup"), home)
        rollback(Home(home.location))
        done.append(home)

    fleet.publish("sun")
    night, done = fleet.publish("mon"), []
    if known_to == "the backup":
        fleet.client.request_with(night, ExportOptions(place=place))
    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    fleet.client.request_with(night, ExportOptions(place=place))

    def mark_and_die(task):
        if isinstance(task.action, tasks.Finish):
            restore_and_roll_back()
            tasks.perform(fleet.blobs, task)
            raise LeaderDied
        return task

    fleet.before = mark_and_die
    with suppress(LeaderDied):
        fleet.end_due()
    assert done and "_SUCCESS" not in contents(place)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_rollback_stops_an_export_that_began_just_before_a_restores_switch(
    fleet, place, tmp_path, monkeypatch, is_killed
):
    def stop_at_the_mark(task):
        if isinstance(task.action, tasks.Finish):
            paused.append(task)
            raise LeaderDied
        return task

    def late(*arguments, switch=generations.switch):
        fleet.client.request_with(night, ExportOptions(place=place))
        with suppress(LeaderDied):
            fleet.end_due()
        assert switch(*arguments)
        if is_killed:
            raise SystemExit
        return True

    fleet.publish("sun")
    night, paused, fleet.before = fleet.publish("mon"), [], stop_at_the_mark
    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    monkeypatch.setattr(generations, "switch", late)
    with suppress(SystemExit):
        backups.restore(Home(tmp_path / "backup"), Home(fleet.home))
    rollback(Home(fleet.home))
    tasks.perform(fleet.blobs, *paused)
    assert "_SUCCESS" not in contents(place)


def test_nothing_is_exported_that_a_full_disk_cannot_record(fleet, run, place, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(folder_files, "_write", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
        with pytest.raises(GraphquiltError, match="takes no record"):
            run.export(place)
    assert not contents(place)
    run.export(place)
    assert [each.is_live for each in Outputs(fleet.ledger).listed()] == [True]
