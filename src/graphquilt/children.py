"""How we start a module of ours as a child process, and how that knows when its parent has gone."""

import ctypes
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Final

from graphquilt.paths import PYTHON

FOR_ONE_CORE: Final = {
    # Each task is given its cores by the driver, so libraries must not start threads of their own.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "ARROW_IO_THREADS": "1",
    # By default glibc returns large arrays to the kernel at once, and the kernel must zero their pages again
    # for the next ones. So all arrays come from the heap, which keeps what a task needs, in huge pages.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(2 << 30),
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}
"""The environment of a process that computes."""
_PR_SET_PDEATHSIG: Final = 1
_PR_SET_CHILD_SUBREAPER: Final = 36
_PR_GET_CHILD_SUBREAPER: Final = 37
_prctl = ctypes.CDLL(None).prctl
_adopting = threading.Lock()


def start(
    module: str,
    *arguments: object,
    env: Mapping[str, str] | None = None,
    cwd: str | None = None,
    pass_fds: Sequence[int] = (),
    process_group: int | None = None,
) -> tuple["subprocess.Popen[bytes]", socket.socket]:
    """Returns the child, and our end of the socket that is its standard input. The options are `Popen`'s."""
    command = [*PYTHON, "-m", module, *map(str, arguments)]
    ours, theirs = socket.socketpair()
    with ours, theirs:
        child = subprocess.Popen(
            command, stdin=theirs.fileno(), env=env, cwd=cwd, pass_fds=pass_fds, process_group=process_group
        )
        return child, socket.socket(fileno=ours.detach())


def parent() -> socket.socket:
    """In the child: the other end of that socket. It closes when the parent ends, however that does."""
    return socket.socket(fileno=sys.stdin.fileno())


def die_with(parent: int) -> None:
    """In a child that has just been forked. This ends it even if it is stopped, or holds the GIL."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def kill_group(leader: "subprocess.Popen[bytes]") -> None:
    """Kill a child with its forks, and collect them all. A container's first process may collect none."""
    if leader.returncode is not None:  # Its ID may be another's by now.
        return
    was_adopting = ctypes.c_int()
    with _adopting:
        _prctl(_PR_GET_CHILD_SUBREAPER, ctypes.byref(was_adopting), 0, 0, 0)
        _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        try:
            with suppress(ProcessLookupError):
                os.killpg(leader.pid, signal.SIGKILL)
            leader.wait()
            with suppress(ChildProcessError):
                while True:
                    os.waitpid(-leader.pid, 0)
        finally:
            _prctl(_PR_SET_CHILD_SUBREAPER, was_adopting.value, 0, 0, 0)


def end_after(waiting: Callable[[], object]) -> None:
    """Call this in a thread of its own, and then end the process, whatever its other threads are doing."""

    def watch() -> None:
        try:
            waiting()
        finally:
            os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
