"""Only its owner deletes an [[output]], in the catalog's order, and a rollback or a restore settles it."""

# ruff: noqa: F811

import json
import os
import shutil
from contextlib import closing, contextmanager
from datetime import datetime, timedelta
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt import GraphquiltError, children
from graphquilt.home import Home
from graphquilt.home.description import ExternalEtcd
from graphquilt.published.export import stamps
from graphquilt.runs import records
from graphquilt.runs.exporting import owners
from tests.earlier_homes import command
from tests.export.test_every_night import TOP, Team, team  # noqa: F401
from tests.export.test_outputs import dump
from tests.following.shop import eventually

KEEP_TWO = 'kind = "vectors"\nkeep = 2'


def live(team: Team) -> list[str]:
    return [
        row["run_id"] for row in json.loads(command(team.home, "outputs", "--json"))["outputs"] if row["live"]
    ]


def night_that_says(team: Team, run_id: str) -> str:
    team.grow()
    return command(team.home, "run", team.lake, "--run-id", run_id, "--workers=1", "--partitions=1")


@pytest.mark.parametrize("made_by", ["restore", "cp -a"])
def test_a_copy_at_the_same_path_deletes_nothing_of_the_originals_and_says_so(team, made_by):
    team.ask(all=KEEP_TWO)
    team.nights("a", "b")
    command(team.home, "backup", team.folder / "backup")
    original = team.home.rename(team.folder / "on-the-first-machine")
    if made_by == "restore":
        command(team.home, "restore", team.folder / "backup")
    else:
        shutil.copytree(original, team.home)
    team.nights("x", "y")
    assert f"`keep` leaves the output all in {team.out}/all/b" in night_that_says(team, "z")
    assert team.kept("all") == ["a", "b", "y", "z"]
    shutil.rmtree(team.home)
    original.rename(team.home)
    team.nights("c")
    assert team.kept("all") == ["b", "c", "y", "z"]


def test_a_clusters_owner_is_handed_on_only_by_a_catalog_that_ran_on_those_disks(tmp_path):
    def owner_of(backup) -> str:
        with closing(Home(tmp_path / str(len(drawn))).catalog()) as catalog:
            catalog.commit(expect={}, put={"restored-elsewhere": backup.get("restored-elsewhere")})
            drawn.append(owners.own(Mock(cluster=Mock(etcd=None)), catalog))
        return drawn[-1]

    drawn = []
    first = dump()
    moved = dump(**{"restored-elsewhere": owner_of(first.with_exports_left_to_clients()).encode()})
    assert owner_of(first.with_owner_of(first)) == ""
    assert owner_of(first.with_exports_left_to_clients().with_owner_of(moved)) == drawn[0]
    copies = [owner_of(each.with_owner_of(None)) for each in (first, first, moved, moved)]
    assert len({"", drawn[0], *copies}) == 6
    assert not first.with_owner_of(None).was_restored_elsewhere
    assert moved.with_owner_of(None).was_restored_elsewhere


@contextmanager
def on_another_machine(team: Team, monkeypatch):
    """It has a disk of its own where the outputs go."""
    ours, theirs = team.out.rename(team.folder / "our-disk"), team.folder / "their-disk"
    theirs.mkdir(exist_ok=True)
    theirs.rename(team.out)
    with monkeypatch.context() as there:
        there.setattr(stamps, "_identity", lambda folder: f"its own {folder}")
        yield
    team.out.rename(theirs)
    ours.rename(team.out)


def test_a_deletion_is_left_to_a_machine_that_sees_the_files(team, monkeypatch):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    with on_another_machine(team, monkeypatch):
        assert "this machine does not see where it was written" in night_that_says(team, "b")
    assert team.states()["all", "a"] == "complete"
    team.nights("c")
    assert team.kept("all") == ["c"]
    assert team.states() == {("all", "a"): "deleted", ("all", "b"): "complete", ("all", "c"): "complete"}


def test_a_night_with_a_wrong_clock_takes_no_later_ones_place(team, monkeypatch):
    def cost(stopwatch, real=records.Stopwatch.cost):
        return real(stopwatch).model_copy(update={"started": (datetime.now() + timedelta(365)).timestamp()})

    team.ask(all=KEEP_TWO)
    with monkeypatch.context() as wrong:
        wrong.setattr(records.Stopwatch, "cost", cost)
        team.nights("a")
    team.nights("b", "c")
    assert team.kept("all") == ["b", "c"]


def test_an_old_nights_late_output_takes_no_later_ones_place(team):
    team.nights("a")
    shutil.copytree(team.lake, team.folder / "as-it-was")
    team.ask(all=KEEP_TWO)
    team.nights("b", "c")
    shutil.rmtree(team.lake)
    (team.folder / "as-it-was").rename(team.lake)
    team.night("a")
    assert team.kept("all") == ["b", "c"]


@pytest.mark.parametrize("verb", ["rollback", "pin"])
def test_a_rollback_names_and_ends_the_output_of_a_night_that_retention_has_deleted(team, verb):
    team.ask("keep_runs = 1\n", all='kind = "vectors"')
    team.nights("first", "a")
    with graphquilt.open(team.home):
        team.nights("b", "c")
        said = command(team.home, verb, "a")
    assert f"{team.out}/all/b" in said and f"{team.out}/all/c" in said and "first" not in said
    assert live(team) == ["first", "a"]


def test_a_restore_ends_the_output_of_a_lost_night_that_retention_had_deleted(team):
    team.ask("keep_runs = 1\n", all='kind = "vectors"\nkeep = 7')
    team.nights("first", "a")
    command(team.home, "backup", team.folder / "backup")
    team.nights("b", "c")
    command(team.home, "restore", team.folder / "backup")
    assert live(team) == ["first", "a"]
    team.nights("b")
    with graphquilt.open(team.home) as run:
        assert json.loads((team.out / "all/b/_EXPORT").read_text())["digest"] == run.digest
    assert live(team) == ["first", "a", "b"]


def test_the_export_of_a_step_that_a_restore_has_lost_does_not_come_back_with_the_next(team):
    team.nights("a")
    command(team.home, "backup", team.folder / "backup")
    team.nights("lost", incremental=True)
    command(team.home, "export", team.out)
    command(team.home, "restore", team.folder / "backup")
    team.nights("other", incremental=True)
    assert live(team) == []
    with pytest.raises(GraphquiltError, match="no complete output"):
        command(team.home, "outputs", "--latest", "vectors")


def test_a_newer_backup_brings_its_newer_records_of_outputs(team):
    team.ask(all='kind = "vectors"\nkeep = 1')
    for run_id in "ab":
        team.nights(run_id)
        command(team.home, "backup", team.folder / f"backup-{run_id}")
        command(team.folder / "standby", "restore", team.folder / f"backup-{run_id}")
    team.home = team.folder / "standby"
    assert team.states() == {("all", "a"): "deleted", ("all", "b"): "complete"}


def test_another_machine_begins_a_killed_table_again_once_its_turn_has_lapsed(team, monkeypatch):
    (stock := team.folder / "stock.txt").write_text("1\n2\n3\n")
    team.ask(lists=f'{TOP}only = "{stock}"')
    team.killed("a", "before-marking-export")
    stock.write_text("4\n5\n6\n")
    with closing(Home(team.home).catalog()) as catalog:
        catalog.commit(expect={}, delete=["leader"])
    monkeypatch.setattr(children, "has_ended", lambda _: False)
    team.night("a")
    assert team.latest("lists") == "a"


def flip_a_bit(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("words", ["rollback", "rollback a", "pin a", "promote held"])
@pytest.mark.parametrize("damage", [os.unlink, flip_a_bit])
def test_readers_are_not_given_a_run_that_has_lost_a_blob(team, words, damage):
    team.nights("a", "b")
    team.nights("held", promote=False)
    with graphquilt.open(team.home, "held" if "held" in words else "a") as run:
        lost = run.manifest.refs[0]
    damage(team.home / "blobs" / lost.space / lost.digest)
    with pytest.raises(GraphquiltError, match="cannot be read, so nothing was changed"):
        command(team.home, *words.split())
    with graphquilt.open(team.home) as run:
        assert run.id == "b"


def test_a_clusters_restore_drops_the_runs_that_retention_has_deleted_since(tmp_path, cluster):
    def runs() -> list[str]:
        return [run["run_id"] for run in json.loads(command(team.home, "runs", "--json"))["runs"]]

    def is_deleted() -> bool:
        with closing(Home(team.home).catalog()) as catalog:
            return not catalog.get("runs/a")

    team = Team(tmp_path, cluster.home.path)
    team.nights("a", "b", "c")
    command(team.home, "cluster", "backup", tmp_path / "catalog")
    team.nights("d")
    eventually(is_deleted, 120)
    assert "Run a is dropped" in command(
        team.home, "cluster", "restore", tmp_path / "catalog", "--accept-loss"
    )
    assert runs() == ["b", "c"]


def test_a_copy_of_someone_elses_etcd_has_another_owner():
    def owner(*endpoints: str) -> str:
        etcd = ExternalEtcd(endpoints=endpoints, prefix="vectors/")
        return owners.own(Mock(cluster=Mock(etcd=etcd)), Mock(get=lambda _: None))

    assert owner("https://a", "https://b") == owner("https://b", "https://a") != owner("https://rehearsal")


def test_an_output_that_has_lost_its_claim_is_not_called_deleted(team):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    (team.out / "all/a/_EXPORT").unlink()
    assert "no _EXPORT that says whose" in night_that_says(team, "b")
    assert team.states()["all", "a"] == "complete"
