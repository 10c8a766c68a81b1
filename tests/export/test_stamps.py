"""Workers, and later commands, write only to the place that the client meant."""

# ruff: noqa: F811

import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from graphquilt.cli import app
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import places, stamps
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs.exporting.client import ExportClient
from tests.conftest import serving_s3
from tests.export.looking import contents, exported_run
from tests.export.test_exporter import fleet, out_of_reach  # noqa: F401


def command(*words):
    return CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)


@pytest.fixture(params=["with attributes", "without"])
def any_file_system(request, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOTSUP, "as on NFS 3")

    for name in ("setxattr", "getxattr") if request.param == "without" else ():
        monkeypatch.setattr(os, name, refuse)


def test_the_fleet_writes_to_a_folder_that_something_has_touched(fleet, tmp_path, any_file_system):
    export = fleet.request("run", tmp_path / "place")
    os.utime(tmp_path / "place", ns=(0, export.stamp + 10**10))
    fleet.end_due()
    assert exported_run(tmp_path / "place") == "run"


def test_a_leftover_does_not_make_a_workers_own_folder_the_clients(fleet, tmp_path, any_file_system):
    export = fleet.request("run", tmp_path / "place")
    (tmp_path / "theirs").mkdir()
    (tmp_path / "theirs/.graphquilt-partial-0").touch()
    fleet.before = lambda task: task.model_copy(update={"place": f"{tmp_path}/theirs"})
    fleet.end_due()
    assert fleet.exports.latest(export).state == "left to the client"


def test_workers_write_nothing_to_another_server(fleet, s3_url, tmp_path_factory, monkeypatch):
    export = fleet.request("run", s3_url)
    with serving_s3(tmp_path_factory.mktemp("other")) as endpoint, monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", endpoint)
        fleet.end_due()
        assert not contents(s3_url)
    assert fleet.client.wait(export).state == "complete"
    assert exported_run(s3_url) == "run"


@pytest.mark.parametrize("client", ["has the same address", "found its server down"])
def test_workers_on_another_machine_do_not_go_by_the_address(fleet, s3_url, monkeypatch, client):
    with monkeypatch.context() as patch:
        elsewhere(patch)
        failure = UnavailableError("down") if "down" in client else None
        patch.setattr(stamps, "_objects_around", Mock(return_value=[["its own object"]], side_effect=failure))
        export = fleet.request("run", s3_url)
    fleet.end_due()
    assert not contents(s3_url)
    assert fleet.client.wait(export).state == "complete"


def elsewhere(patch):
    def read(path, *options, read_text=Path.read_text, **named):
        return "another machine's" if path.name == "boot_id" else read_text(path, *options, **named)

    patch.setattr(Path, "read_text", read)


def test_workers_on_another_machine_know_a_bucket_that_was_empty(
    fleet, s3_url, tmp_path_factory, monkeypatch
):
    with serving_s3(tmp_path_factory.mktemp("empty")) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        with monkeypatch.context() as patch:
            elsewhere(patch)
            fleet.request("run", s3_url)
        assert not contents(s3_url)
        fleet.end_due()
        assert exported_run(s3_url) == "run"


def test_workers_may_reach_the_same_server_by_another_address(fleet, s3_url, request):
    places.Bucket(f"{s3_url}/last-night").write("file", [b"vectors"])
    fleet.request("run", f"{s3_url}/tonight")
    request.getfixturevalue("bucket_proxy")
    fleet.end_due()
    assert exported_run(f"{s3_url}/tonight") == "run"


def test_the_client_looks_for_the_mark_in_its_own_bucket(fleet, s3_url):
    """An address such as localhost may mean another server on each machine."""
    export = fleet.request("run", f"{s3_url}/ours")
    fleet.before = lambda task: task.model_copy(update={"place": f"{s3_url}/theirs"})
    fleet.end_due()
    assert fleet.client.wait(export).state == "complete"
    assert exported_run(f"{s3_url}/ours") == "run"


@pytest.fixture
def mount(tmp_path, monkeypatch):
    """A folder that passes for the root of a volume."""
    (mount := tmp_path / "mount").mkdir()
    around = stamps._folders_around
    monkeypatch.setattr(
        stamps, "_folders_around", lambda path: [each for each in around(path) if each.is_relative_to(mount)]
    )
    return mount


@pytest.mark.parametrize("inside", ["", "vectors/night"])
def test_promote_without_the_mount_fails_and_leaves_the_export_open(fleet, mount, inside):
    (mount / inside).mkdir(parents=True, exist_ok=True)
    fleet.request("night", mount / inside, state="held")
    with out_of_reach(mount):
        mount.mkdir()
        with pytest.raises(GraphquiltError, match="Check its mount"):
            command("promote", "night", "--home", fleet.home)
        assert not list(mount.iterdir())
    fleet.end_due()
    assert exported_run(mount / inside) == "night"


def test_promote_makes_an_empty_folder_again_that_was_tidied_away(fleet, mount):
    (place := mount / "vectors/night").mkdir(parents=True)
    fleet.request("night", place, state="held")
    shutil.rmtree(place.parent)
    assert command("promote", "night", "--home", fleet.home).exit_code == 0
    assert exported_run(place) == "night"


def test_whoever_names_the_place_again_means_the_one_that_they_see(fleet, mount):
    fleet.request("night", mount)
    mount.rename(mount.with_name("old volume"))
    mount.mkdir()
    client = ExportClient(fleet.ledger, fleet.blobs, print, has_fleet=False)
    client.wait(client.request_with(fleet.ledger.current(), ExportOptions(place=str(mount))))
    assert exported_run(mount) == "night"


@pytest.mark.parametrize("by_fleet", [True, False])
@pytest.mark.parametrize("lacks", ["signs", "stamp"])
def test_an_export_that_an_earlier_version_recorded_is_finished(fleet, place, by_fleet, lacks):
    export = fleet.request("night", place)
    older = export.model_dump_json(exclude={lacks, "signs", "after_rollback"})
    fleet.ledger.catalog.commit(expect={}, put={export.key: older.encode()})
    if by_fleet:
        fleet.end_due()
    else:
        command("promote", "night", "--home", fleet.home)
    assert exported_run(place) == "night"


def test_no_run_starts_if_another_homes_run_of_its_name_has_its_place(fleet, tmp_path):
    fleet.request("night", tmp_path / "place")
    fleet.end_due()
    (orders := tmp_path / "orders.csv").write_text("src,dst\n1,2\n")
    flags = "--run-id", "night", "--export", tmp_path / "place"
    with pytest.raises(UsageError, match="replaces nothing"):
        command("run", orders, *flags, "--home", tmp_path / "other")
    assert not (tmp_path / "other").exists()
