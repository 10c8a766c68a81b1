"""Each [[output]] is written for every night that becomes current, and `keep` deletes only what it may."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt import GraphquiltError, UsageError, delivering
from graphquilt.home import Home
from graphquilt.published.export import places, removal
from graphquilt.runs.exporting import outputs
from graphquilt.runs.ledger import Ledger
from tests.earlier_homes import command
from tests.following.shop import Shop, hour

TOP = 'kind = "recommend"\ntype = "shopper"\namong = "product"\nk = 3\n'


class Team(Shop):
    def __init__(self, folder: Path, home=None, out=None) -> None:
        super().__init__(folder, home)
        self.out, self.hours = out or folder / "out", 0

    def ask(self, first: str = "", **keys_by_name: str) -> None:
        text = first + "".join(
            f'[[output]]\nname = "{name}"\nto = "{self.out}/{name}/{{run}}"\n{keys}\n'
            for name, keys in keys_by_name.items()
        )
        if "://" in str(self.home):
            Home(self.home).top().create("graphquilt.toml", text.encode())
        else:
            self.home.mkdir(exist_ok=True)
            (self.home / "graphquilt.toml").write_text(text)

    def grow(self) -> None:
        self.write(f"date=2027-01-10/{self.hours}", hour(self.hours))
        self.hours += 1

    def nights(self, *run_ids: str, **options) -> None:
        for run_id in run_ids:
            self.grow()
            self.night(run_id, **options)

    def killed(self, run_id: str, point: str) -> None:
        words = "run", self.lake, "--home", self.home, "--run-id", run_id, "--workers=1", "--partitions=1"
        environment = os.environ | {"GRAPHQUILT_CRASH_AT": point}
        assert subprocess.run([sys.executable, "-m", "graphquilt", *words], env=environment).returncode == -9

    def latest(self, name: str) -> str | None:
        try:
            place = command(self.home, "outputs", "--latest", name).strip()
        except GraphquiltError:
            return None
        assert removal.is_complete(place)
        return place.removeprefix(f"{self.out}/{name}/")

    def kept(self, name: str) -> list[str]:
        return sorted({file.split("/")[0] for file in places.open_place(f"{self.out}/{name}").sizes()})

    def states(self) -> dict[tuple[str, str], str]:
        rows = json.loads(command(self.home, "outputs", "--json"))["outputs"]
        return {(row["name"], row["run_id"]): row["state"] for row in rows}


@pytest.fixture
def team(tmp_path) -> Team:
    return Team(tmp_path)


@pytest.mark.parametrize("where", ["folder", "bucket", "cluster"])
def test_every_kind_is_written_for_each_night_and_follows_a_rollback(tmp_path, request, where):
    bucket = request.getfixturevalue("s3_url") if where == "bucket" else None
    home = request.getfixturevalue("cluster").home.path if where == "cluster" else bucket and f"{bucket}/home"
    team = Team(tmp_path, home, bucket and f"{bucket}/out")
    asked = {
        "features": 'kind = "vectors"\ntype = "product"\nprecision = "int8"',
        "arrays": 'kind = "vectors"\nformat = "npy"',
        "words": 'kind = "vectors"\nformat = "word2vec"',
        "top": f'{TOP}exclude_edges = "{team.lake}"\nwhere = "dst % 2 = 0"',
        "alike": 'kind = "similar"\ntype = "product"',
        "rings": 'kind = "groups"\ntype = "product"',
    }
    team.ask(**{name: f"{keys}\nkeep = 2" for name, keys in asked.items()})
    team.nights("a", "b", "c")
    assert {(team.latest(name), *team.kept(name)) for name in asked} == {("c", "b", "c")}
    command(team.home, "rollback")
    assert {team.latest(name) for name in asked} == {"b"}
    assert team.states() == {
        (name, run_id): "deleted" if run_id == "a" else "complete" for name in asked for run_id in "abc"
    }
    if not bucket:
        assert not list(team.out.glob("*/a"))
        offered = {(row["source"], row["id"]) for row in pq.read_table(team.out / "top/c").to_pylist()}
        had = {pair for rows in team.files.values() for pair in zip(rows.src, rows.dst, strict=True)}
        assert {product % 2 for _, product in offered & had} == {1}


def test_only_a_night_that_becomes_current_gets_them_and_without_keep_they_stay(team):
    team.ask("keep_runs = 1\n", all='kind = "vectors"')
    team.nights("a")
    team.nights("step", incremental=True)
    team.night("past", backfill=True, date="2027-01-08")
    team.nights("held", promote=False)
    assert (team.latest("all"), team.kept("all")) == ("a", ["a"])
    command(team.home, "promote", "held")
    assert team.latest("all") == "held"
    team.nights("b", "c")
    assert team.kept("all") == ["a", "b", "c", "held"]


def test_one_that_fails_stops_no_other_and_deletes_nothing_until_it_is_repeated(team):
    (stock := team.folder / "stock.txt").write_text("1\n2\n3\n")
    team.ask(top=f'{TOP}only = "{stock}"\nkeep = 1', all='kind = "vectors"')
    team.nights("a")
    stock.rename(team.folder / "away")
    with pytest.raises(GraphquiltError, match="run b is published, but its output top is unfinished"):
        team.nights("b")
    assert (team.latest("all"), team.latest("top"), team.kept("top")) == ("b", None, ["a"])
    assert team.states()["top", "b"] == "waiting"
    (team.folder / "away").rename(stock)
    written = (team.out / "all/b/_SUCCESS").stat()
    team.night("b")
    assert (team.latest("top"), team.kept("top")) == ("b", ["b"])
    assert (team.out / "all/b/_SUCCESS").stat().st_mtime_ns == written.st_mtime_ns


def test_a_killed_table_is_begun_again_if_its_input_has_changed(team):
    (stock := team.folder / "stock.txt").write_text("1\n2\n3\n")
    team.ask(lists=f'{TOP}only = "{stock}"')
    team.killed("a", "before-marking-export")
    assert team.latest("lists") is None
    stock.write_text("4\n5\n6\n")
    team.night("a")
    assert team.latest("lists") == "a"
    assert set(pq.read_table(team.out / "lists/a")["id"].to_pylist()) == {4, 5, 6}


@pytest.mark.parametrize("point", ["before-deleting-output", "while-deleting-output"])
@pytest.mark.parametrize("then", ["a night", "a rollback"])
def test_what_is_half_deleted_is_never_live(team, point, then):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    team.grow()
    team.killed("b", point)
    if then == "a night":
        team.nights("c")
        assert team.kept("all") == ["c"]
        return
    assert "`graphquilt promote a` writes it" in command(team.home, "rollback")
    assert team.latest("all") is None
    command(team.home, "promote", "a")
    assert team.latest("all") == "a"
    with graphquilt.open(team.home) as run:
        assert len(pq.read_table(team.out / "all/a", columns=["type"])) == sum(map(len, run.scan()))


def test_a_rollback_during_the_deletion_keeps_what_it_makes_live(team, monkeypatch):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")

    def roll_back(*_) -> bool:
        with closing(Home(team.home).catalog()) as catalog:
            Ledger(catalog).roll_back("a")
        return True

    monkeypatch.setattr(removal, "is_in_sight", roll_back)
    team.nights("b")
    assert team.latest("all") == "a"


def test_an_old_one_goes_though_retention_changes_its_record_at_that_moment(team, monkeypatch):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    recorded = outputs.Outputs.recorded

    def overtaken(self, place=None):
        found = recorded(self, place)
        if place == str(team.out / "all/a") and not found[0].output.run_has_expired:
            self.change(found[0], run_has_expired=True)
        return found

    monkeypatch.setattr(outputs.Outputs, "recorded", overtaken)
    team.nights("b")
    assert team.kept("all") == ["b"]


@pytest.mark.parametrize("where", ["folder", "cluster"])
@pytest.mark.parametrize("moment", ["_begin", "prepare"], ids=["before it is opened", "once it is open"])
def test_no_output_of_a_night_is_begun_after_its_rollback(tmp_path, request, monkeypatch, where, moment):
    team = Team(tmp_path, request.getfixturevalue("cluster").home.path if where == "cluster" else None)
    team.nights("a")
    team.ask(all='kind = "vectors"', top=TOP, rings='kind = "groups"\ntype = "product"')
    module = delivering if moment == "_begin" else places
    real = getattr(module, moment)

    def late(*arguments):
        monkeypatch.setattr(module, moment, real)
        command(team.home, "rollback", "a")
        return real(*arguments)

    monkeypatch.setattr(module, moment, late)
    with pytest.raises(GraphquiltError, match="rolled back") as raised:
        team.nights("bad")
    assert raised.value.exit_code == 3 and not list(team.out.rglob("_SUCCESS"))
    command(team.home, "rollback", "bad")
    command(team.home, "promote", "bad")
    assert {team.latest(name) for name in ("all", "top", "rings")} == {"bad"}


def test_it_deletes_only_its_own_files_however_long_ago_their_runs_went(team, monkeypatch):
    monkeypatch.setattr(outputs, "REMEMBERED", 1)
    team.ask("keep_runs = 1\n", vectors='kind = "vectors"\nkeep = 4')
    team.nights("a", "b", "c", "d")
    with graphquilt.open(team.home) as run:
        run.export(team.out / "vectors/by-hand")
        shutil.rmtree(team.out / "vectors/b")
        run.export(team.out / "vectors/b")
    (team.out / "vectors/a/notes.parquet").write_text("mine")
    team.nights("e", "f", "g")
    assert team.kept("vectors") == ["a", "b", "by-hand", "d", "e", "f", "g"]
    assert [path.name for path in (team.out / "vectors/a").iterdir()] == ["notes.parquet"]
    assert removal.is_complete(str(team.out / "vectors/b"))


def test_a_restored_home_goes_on_deleting_and_a_copy_deletes_nothing_of_the_originals(team):
    team.ask(all='kind = "vectors"\nkeep = 2')
    team.nights("a")
    command(team.home, "backup", team.folder / "backup")
    team.nights("b")
    original, team.home = team.home, team.folder / "rehearsal"
    command(team.home, "restore", team.folder / "backup")
    team.nights("x", "y", "z")
    assert team.kept("all") == ["a", "b", "y", "z"]
    team.home = original
    command(team.home, "restore", team.folder / "backup")
    assert team.latest("all") == "a"
    team.nights("c", "d", "e")
    assert team.kept("all") == ["d", "e", "y", "z"]


@pytest.mark.parametrize("format", ["parquet", "npy"])
def test_files_that_another_output_would_name_so_are_not_its_own(team, format):
    team.ask(all=f'kind = "vectors"\nformat = "{format}"\nkeep = 1')
    team.nights("a")
    theirs = {"groups.parquet", "_REPORT", "shopper/clusters.npy", "sample/ids.npy"}
    for name in theirs:
        (path := team.out / "all/a" / name).parent.mkdir(exist_ok=True)
        path.write_text("mine")
    team.nights("b")
    assert set(places.open_place(f"{team.out}/all/a").sizes()) == theirs


@pytest.mark.parametrize("again", ["the same", "with more rows", "before keep is given"])
def test_a_night_that_is_made_again_after_a_restore_has_its_output(team, again):
    keeping = 'kind = "vectors"\nkeep = 1'
    team.ask(all='kind = "vectors"' if again == "before keep is given" else keeping)
    team.nights("a")
    command(team.home, "backup", team.folder / "backup")
    team.nights("b")
    command(team.home, "restore", team.folder / "backup")
    if again == "with more rows":
        team.grow()
    team.night("b")
    assert team.latest("all") == "b"
    team.ask(all=keeping)
    command(team.home, "promote", "b")
    assert (team.latest("all"), team.kept("all")) == ("b", ["b"])
    with graphquilt.open(team.home) as run:
        assert json.loads((team.out / "all/b/_EXPORT").read_text())["digest"] == run.digest
    team.nights("c")
    assert team.kept("all") == ["c"]


def test_a_copy_that_makes_the_same_night_does_not_delete_the_originals_output(team):
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    command(team.home, "backup", team.folder / "backup")
    team.nights("b")
    original, team.home = team.home, team.folder / "rehearsal"
    command(team.home, "restore", team.folder / "backup")
    team.night("b")
    team.nights("x")
    team.home = original
    assert team.latest("all") == "b"


@pytest.mark.parametrize(
    ("keys", "complaint"),
    [
        ('kind = "vectors"\nto = "/out"', r"put \{run\} in"),
        ('kind = "vectors"\nto = "out/{run}"', "an absolute path or a URL"),
        ('kind = "vectors"\nto = "/out/{run}"\nkeep = 0', "keep"),
        ('kind = "vectors"\nto = "/out/{run}"\nk = 5', "k: there is no such setting"),
        ('kind = "table"\nto = "/out/{run}"', "'vectors', 'recommend', 'similar', 'groups'"),
        ('kind = "recommend"\nto = "/out/{run}"\ntype = "shopper"', "among"),
    ],
)
def test_a_mistake_is_refused_before_any_work(team, keys, complaint):
    team.ask(f'[[output]]\nname = "one"\n{keys}')
    with pytest.raises(UsageError, match=complaint):
        team.night()
