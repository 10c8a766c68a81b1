"""Makes one request to one storage node, as a coroutine over a non-blocking TLS socket.

This implements only the small part of HTTP that our own nodes use. The usual clients either take twice the
CPU time for each byte, or block and so need a thread for each request. See journal/storage-transport.md.
"""

import os
import socket
import ssl
from collections.abc import Callable, Generator
from selectors import EVENT_READ, EVENT_WRITE
from typing import NamedTuple, TypeAlias
from urllib.parse import urlsplit

import numpy as np

from graphquilt.storage import wire

Steps: TypeAlias = Generator[int, None, None]
"""A coroutine that yields the selector event that it needs before it can go on."""

_RECORD_BYTES = 16 << 10
_SEND_BYTES = 256 << 10
_CHUNK_LINE_BYTES = len(wire.CHUNK_LINE % 0)


class Request(NamedTuple):
    method: str
    path: str
    body: memoryview
    on_part: Callable[[memoryview], None] = lambda part: None
    catalog: str = ""
    """The catalog's identity, which a request that changes anything must carry."""


class StatusError(OSError):
    """The node answered, with an error."""

    def __init__(self, status: int, reason: str) -> None:
        super().__init__(f"{status} {reason}")
        self.status = status


class Link:
    """A connection that is made when it is first needed, and kept. One thread uses it at a time."""

    def __init__(self, name: str, url: str, tls: ssl.SSLContext, via: str | None = None) -> None:
        """With `via`, the URL is that of this other node, which relays the connection."""
        self._name, self.via = name, via
        self.url = url
        self._url = urlsplit(url)
        self._tls = tls
        self._socket: socket.socket | None = None
        self._ahead = memoryview(b"")
        self.answered = False
        """Whether any of the reply to the latest request has arrived."""
        self.moved = 0
        """Bytes sent and received so far."""

    def fileno(self) -> int:
        return self._socket.fileno() if self._socket else -1

    def close(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None

    def exchange(self, request: Request) -> Steps:
        """Send the request and receive its reply. After an OSError the link must be closed."""
        if self._socket:
            try:
                return (yield from self._send_and_receive(self._socket, request))
            except OSError:
                # The node may have restarted while the connection lay idle. Every request is safe to repeat.
                if self.answered:
                    raise
                self.close()
        connection = yield from self._connect()
        if self.via:
            yield from self._send(connection, memoryview(f"CONNECT {self._name} HTTP/1.1\r\n\r\n".encode()))
            yield from self._receive_head(connection)
        return (yield from self._send_and_receive(connection, request))

    def _connect(self) -> Generator[int, None, socket.socket]:
        host = self._url.hostname or ""
        plain = self._socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        plain.setblocking(False)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            plain.connect((host, self._url.port))
        except BlockingIOError:
            yield EVENT_WRITE
        if code := plain.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))
        secure = self._socket = self._tls.wrap_socket(
            plain, server_hostname=host, do_handshake_on_connect=False
        )
        while True:
            try:
                secure.do_handshake()
                return secure
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as blocked:
                yield _needs(blocked)

    def _send_and_receive(self, connection: socket.socket, request: Request) -> Steps:
        self.answered = False
        method, path, body, on_part, catalog = request
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {self._url.netloc}\r\nContent-Length: {len(body)}\r\n"
            f"{wire.STORE_HEADER}: {self._name}\r\n{wire.CATALOG_HEADER}: {catalog}\r\n\r\n"
        )
        with wire.full_packets(connection):
            yield from self._send(connection, memoryview(head.encode() + body[:_RECORD_BYTES]))
            yield from self._send(connection, body[_RECORD_BYTES:])
        yield from self._receive_head(connection)
        line = memoryview(bytearray(_CHUNK_LINE_BYTES))
        size = -1
        while size:
            yield from self._fill(connection, line)
            size = _number(bytes(line), 16)
            chunk = np.empty(size + len(b"\r\n"), np.uint8).data
            yield from self._fill(connection, chunk)
            for part in wire.parts(chunk[:size]):
                on_part(part)

    def _send(self, connection: socket.socket, data: memoryview) -> Steps:
        while data:
            try:
                sent = connection.send(data[:_SEND_BYTES])
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as blocked:
                yield _needs(blocked)
            else:
                data = data[sent:]
                self.moved += sent

    def _receive_head(self, connection: socket.socket) -> Steps:
        """Read the status line and headers. The node puts them at the start of a TLS record, so one read
        is enough.
        """
        while True:
            try:
                record = connection.recv(_RECORD_BYTES)
                break
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as blocked:
                yield _needs(blocked)
        if not record:
            raise ConnectionResetError("the node closed the connection")
        self.answered = True
        head, _, rest = record.partition(b"\r\n\r\n")
        status = _number(head.removeprefix(b"HTTP/1.1 ")[:3], 10)
        if status != 200:
            raise StatusError(status, rest.decode(errors="replace"))
        self._ahead = memoryview(rest)

    def _fill(self, connection: socket.socket, view: memoryview) -> Steps:
        size, filled = len(view), min(len(view), len(self._ahead))
        view[:filled], self._ahead = self._ahead[:filled], self._ahead[filled:]
        while filled < size:
            try:
                got = connection.recv_into(view[filled:], min(size - filled, _RECORD_BYTES))
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as blocked:
                yield _needs(blocked)
                continue
            if not got:
                raise ConnectionResetError("the node closed the connection")
            filled += got
            self.moved += got


def _needs(blocked: ssl.SSLError) -> int:
    return EVENT_READ if isinstance(blocked, ssl.SSLWantReadError) else EVENT_WRITE


def _number(text: bytes, base: int) -> int:
    try:
        return int(text, base)
    except ValueError:
        raise ConnectionError(f"this is no storage node: it said {text!r}") from None
