"""A bucket is copied back by hand while a sweep's request is still on its way."""

import time

import pytest
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import sweeper
from graphquilt.storage.blobs import BlobRef, late_deletions
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import log_end
from graphquilt.storage.formats import seal_sections
from tests.earlier_releases import Release
from tests.runs.test_backups import command, contents, copy_of, delete_all

VECTORS = seal_sections("run-0-publish", [b"vectors"])
SPACE = VECTORS.ref.space


@pytest.fixture
def scene(s3_url, monkeypatch):
    """Its blobs, a way to sweep them, and a call that lets the request arrive."""
    home, delayed = Home(s3_url), []
    blobs = home.storage.blobs(home.catalog_identity)
    home.catalog_identity()
    blobs.put(VECTORS)
    sweep = sweeper(Ledger(home.catalog()), blobs)
    with monkeypatch.context() as patch:
        patch.setattr(Bucket, "delete", lambda _, names: delayed.extend(names))
        sweep(SPACE, ())
    assert delayed
    blobs.put(VECTORS)
    return blobs, sweep, lambda: Bucket(s3_url).delete(delayed)


@pytest.mark.parametrize("seen_by", ["verify", "a quick audit", "retention"])
def test_a_blob_that_was_seen_to_be_needed_outlasts_the_request_and_can_still_be_deleted(scene, seen_by):
    blobs, sweep, arrive = scene
    if seen_by == "retention":
        sweep(SPACE, [VECTORS.ref])
    else:
        assert blobs.audit([VECTORS.ref], deep=seen_by == "verify") == [1]
    arrive()
    sweep(SPACE, [VECTORS.ref])
    assert blobs.read_sections([(VECTORS.ref, 0)]) == [b"vectors"]
    assert [blobs.audit([VECTORS.ref], deep=deep) for deep in (True, False)] == [[1], [1]]
    assert blobs.contents([SPACE]) == [BlobRef.listed(*VECTORS.ref[:3])]
    sweep(SPACE, ())
    assert not blobs.spaces()


def test_notes_go_once_no_request_can_be_that_late(scene, s3_url, monkeypatch):
    _, sweep, _ = scene
    [note] = Bucket(s3_url).list("deleting")
    monkeypatch.setattr(late_deletions, "LATE_SECONDS", -1)
    sweep(SPACE, ())
    assert note not in Bucket(s3_url).list("deleting")


@pytest.fixture
def copy_back(s3_url, tmp_path, monkeypatch):
    """Removes a graph. The call puts the bucket back, and returns one that lets the request arrive."""
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    command(s3_url, "upload", graph, "store://first")
    saved, delayed = contents(s3_url), []
    with monkeypatch.context() as patch:
        patch.setattr(Bucket, "delete", lambda _, names: delayed.extend(names))
        command(s3_url, "graphs", "--remove", "store://first")
    assert any(name.startswith("blobs/") for name in delayed)
    time.sleep(1.1)  # A store's times are in whole seconds.

    def copy_back(how):
        delete_all(s3_url, but=() if how == "emptied first" else tuple(saved))
        left = contents(s3_url)
        for name, content in saved.items():
            if name not in left or (left[name] != content and how != "synced, but for the note"):
                Bucket(s3_url).put(name, content)
        return lambda: Bucket(s3_url).delete(delayed)

    return copy_back


@pytest.mark.parametrize("how", ["emptied first", "synced", "synced, but for the note"])
def test_a_bucket_that_was_copied_back_is_refused_until_no_late_deletion_can_harm_it(s3_url, copy_back, how):
    arrive, shows_as_a_cut = copy_back(how), how == "synced, but for the note"
    with pytest.raises(UsageError, match="`graphquilt verify"):
        graphquilt.open(s3_url)
    with pytest.raises(UsageError, match="`graphquilt verify"):
        command(s3_url, "graphs")
    command(s3_url, "verify", *["--accept-cut"] * shows_as_a_cut)
    arrive()
    assert "store://first: 1 files" in command(s3_url, "graphs")
    guarded = {name for name in contents(s3_url) if name.startswith("blobs/")}
    command(s3_url, "verify")
    assert {name for name in contents(s3_url) if name.startswith("blobs/")} == guarded


def test_a_bucket_that_a_late_deletion_reached_first_never_passes(s3_url, copy_back):
    copy_back("emptied first")()
    with pytest.raises(UsageError, match="Keep what you copied from"):
        command(s3_url, "graphs")
    with pytest.raises(GraphquiltError, match="not sound"):
        command(s3_url, "verify")
    with pytest.raises(UsageError, match="Keep what you copied from"):
        command(s3_url, "graphs")


@pytest.mark.parametrize("how", ["emptied first", "synced, but for the note"])
def test_blobs_that_are_copied_back_after_verify_has_failed_get_spares_too(s3_url, copy_back, how):
    arrive = copy_back(how)
    blobs = {name: data for name, data in contents(s3_url).items() if name.startswith("blobs/")}
    Bucket(s3_url).delete(list(blobs))
    with pytest.raises(GraphquiltError):
        command(s3_url, "verify", "--accept-cut")
    for name, data in blobs.items():
        Bucket(s3_url).put(name, data)
    command(s3_url, "verify")
    arrive()
    command(s3_url, "verify")


@pytest.mark.parametrize(
    "last",
    [
        "a restore",
        "a night that failed",
        "the copy was verified",
        "one that was killed",
        "the copy was changed",
    ],
)
def test_a_bucket_that_was_copied_back_is_refused_whichever_command_came_last(
    s3_url, tmp_path, last, monkeypatch
):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    command(home := f"{s3_url}/home", "upload", graph, "store://first")
    if last == "a restore":
        command(home, "backup", tmp_path / "backup")
        command(home, "restore", tmp_path / "backup")
    if last == "a night that failed":
        graph.write_text("src,dst,weight\n1,2,heavy\n")
        night = ["run", str(graph), "--run-id=bad", "--partitions=1", "--workers=1", "--home", home]
        assert CliRunner().invoke(app, night).exit_code and "bad" in command(home, "runs")
    if last == "one that was killed":
        with monkeypatch.context() as patch:
            patch.setattr(log_end, "record_time", lambda *_, **__: None)
            command(home, "upload", graph, "store://second")
        assert "store://second" in command(home, "graphs"), "the home itself stays open"
    copy = copy_of(home, f"{s3_url}/copy")
    if last == "the copy was changed":
        command(copy, "upload", graph, "store://second")
    if last == "the copy was verified":
        command(copy, "verify")
    time.sleep(1.1)
    delete_all(home)
    with pytest.raises(UsageError, match="copied back to its old names"):
        command(copy_of(copy, home), "graphs")
    if last != "a night that failed":
        command(home, "verify")
        command(home, "upload", graph, "store://third")


def test_the_first_removal_from_a_catalog_that_has_no_identity_yet_works(s3_url, tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    assert Release("0.5", tmp_path).command(s3_url, "upload", graph, "store://first")[0] == 0
    command(s3_url, "graphs", "--remove", "store://first")
    assert not any(name.startswith("blobs/") for name in contents(s3_url))


def test_a_bucket_that_was_copied_to_other_names_is_used_at_once_and_gets_no_spares(s3_url, tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    command(home := f"{s3_url}/home", "upload", graph, "store://first")
    time.sleep(1.1)
    for place in home, copy_of(home, f"{s3_url}/moved"):
        assert "store://first" in command(place, "graphs")
        command(place, "verify")
        assert not any("." in name for name in contents(place) if name.startswith("blobs/"))
