"""Small HTTPS requests on kept connections. A commit makes forty, for which httpx is too slow."""

import http.client
import io
import select
import socket
import ssl
import time
from base64 import b64encode
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, Final, TypeVar, cast
from urllib.parse import SplitResult, unquote_to_bytes, urlsplit

from graphquilt import forks

T = TypeVar("T")

IDLE_SECONDS: Final = 200.0
"""A handshake costs a gateway as much as ten reads. Firewalls forget a connection after four minutes."""
LATER: Final = b"too many requests: the gateway is busy"
"""A gateway's answer to a request that it has no time for. Earlier releases know its first words."""
LATER_ALERT: Final = b"\x15\x03\x03\x00\x02\x02\x5a"
"""And its answer to such a hello: TLS's alert `user_canceled`."""
_LATER_REASON: Final = "TLSV1_ALERT_USER_CANCELLED"
_FRESH_SECONDS: Final = 5.0
"""A commit needs a connection that is as fresh. If the member had died, its outcome would be unknown."""
_CONNECT_SECONDS: Final = 4.0
_CHUNK_BYTES: Final = 1 << 16


class NotSentError(OSError):
    """The server has done nothing."""


class LaterError(NotSentError):
    """It is at work for a crowd."""


class _Connection(io.RawIOBase):
    """TLS works on memory here and never waits for the network, so a fork can wait for it."""

    def __init__(self, target: SplitResult, tls: ssl.SSLContext, seconds: float) -> None:
        self.plain = socket.create_connection((target.hostname, target.port or 443), seconds)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        try:
            self.plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with forks.held_off():
                self._tls = tls.wrap_bio(self._incoming, self._outgoing, server_hostname=target.hostname)
            self._drive(self._tls.do_handshake)
        except BaseException:
            self.plain.close()
            raise

    def exchange(self, request: bytes, timeout: float) -> tuple[int, bytes]:
        self.plain.settimeout(timeout)
        self._drive(partial(self._tls.write, request))
        with http.client.HTTPResponse(cast(socket.socket, self)) as response:
            response.begin()
            content = response.read()
        if response.will_close:
            self.plain.close()
        return response.status, content

    def is_open(self) -> bool:
        if self.plain.fileno() < 0:
            return False
        hang_up = select.poll()
        hang_up.register(self.plain, select.POLLIN)
        return not hang_up.poll(0)

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return cast(int, self._drive(partial(self._tls.read, len(buffer), buffer)))

    def close(self) -> None:
        """Each response closes its file, and the connection goes on."""

    def _drive(self, step: Callable[[], T]) -> T:
        while True:
            try:
                with suppress(ssl.SSLWantReadError), forks.held_off():
                    return step()
            finally:
                while self._outgoing.pending:  # The timeout is for each piece.
                    self.plain.sendall(self._outgoing.read(_CHUNK_BYTES))
            if not (data := self.plain.recv(_CHUNK_BYTES)):
                raise ConnectionResetError("the server has hung up")
            self._incoming.write(data)


class Poster:
    """Safe to share between threads."""

    def __init__(self, tls: ssl.SSLContext, headers: Mapping[str, str] | None = None) -> None:
        self._tls = tls
        self._headers = [f"{name}: {value}" for name, value in (headers or {}).items()]
        self._idle: defaultdict[str, deque[tuple[_Connection, float]]] = defaultdict(deque)
        self._is_closed = False

    def post(self, url: str, body: bytes, timeout: float, *headers: str) -> tuple[int, bytes]:
        """The reply's status and content. Every failure is an `OSError`."""
        return self._send("POST", url, body, timeout, *headers)

    def get(self, url: str, timeout: float) -> tuple[int, bytes]:
        return self._send("GET", url, b"", timeout)

    def _send(self, method: str, url: str, body: bytes, timeout: float, *headers: str) -> tuple[int, bytes]:
        target = urlsplit(url)
        login, _, address = target.netloc.rpartition("@")
        head = [f"{method} {target.path} HTTP/1.1", f"Host: {address}", f"Content-Length: {len(body)}"]
        if login:
            head.append(f"Authorization: Basic {b64encode(unquote_to_bytes(login)).decode()}")
        request = "\r\n".join([*head, *self._headers, *headers, "\r\n"]).encode() + body
        idle = self._take_idle(address, _FRESH_SECONDS if url.endswith("/txn") else IDLE_SECONDS)
        connection = idle or self._connect(target, min(timeout, _CONNECT_SECONDS))
        try:
            status, content = connection.exchange(request, timeout)
        except (OSError, http.client.HTTPException) as error:
            connection.plain.close()
            self._take_idle(address, 0)  # If its machine has started again, each would fail in turn.
            raise OSError(repr(error)) from error
        self._idle[address].append((connection, time.monotonic()))
        if self._is_closed:
            self.close()
        if content == LATER:
            raise LaterError(content.decode())
        return status, content

    def close(self) -> None:
        """A connection that is in use is closed when its request ends."""
        self._is_closed = True
        for address in list(self._idle):
            self._take_idle(address, 0)

    def _take_idle(self, address: str, seconds: float) -> _Connection | None:
        """The last to be used, if that was within so many seconds. If not, all are closed."""
        with suppress(IndexError):
            while True:
                connection, since = self._idle[address].pop()
                if time.monotonic() - since < seconds and connection.is_open():
                    return connection
                connection.plain.close()
        return None

    def _connect(self, target: SplitResult, seconds: float) -> _Connection:
        try:
            return _Connection(target, self._tls, seconds)
        except (OSError, ValueError) as error:
            if _LATER_REASON in str(error):
                raise LaterError(LATER.decode()) from error
            raise NotSentError(repr(error)) from error
