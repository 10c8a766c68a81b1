"""Commands on a home that is a prefix in a real S3 server."""

import json
import os
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

import graphquilt
from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket
from tests.bucket_proxy import BAD_WEATHER
from tests.conftest import S3_READER_KEY
from tests.runs.calm_run import DIGEST
from tests.runs.commands import Commands


@pytest.fixture
def cli(tmp_path, s3_url):
    return Commands(tmp_path, Home(s3_url))


def test_nights_are_kept_promoted_and_retired_as_the_buckets_settings_say(cli, s3_url):
    Bucket(s3_url).put("graphquilt.toml", b"keep_runs = 2")
    cli.run("a")
    cli.call("upload", cli.graph, "store://g")
    assert "store://g" in cli.call("graphs")
    cli.run("b", "--no-promote")
    cli.call("promote", "b")
    shutil.rmtree(cli.home.path)
    cli.run("c")
    assert cli.status()["continues"] == "b"
    assert [run["run_id"] for run in json.loads(cli.call("runs", "--json"))["runs"]] == ["b", "c"]
    cli.call("rollback")
    assert "run b (published) is sound" in cli.call("verify")
    assert not [space for space in Bucket(s3_url).folders("blobs") if "scratch" in space]
    assert not list(cli.home.path.glob("scratch/run-*"))


def test_a_killed_run_resumes_on_another_machine_in_bad_weather(cli, bucket_proxy):
    bucket_proxy.trouble = BAD_WEATHER
    cli.run("a", expect=-signal.SIGKILL, GRAPHQUILT_CRASH_AT="before-publication")
    shutil.rmtree(cli.home.path)
    cli.run("a")
    assert cli.status()["digest"] == DIGEST


def test_a_bucket_that_has_lost_its_catalog_must_be_adopted(cli, s3_url):
    assert "holds no run yet" in cli.call("status", expect=2)
    cli.run("a")
    bucket = Bucket(s3_url)
    bucket.delete([f"catalog/{name}" for name in bucket.list("catalog")])
    assert "catalog/ is missing" in cli.run("b", expect=2)
    cli.call("adopt", "--delete-unknown")
    assert not bucket.folders("blobs")


def test_a_reader_with_only_read_access_gets_the_vectors_of_a_folders_run(tmp_path, s3_url, monkeypatch):
    edges = tmp_path / "edges.csv"
    edges.write_text(
        "src,dst\n" + "".join(f"{n},{(n * 7 + 1) % 50}\n{n},{(n + 1) % 50}\n" for n in range(50))
    )
    with graphquilt.embed(edges, home=tmp_path / "home") as run:
        [kind] = run.types
        expected = run.vectors(kind, [3, 41])
    graphquilt.embed(edges, home=s3_url).close()
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", S3_READER_KEY)
    with graphquilt.open(s3_url) as run:
        assert np.array_equal(run.vectors(kind, [3, 41]), expected)


def test_mistakes_name_the_bucket(s3_url, monkeypatch):
    Bucket(s3_url).put("graphquilt.toml", b"[scratch]\nports = [9, 1]")
    with pytest.raises(UsageError, match=f"{s3_url}/graphquilt.toml: scratch.ports"):
        _ = Home(s3_url).config
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(UsageError, match="access is denied"):
        graphquilt.open(s3_url)


@pytest.mark.parametrize("flaw", ["a link", "a file", "open to others", "another user's"])
def test_a_local_folder_that_someone_else_could_have_prepared_is_passed_over(
    s3_url, tmp_path, monkeypatch, flaw
):
    if flaw == "another user's" and os.geteuid() != 0:
        pytest.skip("only root can give a folder to another user")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (theirs := tmp_path / "theirs").mkdir(mode=0o700)
    taken = Home(s3_url).path
    if flaw == "a link":
        taken.rmdir()
        taken.symlink_to(theirs)
    elif flaw == "a file":
        taken.rmdir()
        taken.touch()
    elif flaw == "open to others":
        taken.chmod(0o777)
    else:
        os.chown(taken, 65534, 65534)
    cli = Commands(tmp_path, Home(s3_url))
    cli.run("night")
    assert cli.starts("night") and not list(taken.glob("*"))
    assert cli.home.path.lstat().st_mode & 0o777 == 0o700
    taken.rename(tmp_path / "gone")
    assert Home(s3_url).path == cli.home.path


def test_a_link_to_a_disk_that_is_not_mounted_makes_no_reader_hang(tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to(tmp_path / "not mounted")
    monkeypatch.setenv("TMPDIR", str(tmp_path / "link"))
    program = "from graphquilt.home import Home; Home('s3://bucket/home')"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)


def test_a_place_in_which_no_folder_is_private_is_refused(s3_url, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("os.geteuid", lambda: tmp_path.stat().st_uid + 1)
    with pytest.raises(UsageError, match="other users"):
        Home(s3_url)


def test_doubled_slashes_in_a_homes_url_count_as_one(s3_url):
    Bucket(f"{s3_url}/home").put("graphquilt.toml", b"keep_runs = 7")
    assert Home(f"{s3_url}//home").config.keep_runs == 7


@pytest.mark.parametrize(("keep_runs", "hours"), [(2, 0), (3, 24), (7, 24)])
def test_keeping_more_runs_does_not_shorten_the_day_of_a_reader_that_cannot_write(s3_url, keep_runs, hours):
    Bucket(s3_url).put("graphquilt.toml", b"keep_runs = %d" % keep_runs)
    assert Home(s3_url).keep_hours == hours
