"""Keeps callers who have not shown a node's certificate from using up a server's descriptors and threads."""

import math
import resource
import select
import socket
import ssl
import threading
import time
from contextlib import suppress
from typing import Final

from graphquilt.storage.transport import wire

HANDSHAKE_SECONDS: Final = 30
_MOST_STRANGERS: Final = 2048
"""For each process. All of a large fleet's task processes may call a store at once, and it has several."""
_MOST_READERS: Final = 1 << 15
"""Their connections take about a gigabyte."""


class _Crowd:
    """Connections, the oldest first, that may have a share of the descriptors, and last so many seconds."""

    def __init__(self, *, share: float, most: float = math.inf, seconds: float = math.inf) -> None:
        self._share = share
        self._most = most
        self._seconds = seconds
        self._due: dict[socket.socket, float] = {}
        self._lock = threading.Lock()
        self._is_watching = False

    def admit(self, connection: socket.socket) -> None:
        """The oldest makes room, and not the newest, so that a crowd of idle callers keeps nobody out."""
        descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        with self._lock:
            self._due.setdefault(connection, time.monotonic() + self._seconds)
            while len(self._due) > min(descriptors * self._share, self._most):
                self._drop(next(iter(self._due)))
            if self._seconds < math.inf and not self._is_watching:
                threading.Thread(target=self._keep_dropping_the_late, daemon=True).start()
                self._is_watching = True

    def forget(self, connection: socket.socket) -> None:
        with self._lock:
            self._due.pop(connection, None)

    def _keep_dropping_the_late(self) -> None:
        while True:
            time.sleep(1)
            with self._lock:
                for connection in [each for each, due in self._due.items() if due < time.monotonic()]:
                    self._drop(connection)

    def _drop(self, connection: socket.socket) -> None:
        """Whoever serves the connection then sees its end, and closes it."""
        del self._due[connection]
        with suppress(OSError):
            socket.socket.shutdown(connection, socket.SHUT_RDWR)  # That of `SSLSocket` would turn TLS off.


class Guard:
    """Limits the number and the age of a server's unfinished handshakes, and the number of its readers."""

    def __init__(self) -> None:
        self._strangers = _Crowd(share=1 / 4, most=_MOST_STRANGERS, seconds=HANDSHAKE_SECONDS)
        self._readers = _Crowd(share=1 / 3, most=_MOST_READERS)
        self._fleet = _Crowd(share=1 / 3)

    def admit(self, connection: socket.socket) -> None:
        self._strangers.admit(connection)

    def note_greeted(
        self, connection: socket.socket, common_name: str | None, *, is_spare: bool = False
    ) -> None:
        """A node's connection `is_spare` if a whole fleet keeps such, and others must still get in."""
        self._strangers.forget(connection)
        if common_name == wire.READER:
            self._readers.admit(connection)
        elif is_spare:
            self._fleet.admit(connection)

    def forget(self, connection: socket.socket) -> None:
        """Call this before the connection is closed."""
        for crowd in (self._strangers, self._readers, self._fleet):
            crowd.forget(connection)


def guarded(server: ssl.SSLContext) -> ssl.SSLContext:
    """Give this context's sockets a `Guard`.

    The server must call `do_handshake`, or have `wrap_socket` do so. It may use threads or an event loop.
    """
    guard = Guard()

    class Connection(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            guard.admit(self)
            super().do_handshake(block)
            guard.note_greeted(self, wire.common_name(self))

        def close(self) -> None:
            guard.forget(self)
            super().close()

    server.sslsocket_class = Connection
    return server


def has_hung_up(connection: socket.socket) -> bool:
    """A busy server that served those who have tired of waiting would never get to the others in time."""
    poll = select.poll()
    poll.register(connection, select.POLLRDHUP)
    return bool(poll.poll(0))
