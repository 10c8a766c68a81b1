"""The image of deploy/Containerfile, built and run by Podman. No registry of images is needed."""

import json
import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

import graphquilt
from graphquilt.home import Home
from graphquilt.storage.bucket import Bucket
from tests.conftest import free_ports
from tests.runs.commands import Commands

pytestmark = [pytest.mark.integration, pytest.mark.timeout(1800)]

ROOT = Path(__file__).parents[2]
HARDENED = [
    "--read-only",
    "--read-only-tmpfs=false",
    "--tmpfs=/tmp",
    "--cap-drop=all",
    "--security-opt=no-new-privileges",
    "--cpus=2",
    "--memory=4g",
    # Podman's own defaults for these are above what some machines allow.
    "--ulimit=nofile=1024:1024",
    "--ulimit=nproc=1024:1024",
]


class Podman:
    """Keeps its images and containers in one folder."""

    def __init__(self, folder):
        storage = ["--root", folder / "root", "--runroot", folder / "run", "--tmpdir", folder / "tmp"]
        self._command = ["podman", *storage, "--runtime=runc", "--events-backend=none"]

    def call(self, *words):
        """Returns both of its outputs together."""
        command = list(map(str, [*self._command, *words]))
        result = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )
        assert result.returncode == 0, result.stdout
        return result.stdout

    def run(self, options, command):
        return self.call("run", "--rm", *HARDENED, *options, "localhost/graphquilt", *command)


@pytest.fixture(scope="module")
def podman(tmp_path_factory):
    """The base is this machine's release of Debian. The build is offline, and gets the wheels as a volume."""
    folder = tmp_path_factory.mktemp("podman")
    release = platform.freedesktop_os_release()["VERSION_CODENAME"]
    subprocess.run(
        ["mmdebstrap", "--variant=apt", "--include=python3-venv", release, folder / "base.tar"],
        check=True,
    )
    wanted = ["--requirement", ROOT / "requirements/run.txt", "setuptools"]
    subprocess.run(
        [sys.executable, "-m", "pip", "download", "--dest", folder / "wheels", *wanted], check=True
    )

    podman = Podman(folder)
    offline = "ENV=PIP_NO_INDEX=1", "ENV=PIP_FIND_LINKS=/wheels"
    try:
        podman.call("import", *(f"--change={line}" for line in offline), folder / "base.tar", "base")
        podman.call(
            "build",
            f"--file={ROOT}/deploy/Containerfile",
            "--build-arg=BASE=localhost/base",
            f"--volume={folder}/wheels:/wheels:ro",
            "--network=none",
            "--layers=false",
            "--ulimit=nofile=1024:1024",
            "--ulimit=nproc=1024:1024",
            "--tag=graphquilt",
            ROOT,
        )
        yield podman
    finally:
        podman.call("rm", "--all", "--force", "--time=0")
        podman.call("rmi", "--all", "--force")


@pytest.fixture(scope="module")
def graph(tmp_path_factory):
    folder = tmp_path_factory.mktemp("graph")
    Commands(folder).call("synth", folder / "graph", "--edges", 50_000)
    return folder / "graph"


@pytest.fixture(scope="module")
def digest(graph):
    """What a run outside any container gives."""
    with graphquilt.embed(graph, graph.parent / "alone", workers=2, progress=False) as run:
        return run.digest


def run_alone(podman, graph, *options):
    command = ["graphquilt", "run", "/graph", "--home=/tmp/home", "--export=/tmp/export"]
    return podman.run(["--network=none", f"--volume={graph}:/graph:ro", *options], command)


def test_the_user_is_not_root_the_image_is_read_only_and_the_quota_is_seen(podman):
    code = """
import os
from graphquilt.cores import usable_cores
print(os.getuid(), os.access("/var/tmp", os.W_OK), usable_cores())
"""
    assert podman.run(["--network=none", "--cpus=0.5"], ["python", "-c", code]) == "10001 False 1\n"


@pytest.mark.parametrize("user", ["10001", "1000680000:0"])
def test_any_user_makes_a_run_without_compiling(podman, graph, digest, user):
    output = run_alone(podman, graph, f"--user={user}", "--passwd=false")
    assert digest[:16] in output
    assert "compiling" not in output


@pytest.mark.skipif(platform.machine() != "x86_64", reason="imitates an older x86 processor")
def test_another_kind_of_processor_compiles_for_itself_and_gives_the_same_bits(podman, graph, digest):
    output = run_alone(podman, graph, "--env=NUMBA_CPU_NAME=x86-64-v2", "--env=NUMBA_CPU_FEATURES=")
    assert digest[:16] in output
    assert "compiling" in output


def test_the_commands_of_the_kubernetes_manifests_make_a_night(podman, graph, digest, tmp_path, s3_url):
    cluster, _ = yaml.safe_load_all((ROOT / "deploy/kubernetes/cluster.yaml").read_text())
    job = yaml.safe_load((ROOT / "deploy/kubernetes/nightly.yaml").read_text())["spec"]["jobTemplate"]
    [port] = free_ports(1)
    address = f"tcp://127.0.0.1:{port}"
    ours = {
        "s3://graphs/latest": "/graph",
        "s3://vectors": s3_url,
        "tcp://graphquilt-scheduler:8786": address,
        "$(RUN_ID)": "graphquilt-29984700",
    }

    def command_of(pod, replacements):
        text = json.dumps(pod["spec"]["containers"][0]["args"])
        for theirs, replacement in replacements.items():
            text = text.replace(theirs, replacement)
        return json.loads(text)

    options = ["--network=host", *(f"--env={name}" for name in os.environ if name.startswith("AWS_"))]
    on_loopback = ["--host=127.0.0.1", "--dashboard-address=127.0.0.1:0"]
    scheduler = command_of(cluster["spec"]["scheduler"], {})
    podman.run(["--detach", *options], [*scheduler, *on_loopback, f"--port={port}"])
    for name in ("a", "b"):
        worker = command_of(cluster["spec"]["worker"], {"$(DASK_WORKER_NAME)": name})
        pod = ["--detach", "--tmpfs=/scratch:mode=1777", f"--env=DASK_SCHEDULER_ADDRESS={address}"]
        podman.run([*pod, *options], [*worker, *on_loopback])
    settings = f'[[output]]\nname = "all"\nkind = "vectors"\nto = "{s3_url}/exports/{{run}}"\n'
    Bucket(f"{s3_url}/home").put("graphquilt.toml", settings.encode())
    driver = command_of(job["spec"]["template"], ours)
    output = podman.run([f"--volume={graph}:/graph:ro", *options], driver)

    assert "published run graphquilt-29984700" in output
    assert f"{s3_url}/exports/graphquilt-29984700" in output
    assert Commands(tmp_path, Home(f"{s3_url}/home")).status()["digest"] == digest
