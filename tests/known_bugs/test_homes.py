"""Open bugs of homes that are put back or upgraded, and of erasure."""

import shutil
from contextlib import closing

import pytest

from graphquilt.errors import GraphquiltError
from graphquilt.home import Home
from graphquilt.runs import completion
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import barrier, generations
from graphquilt.storage.catalog.decisions import Decision
from tests import earlier_homes
from tests.known_bugs.expected import open_bug, where_it_shows
from tests.published_runs import publish, random_nodes
from tests.runs.test_backups import contents
from tests.runs.test_unknown_runs import is_there, write


@open_bug("kn19")
def test_a_late_deletion_spares_a_bucket_that_was_copied_back_and_not_yet_verified(s3_url, monkeypatch):
    home, delayed = Home(s3_url), []
    home.catalog_identity()
    with closing(home.blobs()) as blobs:
        vectors = blobs.put_sections("run-0-publish", [b"vectors"])
        with monkeypatch.context() as patch:
            patch.setattr(Bucket, "delete", lambda *request: delayed.append(request))
            blobs.sweep(vectors.space, decided_by=Decision(home.catalog()))
        assert delayed and blobs.put_sections(vectors.space, [b"vectors"]) == vectors
        for request in delayed:
            Bucket.delete(*request)
        with where_it_shows():
            assert blobs.audit([vectors], deep=True) != [0]


@open_bug("uc8")
def test_the_restore_of_0_4_does_not_switch_an_upgraded_home(tmp_path):
    """That release looks at no log of its target, and only creates this file."""
    publish(tmp_path, random_nodes(product=list(range(100))))
    assert barrier.stands({file.name for file in (tmp_path / "catalog").iterdir()})
    Home(tmp_path).top().create(generations.fence_of(generations.FIRST), generations.new_name().encode())
    with where_it_shows():
        assert Home(tmp_path).generation == generations.FIRST


@open_bug("uc7")
def test_a_copy_of_a_bucket_that_lacks_only_its_last_commits_is_not_restored(s3_url, tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    earlier_homes.command(home := f"{s3_url}/home", "upload", graph, "store://first")
    copied_first = contents(home)
    earlier_homes.command(home, "upload", graph, "store://second")
    for name, content in contents(home).items():
        if name in copied_first or not name.startswith("catalog/"):
            Bucket(s3_url).put(f"copy/{name}", content)
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(GraphquiltError):
        earlier_homes.command(tmp_path / "restored", "restore", f"{s3_url}/copy")


@open_bug("wb2")
def test_a_cancelled_run_is_freed_while_two_stores_are_silent(nights, monkeypatch):
    work = write(nights, nights.submit("monday"))
    monkeypatch.setattr(type(nights.blobs), "disks", lambda _: {"up": "disk", "down": "", "off": ""})
    assert nights.command("cancel", "monday").exit_code == 0
    nights.clean_up(keep=1)
    with where_it_shows():
        assert not is_there(nights, work)


@open_bug("wb5")
def test_cancel_frees_a_run_whose_driver_died_as_it_published(nights):
    work = write(nights, run := nights.submit("monday"))
    completion.store(nights.blobs, run)
    assert nights.command("cancel", "monday").exit_code == 0
    with where_it_shows():
        assert not is_there(nights, work)


@open_bug("wb6")
def test_a_copy_that_lacks_its_folders_restore_is_not_restored(tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    earlier_homes.command(home := tmp_path / "home", "upload", graph, "store://first")
    earlier_homes.command(home, "backup", tmp_path / "backup")
    earlier_homes.command(home, "restore", tmp_path / "backup")
    earlier_homes.command(home, "upload", graph, "store://second")
    shutil.copytree(
        home, tmp_path / "copy", ignore=shutil.ignore_patterns("pointers", "restored", generations.FENCE)
    )
    with where_it_shows(pytest.fail.Exception, "DID NOT RAISE"), pytest.raises(GraphquiltError):
        earlier_homes.command(tmp_path / "new", "restore", tmp_path / "copy")
