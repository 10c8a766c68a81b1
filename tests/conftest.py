"""Fixtures that more than one package's tests use."""

import json
import math
import os
import shutil
import subprocess
import sysconfig
import time
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from graphquilt import children
from graphquilt.cluster import local
from graphquilt.home import Port
from tests import shared_fork_server
from tests.bucket_proxy import BucketProxy
from tests.local_cluster import LocalCluster
from tests.tls_sockets import close_what_python_drops

S3_BUCKET = "graphs"
S3_KEY, S3_SECRET = "tester", "not-a-secret"
S3_READER_KEY = "reader"
"""With the same secret, this may only read and list."""

QUICK = (
    "dataflow/",
    "driver/",
    "inputs/",
    "kernels/",
    "method/",
    "pipeline/",
    "reading/",
    "test_reference.py",
)
SLOW_AMONG_THE_QUICK = {
    "driver/test_simulation.py",
    "inputs/test_runs.py",
    "kernels/test_kernel_cache.py",
    "pipeline/test_any_processor.py",
    "pipeline/test_drift.py",
    "pipeline/test_frame_in_pieces.py",
    "pipeline/test_hubs.py",
    "pipeline/test_changes.py",
    "pipeline/test_kept_cut.py",
    "pipeline/test_nights.py",
    "pipeline/test_odd_input.py",
    "pipeline/test_rereading.py",
    "pipeline/test_steps_of_a_night.py",
    "pipeline/test_wrecked_nights.py",
    "reading/test_old_runs.py",
}
SERVICES = {"s3_server", "idle_cluster"}
ABOUT_PROCESSES = ("cluster", "engines", "faults", "outside")
"""The tests in these folders start every process as the product does."""


def pytest_configure() -> None:
    close_what_python_drops()
    if "PYTEST_XDIST_WORKER" in os.environ and os.getpgrp() != os.getpid():
        # Linux shares the cores between sessions. In one, any other test would starve a night's nice tasks.
        os.setsid()


def pytest_itemcollected(item: pytest.Function) -> None:
    """Mark the quick tests, which `scripts/check -m quick` runs."""
    name = item.path.relative_to(Path(__file__).parent).as_posix()
    is_listed = name.startswith(QUICK) and name not in SLOW_AMONG_THE_QUICK
    needs_service = SERVICES.intersection(item.fixturenames) or item.get_closest_marker("integration")
    if is_listed and not needs_service:
        item.add_marker("quick")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Put each of the longest tests at the start of another process's share, so that they overlap."""
    longest = [[item] for item in items if item.path.name in ("test_promises.py", "test_cut_network.py")]
    longest.append([item for item in items if item.path.name == "test_known_bugs.py"])  # These wait together.
    share = len(items) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")) + 1
    items[:] = [item for item in items if not any(item in group for group in longest)]
    for number, group in enumerate(longest):
        items[number * share : number * share] = group


@pytest.fixture(scope="module", autouse=True)
def _sharing_a_fork_server(request: pytest.FixtureRequest) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        if request.path.parent.name not in ABOUT_PROCESSES:
            patch.setattr(children, "start", shared_fork_server.start)
        yield


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """Emptied unless the test fails, since all of these together would take 19 GB.

    pytest's own setting for that also deletes the folder, whose name then goes to the next test.
    """
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)


def free_ports(count: int) -> list[int]:
    """Taken in turn with local clusters, whose nodes need theirs back after a fault."""
    bases = local.take_base_ports(math.ceil(count / len(Port)))
    return [base + offset for base in bases for offset in Port][:count]


def s3_environment(endpoint: str) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": S3_KEY,
        "AWS_SECRET_ACCESS_KEY": S3_SECRET,
    }


def _wait_until_writable(endpoint: str, server: subprocess.Popen[bytes], log: Path) -> None:
    from obstore.exceptions import BaseError
    from obstore.store import S3Store

    options = {"access_key_id": S3_KEY, "secret_access_key": S3_SECRET, "endpoint": endpoint}
    store = S3Store(
        S3_BUCKET, client_options={"allow_http": True}, retry_config={"max_retries": 0}, **options
    )
    deadline = time.monotonic() + 120
    while server.poll() is None and time.monotonic() < deadline:
        try:
            store.put("ready", b"an administrator's first write makes the bucket")
            return
        except (BaseError, FileNotFoundError):
            time.sleep(0.2)
    pytest.fail(f"the S3 server did not start:\n{log.read_text()[-2000:]}")


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with serving_s3(tmp_path_factory.mktemp("s3")) as endpoint:
        yield endpoint


@contextmanager
def serving_s3(folder: Path) -> Iterator[str]:
    """The endpoint of a real S3 server, SeaweedFS, on loopback."""
    credentials = [{"accessKey": S3_KEY, "secretKey": S3_SECRET}]
    identity = {"name": S3_KEY, "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    reader_credentials = [{"accessKey": S3_READER_KEY, "secretKey": S3_SECRET}]
    reader = {"name": S3_READER_KEY, "credentials": reader_credentials, "actions": ["Read", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity, reader]}))
    names = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    command = [
        *(Path(sysconfig.get_path("scripts"), "weed"), "server", "-s3", "-s3.config=s3.json", "-dir=."),
        *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"),
        *("-s3.port.iceberg=0", "-s3.port.lance=0"),
        *("-volume.max=20", "-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=0"),
        *(f"-{name}={port}" for name, port in ports.items()),
    ]
    endpoint, log = f"http://127.0.0.1:{ports['s3.port']}", folder / "log"
    with log.open("wb") as output:
        server = subprocess.Popen(command, cwd=folder, stdout=output, stderr=output)
    try:
        _wait_until_writable(endpoint, server, log)
        yield endpoint
    finally:
        server.kill()
        server.wait()


@pytest.fixture
def s3_url(s3_server: str, tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> str:
    """An empty s3:// prefix of the test's own, with the AWS_* environment set to reach it."""
    for name, value in s3_environment(s3_server).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("TMPDIR", str(tmp_path_factory.mktemp("local")))  # A bucket home keeps its log there.
    return f"s3://{S3_BUCKET}/{uuid.uuid4().hex}"


@pytest.fixture
def bucket_proxy(s3_server: str, s3_url: str, monkeypatch: pytest.MonkeyPatch) -> Iterator[BucketProxy]:
    """Stands between `s3_url` and this process, and those that it starts."""
    with closing(BucketProxy(s3_server)) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        yield proxy


@pytest.fixture
def idle_cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[LocalCluster]:
    """Described, with two workers and three stores, for a test that starts only the nodes it needs."""
    cluster = LocalCluster(tmp_path / "cluster", workers=getattr(request, "param", 2))
    yield cluster
    cluster.down()
    shutil.rmtree(cluster.home.path / "nodes", ignore_errors=True)  # etcd sets aside 128 MB a member.


@pytest.fixture
def cluster(idle_cluster: LocalCluster) -> LocalCluster:
    """The same, with every node ready."""
    idle_cluster.up()
    return idle_cluster
