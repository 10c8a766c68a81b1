"""Loading the pipeline takes most of a tiny night, so the embedded runs of a test process share that work.

Each run still gets a fork server of its own. It is forked from one that has loaded everything, and is then
given the environment, the folder and the streams that a new process would have had.
"""

import multiprocessing
import os
import socket
import subprocess
import sys
from multiprocessing import forkserver
from multiprocessing.reduction import recvfds, sendfds
from unittest import mock

from graphquilt import children

MODULE = "graphquilt.cluster.fork_server"
READ_AT_THE_START = ("GRAPHQUILT_PIPELINE", "NUMBA_", "PYTHON", "LD_", "LC_", "LANG", "TZ")
"""A run whose test has changed one of these variables gets a new process."""

_start_anew = children.start
_context = multiprocessing.get_context("forkserver")


def _circumstances() -> object:
    variables = {name: value for name, value in os.environ.items() if name.startswith(READ_AT_THE_START)}
    return variables, os.getpid(), os.geteuid(), os.sched_getaffinity(0)


_usual = _circumstances()


class _Forked:
    """As much of a `Popen` as the owner of a fork server uses."""

    def __init__(self, process: multiprocessing.Process) -> None:
        self._process = process
        self.pid = process.pid
        self.kill = process.kill

    def poll(self) -> int | None:
        return self._process.exitcode

    def wait(self, timeout: float | None = None) -> int:
        self._process.join(timeout)
        if self._process.exitcode is None:
            raise subprocess.TimeoutExpired(MODULE, timeout)
        return self._process.exitcode


def start(module: str, *arguments: object, **options):
    """Stands in for `children.start`."""
    if module != MODULE or _circumstances() != _usual:
        return _start_anew(module, *arguments, **options)
    _context.set_forkserver_preload(["tests.loaded_pipeline"])
    with mock.patch.dict(os.environ, children.FOR_ONE_CORE | {"PYTHONPATH": os.pathsep.join(sys.path)}):
        forkserver.ensure_running()
    os.umask(umask := os.umask(0o022))
    ours, theirs = socket.socketpair()
    with theirs:
        sendfds(ours, [1, 2])
        process = _context.Process(target=_serve, args=(theirs, options["env"], umask))
        process.start()
    return _Forked(process), ours


def _serve(parent: socket.socket, environment: dict[str, str], umask: int) -> None:
    from graphquilt.cluster import fork_server

    for stream, descriptor in enumerate(recvfds(parent, 2), start=1):
        os.dup2(descriptor, stream)
        os.close(descriptor)
    sys.stdin = parent.makefile()
    os.environ.clear()
    os.environ.update(environment)
    os.umask(umask)
    fork_server.main()
