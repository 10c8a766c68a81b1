"""Open bugs of the places to which exports, tables and groups are written."""

import shutil
from contextlib import closing, suppress

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.driver.caller import Caller
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.published.export import places
from graphquilt.runs.ledger import Ledger
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.serving.scenes import publish_night


@pytest.fixture
def home(tmp_path):
    for night in 1, 2:
        publish_night(tmp_path / "home", night)
    return tmp_path / "home"


def command(*words):
    return CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)


def orders(folder):
    (file := folder / "orders.csv").write_text(
        "src,dst\n" + "".join(f"{n % 50},{100 + n % 7}\n" for n in range(200))
    )
    return file


@open_bug("tb1")
def test_a_late_upload_leaves_the_next_runs_export_as_it_was(home, s3_url, monkeypatch):
    place, name, paused = places.Bucket(s3_url), "product/vectors.npy", []
    upload = places.Bucket._upload

    def export(run_id):
        return command(
            "export", s3_url, "--format", "npy", "--type", "product", "--run", run_id, "--home", home
        )

    def upload_late(bucket, file, chunks, *rest):
        if file == name:
            paused.append((bucket, file, iter(list(chunks)), *rest))
            raise GraphquiltError("paused")
        upload(bucket, file, chunks, *rest)

    with monkeypatch.context() as patch, suppress(GraphquiltError):
        patch.setattr(places.Bucket, "_upload", upload_late)
        export("night-1")
    place.tidy("")
    assert export("night-2").exit_code == 0
    vectors = place.read(name)
    with suppress(GraphquiltError):
        upload(*paused[0])
    with where_it_shows():
        assert hash(place.read(name)) == hash(vectors)


@open_bug("us13")
def test_the_table_of_a_run_that_was_rolled_back_is_not_marked(home, tmp_path, monkeypatch):
    def after_a_rollback(caller, job, with_fleet=Caller.with_fleet):
        assert command("rollback", "--home", home).exit_code == 0
        return with_fleet(caller, job)

    monkeypatch.setattr(Caller, "with_fleet", after_a_rollback)
    with graphquilt.open(home) as run, suppress(GraphquiltError):
        run.recommend_all("shopper", among="product", out=tmp_path / "lists", workers=1)
    with where_it_shows():
        assert not (tmp_path / "lists" / "_SUCCESS").exists()


@open_bug("tb9")
def test_no_run_starts_if_another_homes_run_of_its_name_has_its_place(home, tmp_path):
    place, other = tmp_path / "place", tmp_path / "other"
    assert command("export", place, "--home", home).exit_code == 0
    flags = "--run-id", "night-2", "--export", place, "--workers", 1
    with pytest.raises(GraphquiltError, match="replaces nothing"):
        command("run", orders(tmp_path), *flags, "--home", other)
    with closing(Home(other).catalog()) as catalog, where_it_shows():
        assert Ledger(catalog).current() is None


@open_bug("tb10")
def test_promote_does_not_export_beneath_a_missing_mount(tmp_path):
    home, mount = tmp_path / "home", tmp_path / "mount"
    flags = "--run-id", "night", "--no-promote", "--export", mount / "vectors", "--workers", 1
    assert command("run", orders(tmp_path), *flags, "--home", home).exit_code == 0
    shutil.rmtree(mount / "vectors")
    with suppress(GraphquiltError):
        command("promote", "night", "--home", home)
    with where_it_shows():
        assert not (mount / "vectors" / "_SUCCESS").exists()
