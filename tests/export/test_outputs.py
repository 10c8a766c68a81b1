"""What `graphquilt outputs` says is live, and who may have a place."""

# ruff: noqa: F811

import json
import os
import shutil
import subprocess
import sys
from base64 import b64decode, b64encode
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt import UsageError
from graphquilt.cli import app
from graphquilt.cluster.backup import Backup, Key
from graphquilt.home import Home
from graphquilt.published.export import places
from graphquilt.runs import backups, retention
from graphquilt.runs.exporting import outputs
from tests.export.looking import contents, exported_run
from tests.export.test_exporter import fleet, out_of_reach  # noqa: F401
from tests.export.test_reused_places import empty
from tests.export.test_rollbacks import before_the_mark, run  # noqa: F401


def command(*words):
    result = CliRunner().invoke(app, list(map(str, words)))
    if result.exception:
        result.exit_code = result.exception.exit_code
    return result


def listed(fleet, *fields):
    rows = json.loads(command("outputs", "--json", "--home", fleet.home).stdout)["outputs"]
    return [tuple(row[field] for field in fields) for row in rows]


def latest(fleet, name="vectors"):
    result = command("outputs", "--latest", name, "--home", fleet.home)
    assert (result.exit_code, bool(result.stdout)) in ((0, True), (1, False))
    return result.stdout.strip() or None


def test_a_rollback_names_every_kind_of_output_and_ends_its_life(fleet, run, tmp_path):
    with graphquilt.open(fleet.home, "mon") as earlier:
        earlier.export(tmp_path / "of-mon")
    run.export(tmp_path / "vectors")
    run.export(tmp_path / "changes", changed_since="mon")
    run.recommend_all("term", "product", tmp_path / "recommend", workers=1)
    run.similar_all("product", tmp_path / "similar", workers=1)
    run.groups("product", seeds=[1], out=tmp_path / "groups")
    names = "vectors", "changes", "recommend", "similar", "groups"
    assert [latest(fleet, name) for name in names] == [str(tmp_path / name) for name in names]

    said = command("rollback", "--home", fleet.home)
    assert said.exit_code == 0 and "of-mon" not in said.output
    assert all(f"already been exported to {tmp_path / name}" in said.output for name in names)
    assert [latest(fleet, name) for name in names] == [str(tmp_path / "of-mon"), *[None] * 4]
    assert listed(fleet, "run_id", "state", "live") == [
        ("mon", "complete", True),
        *[("tue", "complete", False)] * 5,
    ]
    command("rollback", "tue", "--home", fleet.home)
    assert latest(fleet, "groups") == str(tmp_path / "groups")


def test_an_output_is_recorded_before_its_place_is_touched_and_is_live_only_after_its_mark(
    fleet, run, place, monkeypatch
):
    def take(*arguments, take=places.take):
        seen.append((listed(fleet, "state", "live"), latest(fleet), contents(place)))
        take(*arguments)

    seen = []
    monkeypatch.setattr(places, "take", take)
    before_the_mark(monkeypatch, place, lambda: seen.append(latest(fleet)))
    run.export(place)
    assert seen == [([("unfinished", False)], None, {}), None]
    assert latest(fleet) == place


def test_no_other_export_stands_in_for_a_runs_own(fleet, tmp_path):
    fleet.request("mon", tmp_path / "place")
    with graphquilt.open(fleet.home) as run:
        run.export(tmp_path / "a-look", types=["term"])
    assert latest(fleet) is None
    assert listed(fleet, "state") == [("waiting",), ("complete",)]
    fleet.end_due()
    assert latest(fleet) == str(tmp_path / "place")


def test_an_output_is_not_live_once_its_place_has_been_emptied_and_claimed_again(
    fleet, run, tmp_path, monkeypatch
):
    place, seen = tmp_path / "place", []
    run.export(place)
    shutil.rmtree(place)
    before_the_mark(monkeypatch, place, lambda: seen.append(latest(fleet)))
    run.export(place)
    assert seen == [None] and latest(fleet) == str(place)
    shutil.rmtree(place)
    with graphquilt.open(fleet.home, "mon") as other:
        other.export(place)
    assert latest(fleet) is None
    assert listed(fleet, "run_id", "state") == [("tue", "replaced"), ("mon", "complete")]


def test_records_outlast_their_runs_up_to_a_limit(fleet, tmp_path, monkeypatch):
    monkeypatch.setattr(outputs, "REMEMBERED", 2)
    for day in "abcde":
        (tmp_path / day).mkdir()
        fleet.request(day, tmp_path / day)
        fleet.end_due()
        if day == "c":
            fleet.ledger.roll_back()
    for _ in range(2):
        retention.clean_up(fleet.ledger, fleet.blobs, fleet.elect(), keep_runs=1)
    assert [each.id for each in fleet.ledger.runs()] == ["e"]
    assert listed(fleet, "run_id", "live") == [("b", True), ("c", False), ("d", True), ("e", True)]


def test_a_place_is_refused_while_an_earlier_output_to_it_is_unfinished(fleet, run, tmp_path, monkeypatch):
    (orders := tmp_path / "orders.csv").write_text("src,dst\n1,2\n")

    def use_again():
        shutil.rmtree(place)
        with graphquilt.open(fleet.home, "mon") as other, pytest.raises(UsageError, match="--abandon"):
            other.groups("product", seeds=[1], out=place)
        night = command("run", orders, "--export", place, "--home", fleet.home)
        assert night.exit_code == 2 and len(fleet.ledger.runs()) == 3

    before_the_mark(monkeypatch, place := tmp_path / "place", use_again)
    with pytest.raises(UsageError, match="does not see the file _EXPORT"):
        run.export(place)
    assert not contents(place)


def test_a_writer_that_was_killed_on_this_machine_keeps_nobody_from_its_emptied_place(fleet, run, tmp_path):
    line = [sys.executable, "-m", "graphquilt", "export", place := tmp_path / "place", "--home", fleet.home]
    assert subprocess.run(line, env=os.environ | {"GRAPHQUILT_CRASH_AT": "before-marking-export"}).returncode
    assert listed(fleet, "state") == [("unfinished",)]
    shutil.rmtree(place)
    with graphquilt.open(fleet.home, "mon") as other:
        other.export(place)
    assert exported_run(place) == "mon"


def test_a_rollback_succeeds_once_the_user_has_given_up_a_writer_whose_place_is_gone(
    fleet, run, tmp_path, monkeypatch
):
    def die():
        raise SystemExit

    before_the_mark(monkeypatch, place := tmp_path / "place", die)
    with pytest.raises(SystemExit):
        run.export(place)
    shutil.rmtree(place)
    assert "--abandon" in str(command("rollback", "--home", fleet.home).exception)
    assert command("outputs", "--abandon", tmp_path / "another", "--home", fleet.home).exit_code == 2
    assert command("outputs", "--abandon", place, "--home", fleet.home).exit_code == 0
    assert command("rollback", "mon", "--home", fleet.home).exit_code == 0


@pytest.mark.parametrize("is_complete", [False, True])
def test_the_records_of_version_0_5_are_understood(fleet, tmp_path, is_complete):
    """It kept a complete export's record, and a delivery from just before the mark."""
    fleet.publish("mon")
    export = fleet.request("tue", place := tmp_path / "place")
    fleet.end_due()
    fleet.ledger.catalog.delete_prefix("outputs/")
    fleet.ledger.catalog.commit(expect={}, put={f"deliveries/{export.space}/0": f"tue {place}".encode()})
    if not is_complete:
        fleet.exports.put(export)
        draft = (place / "_SUCCESS").rename(place / ".graphquilt-partial-mark-0")
    assert latest(fleet) == (str(place) if is_complete else None)
    with out_of_reach(place):
        said = command("rollback", "--home", fleet.home)
    assert said.exit_code == (0 if is_complete else 1) and str(place) in said.output
    if not is_complete:
        assert command("rollback", "mon", "--home", fleet.home).exit_code == 0 and not draft.exists()
        fleet.ledger.roll_back("tue")
        fleet.end_due()
        assert latest(fleet) == str(place)


def dump(**values):
    encoded = [[b64encode(text).decode() for text in (key.encode(), value)] for key, value in values.items()]
    return Backup(keys=tuple(Key(1, name, value, 0) for name, value in encoded))


def states(backup, prefix):
    return [json.loads(b64decode(value))["state"] for value in backup.values(prefix).values()]


def test_a_clusters_restore_keeps_the_writers_of_both_catalogs(fleet, tmp_path):
    export = fleet.request("mon", tmp_path / "place")
    later = outputs.Output.of(export, place="/later", claimed=1).model_dump_json().encode()
    restored = dump(**export.entry()).with_holds_of(dump(**{"outputs/later": later}))
    kept = restored.with_exports_left_to_clients().values("outputs/").values()
    found = [json.loads(b64decode(value)) for value in kept]
    assert {each["place"]: each["state"] for each in found} == dict.fromkeys(
        ["/later", f"{tmp_path}/place"], "marking"
    )


def test_a_clusters_restore_that_may_lose_commits_takes_each_unfinished_writer_to_be_marking(fleet, tmp_path):
    export = fleet.request("mon", tmp_path / "place")
    writing = outputs.Output.of(export, place="/other", claimed=1).model_dump_json().encode()
    restored = dump(**export.entry(), **{"outputs/other": writing}).with_writers_in_doubt()
    assert states(restored, "outputs/") == ["marking"] * 2 and states(restored, "exports/") == ["waiting"]


def test_the_export_of_a_run_that_was_never_promoted_does_not_come_to_life_when_that_is_deleted(
    fleet, tmp_path
):
    fleet.publish("mon")
    fleet.publish("held", state="held")
    with graphquilt.open(fleet.home, "held") as held:
        held.export(tmp_path / "a-look")
    for day in "abc":
        fleet.publish(day)
    retention.clean_up(fleet.ledger, fleet.blobs, fleet.elect(), keep_runs=1)
    assert fleet.ledger.stored("held") is None
    assert listed(fleet, "state", "live", "rolled_back") == [("complete", False, False)]


def test_an_output_stays_replaced_while_the_next_one_in_its_place_is_repeated(
    fleet, run, tmp_path, monkeypatch
):
    with graphquilt.open(fleet.home, "mon") as earlier:
        earlier.export(place := tmp_path / "place")
    shutil.rmtree(place)
    for step in "draft_mark", "take":
        monkeypatch.setattr(places, step, Mock(side_effect=UsageError("it fails")))
        with pytest.raises(UsageError, match="it fails"):
            run.export(place)
        assert listed(fleet, "run_id", "state") == [("mon", "replaced"), ("tue", "stopped")]


def test_the_latest_output_is_no_place_that_a_lost_catalog_gave_to_another_run(fleet, place, tmp_path):
    fleet.request("mon", place)
    fleet.end_due()
    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    empty(place)
    fleet.request("tue", place)
    fleet.end_due()
    backups.restore(Home(tmp_path / "backup"), Home(tmp_path / "new"))
    said = command("outputs", "--latest", "vectors", "--home", tmp_path / "new")
    assert (said.exit_code, said.stdout) == (1, "") and "run tue" in str(said.exception)


def test_a_rollback_that_finds_an_export_whole_notes_that_it_replaced_the_last(fleet, place, tmp_path):
    fleet.request("mon", place)
    fleet.end_due()
    empty(place)
    fleet.request("tue", place)
    backups.back_up(Home(fleet.home), Home(tmp_path / "backup"))
    fleet.end_due()
    backups.restore(Home(tmp_path / "backup"), Home(tmp_path / "new"))
    fleet.home = tmp_path / "new"
    assert command("rollback", "--home", fleet.home).exit_code == 0
    assert listed(fleet, "run_id", "state") == [("mon", "replaced"), ("tue", "complete")]
