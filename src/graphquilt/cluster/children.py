"""The long-lived processes in which a worker's tasks run.

A task that holds the GIL, leaks or is killed for its memory then harms only its own process. They are
forked from a *nursery* that has loaded the pipeline, so a new one is warm in milliseconds.
"""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

_LONGEST_LINE: Final = 1 << 26
_ENVIRONMENT: Final = {
    # A slot is one core.
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "ARROW_IO_THREADS": "1",
    # Left alone, glibc gives large arrays back at once, and every task faults their pages in afresh.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(512 << 20),
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}


class ChildDiedError(Exception):
    pass


class _Child(NamedTuple):
    pid: int
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class Children:
    """Starts loading at once. All but `close` is for one event loop."""

    def __init__(self, home: Path, name: str) -> None:
        self.name = name
        self._command = [sys.executable, "-m", "graphquilt.cluster.nursery", str(home), name]
        self._idle: list[_Child] = []
        self._start_nursery()

    async def warm(self) -> None:
        self._idle.append(await self._take())

    async def ask(self, order: bytes) -> bytes:
        """If this is cancelled, the child is killed: nobody wants its answer."""
        child = await self._take()
        answer = b""
        try:
            child.writer.write(order + b"\n")
            with suppress(ConnectionError):
                answer = await child.reader.readline()
        except asyncio.CancelledError:
            with suppress(ProcessLookupError):
                os.kill(child.pid, signal.SIGKILL)
            raise
        finally:
            if not answer.endswith(b"\n"):
                child.writer.close()
        if not answer.endswith(b"\n"):
            raise ChildDiedError("its process died, most likely for lack of memory; try more partitions")
        self._idle.append(child)
        return answer

    def dismiss(self) -> None:
        """Let the idle children go, before their event loop does."""
        while self._idle:
            self._idle.pop().writer.close()

    def close(self) -> None:
        """The nursery takes the closing of its socket as the order to end, so our death ends it too."""
        self._socket.close()
        if not self._has_forked:
            self._nursery.kill()  # It may still be loading, and has no children to see to.
        self._nursery.wait()

    def _start_nursery(self) -> None:
        self._has_forked = False
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._nursery = subprocess.Popen(
                self._command, stdin=theirs.fileno(), env=os.environ | _ENVIRONMENT
            )

    async def _take(self) -> _Child:
        while self._idle:
            child = self._idle.pop()
            if not child.reader.at_eof():
                return child
            child.writer.close()
        if self._nursery.poll() is not None:
            self._socket.close()
            self._start_nursery()
        ours, theirs = socket.socketpair()
        with theirs, suppress(ConnectionError):
            socket.send_fds(self._socket, [b"!"], [theirs.fileno()])
        reader, writer = await asyncio.open_unix_connection(sock=ours, limit=_LONGEST_LINE)
        try:
            pid = int(await reader.readline())
        except (ValueError, ConnectionError):
            writer.close()
            raise ChildDiedError("no process could be started for it") from None
        self._has_forked = True
        return _Child(pid, reader, writer)
