"""Copies of a home that nothing in them tells from the original."""

# ruff: noqa: F811

import shutil
import time

import pytest

from graphquilt.errors import UsageError
from graphquilt.runs.exporting import owners
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import log_end
from tests.export.test_every_night import team  # noqa: F401
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.runs.test_backups import command, contents, delete_all


@open_bug("lf6")
def test_a_clone_of_the_volume_deletes_none_of_the_originals_outputs(team, monkeypatch):
    monkeypatch.setattr(owners, "birth_of", lambda _: "a clone has the original's inodes")
    team.ask(all='kind = "vectors"\nkeep = 1')
    team.nights("a")
    shutil.copytree(team.home.rename(team.folder / "on-the-first-machine"), team.home)
    team.nights("x")
    with where_it_shows():
        assert team.kept("all") == ["a", "x"]


@open_bug("kn19")
@pytest.mark.parametrize("copy", ["with no record of its URL", "after a killed command"])
def test_every_bucket_that_was_copied_back_is_refused(s3_url, tmp_path, monkeypatch, copy):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    if copy == "after a killed command":
        command(s3_url, "upload", graph, "store://earlier")
    with monkeypatch.context() as patch:
        patch.setattr(log_end, "record_time", lambda *_, **__: None)
        command(s3_url, "upload", graph, "store://first")
    saved, delayed = contents(s3_url), []
    with monkeypatch.context() as patch:
        patch.setattr(Bucket, "delete", lambda _, names: delayed.extend(names))
        command(s3_url, "graphs", "--remove", "store://first")
    assert any(name.startswith("blobs/") for name in delayed)
    time.sleep(1.1)  # A store's times are in whole seconds.
    delete_all(s3_url, but=tuple(saved))
    left = contents(s3_url)
    for name in (name for name in saved if left.get(name) != saved[name]):
        Bucket(s3_url).put(name, saved[name])
    with where_it_shows(pytest.fail.Exception), pytest.raises(UsageError, match="copied back"):
        command(s3_url, "graphs")
