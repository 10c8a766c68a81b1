"""What every process of a node does, whatever its role."""

import ctypes
import signal
import subprocess
import sys
from contextlib import suppress

import psutil

from tests.local_cluster import eventually

PR_SET_CHILD_SUBREAPER = 36


def test_a_node_that_is_a_containers_first_process_leaves_no_zombies(idle_cluster):
    def schedulers():
        found = []
        for process in psutil.Process(node.pid).children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                found += [process] if "graphquilt.cluster.dask_setup" in process.cmdline() else []
        return found

    home = idle_cluster.home.location
    command = [sys.executable, "-m", "graphquilt", "node", "--home", home, "--name", "coordinator-0"]
    with subprocess.Popen(
        command, preexec_fn=lambda: ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    ) as node:
        try:
            eventually(schedulers)
            [orphan] = schedulers()
            orphan.parent().send_signal(signal.SIGKILL)
            eventually(lambda: not orphan.is_running(), 30)  # A zombie counts as running.
        finally:
            node.kill()
