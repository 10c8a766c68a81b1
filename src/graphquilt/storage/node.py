"""Serves the disk of a storage node or a worker over mutual TLS. It keeps no state about other nodes.

A few processes share the listening socket, with a thread for each connection. Reading a small section takes
four system calls, and the threads of one process would spend longer on passing the GIL at each of them.
"""

import errno
import hashlib
import logging
import mmap
import os
import selectors
import shutil
import signal
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import Annotated, NoReturn
from urllib.parse import urlsplit

import numpy as np
from prometheus_client import CONTENT_TYPE_LATEST, REGISTRY, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from pydantic import Field, TypeAdapter, ValidationError

from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.storage import wire
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.disk import NOTHING, Copy, Disk, Fill
from graphquilt.storage.ownership import Stamp, WrongOwnerError

log = logging.getLogger(__name__)

_MAX_PROCESSES = 8
_HANDSHAKE_SECONDS = 30
_RELAY_CONNECT_SECONDS = 5
_TLS_RECORD_BYTES = 16 << 10
_STALLED_SECONDS = 120
_CHUNK_BYTES = 512 << 10
_CHUNK_SECONDS = 0.25
"""A chunk is sent at least this often, so that the client can tell a slow disk from a dead node."""
_MAX_PART_OF_ROWS = 2 * wire.MAX_WIDTH
_DISK_FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_POST_ROUTES = (
    "sections",
    "rows",
    "blobs",
    "audit",
    "scrub",
    "spaces",
    "delete",
    "sweep",
    "adopt",
    "fill",
    "refill",
)
_CHANGING_ROUTES = ("put", "delete", "sweep", "adopt", "fill", "refill")
_COUNTERS = {
    "requests": "Requests received.",
    "refusals": "Requests answered with an error.",
    "stored_bytes": "Bytes stored for clients.",
    "sent_bytes": "Bytes read for clients.",
    "rotten_copies": "Times that an audit found a corrupt copy.",
}
_SLOTS = {name: slot for slot, name in enumerate(_COUNTERS)}

_Number = Annotated[int, Field(ge=0, le=wire.MAX_BLOB_BYTES)]
_NAMES = TypeAdapter(list[str])
_REFS = TypeAdapter(list[BlobRef])
_BLOBS = TypeAdapter(list[tuple[str, str]])
_NUMBERED = TypeAdapter(list[tuple[str, str, _Number]])
_ROW_BLOCKS = TypeAdapter(list[tuple[str, str, _Number, _Number]])

_Parts = Iterator[memoryview]


class _RefusalError(Exception):
    def __init__(self, status: HTTPStatus, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class _Metrics:
    """A Prometheus collector. Create it before forking, since each process counts in its own shared row."""

    def __init__(self, data_dir: Path, processes: int) -> None:
        self.process = 0
        """Which row this process counts in."""
        self._data_dir = data_dir
        self._counts = memoryview(mmap.mmap(-1, 8 * processes * len(_COUNTERS))).cast("Q")
        self._lock = threading.Lock()

    def add(self, name: str, amount: int = 1) -> None:
        with self._lock:
            self._counts[self.process * len(_COUNTERS) + _SLOTS[name]] += amount

    def collect(self) -> Iterator[Metric]:
        for name, slot in _SLOTS.items():
            total = sum(self._counts[slot :: len(_COUNTERS)])
            yield CounterMetricFamily(f"graphquilt_store_{name}", _COUNTERS[name], total)
        if self._data_dir.exists():
            free = shutil.disk_usage(self._data_dir).free
            yield GaugeMetricFamily("graphquilt_store_free_bytes", "Room left on the disk.", free)


def serve(
    name: str,
    data_dir: Path | str,
    listener: socket.socket,
    tls: ssl.SSLContext,
    *,
    cores: int | None = None,
    fill: Fill | None = None,
) -> NoReturn:
    """Serve until killed, as there is nothing to flush. A store that caches a home's blobs has a `fill`.

    This forks a process for each of the `cores` that it may use, so call it in a fresh process.
    """
    wire.allow_many_sockets()
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.num_tickets = 0  # Clients keep their connections and never resume a session.
    disk = Disk(Path(data_dir), cache_tables=True)
    stamp = Stamp(disk.root, name)
    with suppress(OSError):  # A disk too full for a stamp can still be read.
        stamp.claim()
    disk.drop_drafts(older_than=0)
    processes = min(cores or _MAX_PROCESSES, _MAX_PROCESSES, usable_cores())
    metrics = _Metrics(disk.root, processes)
    REGISTRY.register(metrics)  # So that the node's supervisor serves them too.
    metrics.process = _fork_together(processes)

    def handle(plain: socket.socket) -> None:
        # The handshake runs in the connection's own thread, so a stranger who stalls holds up nobody.
        with suppress(OSError), plain:
            plain.settimeout(_HANDSHAKE_SECONDS)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(plain, server_side=True) as connection:
                _Handler(connection, disk=disk, stamp=stamp, metrics=metrics, fill=fill)

    while True:
        try:
            # Linux wakes those that block here in turn, which spreads the connections evenly.
            connection, _ = listener.accept()
            threading.Thread(target=handle, args=[connection], daemon=True).start()
        except (OSError, RuntimeError):
            time.sleep(0.1)  # Out of descriptors or threads, until some connection ends.


def _fork_together(processes: int) -> int:
    """Fork into this many processes, and return each one's number. When any of them ends, they all do."""
    parent_alive, held_by_parent = os.pipe()
    children_alive = []
    for number in range(1, processes):
        child_alive, held_by_child = os.pipe()
        if os.fork() == 0:
            os.close(held_by_parent)
            threading.Thread(target=_die_with, args=[parent_alive], daemon=True).start()
            return number
        os.close(held_by_child)
        children_alive.append(child_alive)
    for pipe in children_alive:
        threading.Thread(target=_die_with, args=[pipe], daemon=True).start()
    return 0


def _die_with(pipe: int) -> None:
    """Nothing is ever written to the pipe: the read returns when the process at its other end is gone."""
    os.read(pipe, 1)
    os.kill(os.getpid(), signal.SIGKILL)


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    connection: ssl.SSLSocket

    def __init__(
        self, connection: ssl.SSLSocket, *, disk: Disk, stamp: Stamp, metrics: _Metrics, fill: Fill | None
    ) -> None:
        self._disk = disk
        self._stamp = stamp
        self._metrics = metrics
        self._fill = fill
        self._role = wire.common_name(connection)
        self._unread = 0
        self._replying = False
        super().__init__(connection, connection.getpeername(), server=None)  # type: ignore[arg-type]

    def handle_one_request(self) -> None:
        self.connection.settimeout(wire.IDLE_SECONDS)
        super().handle_one_request()

    def log_message(self, format: str, *args: object) -> None:
        """Requests are counted, and not logged."""

    def do_GET(self) -> None:
        self._answer("metrics" if self.path == "/metrics" else "unknown", self._show_metrics)

    def do_PUT(self) -> None:
        self._answer("put", self._put)

    def do_POST(self) -> None:
        route = self.path.removeprefix("/")
        self._answer(route if route in _POST_ROUTES else "unknown", lambda: self._post(route))

    def do_CONNECT(self) -> None:
        """Be a relay, for a task whose own link to another node is dead. Its TLS passes through unread."""
        self.close_connection = True
        if self._role != wire.WRITER:
            self._refuse(HTTPStatus.FORBIDDEN, f"relaying needs the certificate of a {wire.WRITER}")
            return
        target = urlsplit(f"//{self.path}")
        with socket.create_connection((target.hostname, target.port or 0), _RELAY_CONNECT_SECONDS) as onward:
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.send_response_only(HTTPStatus.OK)
            self.end_headers()
            _splice(self.connection, onward)

    def _answer(self, route: str, act: Callable[[], None]) -> None:
        self.connection.settimeout(_STALLED_SECONDS)
        self._replying = False
        self._metrics.add("requests")
        try:
            self._admit(route)
            self._check_identities(route)
            act()
        except _RefusalError as refusal:
            self._refuse(refusal.status, str(refusal))
        except WrongOwnerError as error:
            self._refuse(HTTPStatus.CONFLICT, str(error))
        except (UsageError, ValidationError) as error:
            self._refuse(HTTPStatus.BAD_REQUEST, str(error)[:500])

    def _admit(self, route: str) -> None:
        length = self.headers.get("Content-Length", "0")
        if not (length.isascii() and length.isdigit() and len(length) < 20):
            raise _RefusalError(HTTPStatus.BAD_REQUEST, "Content-Length is not a size")
        if int(length) > (wire.MAX_BLOB_BYTES if route == "put" else wire.MAX_REQUEST_BYTES):
            raise _RefusalError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"{length} bytes are too many")
        self._unread = int(length)
        allowed = [wire.WRITER] if route in _CHANGING_ROUTES else [wire.WRITER, wire.READER]
        if self._role not in allowed:
            raise _RefusalError(HTTPStatus.FORBIDDEN, f"{route} needs the certificate of a {allowed[-1]}")
        if route == "unknown":
            raise _RefusalError(HTTPStatus.NOT_FOUND, "no such route")

    def _check_identities(self, route: str) -> None:
        """Check that the client means this store, and acts for the catalog that owns it."""
        catalog = self.headers.get(wire.CATALOG_HEADER, "")
        if self.headers.get(wire.STORE_HEADER) not in (None, self._stamp.store):
            raise _RefusalError(HTTPStatus.MISDIRECTED_REQUEST, f"this address leads to {self._stamp.store}")
        if route not in _CHANGING_ROUTES:
            return
        if not catalog.isalnum():
            raise _RefusalError(HTTPStatus.CONFLICT, f"{route} needs the identity of a catalog")
        try:
            self._stamp.claim(catalog, take_over=route == "adopt")
        except OSError as error:
            # A disk that is too full for its first stamp must still be able to make room.
            if route == "adopt" or error.errno not in _DISK_FULL:
                raise _RefusalError(HTTPStatus.INTERNAL_SERVER_ERROR, f"no stamp: {error}") from error

    def _refuse(self, status: HTTPStatus, reason: str) -> None:
        self._metrics.add("refusals")
        self.close_connection = True
        if not self._replying:
            self._send_whole(status, "text/plain", reason.encode())
            # Closing with the request half read would reset the connection, and the reason would be lost.
            for _ in self._body():
                pass

    def _show_metrics(self) -> None:
        self._send_whole(HTTPStatus.OK, CONTENT_TYPE_LATEST, generate_latest(self._metrics))

    def _put(self) -> None:
        space, _, digest = self.path.removeprefix("/blobs/").partition("/")
        size = self._unread
        try:
            # Scratch is not hashed again. TLS has guarded it so far, and its readers check each part.
            body = self._body() if is_scratch(space) else _checked(self._body(), digest)
            self._disk.write(space, digest, body)
        except (ConnectionError, TimeoutError, ssl.SSLError):
            raise
        except OSError as error:
            log.warning("cannot store %s/%s: %s", space, digest, error)
            full = error.errno in _DISK_FULL
            status = HTTPStatus.INSUFFICIENT_STORAGE if full else HTTPStatus.INTERNAL_SERVER_ERROR
            raise _RefusalError(status, str(error.strerror)) from error
        self._metrics.add("stored_bytes", size)
        crash_point("store-before-ack")
        self._send_parts(iter(()))

    def _post(self, route: str) -> None:
        listing, tail = wire.split_request(self.rfile.read(self._unread))
        self._unread = 0
        self._send_parts(self._reply(route, listing, tail))

    def _reply(self, route: str, listing: bytes, tail: memoryview) -> _Parts:
        match route:
            case "sections":
                for space, digest, index in _NUMBERED.validate_json(listing):
                    yield self._disk.section(space, digest, index)
            case "rows":
                yield from self._rows(listing, tail)
            case "blobs":
                for space, digest in _BLOBS.validate_json(listing):
                    yield self._disk.whole(space, digest)
            case "audit" | "scrub":
                yield from self._inspect(listing, deep=route == "scrub")
            case "spaces":
                for space in self._disk.spaces():
                    yield memoryview(space.encode())
            case "delete":
                yield from self._delete(listing)
            case "sweep":
                space, *keep = _NAMES.validate_json(listing) or [""]
                self._disk.sweep(space, set(keep))
                yield NOTHING
            case "adopt":
                yield NOTHING  # `_check_identities` has already recorded the new owner.
            case "fill" | "refill":
                yield from self._fill_from_home(listing, deep=route == "refill")

    def _rows(self, listing: bytes, tail: memoryview) -> _Parts:
        blocks = _ROW_BLOCKS.validate_json(listing)
        if 4 * sum(count for *_, count in blocks) != len(tail):
            raise UsageError("the row indices do not match their counts")
        if any(count * (width + 4) > _MAX_PART_OF_ROWS for *_, width, count in blocks):
            raise UsageError("too many rows in one item")
        indices = np.frombuffer(tail, "<u4")
        for space, digest, width, count in blocks:
            yield self._disk.rows(space, digest, width, indices[:count])
            indices = indices[count:]

    def _inspect(self, listing: bytes, *, deep: bool) -> _Parts:
        for space, digest, size in _NUMBERED.validate_json(listing):
            copy = self._disk.inspect(space, digest, size, deep=deep)
            if copy is Copy.CORRUPT:
                log.warning("the copy of %s/%s is corrupt", space, digest)
                self._metrics.add("rotten_copies")
            yield memoryview(bytes([copy]))

    def _delete(self, listing: bytes) -> _Parts:
        blobs = iter(_BLOBS.validate_json(listing))
        try:
            for space, digest in blobs:
                self._disk.delete(space, digest)
                yield NOTHING
        except GeneratorExit:
            # The client has stopped waiting, but it still wants the blobs deleted.
            for space, digest in blobs:
                self._disk.delete(space, digest)

    def _fill_from_home(self, listing: bytes, *, deep: bool) -> _Parts:
        if self._fill is None:
            raise _RefusalError(HTTPStatus.NOT_FOUND, "this store caches no home")
        with ThreadPoolExecutor(1) as thread:
            filling = thread.submit(self._fill, _REFS.validate_json(listing), deep=deep)
            while wait([filling], timeout=_CHUNK_SECONDS).not_done:
                yield NOTHING  # A sign of life, or the client would ask another store as well.
        try:
            filling.result()
        except (GraphquiltError, OSError) as error:
            raise _RefusalError(HTTPStatus.BAD_GATEWAY, str(error)) from error

    def _body(self) -> _Parts:
        """The request's body, in pieces that share one buffer."""
        buffer = memoryview(bytearray(min(self._unread, _CHUNK_BYTES)))
        while self._unread:
            got = self.rfile.readinto(buffer[: self._unread])
            if not got:
                raise ConnectionResetError("the client left in the middle of its request")
            self._unread -= got
            yield buffer[:got]

    def _send_whole(self, status: HTTPStatus, content_type: str, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("Connection", "close")
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def _send_parts(self, parts: _Parts) -> None:
        # The headers go out with the first chunk. A small reply then takes a single write, and a request that
        # turns out to be bad can still be refused.
        head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
        for pieces, size, is_last in _chunks(parts):
            self._replying = True
            chunk = [b"%x\r\n" % size, *pieces, b"\r\n"] if size else []
            # Without the cork, each TLS record would travel in a packet of its own.
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            self.connection.sendall(b"".join([head, *chunk, b"0\r\n\r\n" if is_last else b""]))
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
            self._metrics.add("sent_bytes", size)
            head = b""


def _chunks(parts: _Parts) -> Iterator[tuple[list[bytes | memoryview], int, bool]]:
    """Each chunk's pieces, its size, and whether it is the last, which may be empty."""
    pieces: list[bytes | memoryview] = []
    size = 0
    due = time.monotonic() + _CHUNK_SECONDS
    for part in parts:
        pieces += wire.LENGTH.pack(len(part)), part
        size += wire.LENGTH.size + len(part)
        if size >= _CHUNK_BYTES or time.monotonic() > due:
            yield pieces, size, False
            pieces = []
            size = 0
            due = time.monotonic() + _CHUNK_SECONDS
    yield pieces, size, True


def _splice(client: socket.socket, node: socket.socket) -> None:
    """Copy what either side sends to the other, until one of them closes or both are idle."""
    with selectors.PollSelector() as selector:
        selector.register(client, selectors.EVENT_READ, (client, node))
        selector.register(node, selectors.EVENT_READ, (node, client))
        while ready := selector.select(wire.IDLE_SECONDS):
            for key, _ in ready:
                source, target = key.data
                source.setblocking(False)  # What has arrived may be only a part of a TLS record.
                target.settimeout(_STALLED_SECONDS)
                with suppress(ssl.SSLWantReadError):
                    if not (data := source.recv(_TLS_RECORD_BYTES)):
                        return
                    target.sendall(data)


def _checked(pieces: _Parts, digest: str) -> _Parts:
    running = hashlib.sha256()
    for piece in pieces:
        running.update(piece)
        yield piece
    if running.hexdigest() != digest:
        raise _RefusalError(HTTPStatus.UNPROCESSABLE_ENTITY, f"the bytes hash to {running.hexdigest()}")
