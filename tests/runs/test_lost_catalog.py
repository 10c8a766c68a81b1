"""A catalog that is missing, out of date or from another home must not delete data that it does not know."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.inputs import sources
from graphquilt.inputs.stored import Part, StoredGraphs
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.retention import NOTES_KEPT, clean_up, sweeper

SPACES = {"run-1-train", "graph-retail"}


@pytest.fixture
def home(tmp_path: Path) -> Home:
    home = Home(tmp_path / "home")
    for space in SPACES:
        home.blobs().put_sections(space, [b"precious"])
    return home


def tidy_up(home: Home) -> None:
    with closing(home.catalog()) as catalog:
        clean_up(Ledger(catalog), home.blobs(), fence=0, keep_runs=1)


def adopt(home: Home, *flags: str) -> None:
    assert CliRunner().invoke(app, ["adopt", "--home", str(home.path), *flags]).exit_code == 0


def test_a_missing_catalog_is_replaced_only_on_request(home: Home) -> None:
    shutil.rmtree(home.path / "catalog")
    for connect in (home.catalog, home.existing_catalog):
        with pytest.raises(UsageError, match="catalog/ is missing"):
            connect()
    assert not (home.path / "catalog").exists()

    adopt(home)
    tidy_up(home)
    home.blobs().put_sections("run-1-train", [b"more"])
    assert home.blobs().spaces() == SPACES
    adopt(home, "--delete-unknown")
    assert home.blobs().spaces() == set()


def test_another_homes_catalog_can_change_nothing(home: Home, tmp_path: Path) -> None:
    blobs, other = home.blobs(), Home(tmp_path / "other")
    ref = blobs.put_sections("run-1-train", [b"precious"])
    other.blobs().put_sections("run-2", [b"theirs"])
    shutil.rmtree(home.path / "catalog")
    shutil.copytree(other.path / "catalog", home.path / "catalog")
    tidy_up(home)
    for change in (
        lambda: blobs.sweep("run-1-train"),
        lambda: home.blobs().delete([ref]),
        lambda: home.blobs().put_sections("run-2", [b"theirs"]),
    ):
        with pytest.raises(UsageError, match="belongs to catalog"):
            change()
    assert home.blobs().spaces() == SPACES


def test_a_catalog_from_before_a_run_was_queued_spares_what_that_run_made(home: Home) -> None:
    tidy_up(home)
    assert home.blobs().spaces() == SPACES
    with closing(home.catalog()) as catalog:
        Ledger(catalog).holds.note_begun("run-1")
    tidy_up(home)
    assert home.blobs().spaces() == SPACES


def test_deleting_the_unknown_spares_stored_graphs_and_snapshots_under_way(
    home: Home, tmp_path: Path
) -> None:
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    with closing(home.catalog()) as catalog:
        StoredGraphs(catalog, home.blobs()).upload(str(tmp_path / "edges.csv"), "store://known")
        hold = Ledger(catalog).holds.take("run-2", {})
        home.blobs().put_sections("run-2", [b"snapshot"])
        known = home.blobs().spaces() - SPACES
        adopt(home, "--delete-unknown")
        hold.release()
    assert len(known) == 2 and home.blobs().spaces() == known


def test_the_notes_on_spaces_do_not_pile_up(home: Home) -> None:
    with closing(home.catalog()) as catalog:
        ledger = Ledger(catalog)
        for number in range(NOTES_KEPT + 2):
            ledger.holds.note_begun(f"run-x{number}")
        tidy_up(home)
        assert list(ledger.holds.notes()) == [f"run-x{number}" for number in range(2, NOTES_KEPT + 2)]


def test_the_notes_stay_while_a_store_is_away_that_may_have_leftovers(home: Home, monkeypatch) -> None:
    monkeypatch.setattr(type(home.blobs()), "disks", lambda _: {"away": ""})
    with closing(home.catalog()) as catalog:
        ledger = Ledger(catalog)
        ledger.holds.note_freed([f"run-x{number}" for number in range(NOTES_KEPT + 2)])
        tidy_up(home)
        assert len(ledger.holds.notes()) == NOTES_KEPT + 2


def test_what_one_catalog_decided_is_not_deleted_in_the_name_of_another(home: Home, tmp_path: Path) -> None:
    with closing(Home(tmp_path / "other").catalog()) as other:
        sweep = sweeper(Ledger(other), home.blobs())
    with pytest.raises(UnavailableError, match="catalog was replaced"):
        sweep("run-1-train", ())
    assert home.blobs().spaces() == SPACES


@pytest.mark.parametrize("command", ["upload", "remove"])
def test_a_restored_catalog_spares_a_later_graph_whose_name_is_used_again(
    home: Home, tmp_path: Path, command: str
) -> None:
    edges = tmp_path / "edges.csv"
    edges.write_text("src,dst\n1,2\n")
    shutil.copytree(home.path / "catalog", tmp_path / "backup")
    with closing(home.catalog()) as catalog:
        StoredGraphs(catalog, home.blobs()).upload(str(edges), "store://latest")
    later = home.blobs().spaces()
    shutil.rmtree(home.path / "catalog")
    shutil.copytree(tmp_path / "backup", home.path / "catalog")

    with closing(home.catalog()) as catalog:
        graphs = StoredGraphs(catalog, home.blobs())
        if command == "upload":
            graphs.upload(str(edges), "store://latest")
        graphs.remove("store://latest")
    assert home.blobs().spaces() == later


@pytest.mark.parametrize("command", ["retention", "upload", "remove"])
def test_a_backup_that_was_made_during_an_upload_does_not_delete_that_graph(
    home: Home, tmp_path: Path, command: str
) -> None:
    def put_back(name: str) -> None:
        shutil.rmtree(home.path / "catalog")
        shutil.copytree(tmp_path / name, home.path / "catalog")

    def back_up_and_copy(copy):
        shutil.copytree(home.path / "catalog", tmp_path / "backup")
        return copy(sources.find_files(str(edges)))

    (edges := tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    with closing(home.catalog()) as catalog:
        StoredGraphs(catalog, home.blobs()).add_part("store://g", Part(), back_up_and_copy)
    shutil.copytree(home.path / "catalog", tmp_path / "later")

    put_back("backup")
    with closing(home.catalog()) as catalog:
        for key in catalog.scan("holds/"):
            catalog.revoke(int(key.rpartition("/")[2]))
        graphs = StoredGraphs(catalog, home.blobs())
        if command == "upload":
            graphs.upload(str(edges), "store://g")
        if command == "remove":
            graphs.remove("store://g")
    if command == "retention":
        tidy_up(home)

    put_back("later")
    with closing(home.catalog()) as catalog:
        assert all(home.blobs().audit(StoredGraphs(catalog, home.blobs()).blobs("store://g"), deep=True))
