"""What real earlier releases recorded is mended once, however their homes reach this version."""

import json
import os
import shutil
import sqlite3
from contextlib import closing
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import graphquilt
from graphquilt.errors import HeldError, UsageError
from graphquilt.home import Home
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


@pytest.fixture(params=["the command", "a write of 0.5", "a restore"])
def reached(request, tmp_path):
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
            given(Release("0.5", tmp_path), home, "upload", write_edges(tmp_path / "g.csv"), "store://g")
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


def test_the_runs_of_one_space_have_one_projection_for_as_long_as_they_are_kept(reached, tmp_path):
    original, beside = earlier_homes.unpack(tmp_path)
    home = reached(original)
    shared = projection(home)
    assert all(np.array_equal(projection(home, run_id), shared) for run_id in earlier_homes.RUNS)
    command(home, "rollback", "night")
    (home / "graphquilt.toml").write_text("keep_runs = 2\n")
    (beside / "edges/3.csv").write_text("src,dst\nnew3,p3\n")
    graphquilt.embed(beside / "edges", home, **QUIETLY).close()
    assert np.array_equal(projection(home), shared) and np.array_equal(projection(home, "night"), shared)
    with graphquilt.open(home, "night") as run:
        run.export(tmp_path / "reduced", dimensions=32)
        _, ids, vectors = earlier_homes.exported(beside, "night")
    rows = pq.read_table(tmp_path / "reduced").to_pydict()
    expected = (reduced := vectors @ shared) / np.linalg.norm(reduced, axis=1, keepdims=True)
    assert rows["id"] == ids and np.allclose(rows["vector"], expected, atol=1e-4)


def test_a_night_of_0_5_that_took_other_axes_gets_the_current_runs(tmp_path):
    (home, beside), old = earlier_homes.unpack(tmp_path), Release("0.5", tmp_path)
    Path(home, "graphquilt.toml").write_text("keep_runs = 9\n")
    for number, run_id in enumerate(("left", "taken")):
        (beside / "edges/3.csv").write_text(f"src,dst\nnew{number},p3\n")
        given(old, home, "run", beside / "edges", "--run-id", run_id, *QUICKLY)
        if run_id == "left":
            given(old, home, "rollback", "night")
    assert np.array_equal(projection(home, "left"), projection(home, "taken"))
    with graphquilt.open(home) as run, pytest.raises(UsageError, match="load a whole export"):
        run.export(tmp_path / "changes", dimensions=32, changed_since="left")


def test_a_reduced_export_that_0_5_began_is_not_finished_with_other_axes(tmp_path):
    home, _ = earlier_homes.unpack(tmp_path)
    export = "export", tmp_path / "out", "--run", "night", "--dimensions", 32
    given(Release("0.5", tmp_path), home, *export)
    (tmp_path / "out/_SUCCESS").unlink()
    command(home, "upgrade")
    with pytest.raises(UsageError, match="axes"):
        command(home, *export)
