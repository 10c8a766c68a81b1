"""A refresh publishes its night's blobs again, so those must outlast that night."""

import pyarrow as pa
import pytest

import graphquilt
from graphquilt.home import Home
from graphquilt.published.format import Manifest
from support.services import flip_byte
from tests.runs.test_cache import Lake, command, file_of, night


def rows(home):
    with graphquilt.open(home) as run:
        return {kind: pa.Table.from_batches(run.scan(kind)) for kind in run.types}


@pytest.fixture
def lake(tmp_path):
    return Lake(tmp_path / "lake", seed=0)


@pytest.fixture
def home(tmp_path):
    return tmp_path / "home"


def refresh(lake, home):
    lake.add_late_rows()
    return night(lake, home, incremental=True)


@pytest.fixture
def shared(lake, home):
    """The blobs that two refreshes have from a night which retention has removed."""
    first = night(lake, home)
    (home / "graphquilt.toml").write_text("keep_runs = 2\nkeep_hours = 0\n")
    for _ in range(3):
        last = refresh(lake, home)
    assert first.id not in command("runs", "--home", home).output.split()
    refs = [ref for ref in Manifest.read(Home(home).blobs(), last.manifest).refs if first.owns(ref.space)]
    assert refs
    return refs


def test_shared_vectors_outlast_their_night_and_a_rollback_and_go_with_the_last_refresh(lake, home, shared):
    before = rows(home)
    refresh(lake, home)
    assert rows(home) != before
    assert command("rollback", "--home", home).exit_code == 0
    assert rows(home) == before
    refresh(lake, home)
    assert command("verify", "--home", home).exit_code == 0
    for _ in range(3):
        lake.slide()
        night(lake, home)
    assert not any(file_of(home, ref).exists() for ref in shared)


def test_a_backup_has_the_shared_vectors_and_verify_reads_them(lake, home, shared, tmp_path):
    before, restored = rows(home), tmp_path / "restored"
    assert command("backup", tmp_path / "backup", "--home", home).exit_code == 0
    assert command("restore", tmp_path / "backup", "--home", restored).exit_code == 0
    assert rows(restored) == before
    expected = refresh(lake, home)
    assert night(lake, restored, incremental=True).facts.digest == expected.facts.digest
    assert command("verify", "--home", restored).exit_code == 0

    flip_byte(file_of(home, shared[0]), 30)
    assert command("verify", "--home", home).exit_code == 1
    assert command("verify", "--home", home, "--run", expected.id).exit_code == 1
