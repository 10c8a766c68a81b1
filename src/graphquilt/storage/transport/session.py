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
        self._early = b""
        """What has come with a request's head, and lies after it."""
        self._is_replying = False

    def serve(self, answer: Callable[["Session", Request], None]) -> None:
        try:
            while request := self._read_head():
                self._count("requests", 1)
                answer(self, request)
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

    def whole_body(self) -> bytes:
        if len(self._early) == self.unread:
            body, self._early, self.unread = self._early, b"", 0
            return body
        return b"".join(map(bytes, self.body()))

    def body(self) -> Iterator[memoryview]:
        """The request's body, in pieces that share one buffer."""
        buffer = memoryview(bytearray(min(self.unread, _CHUNK_BYTES)))
        filled = min(self.unread, len(self._early))
        buffer[:filled], self._early = self._early[:filled], self._early[filled:]
        while size := min(self.unread, len(buffer)):
            while filled < size:
                if not (got := self._connection.recv_into(buffer[filled:], size - filled)):
                    raise ConnectionResetError("the client left in the middle of its request")
                filled += got
            self.unread -= size
            filled = 0
            yield buffer[:size]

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

    def _read_head(self) -> Request | None:
        self._is_replying = False
        while (end := self._early.find(b"\r\n\r\n")) < 0:
            if len(self._early) > _TLS_RECORD_BYTES:
                raise UsageError("the request's head is too long")
            if not (more := self._connection.recv(_TLS_RECORD_BYTES)):
                return None
            self._early += more
        first, *lines = self._early[:end].decode("latin-1").split("\r\n")
        self._early = self._early[end + 4 :]
        method, _, rest = first.partition(" ")
        headers = {}
        for line in lines:
            name, _, value = line.partition(":")
            headers[name.title()] = value.strip()
        return Request(method, rest.removesuffix(" HTTP/1.1"), headers)

    def _refuse(self, status: HTTPStatus, reason: Exception) -> None:
        self._count("refusals", 1)
        if not self._is_replying:
            self.send_whole(status, str(reason)[:500].encode())
            # Closing with the request half read would reset the connection, and the reason would be lost.
            for _ in self.body():
                pass

    def _send(self, runs: Iterable[list[Part]]) -> None:
        chunks = _chunks(runs)
        for chunk, is_last in _in_turn(chunks) if self.takes_turns else chunks:
            # The headers go out with the first chunk. A small reply then takes a single write, and a request
            # that turns out to be bad can still be refused.
            head = b"" if self._is_replying else b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
            self._is_replying = True
            size = sum(map(len, chunk))
            framed = [b"%x\r\n" % size, *chunk, b"\r\n"] if size else []
            pieces = [head, *framed, b"0\r\n\r\n" * is_last]
            # Without the cork, each TLS record would travel in a packet of its own.
            if has_many_records := size > _TLS_RECORD_BYTES:
                self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            if chunk and len(chunk[-1]) > _CHUNK_BYTES:  # No other part can be large. It is not worth a copy.
                self._connection.sendall(b"".join(pieces[:-3]))
                self._connection.sendall(chunk[-1])
                del pieces[:-2]
            self._connection.sendall(b"".join(pieces))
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
