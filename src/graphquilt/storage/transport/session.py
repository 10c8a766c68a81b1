"""One connection to a storage node, in as much of HTTP/1.1 as our client needs.

`http.server` took longer to parse a request than we take to answer it. Nothing is parsed until the client has
shown a certificate of ours.
"""

import logging
import selectors
import socket
import ssl
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import urlsplit

from graphquilt.errors import UsageError
from graphquilt.storage.catalog.ownership import WrongOwnerError
from graphquilt.storage.transport import wire

log = logging.getLogger(__name__)

_RELAY_CONNECT_SECONDS = 5
_TLS_RECORD_BYTES = 16 << 10
_LONGEST_LINE = 8192
_MOST_HEADERS = 100
_CHUNK_BYTES = 256 << 10
CHUNK_SECONDS = 0.25
"""A chunk is sent at least this often, so that the client can tell a slow disk from a dead node."""

_TURN_SECONDS = 0.005
"""A thread that has its turn for longer is waiting for the disk, and the others go on beside it."""
_turn = threading.Lock()

Part = bytes | memoryview
Parts = Iterator[Part]


class RefusalError(Exception):
    def __init__(self, status: HTTPStatus, reason: object) -> None:
        super().__init__(reason)
        self.status = status


class Request(NamedTuple):
    method: str
    target: str
    headers: dict[str, str]


class Session:
    def __init__(self, connection: ssl.SSLSocket, count: Callable[[str, int], None]) -> None:
        self.role = wire.common_name(connection)
        self.unread = 0
        """How much of the request's body is yet to come."""
        self.takes_turns = False
        """Whether the reply is of many small parts. One that hashes or fetches must delay no other."""
        self._connection = connection
        self._count = count
        self._incoming = connection.makefile("rb")
        self._is_replying = False

    def serve(self, answer: Callable[["Session", Request], None]) -> None:
        try:
            while line := self._read_line():
                method, _, rest = line.partition(" ")
                self._is_replying = False
                self._count("requests", 1)
                answer(self, Request(method, rest.removesuffix(" HTTP/1.1"), self._read_headers()))
        except RefusalError as refusal:
            self._refuse(refusal.status, refusal)
        except WrongOwnerError as error:
            self._refuse(HTTPStatus.CONFLICT, error)
        except (UsageError, ValueError, zlib.error) as error:
            self._refuse(HTTPStatus.BAD_REQUEST, error)
        except OSError:
            raise
        except Exception:  # Whatever a request causes, it ends only its own connection.
            log.exception("could not answer a request")
        finally:
            self._incoming.close()

    def whole_body(self) -> bytes:
        body = self._incoming.read(self.unread)
        self.unread = 0
        return body

    def body(self) -> Iterator[memoryview]:
        """The request's body, in pieces that share one buffer."""
        buffer = memoryview(bytearray(min(self.unread, _CHUNK_BYTES)))
        while self.unread:
            got = self._incoming.readinto(buffer[: self.unread])
            if not got:
                raise ConnectionResetError("the client left in the middle of its request")
            self.unread -= got
            yield buffer[:got]

    def send_whole(self, status: HTTPStatus, text: bytes) -> None:
        head = f"HTTP/1.1 {status} {status.phrase}\r\nContent-Type: text/plain\r\nContent-Length: {len(text)}"
        self._connection.sendall(head.encode() + b"\r\nConnection: close\r\n\r\n" + text)

    def send_parts(self, parts: Iterable[Part]) -> None:
        self._send(_framed(part) for part in parts)

    def send_batch(self, replies: Iterable[Iterable[Part]]) -> None:
        """Each reply goes as parts that hold runs of its own parts, and then an empty one."""

        def runs() -> Iterator[list[Part]]:
            for parts in replies:
                for run, _ in _chunks(map(_framed, parts)):
                    if run:
                        yield [wire.LENGTH.pack(sum(map(len, run))), *run]
                yield _framed(b"")

        self._send(runs())

    def relay(self, address: str) -> None:
        """Serve a task whose own link to another node is dead. Its TLS passes through unread."""
        target = urlsplit(f"//{address}")
        with socket.create_connection((target.hostname, target.port or 0), _RELAY_CONNECT_SECONDS) as onward:
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            _splice(self._connection, onward)
        raise ConnectionAbortedError("a tunnel is its connection's last request")

    def _read_line(self) -> str:
        return self._incoming.readline(_LONGEST_LINE).decode("latin-1").strip()

    def _read_headers(self) -> dict[str, str]:
        headers: dict[str, str] = {}
        while len(headers) < _MOST_HEADERS and (line := self._read_line()):
            name, _, value = line.partition(":")
            headers[name.title()] = value.strip()
        return headers

    def _refuse(self, status: HTTPStatus, reason: Exception) -> None:
        self._count("refusals", 1)
        if not self._is_replying:
            self.send_whole(status, str(reason)[:500].encode())
            # Closing with the request half read would reset the connection, and the reason would be lost.
            for _ in self.body():
                pass

    def _send(self, pieces: Iterable[list[Part]]) -> None:
        chunks = _chunks(pieces)
        for chunk, is_last in _in_turn(chunks) if self.takes_turns else chunks:
            # The headers go out with the first chunk. A small reply then takes a single write, and a request
            # that turns out to be bad can still be refused.
            head = b"" if self._is_replying else b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
            self._is_replying = True
            size = sum(map(len, chunk))
            framed = [b"%x\r\n" % size, *chunk, b"\r\n"] if size else []
            # Without the cork, each TLS record would travel in a packet of its own.
            message = b"".join([head, *framed, b"0\r\n\r\n" * is_last])
            if has_many_records := len(message) > _TLS_RECORD_BYTES:
                self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            self._connection.sendall(message)
            if has_many_records:
                self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
            self._count("sent_bytes", size)


def _framed(part: Part) -> list[Part]:
    return [wire.LENGTH.pack(len(part)), part]


def _chunks(pieces: Iterable[list[Part]]) -> Iterator[tuple[list[Part], bool]]:
    """Gather them without a copy. Each chunk comes with whether it is the last, which may be empty."""
    chunk: list[Part] = []
    size = 0
    due = time.monotonic() + CHUNK_SECONDS
    for more in pieces:
        chunk += more
        size += sum(map(len, more))
        if size >= _CHUNK_BYTES or time.monotonic() > due:
            yield chunk, False
            chunk, size, due = [], 0, time.monotonic() + CHUNK_SECONDS
    yield chunk, True


def _in_turn(chunks: Iterator[tuple[list[Part], bool]]) -> Iterator[tuple[list[Part], bool]]:
    """Threads that make their chunks side by side spend longer on passing the GIL than on the chunks."""
    is_last = False
    while not is_last:
        has_turn = _turn.acquire(timeout=_TURN_SECONDS)
        try:
            chunk, is_last = next(chunks)
        finally:
            if has_turn:
                _turn.release()
        yield chunk, is_last


def _splice(client: socket.socket, node: socket.socket) -> None:
    """Copy what either side sends to the other, until one of them closes or both are idle."""
    with selectors.PollSelector() as selector:
        selector.register(client, selectors.EVENT_READ, (client, node))
        selector.register(node, selectors.EVENT_READ, (node, client))
        while ready := selector.select(wire.IDLE_SECONDS):
            for key, _ in ready:
                source, target = key.data
                source.setblocking(False)  # What has arrived may be only a part of a TLS record.
                target.settimeout(wire.IDLE_SECONDS)
                with suppress(ssl.SSLWantReadError):
                    if not (data := source.recv(_TLS_RECORD_BYTES)):
                        return
                    target.sendall(data)
