"""A refresh of version 0.5 published its night's blobs again, so those must outlast that night."""

import shutil

import pytest

import graphquilt
from support.services import flip_byte
from tests.earlier_homes import extract
from tests.export.test_changed_since import check_changes
from tests.published_steps import current_rows, step
from tests.runs.test_cache import command, file_of


def night(home, number):
    options = ("--run-id", f"night-{number}", "--date", "2026-03-12", "--window", "10d", "--partitions", 2)
    assert command("run", home.parent / "lake", *options, "--home", home).exit_code == 0


@pytest.fixture
def home(tmp_path):
    extract("homes-0.5.tar.xz", tmp_path)
    shutil.copytree(tmp_path / "folder/later", tmp_path / "folder/lake", dirs_exist_ok=True)
    return tmp_path / "folder/home"


@pytest.fixture
def shared(home):
    """The blobs that the current refresh has from a night which retention has removed."""
    before = current_rows(home)
    with graphquilt.open(home) as run:
        refs = [ref for ref in run.manifest.refs if not run.chosen.record.owns(ref.space)]
    (home / "graphquilt.toml").write_text("keep_runs = 2\nkeep_hours = 0\n")
    night(home, 3)
    assert "night-2" not in command("runs", "--home", home).output.split()
    assert command("rollback", "--home", home).exit_code == 0
    assert current_rows(home) == before
    assert refs
    return refs


def test_shared_vectors_outlast_their_night_and_a_rollback_and_go_with_the_last_refresh(home, shared):
    assert command("verify", "--home", home).exit_code == 0
    assert command("rollback", "night-3", "--home", home).exit_code == 0
    for number in range(4, 7):
        night(home, number)
    assert not any(file_of(home, ref).exists() for ref in shared)


def test_a_backup_has_the_shared_vectors_and_verify_reads_them(home, shared, tmp_path):
    restored = tmp_path / "restored"
    assert command("backup", tmp_path / "backup", "--home", home).exit_code == 0
    assert command("restore", tmp_path / "backup", "--home", restored).exit_code == 0
    assert current_rows(restored) == current_rows(home)
    assert command("verify", "--home", restored).exit_code == 0

    flip_byte(file_of(home, shared[0]), 30)
    assert command("verify", "--home", home).exit_code == 1
    assert command("verify", "--home", home, "--run", "refresh-2").exit_code == 1


def test_a_step_is_laid_on_such_a_refresh(home, tmp_path):
    before = current_rows(home)
    products = [id for type, id in before if type == "product"]
    with graphquilt.open(home) as run:
        relation = run.relations[0]
    step(home, run_id="step", relation=relation, product=products[::2])
    changed, _ = check_changes(home, tmp_path, "refresh-2", "step")
    assert changed == {("product", id) for id in products[::2]}
    with graphquilt.open(home) as run:
        vectors = run.vectors("product", products)
        [ranked] = run.nearest(vectors[0], "product", k=10_000)
    cosines = dict(zip(products, (vectors @ vectors[0]).tolist(), strict=True))
    assert len(ranked) == len(products)
    assert {each.id: each.cosine for each in ranked} == pytest.approx(cosines, abs=1e-5)
