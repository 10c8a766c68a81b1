"""How we start a module of ours as a child process, and how one process knows that another has gone."""

import ctypes
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

from graphquilt.paths import PYTHON, with_our_imports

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
_M_TRIM_THRESHOLD: Final = -1
_M_MMAP_MAX: Final = -4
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
            command,
            stdin=theirs.fileno(),
            env=with_our_imports(env),
            cwd=cwd,
            pass_fds=pass_fds,
            process_group=process_group,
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


def pid_namespace() -> str:
    """A name for the machine or the container in which our process ID means something.

    Two machines may have one host name, and the root namespace has the same number on all of them.
    """
    namespace = Path("/proc/self/ns/pid").stat().st_ino
    return f"{socket.gethostname()}:{boot_id()}:{namespace}"


def start_of(pid: int) -> str | None:
    """When the process started, which tells it from others that had its ID, or None if it has ended.

    Raises `PermissionError` if it is there, but this machine hides other users' processes.
    """
    with suppress(ProcessLookupError):
        try:
            stat = Path(f"/proc/{pid}/stat").read_text(errors="replace")
        except FileNotFoundError as error:
            os.kill(pid, 0)
            raise PermissionError from error
        state, *fields = stat.rpartition(")")[2].split()
        return None if state == "Z" else fields[18]
    return None


def own_name() -> str:
    return f"{os.getpid()}@{pid_namespace()}@{start_of(os.getpid())}"


def has_ended(name: str) -> bool:
    """Whether the process that had this `own_name` is surely gone. That shows only on its own machine."""
    pid, _, rest = name.partition("@")
    namespace, _, started = rest.partition("@")  # The names that earlier versions stored lack the start.
    with suppress(PermissionError):
        if namespace == pid_namespace():
            return (start := start_of(int(pid))) is None or started not in ("", start)
    return False


def keep_freed_memory() -> None:
    """For a process that computes, but did not start with that environment."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_MAX, 0)
        mallopt(_M_TRIM_THRESHOLD, 1 << 30)


def boot_id() -> str:
    """It differs for each machine, and after each start of one."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
