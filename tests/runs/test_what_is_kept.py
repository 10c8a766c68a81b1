"""Whatever can be opened is kept, verified and backed up."""

# ruff: noqa: F811

import errno
import os
from unittest.mock import Mock

import pyarrow as pa
import pytest

import graphquilt
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published.format import Manifest
from graphquilt.runs import backups, erasures, receipt_batches, step_audits
from graphquilt.runs.copies import Inventory, awaited_blobs, verify
from graphquilt.runs.ledger import line_key
from graphquilt.runs.records import Line
from graphquilt.runs.steps import Steps
from graphquilt.storage.blobs import disk
from support.services import flip_byte
from tests.export.test_smaller import orders
from tests.following.shop import Shop, hour
from tests.published_steps import current_rows, rows_of, step
from tests.runs.test_borrowing import lent  # noqa: F401
from tests.runs.test_steps_upkeep import command, current, night

TODAY = "date=2027-01-10"


def largest(top, space="*-overlay"):
    return max(top.rglob(f"{space}/*"), key=lambda path: path.stat().st_size)


def spoil(path):
    path.chmod(0o600)
    flip_byte(path, path.stat().st_size // 2)


def rows_at(home, run_id):
    with graphquilt.open(home, run_id) as run:
        return rows_of(run)


@pytest.fixture
def home(tmp_path):
    night(home := tmp_path / "home", 1)
    step(home, product=range(50), run_id="noon")
    return home


@pytest.mark.parametrize("is_current", [True, False])
def test_no_backup_is_sealed_without_a_blob_of_a_step(home, tmp_path, is_current):
    if not is_current:
        night(home, 2)
    spoil(largest(home))
    with pytest.raises(UsageError, match="has lost or damaged 1 blob"):
        command(home, "backup", tmp_path / "refused")
    assert not (tmp_path / "refused" / backups.SEAL_FILE).exists()
    command(home, "backup", tmp_path / "partial", "--allow-missing")
    with pytest.raises(UsageError, match="lacks 1 blob"):
        command(tmp_path / "new", "restore", tmp_path / "partial")


@pytest.mark.parametrize("space", ["*-overlay", "*-stepped"])
def test_no_blob_that_a_seal_lists_is_left_out_of_a_restore(home, tmp_path, space):
    with connected(Home(home)) as (ledger, blobs):
        blobs.put_sections(ledger.current().step_input_space, [b"rows"])
    before = current_rows(home)
    assert "run noon is current" in command(home, "backup", tmp_path / "backup")
    spoil(largest(tmp_path / "backup", space))
    with pytest.raises(UsageError, match="has lost or damaged 1 blob"):
        command(home, "restore", tmp_path / "backup")
    assert current_rows(home) == before


def test_a_backup_begins_again_if_retention_takes_the_steps(home, tmp_path, monkeypatch):
    (home / "graphquilt.toml").write_text("keep_runs = 1\n")
    copy_blob, due = backups._copy_blob, [2]

    def overtaken(source, target, file):
        if file[1].space.endswith("-overlay") and due:
            night(home, due.pop())
        return copy_blob(source, target, file)

    def steps_last(files, blobs, listed=backups._precious_files):
        return dict(sorted(listed(files, blobs).items(), key=lambda each: "-overlay" in each[0]))

    monkeypatch.setattr(backups, "_BLOBS_AT_ONCE", 1)
    monkeypatch.setattr(backups, "_copy_blob", overtaken)
    monkeypatch.setattr(backups, "_precious_files", steps_last)
    command(home, "backup", tmp_path / "backup")
    assert current_rows(tmp_path / "backup") == current_rows(home)


@pytest.mark.parametrize("is_in_its_line", [True, False])
def test_verify_names_a_lost_blob_of_an_earlier_nights_step(home, is_in_its_line):
    night(home, 2)
    with connected(Home(home)) as (ledger, blobs):
        if not is_in_its_line:  # As a follower of 0.6 has left it.
            put = {line_key(ledger.run("day-1")): Line(turns=1).model_dump_json().encode()}
            ledger.catalog.commit(expect={}, put=put)
        (lost := largest(home)).unlink()
        assert [ref.digest for ref in awaited_blobs(ledger, blobs, ())] == [lost.name]
    with pytest.raises(GraphquiltError, match="the rest of the home is not sound"):
        command(home, "verify")


def test_what_a_manifest_names_is_repaired_though_the_receipts_are_gone(home):
    with connected(Home(home)) as (ledger, blobs):
        run = ledger.current()
        receipt_batches.delete(ledger.catalog, run, {})
        assert set(Manifest.read(blobs, run.manifest).refs) <= set(Inventory(ledger, blobs).refs())


def test_one_lost_step_hides_no_other_from_repair(home):
    for number in range(2):
        step(home, number, product=[number], run_id=f"later-{number}")
    with connected(Home(home)) as (ledger, blobs):
        before = set(Inventory(ledger, blobs).refs())
        blobs.delete([Steps(ledger).named("later-0").contents])
        first = {ref for ref in before if ref.space.endswith("-overlay") and ref.count == 50}
        assert first and first <= set(Inventory(ledger, blobs).refs())


@pytest.mark.parametrize("name", ["listing", "known_files", "erased_list"])
def test_a_nights_lists_are_verified_and_repaired(tmp_path, name):
    shop = Shop(tmp_path)
    shop.night("first")
    (tmp_path / "ids.csv").write_text("id\ns1\n")
    command(shop.home, "erase", "shopper", "--ids", tmp_path / "ids.csv")
    shop.night("second")
    shop.night("third")
    with connected(Home(shop.home)) as (ledger, blobs):
        ref = getattr(ledger.run("second").spec.snapshot, name)
        assert ref in Inventory(ledger, blobs).refs(with_caches=False)
        blobs.delete([ref])
    for words in (), ("--run", "second"):
        with pytest.raises(GraphquiltError, match="not sound"):
            command(shop.home, "verify", *words)


def test_an_unfinished_nights_list_of_files_is_verified_and_repaired(nights):
    known_files = nights.submit("a").spec.snapshot.known_files
    assert known_files in Inventory(nights.ledger, nights.blobs).refs(with_caches=False)
    nights.blobs.delete([known_files])
    assert len(verify(nights.ledger, nights.blobs, nights.ledger.run("a")).problems) == 1


@pytest.mark.parametrize("is_complete", [False, True])
def test_a_merged_segment_is_repaired_while_a_night_names_it(nights, is_complete):
    catalog, blobs = nights.ledger.catalog, nights.blobs
    [first] = erasures.add(catalog, blobs, "a", pa.array([0])).segments
    run = nights.submit("a")
    for id in range(1, 9):
        merged = erasures.add(catalog, blobs, "a", pa.array([id]))
    assert first not in merged.segments
    if is_complete:  # Its steps read its splits again.
        nights.complete(run)
    assert first.blob in Inventory(nights.ledger, blobs).refs(with_caches=False)


def test_the_steps_that_a_rollback_returned_to_outlast_the_next_step(tmp_path):
    shop = Shop(tmp_path)
    shop.night()
    given = {}
    for number in range(2):
        shop.write(f"{TODAY}/{number}", hour(number))
        shop.follow_until_level()
        given[current(shop.home)] = current_rows(shop.home)
    shop.night("next")
    command(shop.home, "rollback", list(given)[-1])
    shop.write(f"{TODAY}/2", hour(2))
    shop.follow_until_level()
    command(shop.home, "backup", tmp_path / "backup")
    for home in shop.home, tmp_path / "backup":
        assert {run_id: rows_at(home, run_id) for run_id in given} == given


@pytest.mark.parametrize("by", ["run", "follow"])
def test_a_rotten_step_is_made_again(tmp_path, by):
    shop = Shop(tmp_path)
    shop.night()
    shop.write(f"{TODAY}/0", hour(0))
    shop.step().close()
    spoil(largest(shop.home))
    shop.write(f"{TODAY}/1", hour(1, count=2))
    shop.step().close() if by == "run" else shop.follow_until_level()
    assert shop.degrees() == shop.expected()


def test_a_step_that_fails_to_read_is_given_up_only_after_a_long_while(home, monkeypatch):
    digest = disk._digest

    def damage_at(minute, is_failing=True):
        failing = Mock(side_effect=OSError(errno.EIO, "the disk fails"))
        monkeypatch.setattr(disk, "_digest", failing if is_failing else digest)
        monkeypatch.setattr(step_audits, "time", Mock(monotonic=lambda: 60.0 * minute))
        with connected(Home(home)) as (ledger, blobs):  # An outage makes a new follower too.
            return step_audits.StepAudits(blobs, bytes_read=1e9).damage(Steps(ledger).tip().step)

    assert [damage_at(0), damage_at(10), damage_at(11, is_failing=False)] == [None] * 3
    assert [damage_at(minute) for minute in (20, 30, 36)] == [None, None, step_audits.Damage.LAST]


def test_verify_fails_if_a_part_of_the_cache_is_gone(nights, lent):
    assert nights.command("verify").exit_code == 0
    nights.blobs.delete([lent])
    verified = nights.command("verify")
    assert verified.exit_code and f"{lent.digest} has 0 sound copies" in verified.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a home to another user")
@pytest.mark.parametrize(("mode", "umask"), [(0o755, 0o077), (0o755, 0o002), (0o2775, 0o022)])
def test_a_restored_folder_is_for_the_same_users_whoever_restores_it(home, tmp_path, mode, umask):
    command(home, "backup", tmp_path / "backup")
    for path in home, *home.rglob("*"):
        os.chown(path, 4242, 4243)
        if path.is_dir():
            path.chmod(mode)
    usual = os.umask(umask)
    try:
        command(home, "restore", tmp_path / "backup")
    finally:
        os.umask(usual)
    made = {path: path.stat() for path in (home / "restored", *(home / "restored").rglob("*"))}
    assert {(each.st_uid, each.st_gid) for each in made.values()} == {(4242, 4243)}
    assert {each.st_mode & 0o7777 for path, each in made.items() if path.is_dir()} == {mode}
    assert made[largest(home / "restored")].st_mode & 0o004
    assert not made[largest(home / "restored", "*-check_stamps")].st_mode & 0o004


def test_readers_cannot_enter_a_restored_folder_until_its_input_is_closed(home, tmp_path, monkeypatch):
    command(home, "backup", tmp_path / "backup")
    close, modes = backups.close_to_readers, []

    def watched(ledger, blobs):
        modes.append(blobs.folder.parent.stat().st_mode & 0o077)
        close(ledger, blobs)

    monkeypatch.setattr(backups, "close_to_readers", watched)
    (home / "blobs").chmod(0o755)
    command(home, "restore", tmp_path / "backup")
    assert modes == [0]


def test_a_home_that_we_made_is_shared_by_opening_its_top(home):
    assert not home.stat().st_mode & 0o077
    assert (home / "catalog.sqlite").stat().st_mode & 0o044 == 0o044


@pytest.mark.parametrize("incremental", [True, False])
def test_the_id_of_a_step_is_not_used_again_once_its_night_has_gone(home, incremental):
    (home / "graphquilt.toml").write_text("keep_runs = 1\n")
    night(home, 2)
    with pytest.raises(UsageError, match="retention has removed it"):
        graphquilt.embed(orders(2), home, run_id="noon", incremental=incremental, workers=1, progress=False)
