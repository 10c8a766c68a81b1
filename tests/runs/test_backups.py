"""Folders and buckets of version 0.4 come through whole, and are backed up and restored.

Commit 6f955a3 made the fixture. In `folder` and in `bucket` it uploaded orders.csv as store://orders,
published `first` from that and `second` from later.csv, and was killed just before it published `killed`.
It exported `second` to `export-folder` and `export-bucket`.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pyarrow.parquet as pq
import pytest
from obstore.exceptions import GenericError
from typer.testing import CliRunner

import graphquilt
from graphquilt.cli import app
from graphquilt.cluster import local
from graphquilt.driver.caller import Caller
from graphquilt.errors import AccessDeniedError, BlobLostError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.published.scan import vectors_of
from graphquilt.runs import backups
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import CatalogReplacedError, folder_files, generations
from graphquilt.storage.catalog.ownership import Stamp
from graphquilt.storage.object_stores import locate
from support.services import flip_byte
from tests import earlier_homes
from tests.earlier_releases import Release


@pytest.fixture
def old(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "fixtures/homes-0.4.tar.xz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    return tmp_path / "old"


@pytest.fixture(params=["folder", "bucket"])
def kind(request):
    return request.param


@pytest.fixture
def places(kind, request, tmp_path):
    """Where new homes and backups go."""
    return request.getfixturevalue("s3_url") if kind == "bucket" else str(tmp_path)


UPGRADED = {}
"""The files of each kind of home. An upgrade waits for the killed run's lease, so it is made once."""


@pytest.fixture
def home(kind, old, places):
    if kind not in UPGRADED:
        UPGRADED[kind] = contents(upgraded(copy_of(str(old / kind), f"{places}/upgraded")))
    for name, content in UPGRADED[kind].items():
        Bucket(places).put(f"home/{name}", content)
    return f"{places}/home"


def contents(place):
    store, prefix = locate(place)
    paths = [each["path"] for each in store.list(prefix or None).collect()]
    return {path.removeprefix(prefix).lstrip("/"): bytes(store.get(path).bytes()) for path in paths}


def command(home, *words):
    result = CliRunner().invoke(app, [*map(str, words), "--home", str(home)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def upgraded(home):
    command(home, "upgrade")
    return home


def ledger(home):
    return Ledger(Home(home).catalog())


def assert_is_as_0_4_left_it(home, export):
    assert [run.id for run in ledger(home).runs()] == ["first", "second", "killed"]
    assert [run.id for run in ledger(home).queue()] == ["killed"]
    assert ledger(home).keeps_its_version(killed := ledger(home).run("killed")) and not killed.spec.nodes
    assert "store://orders" in command(home, "graphs")
    command(home, "verify")
    then = pq.read_table(export).combine_chunks().to_batches()[0]
    with graphquilt.open(home) as run:
        now = [
            run.vectors(kind, [id_])[0]
            for kind, id_ in zip(*map(then.to_pydict().get, ["type", "id"]), strict=True)
        ]
    assert run.id == "second" and np.array_equal(now, vectors_of(then))


def test_a_home_of_0_4_is_opened_continued_rolled_back_and_restored(home, kind, old, places):
    export = old / f"export-{kind}"
    third_night = "run", old / "later.csv", "--run-id=third", "--partitions=1", "--workers=1"
    assert_is_as_0_4_left_it(home, export)
    command(home, "backup", f"{places}/backup")
    command(home, "cancel", "killed")
    command(home, *third_night)
    assert ledger(home).run("third").continues == "second" and not ledger(home).queue()
    command(home, "rollback")
    command(home, "rollback")
    assert ledger(home).current().id == "first"
    command(home, "verify")

    assert "run second is current" in command(home, "restore", f"{places}/backup")
    assert_is_as_0_4_left_it(home, export)
    command(home, "cancel", "killed")
    command(home, *third_night)
    assert ledger(home).current().continues == "second"
    command(home, "verify")


def test_a_run_that_0_4_left_with_a_saved_partition_leaves_and_joins_the_queue(old):
    runs = ledger(upgraded(old / "folder"))
    saved = runs.kept(runs.run("killed"))
    assert runs.stop(runs.find("killed"), "failed", "given up", expect={})
    assert not runs.catalog.scan("queue/")
    assert runs.reopen(runs.find("killed"), runs.run("killed").terms)
    assert [run.id for run in runs.queue()] == ["killed"] and runs.kept(runs.run("killed")) == saved


def test_a_plain_copy_of_either_kind_is_restored_into_either_and_is_not_changed(kind, old, places):
    other = "bucket" if kind == "folder" else "folder"
    (old / other / "graphquilt.toml").write_text("keep_runs = 9\n")
    before = contents(str(old / other))
    command(f"{places}/new", "restore", old / other, "--is-whole")
    assert_is_as_0_4_left_it(f"{places}/new", old / f"export-{other}")
    assert Home(f"{places}/new").config.keep_runs == 9
    assert contents(str(old / other)) == before


def test_a_restored_home_is_backed_up_and_restored_again_and_needs_no_earlier_generation(
    home, kind, old, places
):
    for turn in range(3):
        command(home, "backup", f"{places}/backup-{turn}")
        command(home, "restore", f"{places}/backup-{turn}")
    delete_all(home, but=("pointers/", generations.prefix_of(Home(home).generation)))
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


def test_the_loss_of_the_pointer_does_not_bring_the_last_generation_back(home, kind, old):
    command(home, "restore", old / kind, "--is-whole")
    generation = Home(home).generation
    Bucket(home).delete([name for name in contents(home) if name.startswith("pointers/")])
    assert Home(home).generation == generation != generations.FIRST


def test_a_process_from_before_a_restore_confirms_nothing_and_reaches_nothing_new(home, kind, old):
    earlier = Home(home)
    catalog = earlier.catalog()
    catalog.grant(5)
    command(home, "restore", old / kind, "--is-whole")
    with pytest.raises(UnavailableError, match="restored"):
        catalog.commit(expect={}, put={"late": b"1"})
    with pytest.raises(CatalogReplacedError):
        earlier.catalog()
    blobs = earlier.storage.blobs()
    for space in blobs.spaces():
        blobs.sweep(space)
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


def test_a_run_that_is_under_way_ends_at_a_restore_and_can_be_repeated(home, kind, old, monkeypatch):
    def restore_first(*given, lead=Caller._lead):
        command(home, "restore", old / kind, "--is-whole")
        lead(*given)

    words = "run", old / "later.csv", "--run-id=third", "--partitions=1", "--workers=1"
    command(home, "cancel", "killed")
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match=r"^\S+ was restored"):
        patch.setattr(Caller, "_lead", restore_first)
        command(home, *words)
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")
    command(home, "cancel", "killed")
    command(home, *words)


def test_of_two_restores_that_race_only_one_counts(home, kind, old):
    def restore_too(name):
        if name == "restore-before-switch":
            monkeypatch.undo()
            command(home, "restore", old / kind, "--is-whole")
            ledger(home).catalog.commit(expect={}, put={"confirmed": b"1"})

    with pytest.MonkeyPatch.context() as monkeypatch, pytest.raises(GraphquiltError, match="another restore"):
        monkeypatch.setattr(backups, "crash_point", restore_too)
        command(home, "restore", old / kind, "--is-whole")
    assert ledger(home).catalog.get("confirmed")


def meanwhile(monkeypatch, point, act):
    """The command is paused when it first reaches the point."""

    def pause(name):
        if name == point:
            monkeypatch.setattr(backups, "crash_point", lambda _: None)
            act()

    monkeypatch.setattr(backups, "_BLOBS_AT_ONCE", 1)
    monkeypatch.setattr(backups, "crash_point", pause)


def delete_all(place, *, but=()):
    Bucket(place).delete([name for name in contents(place) if not name.startswith(but)])


def test_a_restore_that_wakes_after_another_was_tidied_up_does_not_replace_it(home, kind, old, monkeypatch):
    def restore_and_tidy():
        command(home, "restore", old / kind, "--is-whole")
        delete_all(home, but=("pointers/", generations.prefix_of(Home(home).generation)))

    meanwhile(monkeypatch, "restore-before-switch", restore_and_tidy)
    with pytest.raises(GraphquiltError, match="another"):
        command(home, "restore", old / kind, "--is-whole")
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


@pytest.mark.parametrize("source", ["is as it was", "has lost its blobs"])
def test_a_backup_that_wakes_in_the_place_of_a_later_one_does_it_no_harm(
    home, kind, old, places, monkeypatch, source
):
    def give_up_and_repeat():
        shutil.rmtree(backup) if kind == "folder" else delete_all(backup)
        ledger(home).catalog.commit(expect={}, put={"later": b"1"})
        command(home, "backup", backup)
        if source == "has lost its blobs":
            delete_all(home, but="catalog")

    backup = f"{places}/backup"
    meanwhile(monkeypatch, "while-copying-a-home", give_up_and_repeat)
    with pytest.raises(GraphquiltError):
        command(home, "backup", backup)
    command(f"{places}/new", "restore", backup)
    assert_is_as_0_4_left_it(f"{places}/new", old / f"export-{kind}")
    assert ledger(f"{places}/new").catalog.get("later")


@pytest.mark.parametrize("verb", ["backup", "restore"])
def test_a_copy_that_is_deleted_while_it_is_written_is_not_confirmed(
    home, kind, old, places, monkeypatch, verb
):
    def delete_its_blobs():
        Bucket(target).delete([name for name in contents(target) if re.match("restored/.*/blobs/[^.]", name)])

    target = home if verb == "restore" else f"{places}/backup"
    meanwhile(monkeypatch, "while-copying-a-home", delete_its_blobs)
    with pytest.raises(GraphquiltError, match="was deleted while"):
        command(home, verb, *([old / kind, "--is-whole"] if verb == "restore" else [target]))
    assert Home(target).generation == generations.FIRST


def test_a_backup_that_met_a_damaged_blob_can_be_repeated_as_its_error_says(old, places):
    spoil(old / "folder", "a flipped bit")
    with pytest.raises(UsageError, match="--allow-missing"):
        command(old / "folder", "backup", f"{places}/backup")
    assert "1 blob(s) are missing" in command(old / "folder", "backup", f"{places}/backup", "--allow-missing")


def test_a_home_that_lacks_what_was_restored_is_not_taken_for_a_new_one(home, kind, old):
    command(home, "restore", old / kind, "--is-whole")
    if kind == "folder":
        shutil.rmtree(f"{home}/{generations.FOLDER}")
    delete_all(home, but=("catalog", "blobs/", "pointers/"))
    for words in (["runs"], ["run", old / "later.csv"]):
        with pytest.raises(UsageError, match=r"restored/\S+ has no catalog"):
            command(home, *words)
    command(home, "restore", old / kind, "--is-whole")
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


def be_killed(point, *words):
    environment = os.environ | {"GRAPHQUILT_CRASH_AT": point}
    done = subprocess.run([sys.executable, "-m", "graphquilt", *map(str, words)], env=environment)
    assert done.returncode == -signal.SIGKILL


@pytest.mark.parametrize("point", ["while-copying-a-home:5", "restore-before-switch", "restore-after-switch"])
def test_a_restore_that_is_killed_has_done_all_or_nothing_and_can_be_repeated(home, kind, old, point):
    command(home, "rollback")
    before = contents(home)
    be_killed(point, "restore", old / kind, "--is-whole", "--home", home)
    assert contents(home).items() >= before.items()
    assert ledger(home).current().id == ("second" if point == "restore-after-switch" else "first")
    command(home, "verify")
    command(home, "restore", old / kind, "--is-whole")
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


def test_a_backup_that_was_killed_is_refused(home, places):
    be_killed("while-copying-a-home:5", "backup", f"{places}/backup", "--home", home)
    with pytest.raises(UsageError, match="no whole backup"):
        command(home, "restore", f"{places}/backup")
    with pytest.raises(UsageError, match="choose a new place"):
        command(home, "backup", f"{places}/backup")


def spoil(backup, how):
    manifest = Ledger(Home(backup, is_reader=True).storage.new_log()).run("first").manifest
    blob = backup / "blobs" / manifest.space / manifest.digest
    match how:
        case "no such folder":
            shutil.rmtree(backup)
        case "no catalog" | "no blobs":
            shutil.rmtree(backup / how.removeprefix("no "))
        case "a gap in the log":
            for file in [backup / "catalog/000000000009", *backup.glob("catalog/000000000008_*")]:
                file.unlink()
        case "a blob is missing":
            blob.unlink()
        case "a blob is cut short":
            os.truncate(blob, manifest.size // 2)
        case "a flipped bit":
            flip_byte(blob, 40)


@pytest.mark.parametrize(
    ("how", "reason"),
    [
        ("no such folder", "has no catalog"),
        ("no catalog", "has no catalog"),
        ("no blobs", r"lacks \d+ blob"),
        ("a gap in the log", "000000000009 is gone, so nothing was copied"),
        ("a blob is missing", "lacks 1 blob"),
        ("a blob is cut short", "damaged 1 blob"),
        ("a flipped bit", "damaged 1 blob"),
    ],
)
def test_a_bad_backup_is_refused_with_the_reason_and_changes_nothing(home, old, how, reason):
    def lasting():
        return {name: data for name, data in contents(home).items() if "blobs/run" in name or "/0" in name}

    spoil(old / "folder", how)
    before = lasting()
    with pytest.raises(UsageError, match=reason):
        command(home, "restore", old / "folder", "--is-whole")
    assert lasting() == before and Home(home).generation == generations.FIRST


def test_what_is_left_of_a_backup_is_restored_on_request(home, old):
    spoil(old / "folder", "a flipped bit")
    assert "1 blob(s) are missing" in command(
        home, "restore", old / "folder", "--allow-missing", "--is-whole"
    )
    command(home, "verify", "--run=second")


def test_a_home_whose_catalog_is_damaged_is_restored(old, tmp_path):
    command(old / "folder", "backup", tmp_path / "backup")
    spoil(old / "folder", "a gap in the log")
    command(old / "folder", "restore", tmp_path / "backup")
    assert_is_as_0_4_left_it(old / "folder", old / "export-folder")


def test_a_folder_that_another_thread_stamps_meanwhile_is_not_taken_for_gone(tmp_path, monkeypatch):
    """A backup's threads all make the first put to a new folder."""
    storage = Home(tmp_path).storage
    storage.new_log().prepare()
    blobs = storage.blobs(lambda: "identity")

    def look_and_be_overtaken(stamp):
        monkeypatch.undo()
        existed = stamp.exists()
        for _ in range(2):
            blobs.put_sections("run-a", [b"other"])
        return existed

    monkeypatch.setattr(Stamp, "exists", look_and_be_overtaken)
    ref = blobs.put_sections("run-a", [b"first"])
    assert bytes(blobs.read_sections([(ref, 0)])[0]) == b"first"


@pytest.mark.parametrize("moment", ["before the listing", "after the listing"])
@pytest.mark.parametrize("tries", [1, 2])
@pytest.mark.parametrize("flags", [[], ["--allow-missing"]])
def test_a_backup_that_retention_overtakes_begins_again(old, tmp_path, monkeypatch, moment, tries, flags):
    home, list_files = upgraded(old / "folder"), backups._precious_files

    def list_and_be_overtaken(files, blobs):
        monkeypatch.setattr(backups, "_precious_files", list_files)
        listed = list_files(files, blobs)
        cancelled = ledger(home).cancel("killed")
        for space in filter(cancelled.owns, blobs.spaces()):
            shutil.rmtree(home / "blobs" / space)
        return listed if moment == "after the listing" else list_files(files, blobs)

    monkeypatch.setattr(backups, "_precious_files", list_and_be_overtaken)
    monkeypatch.setattr(backups, "TRIES", tries)
    if tries == 1:
        with pytest.raises(GraphquiltError, match="repeat this") as failure:
            command(home, "backup", tmp_path / "backup", *flags)
        assert failure.value.exit_code == 1
    command(home, "backup", tmp_path / "backup", *flags)
    assert ledger(tmp_path / "backup").run("killed").state == "cancelled"
    command(tmp_path / "backup", "verify")


def test_a_tidied_home_that_lost_its_pointer_is_not_taken_for_a_new_one(home, kind, old):
    command(home, "restore", old / kind, "--is-whole")
    root = Home(home).storage.root
    delete_all(home, but="restored/")
    for words in (["runs"], ["upload", old / "later.csv", "store://later"]):
        with pytest.raises(UsageError, match=f"graphquilt restore {re.escape(root)}"):
            command(home, *words)
    command(home, "restore", root, "--is-whole")
    assert_is_as_0_4_left_it(home, old / f"export-{kind}")


@pytest.mark.parametrize("by", ["0.4", "this version"])
def test_a_plain_copy_that_was_cut_short_in_its_log_is_refused(home, kind, old, places, by):
    if by == "this version":
        ledger(home).catalog.commit(expect={}, put={"later": b"1"})
    last = max(name for name in contents(home) if re.fullmatch(r"catalog/0\d+_\d+", name))
    for name, content in contents(home).items():
        if name < last:
            Bucket(places).put(f"copy/{name}", content)
    with pytest.raises(UsageError, match="cut short"):
        command(home, "restore", f"{places}/copy")
    assert Home(home).generation == generations.FIRST
    command(home, "restore", f"{places}/copy", "--allow-missing", "--is-whole")


@pytest.mark.parametrize("paused_at", [generations.FENCE, ".follows."])
def test_a_restore_that_wakes_in_a_folder_that_was_put_back_does_not_switch_it(old, monkeypatch, paused_at):
    def put_back_first(files, name, data, create=folder_files.FolderFiles.create, **options):
        if paused_at in name and (old / "copy").exists() and files.url == str(home):
            shutil.rmtree(home)
            (old / "copy").rename(home)
        return create(files, name, data, **options)

    command(home := old / "folder", "restore", old / "bucket", "--is-whole")
    shutil.copytree(home, old / "copy")
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(folder_files.FolderFiles, "create", put_back_first)
        command(home, "restore", old / "bucket", "--is-whole")
    assert_is_as_0_4_left_it(home, old / "export-bucket")


def test_a_blob_on_a_bad_sector_counts_as_damaged(old, tmp_path, monkeypatch):
    def fail_to_read(bucket, name, *rest, get=Bucket.get):
        if name.endswith(bad.digest):
            raise bucket._translate(GenericError("Unable to read data: Input/output error (os error 5)"))
        return get(bucket, name, *rest)

    bad = ledger(upgraded(old / "folder")).run("first").manifest
    monkeypatch.setattr(Bucket, "get", fail_to_read)
    with pytest.raises(UsageError, match="damaged 1 blob"):
        command(old / "folder", "backup", tmp_path / "backup")
    assert "1 blob(s) are missing" in command(
        old / "folder", "backup", tmp_path / "backup", "--allow-missing"
    )


def test_a_copy_of_a_bucket_is_not_made_a_clusters_home(old):
    with pytest.raises(UsageError, match="already holds"):
        local.create(Home(old / "bucket"), 1, 3)


def test_a_list_that_cannot_be_read_for_a_moment_leaves_nothing_out(old, tmp_path, monkeypatch):
    def fail_once(_, entries):
        monkeypatch.undo()
        raise BlobLostError(entry.files.digest for entry in entries)

    monkeypatch.setattr(StoredGraphs, "_files", fail_once)
    command(old / "folder", "backup", tmp_path / "backup")
    assert_is_as_0_4_left_it(tmp_path / "backup", old / "export-folder")


@pytest.mark.parametrize("point", ["restore-before-switch", "restore-after-switch"])
def test_a_backups_settings_count_from_the_switch(home, kind, old, point):
    (old / kind / "graphquilt.toml").write_text("keep_runs = 9\n")
    be_killed(point, "restore", old / kind, "--is-whole", "--home", home)
    assert (Home(home).config.keep_runs == 9) == (point == "restore-after-switch")


def test_a_rollback_that_is_denied_after_its_write_names_its_run(old, monkeypatch):
    def create_and_expire(files, name, data, create=folder_files.FolderFiles.create):
        if re.fullmatch(r"catalog/0\d+", name):
            monkeypatch.setattr(
                folder_files.FolderFiles, "list", Mock(side_effect=AccessDeniedError("denied"))
            )
        return create(files, name, data)

    runs = ledger(upgraded(old / "folder"))
    runs.catalog.commit(expect={}, put={"upgraded": b"1"})
    monkeypatch.setattr(folder_files.FolderFiles, "create", create_and_expire)
    with pytest.raises(UnavailableError, match=r"may have taken effect.*rollback first"):
        runs.roll_back()


def test_a_backup_needs_no_right_to_delete(tmp_path, s3_url, monkeypatch):
    home, _ = earlier_homes.unpack(tmp_path)
    Path(home, "graphquilt.toml").write_text("keep_runs = 5\n")
    monkeypatch.setattr(Bucket, "delete", Mock(side_effect=AccessDeniedError("these keys may not delete")))
    earlier_homes.command(home, "backup", s3_url)
    assert Home(s3_url).config.keep_runs == 5


@pytest.mark.parametrize("was_restored", [False, True])
@pytest.mark.parametrize("lacks_the_note", [False, True])
def test_a_copy_of_a_folder_that_lacks_only_its_last_commits_is_refused(
    tmp_path, was_restored, lacks_the_note
):
    home, copy, graph = tmp_path / "home", tmp_path / "copy", tmp_path / "edges.csv"
    graph.write_text("src,dst\n1,2\n2,3\n")
    command(home, "upload", graph, "store://first")
    if was_restored:
        command(home := tmp_path / "second home", "restore", tmp_path / "home", "--is-whole")
    earlier = {file.name for file in home.glob("**/catalog/*")} - {"last-commit" * lacks_the_note}
    command(home, "upload", graph, "store://second")
    command(tmp_path / "whole", "restore", shutil.copytree(home, copy), "--is-whole")
    for file in list(copy.glob("**/catalog/*")):
        if file.name not in earlier:
            file.unlink()
    with pytest.raises(UsageError, match=r"lacks .* cut short"):
        command(tmp_path / "restored", "restore", copy, "--is-whole")
    command(tmp_path / "restored", "restore", copy, "--allow-missing", "--is-whole")


def test_a_home_that_was_restored_twice_and_tidied_outlasts_any_one_pointer(home, places):
    command(home, "backup", f"{places}/backup")
    for _ in range(2):
        command(home, "restore", f"{places}/backup")
    latest = Home(home).generation
    delete_all(home, but=("pointers/", generations.prefix_of(latest)))
    pointers = [name for name in contents(home) if name.startswith("pointers/")]
    for lost in pointers:
        Bucket(home).delete([lost])
        assert Home(home).generation == latest
        Bucket(home).put(lost, b"")


def test_a_lost_blob_that_a_run_did_without_does_not_excuse_its_own_equal_one(nights):
    nights.publish("monday", "tuesday")
    lost, equal = (run.manifest for run in nights.ledger.runs())
    assert lost.digest == equal.digest
    tuesday = nights.ledger.find("tuesday")
    spec = tuesday.record.spec.model_copy(update={"lost": (lost.digest,)})
    assert nights.ledger.change(tuesday, expect={}, spec=spec)
    excused = partial(backups._done_without, nights.blobs)
    assert backups._needed(nights.ledger, [lost, equal], excused) == {f"{equal.space}/{equal.digest}"}


@pytest.fixture
def graph(tmp_path):
    (file := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    return file


def copy_of(home, place, wanted=lambda _: True):
    for name, content in contents(home).items():
        if wanted(name):
            Bucket(place).put(name, content)
    return place


@pytest.mark.parametrize("lacks", ["last-commit", "nothing else"])
def test_a_copy_of_a_bucket_that_lacks_only_its_last_commits_is_refused(s3_url, tmp_path, graph, lacks):
    command(home := f"{s3_url}/home", "upload", graph, "store://first")
    earlier = contents(home).keys() - {f"catalog/{lacks}"}
    command(home, "upload", graph, "store://second")
    command(tmp_path / "whole", "restore", copy_of(home, f"{s3_url}/whole"), "--is-whole")
    cut = copy_of(home, f"{s3_url}/cut", lambda name: name in earlier or not name.startswith("catalog/"))
    with pytest.raises(UsageError, match=r"lacks .* cut short"):
        command(tmp_path / "restored", "restore", cut, "--is-whole")


def test_a_late_note_of_a_buckets_end_takes_nothing_back(s3_url, monkeypatch):
    late, delayed = Home(s3_url).catalog(), []
    late.commit(expect={}, put={"first": b"1"})

    def delay(*request):
        delayed.append(request)
        raise UnavailableError("no answer")

    with monkeypatch.context() as patch:
        patch.setattr(Bucket, "replace", delay)
        late.commit(expect={}, put={"second": b"1"})
    last = Home(s3_url).catalog().commit(expect={}, put={"third": b"1"})
    assert not Bucket.replace(*delayed[0])
    assert contents(s3_url)["catalog/last-commit"].startswith(b"%d " % last)


@pytest.mark.parametrize("was_killed", [False, True])
@pytest.mark.parametrize("earlier_restores", [0, 1])
def test_a_copy_that_lacks_its_homes_last_restore_is_refused(places, graph, earlier_restores, was_killed):
    command(home := f"{places}/home", "upload", graph, "store://first")
    command(home, "backup", backup := f"{places}/backup")
    for _ in range(earlier_restores):
        command(home, "restore", backup)
    earlier = contents(home)
    if was_killed:
        be_killed("restore-after-switch", "restore", backup, "--home", home)
    else:
        command(home, "restore", backup)
    command(home, "upload", graph, "store://second")
    command(f"{places}/sound", "restore", copy_of(home, f"{places}/whole"), "--is-whole")
    cut = copy_of(home, f"{places}/cut", earlier.__contains__)
    for words in ["graphs"], ["verify"], ["backup", f"{places}/second"]:
        with pytest.raises(UsageError, match="lacks its home's last restore"):
            command(cut, *words)
    with pytest.raises(UsageError, match="lacks its home's last restore"):
        command(f"{places}/new", "restore", cut, "--is-whole")
    command(cut, "verify", "--accept-cut")  # That is how a wrong restore is undone.
    command(home, "restore", cut, "--is-whole")
    assert "store://second" not in command(home, "graphs")


def test_a_plain_copy_of_an_earlier_releases_home_takes_the_users_word(old, kind, tmp_path):
    with pytest.raises(UsageError, match="--is-whole"):
        command(tmp_path / "new", "restore", f"{old}/{kind}")
    assert not Home(tmp_path / "new").exists()


@pytest.mark.parametrize("current", ["first", "second"])
def test_a_blob_that_a_run_did_without_is_never_left_out_in_silence(old, tmp_path, current):
    runs = ledger(home := upgraded(old / "folder"))
    lost, second = runs.run("first").manifest, runs.find("second")
    assert runs.change(second, expect={}, spec=second.record.spec.model_copy(update={"lost": (lost.digest,)}))
    if current == "first":
        command(home, "rollback")
    command(home, "backup", tmp_path / "whole")
    next(tmp_path.glob(f"whole/restored/*/blobs/{lost.space}/{lost.digest}")).unlink()
    with pytest.raises(UsageError, match="lacks 1 file"):
        command(home, "restore", tmp_path / "whole")
    (tmp_path / "whole/seal.json").unlink()
    with pytest.raises(UsageError, match="lacks 1 blob"):
        command(home, "restore", tmp_path / "whole", "--is-whole")
    spoil(home, "a blob is missing")
    if current == "first":
        with pytest.raises(UsageError, match="lacks 1 blob"):
            command(home, "backup", tmp_path / "backup")
    else:
        assert "1 blob(s) are missing" in command(home, "backup", tmp_path / "backup")
        assert "1 blob(s) are missing" in command(home, "restore", tmp_path / "backup")


def test_a_fence_that_names_its_own_generation_is_reported(tmp_path, graph, monkeypatch):
    command(tmp_path / "first", "upload", graph, "store://first")
    command(home := tmp_path / "home", "restore", tmp_path / "first", "--is-whole")
    generation = Home(home).generation
    (fence := home / generations.fence_of(generation)).write_text(generation)
    successors, steps = generations._successors, iter(range(1000))
    monkeypatch.setattr(generations, "_successors", lambda *given: (next(steps), successors(*given))[1])
    with pytest.raises(GraphquiltError, match=f"{re.escape(str(fence))}.*delete it"):
        command(home, "graphs")
    fence.unlink()
    assert "store://first" in command(home, "graphs")


@pytest.mark.parametrize("was_verified", [False, True])
def test_a_backup_by_0_4_takes_the_users_word_and_is_then_restored_whole(tmp_path, was_verified):
    """It has just the files of a copy that lacks every commit since a restore by that release."""
    home, beside = earlier_homes.unpack(tmp_path)
    release, backup = Release("0.4-late", tmp_path), tmp_path / "backup"
    assert release.command(home, "backup", backup)[0] == 0
    assert not was_verified or release.command(backup, "verify")[0] == 0
    with pytest.raises(UsageError, match=r"current run is refresh-2.* is dated 20.*--is-whole"):
        command(tmp_path / "new", "restore", backup)
    command(tmp_path / "new", "restore", backup, "--is-whole")
    earlier_homes.assert_whole(tmp_path / "new", beside)


def test_a_copy_that_lacks_every_commit_since_a_restore_by_0_4_is_not_restored(tmp_path):
    earlier, beside = earlier_homes.unpack(tmp_path)
    release, home = Release("0.4-late", tmp_path), tmp_path / "restored"
    assert release.command(home, "restore", earlier)[0] == 0
    copy = shutil.copytree(home, tmp_path / "copy")
    assert release.command(home, "upload", beside / "edges", "store://later")[0] == 0
    with pytest.raises(UsageError, match="has no seal"):
        command(tmp_path / "new", "restore", copy)
