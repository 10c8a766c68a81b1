"""What other users of a machine, and readers of its logs, must not be able to do."""

import errno
import logging
import os
import re
import subprocess
import sys
import threading
import traceback
import venv
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from unittest import mock

import pytest

from graphquilt import logs
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home
from graphquilt.inputs.sources import find_files
from graphquilt.inputs.table_formats import delta_files
from graphquilt.inputs.tables import name_of
from graphquilt.paths import close_to_others
from graphquilt.published.export.options import place_named
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.bucket import Bucket
from tests.conftest import s3_environment

ROOT = Path(__file__).parents[1]


def test_a_run_imports_nothing_from_the_current_folder(tmp_path):
    for module in ("secrets", "random", "numpy"):
        (tmp_path / f"{module}.py").write_text("open('imported', 'w').close()\nraise SystemExit(1)")
    columns = ["--column", "src=customer", "--column", "dst=product"]
    command = [sys.executable, "-P", "-m", "graphquilt", "run", ROOT / "examples/orders.csv", *columns]
    subprocess.run([*command, "--home", "home", "--deadline", "5m"], cwd=tmp_path, check=True)
    assert not (tmp_path / "imported").exists()


def test_numbas_settings_in_the_current_folder_are_not_obeyed(tmp_path):
    """Numba unpickles what it finds in the cache that they name."""
    (tmp_path / ".numba_config.yaml").write_text(f"cache_dir: {tmp_path}/planted")
    program = """
import graphquilt.pipeline.plan
from graphquilt.kernels import compiling
print(compiling._kernels[0].compiled.stats.cache_path)
"""
    environment = {name: value for name, value in os.environ.items() if name != "NUMBA_CACHE_DIR"}
    subprocess.run([sys.executable, "-P", "-c", program], cwd=tmp_path, env=environment, check=True)
    assert not (tmp_path / "planted").exists()


@pytest.mark.parametrize("module", ["compiling", "simd"])
def test_numbas_settings_in_the_current_folder_are_not_obeyed_while_it_is_imported(tmp_path, module):
    (victim := tmp_path / "victim").write_text("precious")
    (tmp_path / ".numba_config.yaml").write_text(f"chrome_trace: {victim}")
    subprocess.run(
        [sys.executable, "-P", "-c", f"import graphquilt.kernels.{module}"], cwd=tmp_path, check=True
    )
    assert victim.read_text() == "precious"


def test_a_disk_that_is_swapped_under_a_store_is_closed_to_others(tmp_path):
    Disk(tmp_path / "store", "store-0").stamp.claim("catalog")
    assert (tmp_path / "store").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("read", ["home", "files", "delta"])
@pytest.mark.parametrize("status", [400, 403])
def test_a_buckets_reply_is_not_quoted_since_it_may_have_our_token(monkeypatch, read, status):
    class Quoting(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(b"<Error><Code>InvalidToken</Code><Token-0>SECRET</Token-0></Error>")

    ways = {
        "home": lambda url: Bucket(url).folders(""),
        "files": find_files,
        "delta": lambda url: delta_files(url, "edges", None),
    }
    with HTTPServer(("127.0.0.1", 0), Quoting) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        for name, value in s3_environment(f"http://127.0.0.1:{server.server_port}").items():
            monkeypatch.setenv(name, value)
        with pytest.raises(GraphquiltError) as refusal:
            ways[read]("s3://graphs/edges")
        server.shutdown()
    assert "InvalidToken" in str(refusal.value)
    assert "SECRET" not in "".join(traceback.format_exception(refusal.value))


def test_a_disk_that_cannot_be_closed_to_others_is_still_served(tmp_path):
    tmp_path.chmod(0o755)
    with mock.patch.object(Path, "chmod", side_effect=OSError(errno.EROFS, "Read-only file system")):
        close_to_others(tmp_path)


def test_every_child_is_started_without_the_current_folder_on_its_path():
    for path in (ROOT / "src").rglob("*.py"):
        assert not re.search(r"\[sys\.executable", path.read_text()), f"{path} should use paths.PYTHON"


@pytest.mark.parametrize("take", [name_of, find_files, Home, lambda url: place_named(url, "run")])
@pytest.mark.parametrize(
    "url",
    [
        "https://bucket.example/edges.parquet?X-Amz-Signature=SECRET",
        "s3://KEY:SECRET@bucket/graph",
        "s3://KEY:SECRET/WITH/SLASHES@bucket/graph",
        "https://SECRET@bucket.example/graph",
        "az://container/graph?sig=SECRET",
        "jdbc:postgresql://user:SECRET@host/orders",
        "jdbc:sqlserver://db;user=a;password=SECRET",
        "jdbc:databricks://host/default;PWD=SECRET",
        "jdbc:oracle:thin:scott/SECRET@//db/x",
        "zip://dir/a.csv::https://user:SECRET@host/a.zip",
        " s3://KEY:SECRET@bucket/graph",
        Path("s3://KEY:SECRET@bucket/graph"),
    ],
)
def test_a_url_with_a_secret_is_refused_before_anything_names_it(take, url):
    with pytest.raises(UsageError, match="takes no credentials") as refusal:
        take(str(url))
    assert "SECRET" not in str(refusal.value)


def test_a_container_of_azure_is_no_secret():
    url = "abfss://container@account.dfs.core.windows.net/day=2027-01-05T09:30/a@b"
    assert name_of(url) == url


def test_one_complaint_cannot_fill_the_log(tmp_path):
    program = f"""
import logging, pathlib
from graphquilt import logs
logs.configure(pathlib.Path("log"))
for number in range(10_000):
    logging.getLogger("tornado").log({logging.ERROR}, "no descriptor for caller %d", number)
logging.getLogger("tornado").error("something else")
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
    lines = (tmp_path / "log").read_text().splitlines()
    assert len(lines) == logs.MOST_REPEATS + 1
    assert "left out" in lines[-2]


def test_a_lack_of_descriptors_is_no_changed_disk(tmp_path):
    disk = MemberDisk(tmp_path, "here:1")
    disk.enter("c-1-a")
    disk.begin("a", "c-1-a")
    (tmp_path / "a/member/wal").mkdir(parents=True)
    (tmp_path / "a/member/wal/0.wal").touch()
    disk.seal("a", Mark("here", "c-1-a"))
    with mock.patch.object(Path, "read_text", side_effect=OSError(errno.EMFILE, "Too many open files")):
        assert not disk.has_changed()
    (tmp_path / "witness").unlink()
    assert disk.has_changed()


def test_a_run_imports_from_wherever_its_program_does(tmp_path):
    """As under pex or Bazel, this interpreter has nothing installed."""
    venv.create(tmp_path / "bare", symlinks=True)
    paths = [str(ROOT / "src"), *(path for path in sys.path if "site-packages" in path)]
    program = f"import sys; sys.path[:0] = {paths}; import graphquilt, pyarrow; "
    program += "graphquilt.embed(pyarrow.table({'src': [1, 2], 'dst': [2, 3]}), workers=1)"
    subprocess.run([tmp_path / "bare/bin/python", "-c", program], cwd=tmp_path, check=True, timeout=300)
