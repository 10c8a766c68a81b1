"""The example in deploy/slurm, on a real Slurm of one node that listens on loopback."""

import getpass
import os
import secrets
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

import graphquilt
from graphquilt.home import Home
from tests.conftest import free_ports
from tests.local_cluster import eventually
from tests.runs.commands import Commands

pytestmark = pytest.mark.integration

FOLDER = Path(__file__).parents[2] / "deploy/slurm"
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmdPort={ports[1]}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
NodeName={host} NodeAddr=127.0.0.1 CPUs=4 RealMemory=16000
PartitionName=all Nodes=ALL Default=YES
"""


def output_of(*command):
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout.strip()


@pytest.fixture
def slurm(tmp_path_factory, monkeypatch):
    folder = tmp_path_factory.mktemp("slurm")
    host = socket.gethostname().split(".")[0]
    text = CONFIGURATION.format(host=host, ports=free_ports(2), user=getpass.getuser(), folder=folder)
    (folder / "slurm.conf").write_text(text)
    (folder / "munge.key").write_text(secrets.token_hex())
    (folder / "munge.key").chmod(0o600)
    monkeypatch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
    files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed")]

    with ExitStack() as stack:

        def start(name, *options):
            daemon = stack.enter_context(subprocess.Popen([f"/usr/sbin/{name}", *options]))
            stack.callback(daemon.terminate)

        start("munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files)
        eventually((folder / "munge.socket").exists)
        start("slurmctld", "-D")
        start("slurmd", "-D")
        eventually(lambda: output_of("sinfo", "--noheader", "--format=%T") == "idle")
        yield
        output_of("scancel", "--partition=all")
        eventually(lambda: not output_of("squeue", "--noheader"))


def test_a_night_on_slurm_gives_the_same_bits_and_leaves_no_job(slurm, tmp_path, s3_url, monkeypatch):
    cli = Commands(tmp_path, Home(s3_url))
    cli.call("synth", graph := tmp_path / "graph", "--edges", 50_000)
    with graphquilt.embed(graph, tmp_path / "alone", workers=2, progress=False) as alone:
        digest = alone.digest

    site = {
        "DASK_CONFIG": str(FOLDER / "jobqueue.yaml"),
        "DASK_JOBQUEUE__SLURM__CORES": "1",
        "DASK_JOBQUEUE__SLURM__MEMORY": "2GiB",
        "DASK_JOBQUEUE__SLURM__LOCAL_DIRECTORY": str(tmp_path / "disk"),
        "DASK_JOBQUEUE__SLURM__INTERFACE": "lo",
    }
    night = f"{sys.executable} {FOLDER}/night.py {graph} {s3_url} --run-id a --machines 2"
    job = subprocess.run(
        ["sbatch", "--wait", "--wrap", night], cwd=tmp_path, env=os.environ | site, check=False
    )

    logs = [file.read_text() for file in sorted(tmp_path.glob("slurm-*.out"))]
    assert job.returncode == 0, logs
    assert f"published run a, digest {digest}" in logs[0]
    assert [("Registered to" in log and "tls://127.0.0.1" in log) for log in logs[1:]] == [True, True]
    eventually(lambda: not output_of("squeue", "--noheader"))
    assert not list((tmp_path / "disk").rglob("graphquilt-*"))
