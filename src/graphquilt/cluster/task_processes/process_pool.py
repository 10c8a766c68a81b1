"""A worker's pool of task processes, which it asks the fork server for as it needs them."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.cluster.task_processes.hangs import HangDetector, HungError

_LONGEST_LINE: Final = 1 << 26
_CLOSE_SECONDS: Final = 10.0
_ENVIRONMENT: Final = {
    # Each task is given its cores by the schedule, so libraries must not start threads of their own.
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


class TaskProcessError(Exception):
    """A task's process died, hung or could not be started."""


class _TaskProcess(NamedTuple):
    pid: int
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class ProcessPool:
    """Starts its fork server at once. Every method but `close` must be called from one event loop."""

    def __init__(self, home: Path | str, name: str) -> None:
        self.name = name
        self.code_version = ""
        """The version of the pipeline that the fork server loaded. It is known once `warm` has returned."""
        self._command = [sys.executable, "-m", "graphquilt.cluster.nursery", str(home), name]
        self._idle: list[_TaskProcess] = []
        self._start_fork_server()

    async def warm(self) -> None:
        """Wait until the pipeline has loaded, and start one process."""
        self._idle.append(await self._take())

    async def ask(self, request: bytes, expires: float) -> bytes:
        """Have an idle process run the request, and return its answer.

        The process is killed if it hangs, or if this call is cancelled, since nobody then wants its answer.
        """
        child = await self._take()
        try:
            child.writer.write(b"%f %b\n" % (expires, request))
            answer = await HangDetector(child.pid).guard(_read_line(child.reader))
        except BaseException as error:
            with suppress(ProcessLookupError):
                os.kill(child.pid, signal.SIGKILL)
            child.writer.close()
            if isinstance(error, HungError):
                raise TaskProcessError(f"its process {error}, and was killed") from None
            raise
        if not answer:
            child.writer.close()
            raise TaskProcessError("its process died, most likely for lack of memory; try more partitions")
        self._idle.append(child)
        return answer

    def close_idle(self) -> None:
        """Let the idle processes end. Call this before their event loop closes."""
        while self._idle:
            self._idle.pop().writer.close()

    def close(self) -> None:
        """The fork server ends when its socket closes, which also makes it end if we die."""
        self._socket.close()
        if not self._has_forked:
            self._fork_server.kill()  # It may still be loading, and has no children to stop.
        with suppress(subprocess.TimeoutExpired):
            self._fork_server.wait(_CLOSE_SECONDS)
        self._fork_server.kill()
        self._fork_server.wait()

    def _start_fork_server(self) -> None:
        self._has_forked = False
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._fork_server = subprocess.Popen(
                self._command, stdin=theirs.fileno(), env=os.environ | _ENVIRONMENT
            )
        self._fork_server_hangs = HangDetector(self._fork_server.pid)

    def _replace_fork_server(self) -> None:
        self._fork_server.kill()
        with suppress(subprocess.TimeoutExpired):  # A process that is stuck in the kernel lingers.
            self._fork_server.wait(0.2)
        self._socket.close()
        self._start_fork_server()

    async def _take(self) -> _TaskProcess:
        while self._idle:
            child = self._idle.pop()
            if not child.reader.at_eof():
                return child
            child.writer.close()
        return await self._fork()

    async def _fork(self) -> _TaskProcess:
        if self._fork_server.poll() is not None:
            self._replace_fork_server()
        fork_server = self._fork_server
        ours, theirs = socket.socketpair()
        with theirs, suppress(ConnectionError):
            socket.send_fds(self._socket, [b"!"], [theirs.fileno()])
        reader, writer = await asyncio.open_unix_connection(sock=ours, limit=_LONGEST_LINE)
        greeting = b""
        try:
            greeting = await self._fork_server_hangs.guard(_read_line(reader))
        except HungError as error:
            if fork_server is self._fork_server:
                self._replace_fork_server()
            raise TaskProcessError(f"the process that starts tasks {error}, and was killed") from None
        finally:
            if not greeting:
                writer.close()
        if not greeting:
            raise TaskProcessError("no process could be started for it")
        pid, self.code_version = greeting.decode().strip().split(" ", 1)
        self._has_forked = True
        return _TaskProcess(int(pid), reader, writer)


async def _read_line(reader: asyncio.StreamReader) -> bytes:
    """Read a line, or return nothing if the other process ends first."""
    with suppress(ConnectionError, asyncio.IncompleteReadError):
        return await reader.readuntil()
    return b""
