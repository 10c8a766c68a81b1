"""A reader that can take no hold keeps its run: in a folder while it is open, and in a bucket for a time."""

import json
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

import graphquilt
from graphquilt.errors import AccessDeniedError, BlobLostError
from graphquilt.home import Home
from graphquilt.pin import Pin, connected
from graphquilt.runs import ledger
from graphquilt.runs.retention import clean_up
from graphquilt.storage.catalog.holds import Holds
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes
from tests.runs.commands import Commands
from tests.runs.test_lapsed_holds import clocks_step, hours_pass

AS_NOBODY = """
import graphquilt, os, sys
graphquilt.open(sys.argv[1]).close()  # Our own files may be closed to another user.
if os.geteuid() == 0:
    os.setgid(65534)
    os.setuid(65534)
else:
    os.system(f"chmod -R a-w {sys.argv[1]}")
print(graphquilt.open(sys.argv[1]).vectors("shopper", [3]).shape)
"""


def test_it_opens_a_run_in_a_folder():
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        publish(Path(home), random_nodes(shopper=range(10)))
        subprocess.run(["chmod", "-R", "a+rX", home], check=True)
        assert subprocess.check_output([sys.executable, "-c", AS_NOBODY, home], text=True) == "(1, 128)\n"


def test_its_run_stays_in_a_folder_until_it_is_closed(nights, monkeypatch):
    nights.publish("a")
    with monkeypatch.context() as patch:
        patch.setattr(Holds, "take", Mock(side_effect=AccessDeniedError("no")))
        pin = Pin(nights.folder / "home", None)
    with closing(pin):
        nights.publish("b", "c")
        assert nights.clean_up(keep=1) == ["a", "c"]
    assert nights.clean_up(keep=1) == ["c"]


def test_a_reader_that_is_paused_until_its_hold_has_ended_keeps_its_run_in_a_folder(nights, monkeypatch):
    monkeypatch.setattr(Pin, "_keep_holding", lambda _: None)
    nights.publish("a")
    with closing(Pin(nights.folder / "home", None)):
        nights.ledger.catalog.delete_prefix("holds/")
        nights.ledger.catalog.delete_prefix("lasting/")
        nights.publish("b", "c")
        assert nights.clean_up(keep=1) == ["a", "c"]
    assert nights.clean_up(keep=1) == ["c"]


@pytest.mark.parametrize("file_of_marks", ["never copied", "restored"])
def test_its_run_stays_in_a_folder_whose_catalog_was_copied(nights, monkeypatch, file_of_marks):
    nights.publish("a")
    marks = nights.folder / "home/catalog/readers"
    if file_of_marks == "never copied":
        marks.unlink()
    with monkeypatch.context() as patch:
        patch.setattr(Holds, "take", Mock(side_effect=AccessDeniedError("no")))
        pin = Pin(nights.folder / "home", None)
    if file_of_marks == "restored":
        marks.unlink()
        marks.touch()
    with closing(pin):
        nights.publish("b", "c")
        assert nights.clean_up(keep=1) == ["a", "c"]
    assert marks.exists()
    assert nights.clean_up(keep=1) == ["c"]


def test_in_a_bucket_a_burst_of_runs_does_not_push_out_the_one_that_was_just_current(tmp_path, s3_url):
    cli = Commands(tmp_path, Home(s3_url))
    for run_id in "abcd":
        cli.run(run_id, "--fresh")
    assert [run["run_id"] for run in json.loads(cli.call("runs", "--json"))["runs"]] == list("abcd")


@pytest.mark.parametrize("hours_later", [25, -25])
def test_a_replaced_run_goes_when_its_time_is_up_whatever_the_clocks_say(nights, monkeypatch, hours_later):
    def kept():
        clean_up(nights.ledger, nights.blobs, nights.fence, keep_runs=1, keep_hours=24)
        return [run.id for run in nights.ledger.runs()]

    nights.publish("a", "b")
    assert kept() == ["a", "b"]
    clocks_step(monkeypatch, hours_later)
    hours_pass(monkeypatch, 23.5)
    assert kept() == ["a", "b"]
    hours_pass(monkeypatch, 1)
    assert kept() == ["b"]
    assert not nights.ledger.catalog.scan("replaced/")


def test_in_a_bucket_it_gets_an_error_once_retention_has_taken_its_run(s3_url, monkeypatch):
    """docs/limits.md shows why the run cannot be kept."""
    publish(s3_url, random_nodes(shopper=range(10)), run_id="a")
    Home(s3_url).catalog_identity()
    monkeypatch.setattr(Holds, "take", Mock(side_effect=AccessDeniedError("no")))
    with graphquilt.open(s3_url) as run, connected(Home(s3_url)) as (runs, blobs):
        publish(s3_url, random_nodes(shopper=range(11)), run_id="b")
        fence = runs.catalog.commit(expect={}, put={ledger.LEADER: b"us"})
        clean_up(runs, blobs, fence, keep_runs=1, keep_hours=24)
        hours_pass(monkeypatch, 25)
        clean_up(runs, blobs, fence, keep_runs=1, keep_hours=24)
        with pytest.raises(BlobLostError, match="retention"):
            run.vectors("shopper", [3])


def test_a_reader_that_can_lock_nothing_is_taken_for_dead_after_a_day(nights, monkeypatch):
    """A bucket and a cluster have no marks."""
    monkeypatch.setattr(Holds, "lock", lambda *_: None)
    monkeypatch.setattr(Pin, "_keep_holding", lambda _: None)
    nights.publish("a")
    with closing(Pin(nights.folder / "home", None)):
        nights.ledger.catalog.delete_prefix("holds/")
        nights.ledger.catalog.delete_prefix("lasting/")
        nights.publish("b", "c")
        assert nights.clean_up(keep=1) == ["c"]


def test_a_hold_that_the_catalog_still_honours_is_kept_until_there_is_another(nights, monkeypatch):
    """After an outage of the catalog, a lease that seems to have run out has all its time again."""
    monkeypatch.setattr(Holds, "lock", lambda *_: None)
    monkeypatch.setattr("graphquilt.pin._CHECK_SECONDS", 0.01)
    nights.publish("a")
    hold, kept = Holds.take, []

    def after_retention(*args):
        kept.append(nights.clean_up(keep=1))
        return hold(*args)

    with closing(Pin(nights.folder / "home", None)) as pinned:
        nights.publish("b")
        monkeypatch.setattr(Holds, "take", after_retention)
        pinned._hold._deadline = 0
        eventually(lambda: kept)
    assert kept[0] == ["a", "b"]
