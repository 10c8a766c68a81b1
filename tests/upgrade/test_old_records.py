"""What real earlier releases recorded is mended once, however their homes reach this version."""

import json
import os
import shutil
import sqlite3
import tarfile
from contextlib import closing
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import GraphquiltError, HeldError, UsageError
from graphquilt.home import Home
from graphquilt.published.format import Axes, read_vector_tables
from graphquilt.storage.catalog.folder_files import FolderFiles
from tests import earlier_homes
from tests.earlier_homes import command
from tests.earlier_releases import Release

QUICKLY = ("--partitions", 1, "--workers", 1)
QUIETLY = {"partitions": 1, "workers": 1, "progress": False}


def write_edges(file, extra=0, *, backwards=False):
    """Groups of ten shoppers, each of which buys among its own eight products."""
    draw = np.random.default_rng(0)
    rows = [f"s{n},p{n % 8 * 8 + k}" for n in range(80 + extra) for k in draw.choice(8, 6, replace=False)]
    file.write_text("\n".join(["src,dst", *(rows[::-1] if backwards else rows), ""]))
    return file


def given(release, home, *words):
    code, said = release.command(home, *words)
    assert code == 0, said


@pytest.fixture(scope="module")
def made_by_0_3(tmp_path_factory):
    """It rolled back `wreck`, and then `again`, which had the input of `sound`. Both await their exports."""
    folder = tmp_path_factory.mktemp("old")
    old, home = Release("0.3", folder), folder / "home"
    sound, wreck = write_edges(folder / "sound.csv"), write_edges(folder / "wreck.csv", 3)
    given(old, home, "run", sound, "--run-id", "sound", *QUICKLY)
    for graph, run_id in ((wreck, "wreck"), (sound, "again")):
        words = "run", graph, "--run-id", run_id, "--export", folder / f"export-{run_id}", *QUICKLY
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("GRAPHQUILT_CRASH_AT", "after-publication")
            assert old.command(home, *words)[0] == -9
        given(old, home, "rollback", "sound")
    (home / "graphquilt.toml").write_text("keep_runs = 9\n")
    with closing(sqlite3.connect(home / "catalog.sqlite", isolation_level=None)) as db:
        db.execute("UPDATE leases SET ends = 0")  # The killed commands' would take two minutes to end.
    return folder


@pytest.fixture(scope="module")
def release_0_5(tmp_path_factory):
    return Release("0.5", tmp_path_factory.mktemp("release"))


@pytest.fixture(params=["the command", "a write of 0.5", "a restore"])
def reached(request, release_0_5, tmp_path):
    """Brings a copy of an old folder to this version in one of these ways."""

    def reach(original):
        home = tmp_path / "home"
        if request.param == "a restore":
            command(home, "restore", original, "--is-whole")
            return home
        shutil.copytree(original, home)
        if request.param == "the command":
            command(home, "upgrade")
        else:
            given(release_0_5, home, "upload", write_edges(tmp_path / "g.csv"), "store://g")
        return home

    return reach


def rolled_back(home):
    with graphquilt.open(home) as run:
        return [each.id for each in run._pin.ledger.runs() if each.rolled_back]


def test_a_retry_exports_no_run_that_0_3_rolled_back_to_the_same_input(made_by_0_3, reached, tmp_path):
    home, place = reached(made_by_0_3 / "home"), tmp_path / "place"
    assert rolled_back(home) == ["wreck", "again"]
    graphquilt.embed(made_by_0_3 / "sound.csv", home, promote=False, **QUIETLY).close()
    assert not list(made_by_0_3.glob("export-*/*.parquet"))
    retry = "run", made_by_0_3 / "sound.csv", "--run-id", "again", "--export", place, *QUICKLY
    with pytest.raises(AssertionError, match="run again was rolled back"):
        command(home, *retry)
    assert not (place / "_SUCCESS").exists()
    command(home, "rollback", "again")
    command(home, *retry)
    assert (place / "_SUCCESS").exists() and rolled_back(home) == ["wreck"]


def test_nights_are_held_until_a_promotion_if_0_3_rolled_back_rows(made_by_0_3, reached, tmp_path):
    home = reached(made_by_0_3 / "home")
    graphquilt.embed(made_by_0_3 / "sound.csv", home, **QUIETLY).close()
    with pytest.raises(HeldError, match="no checksum of the rows"):
        graphquilt.embed(write_edges(tmp_path / "wreck.csv", 3, backwards=True), home, **QUIETLY)
    with pytest.raises(HeldError, match="no checksum of the rows"):
        graphquilt.embed(write_edges(tmp_path / "next.csv", 1), home, run_id="next", **QUIETLY)
    command(home, "promote", "next")
    command(home, "upgrade")
    graphquilt.embed(write_edges(tmp_path / "last.csv", 2), home, **QUIETLY).close()


def test_rows_that_0_3_rolled_back_are_held_in_other_files_after_that_promotion_too(made_by_0_3, tmp_path):
    command(home := shutil.copytree(made_by_0_3 / "home", tmp_path / "home"), "upgrade")
    with pytest.raises(HeldError):
        graphquilt.embed(write_edges(tmp_path / "next.csv", 1), home, run_id="next", **QUIETLY)
    command(home, "promote", "next")
    with pytest.raises(HeldError, match="as many nodes and edges as a run that"):
        graphquilt.embed(write_edges(tmp_path / "wreck.csv", 3, backwards=True), home, **QUIETLY)


def test_the_correction_of_rejected_rows_does_not_excuse_them_even_once_their_run_has_gone(
    made_by_0_3, tmp_path
):
    def night(run_id, shopper):
        """As many nodes and edges as the wreck has, of which one shopper has another id."""
        rows = (made_by_0_3 / "wreck.csv").read_text().replace("s82,", f"{shopper},").splitlines()
        (file := tmp_path / f"{run_id}.csv").write_text("\n".join([rows[0], *rows[:0:-1], ""]))
        graphquilt.embed(file, home, run_id=run_id, **QUIETLY).close()

    command(home := shutil.copytree(made_by_0_3 / "home", tmp_path / "home"), "upgrade")
    with pytest.raises(HeldError, match="no checksum of the rows"):
        night("corrected", "a")
    command(home, "promote", "corrected")
    for run_id, shopper in ("rewritten", "s82"), ("next", "b"):
        with pytest.raises(HeldError, match="as many nodes and edges as a run that"):
            night(run_id, shopper)
    command(home, "promote", "next")
    with pytest.raises(HeldError, match="as many nodes and edges as a run that"):
        night("rewritten-again", "s82")  # The wreck is still kept.
    (home / "graphquilt.toml").write_text("keep_runs = 2\n")
    with pytest.raises(HeldError, match="as many nodes and edges as a run that"):
        night("later", "c")
    assert "wreck" not in rolled_back(home)
    command(home, "promote", "later")
    with pytest.raises(HeldError, match="as many nodes and edges as a run that"):
        night("rewritten-at-last", "s82")


def test_an_upgrade_may_be_killed_at_any_write_and_repeated(made_by_0_3, tmp_path):
    def upgrade_until(write, home):
        """Returns whether it got to its end."""
        if not (child := os.fork()):
            writes = count()

            def dying(method):
                return lambda *args, **more: os._exit(9) if next(writes) == write else method(*args, **more)

            for name in ("create", "replace", "delete"):
                setattr(FolderFiles, name, dying(getattr(FolderFiles, name)))
            try:
                Home(home).storage.upgrade()
                os._exit(0)
            finally:
                os._exit(1)
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        assert code in (0, 9)
        return code == 0

    outcomes = []
    for write in count():
        home = shutil.copytree(made_by_0_3 / "home", tmp_path / str(write))
        has_ended = upgrade_until(write, home)
        command(home, "upgrade")
        outcomes.append({key: value for key, (value, _) in Home(home).storage.peek().entries.items()})
        assert outcomes[-1] == outcomes[0]
        if has_ended:
            break
    assert len(outcomes) > 20 and rolled_back(home) == ["wreck", "again"]
    command(home, "verify")


def test_a_run_that_0_3_returned_to_is_no_longer_rolled_back(tmp_path):
    home, _ = earlier_homes.unpack(tmp_path)
    log = Home(home, is_reader=True).storage.new_log()
    left = json.loads(log.get("runs/refresh-2").value) | {"rolled_back": True, "exit_code": 3}
    log.commit(expect={}, put={"runs/refresh-2": json.dumps(left).encode()})
    command(home, "upgrade")
    assert rolled_back(home) == []


def projection(home, run_id=None):
    with graphquilt.open(home, run_id) as run:
        return run.projection(32)


@pytest.fixture
def of_0_4(tmp_path):
    """Its runs `first` and `second` have no axes, unlike those of that version's last builds."""
    with tarfile.open(Path(__file__).parents[1] / "fixtures/homes-0.4.tar.xz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    return tmp_path / "old/folder"


def later(home, number=0):
    """The next night's edges."""
    (file := home.parent / f"later-{number}.csv").write_text(
        (home.parent / "later.csv").read_text() + f"shopper,new{number},bought,product,0\n"
    )
    return file


def own_projection(home, run_id):
    with graphquilt.open(home, run_id) as run:
        return Axes.read(run.blobs, run.chosen.record.manifest).directions[:32].T


def test_the_runs_of_one_space_have_one_projection_for_as_long_as_they_are_kept(of_0_4, reached, tmp_path):
    home = reached(of_0_4)
    shared = projection(home)
    assert np.array_equal(projection(home, "first"), shared)
    assert not np.allclose(own_projection(home, "first"), shared, atol=0.01)
    command(home, "rollback", "first")
    (home / "graphquilt.toml").write_text("keep_runs = 2\n")
    graphquilt.embed(later(of_0_4), home, **QUIETLY).close()
    assert np.array_equal(projection(home), shared) and np.array_equal(projection(home, "first"), shared)
    with graphquilt.open(home, "first") as run:
        run.export(tmp_path / "whole")
        run.export(tmp_path / "reduced", dimensions=32)
    whole, rows = (pq.read_table(tmp_path / name).to_pydict() for name in ("whole", "reduced"))
    expected = (reduced := np.array(whole["vector"]) @ shared) / np.linalg.norm(
        reduced, axis=1, keepdims=True
    )
    assert rows["id"] == whole["id"] and np.allclose(rows["vector"], expected, atol=1e-4)


def test_the_runs_of_0_3_have_one_projection_too(made_by_0_3, tmp_path):
    command(home := shutil.copytree(made_by_0_3 / "home", tmp_path / "home"), "upgrade")
    assert np.array_equal(projection(home, "wreck"), projection(home))
    assert not np.array_equal(own_projection(home, "wreck"), projection(home))


def test_runs_that_had_one_projection_all_along_are_left_as_they_are(release_0_5, tmp_path):
    home, _ = earlier_homes.unpack(tmp_path)
    export = "export", tmp_path / "out", "--run", "night", "--dimensions", 32
    given(release_0_5, home, *export)
    (tmp_path / "out/_SUCCESS").unlink()
    command(home, "upgrade")
    assert all(np.array_equal(projection(home, run_id), projection(home)) for run_id in earlier_homes.RUNS)
    command(home, *export)
    command(home, "export", tmp_path / "changes", "--dimensions", 32, "--changed-since", "night")
    assert (tmp_path / "out/_SUCCESS").exists() and (tmp_path / "changes/_SUCCESS").exists()


@pytest.mark.parametrize("lost", ["manifest", "vectors"])
def test_a_night_goes_on_if_the_run_whose_projection_it_would_take_is_lost(of_0_4, tmp_path, lost):
    command(home := of_0_4, "upgrade")
    command(home, "rollback", "first")
    with graphquilt.open(home) as run:
        lent = run.chosen.record.axes_from
        tables = read_vector_tables(run.blobs, lent)
    for ref in [lent] if lost == "manifest" else tables:
        Path(home, "blobs", ref.space, ref.digest).unlink(missing_ok=True)
    with pytest.raises(GraphquiltError, match="not sound"):
        command(home, "verify", "--run", "first")
    with graphquilt.embed(later(home), home, **QUIETLY) as run:
        assert run.chosen.record.builds_on == "first"
        assert np.array_equal(run.projection(32), own_projection(home, "first"))


@pytest.mark.parametrize("keep_runs", [9, 2])
def test_a_night_of_0_5_that_took_other_axes_gets_the_current_runs(release_0_5, of_0_4, tmp_path, keep_runs):
    """With two, the run of 0.4 that the first night continued is gone."""
    home, old = of_0_4, release_0_5
    (home / "graphquilt.toml").write_text("keep_runs = 9\n")
    given(old, home, "run", later(home), "--run-id", "left", *QUICKLY)
    given(old, home, "rollback", "first")
    given(old, home, "cancel", "killed")
    (home / "graphquilt.toml").write_text(f"keep_runs = {keep_runs}\n")
    given(old, home, "run", later(home, 1), "--run-id", "taken", *QUICKLY)
    assert ("runs/second" in Home(home).storage.peek().entries) == (keep_runs == 9)
    assert np.array_equal(projection(home, "left"), projection(home, "taken"))
    with graphquilt.open(home) as run, pytest.raises(UsageError, match="load a whole export"):
        run.export(tmp_path / "changes", dimensions=32, changed_since="left")


def test_a_reduced_export_that_0_5_began_is_not_finished_with_other_axes(release_0_5, of_0_4, tmp_path):
    export = "export", tmp_path / "out", "--run", "first", "--dimensions", 32
    given(release_0_5, of_0_4, *export)
    (tmp_path / "out/_SUCCESS").unlink()
    command(of_0_4, "upgrade")
    with pytest.raises(UsageError, match="axes"):
        command(of_0_4, *export)


def test_an_output_whose_run_0_5_has_deleted_is_rolled_back_only_if_that_run_was(release_0_5, tmp_path):
    def live():
        listed = json.loads(command(home, "outputs", "--json"))["outputs"]
        return {each["run_id"]: each["live"] for each in listed}

    (home := tmp_path / "home").mkdir()
    (home / "graphquilt.toml").write_text("keep_runs = 2\n")
    for extra, run_id in enumerate(["sound", "wreck", "third", "fourth", "fifth"]):
        given(release_0_5, home, "run", write_edges(tmp_path / "g.csv", extra), "--run-id", run_id, *QUICKLY)
        if extra < 2:
            command(home, "export", tmp_path / run_id)
        if run_id == "wreck":
            given(release_0_5, home, "rollback")
    assert not {"sound", "wreck"} & {
        run["run_id"] for run in json.loads(command(home, "runs", "--json"))["runs"]
    }
    assert live() == {"sound": True, "wreck": False}
    command(home, "upgrade")
    assert live() == {"sound": True, "wreck": False}
