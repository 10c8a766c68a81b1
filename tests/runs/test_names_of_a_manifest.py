"""The light reading of a manifest names the same blobs as its model, whichever release wrote it."""

import pytest

import graphquilt
from graphquilt.runs.sharing import named_by
from tests.earlier_homes import extract_upgraded


@pytest.mark.parametrize(
    ("fixture", "home"),
    [
        ("home-0.2", "."),
        ("homes-0.4", "folder"),
        ("homes-0.4-late", "folder/home"),
        ("homes-0.5", "folder/home"),
        ("homes-0.6", "folder/home"),
    ],
)
def test_it_names_every_blob_of_an_earlier_run(tmp_path, fixture, home):
    with graphquilt.open(home := extract_upgraded(fixture, tmp_path, home)) as current:
        assert_names_all(home, current.night)


def test_it_names_every_blob_of_a_new_run(tmp_path):
    extract_upgraded("homes-0.6", tmp_path, "folder/home")
    graphquilt.embed(tmp_path / "folder/lake", tmp_path / "new", run_id="a", progress=False).close()
    assert_names_all(tmp_path / "new", "a")


def assert_names_all(home, run_id: str) -> None:
    with graphquilt.open(home, run_id) as run:
        manifest = run.chosen.record.manifest
        assert set(named_by(run.blobs, manifest)) == {manifest, *run.manifest.refs}
