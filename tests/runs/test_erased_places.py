"""A place is noted before ids reach it, and leaves the list of `erase --status` only by proof."""

# ruff: noqa: F811

import shutil
import subprocess
import sys
from contextlib import closing

import pytest

from graphquilt import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.runs import backups, erasing
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs.folder import FolderBlobs
from tests.earlier_homes import command
from tests.export.test_owners import on_another_machine
from tests.runs.test_erasing import Erasing, only_outputs_are_left, shop, with_traces  # noqa: F401
from tests.runs.test_lapsed_holds import lapse


@pytest.mark.parametrize("verb", ["export", "backup"])
def test_the_advice_ends_one_that_was_deleted_with_the_folder_above(shop, verb):
    shop.ask("keep_runs = 1\n")
    shop.nights("monday")
    command(shop.home, verb, place := shop.out / "for-the-analyst")
    only_outputs_are_left(shop)
    with pytest.raises(UsageError, match="nothing that this machine cannot see"):
        command(shop.home, "outputs", "--abandon", place)
    shutil.rmtree(shop.out)
    [holder] = shop.status()["holders"]
    assert f"outputs --abandon {place}" in holder["goes"]
    command(shop.home, "outputs", "--abandon", place)
    assert shop.status()["finished"]


@pytest.mark.parametrize("there", ["the same run", "a later one"])
def test_an_export_is_not_forgotten_once_another_disk_has_one_at_its_path(shop, monkeypatch, there):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    command(shop.home, "export", place := shop.out / "latest")
    if there == "a later one":
        shop.nights("b")
    with on_another_machine(shop, monkeypatch):
        command(shop.home, "export", place)
        shutil.rmtree(place)
        assert only_outputs_are_left(shop) == {"out/latest"}
    shutil.rmtree(place)
    command(shop.home, "outputs", "--abandon", place)
    assert shop.status()["finished"]


def test_a_home_that_came_from_a_backup_notes_its_own_once_its_seal_is_void(shop):
    shop.nights("a")
    command(shop.home, "backup", first := shop.folder / "first")
    shutil.rmtree(shop.home)
    first.rename(shop.home)
    assert "would void its seal" in command(shop.home, "backup", shop.folder / "second")
    assert backups.is_sealed(Home(shop.home))
    shop.erase()
    command(shop.home, "backup", shop.folder / "third")
    assert ("backup", "third") in shop.holders()


def test_a_plain_copy_that_was_restored_is_named_until_it_is_deleted(shop):
    shop.nights("a")
    copy = shop.home.rename(shop.folder / "copy")
    command(shop.home, "restore", copy, "--is-whole")
    shop.erase()
    assert ("backup", "copy") in shop.holders()
    shutil.rmtree(copy)
    assert ("backup", "copy") not in shop.holders()


def test_a_backup_is_judged_by_what_it_has_copied(shop, monkeypatch):
    def late(*arguments, copy=backups._copy, **options):
        shop.grow()
        shop.killed("c", "after-submission")
        return copy(*arguments, **options)

    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    shop.erase()
    shop.nights("b", forget=True)
    command(shop.home, "backup", shop.folder / "clean")
    assert shop.status()["finished"] and backups.is_sealed(Home(shop.folder / "clean"))
    monkeypatch.setattr(backups, "_copy", late)
    command(shop.home, "backup", shop.folder / "overlapping")
    assert with_traces(shop.folder / "overlapping")
    assert ("backup", "overlapping") in shop.holders() and ("backup", "clean") not in shop.holders()


@pytest.mark.parametrize("end", ["a night there", "an operator's word"])
def test_the_scratch_of_another_machine_is_named_long_after_its_run(tmp_path, s3_url, monkeypatch, end):
    shop = Erasing(tmp_path, s3_url)
    shop.ask("keep_runs = 1\nkeep_hours = 0\nhold_hours = 0\n")
    (there := tmp_path / "there").mkdir()
    with monkeypatch.context() as machine:
        machine.setenv("TMPDIR", str(there))
        shop.killed("a", "before-publication")
    assert with_traces(there)
    with closing(Home(shop.home).catalog()) as catalog:
        lapse(catalog)
    shop.night("a")
    shop.erase()
    shop.nights("b", forget=True)
    [holder] = shop.status()["holders"]
    assert holder["kind"] == "workers" and str(there) in holder["name"]
    if end == "a night there":
        monkeypatch.setenv("TMPDIR", str(there))
        shop.nights("c")
        assert not with_traces(there)
    else:
        command(shop.home, "outputs", "--abandon", holder["name"])
    assert shop.status()["finished"]


def test_what_a_writer_was_killed_in_the_middle_of_is_named(shop):
    shop.ask("keep_runs = 1\n")
    shop.nights("a")
    shop.erase()
    shop.nights("b", forget=True)
    script = "import sys, graphquilt.home as h; h.Home(sys.argv[1]).blobs().put_sections('run-1', [b'an id'])"
    words = "env", "GRAPHQUILT_CRASH_AT=blob-after-fsync", sys.executable, "-c", script, shop.home
    assert subprocess.run(words).returncode == -9
    assert [kind for kind, _ in shop.holders()] == ["leftovers"]
    command(shop.home, "adopt", "--delete-unknown")
    assert shop.status()["finished"] and not any(shop.home.glob("blobs/.incoming/*"))


def test_a_cache_that_only_a_worker_still_has_is_named(shop, monkeypatch):
    shop.nights("a")
    home = Home(shop.home)
    with closing(home.catalog()) as catalog, closing(home.blobs()) as blobs:
        monkeypatch.setattr(blobs, "all_spaces", lambda: ({"run-0123-rows.cache"}, set()))
        assert "leftovers" in [each.kind for each in erasing.holders(home, Ledger(catalog), blobs)]


@pytest.mark.parametrize("times", [1, 9])
def test_adopt_exits_0_only_if_nothing_has_put_a_blob_back(shop, monkeypatch, times):
    def sweep(blobs, space, *arguments, real=FolderBlobs.sweep, **options):
        real(blobs, space, *arguments, **options)
        if next(repairs, False):
            blobs.put_sections(space, [b"an id"])

    shop.nights("a")
    Home(shop.home).blobs().put_sections("run-0123-directory", [b"an id"])
    repairs = iter([True] * times)
    monkeypatch.setattr(FolderBlobs, "sweep", sweep)
    if times == 1:
        command(shop.home, "adopt", "--delete-unknown")
        assert "run-0123-directory" not in Home(shop.home).blobs().spaces()
    else:
        with pytest.raises(GraphquiltError, match="are still there"):
            command(shop.home, "adopt", "--delete-unknown")
