"""A deletion that lacks the rights, as in another user's folder, is not reported as done."""

import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest

from graphquilt.errors import AccessDeniedError
from graphquilt.home import Home
from tests.runs.test_backups import command


@contextmanager
def denied(*folders):
    def denying(act):
        def perhaps(path, *args, **options):
            if path.parent in folders:
                raise PermissionError
            return act(path, *args, **options)

        return perhaps

    with pytest.MonkeyPatch.context() as patch:
        for name in "rename", "unlink":
            patch.setattr(Path, name, denying(getattr(Path, name)))
        yield


@pytest.fixture
def home(tmp_path):
    (graph := tmp_path / "edges.csv").write_text("src,dst\n1,2\n2,3\n")
    for name in "first", "second":
        command(tmp_path / "home", "upload", graph, f"store://{name}")
    return tmp_path / "home"


def test_a_graph_whose_folder_is_another_users_is_not_said_to_be_removed(home):
    [theirs] = home.glob("blobs/graph*first*")
    with denied(theirs), pytest.raises(AccessDeniedError, match=theirs.name):
        command(home, "graphs", "--remove", "store://first")
    command(home, "graphs", "--remove", "store://first")
    assert not theirs.exists()


def test_adopt_deletes_what_it_may_and_names_the_rest(home):
    theirs, ours = sorted(home.glob("blobs/graph*"))
    shutil.rmtree(home / "catalog")
    with denied(theirs), pytest.raises(AccessDeniedError, match=theirs.name):
        command(home, "adopt", "--delete-unknown")
    assert not ours.exists()
    command(home, "adopt", "--delete-unknown")
    assert not theirs.exists()


def test_a_night_goes_on_past_another_users_run_and_says_what_is_left(home, capsys):
    def night(name):
        return command(home, "run", "store://first", "--run-id", name, "--workers=1", "--partitions=1")

    (home / "graphquilt.toml").write_text("keep_runs = 1\n")
    night("a")
    theirs = list(home.glob("blobs/run*"))
    with denied(*theirs):
        assert "were not deleted" in night("b") + capsys.readouterr().err


def test_a_denied_sweep_of_scratch_is_remembered_until_one_succeeds(home):
    blobs = Home(home).blobs()
    space = blobs.put_sections("run-0-pack.scratch", [b"edges"]).space
    with denied(home / "blobs" / space):
        blobs.sweep(space)
    with pytest.raises(AccessDeniedError):
        blobs.require_swept()
    blobs.sweep(space)
    blobs.require_swept()
