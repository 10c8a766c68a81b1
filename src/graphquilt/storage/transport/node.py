"""Serves the disk of a storage node or a worker over mutual TLS. It keeps no state about other nodes.

A few processes share the listening socket, with a thread for each connection. Reading a small section takes
four system calls, and the threads of one process would spend longer on passing the GIL at each of them.
"""

import errno
import hashlib
import logging
import mmap
import os
import re
import selectors
import shutil
import signal
import socket
import ssl
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, NoReturn, TypeVar
from urllib.parse import urlsplit

import numpy as np
from prometheus_client import REGISTRY, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from pydantic import FailFast, Field, TypeAdapter
from pydantic_core import to_json

from graphquilt.cores import usable_cores
from graphquilt.crashpoints import crash_point
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.paths import close_to_others
from graphquilt.storage.blobs.disk import NOTHING, OVERLOADED, Condition, Disk, Fill, map_table_once
from graphquilt.storage.blobs.removal import Finder
from graphquilt.storage.catalog.disk_list import OwnDisk
from graphquilt.storage.catalog.ownership import IDENTITY_PATTERN, WrongOwnerError, check_epoch
from graphquilt.storage.formats import BlobRef, is_scratch
from graphquilt.storage.transport import handshakes, wire
from graphquilt.storage.transport.doubts import Doubts
from graphquilt.storage.transport.surplus import Warrants

log = logging.getLogger(__name__)

_MAX_PROCESSES = 8
_RELAY_CONNECT_SECONDS = 5
_TLS_RECORD_BYTES = 16 << 10
_LONGEST_LINE = 8192
_MOST_HEADERS = 100
_CHUNK_BYTES = 512 << 10
_CHUNK_SECONDS = 0.25
"""A chunk is sent at least this often, so that the client can tell a slow disk from a dead node."""
_MAPPED_SECONDS = 5
_MAX_BLOB_BYTES = 1 << 40
_MAX_PART_OF_ROWS = 32 << 20
_MOST_VALUES = 600_000
"""In the listing of a read, which is twice what our client sends. Parsing takes memory for each value."""
_PLAIN_ASCII = bytes(range(0x20, 0x7F)).replace(b"\\", b"") + b"\t\n\r"
_DISK_FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_READING_ROUTES = ("GET", "/sections", "/rows", "/blobs", "/audit", "/scrub", "/losses", "/disk", "/spaces")
_COUNTERS = {
    "requests": "Requests received.",
    "refusals": "Requests answered with an error.",
    "stored_bytes": "Bytes stored for clients.",
    "sent_bytes": "Bytes read for clients.",
    "rotten_copies": "Times that an audit found a corrupt copy.",
}

_Number = Annotated[int, Field(ge=0, le=_MAX_BLOB_BYTES)]
_Item = TypeVar("_Item")
_Listing = Annotated[list[_Item], FailFast()]
"""An error for every bad item would take hundreds of times the request's size."""
_NAMES = TypeAdapter(_Listing[str])
_REFS = TypeAdapter(_Listing[BlobRef])
_BLOBS = TypeAdapter(_Listing[tuple[str, str]])
_TRIPLES = TypeAdapter(list[tuple[str, str, str]])
_NUMBERED = TypeAdapter(_Listing[tuple[str, str, _Number]])
_ROW_BLOCKS = TypeAdapter(_Listing[tuple[str, str, _Number, _Number]])

_Parts = Iterator[memoryview]


class _RefusalError(Exception):
    def __init__(self, status: HTTPStatus, reason: object) -> None:
        super().__init__(reason)
        self.status = status


class _Store:
    """What the node's processes share. It is also a Prometheus collector."""

    def __init__(
        self, disk: Disk, fill: Fill | None, own_catalog: Callable[[], str] | None, own_disk: OwnDisk | None
    ) -> None:
        self.disk = disk
        self.own_disk = own_disk
        self.doubts = Doubts(self.disk)
        self.warrants = Warrants()
        self.fill = fill
        self.own_catalog = own_catalog
        self.process = 0
        """Each process counts in a slot of its own, in memory that stays shared after the fork."""
        self._counts = {name: memoryview(mmap.mmap(-1, 8 * _MAX_PROCESSES)).cast("Q") for name in _COUNTERS}

    def follow_own_catalog(self, catalog: str, *, is_deletion: bool) -> None:
        """Ask it if a writer is ahead of us. We may also have missed a restore, if we were paused or away."""
        stamp = self.disk.stamp
        if self.own_catalog is None:
            return
        if stamp.is_unclaimed(catalog):
            stamp.claim(self.own_catalog())
        elif stamp.is_behind(catalog) or is_deletion:
            own = self.own_catalog()
            try:
                stamp.advance(own)
            except OSError:  # A disk that is too full for the stamp may be cleared, by its own catalog alone.
                if catalog == own:
                    raise
            check_epoch(catalog, own)

    def count(self, name: str, amount: int = 1) -> None:
        self._counts[name][self.process] += amount

    def collect(self) -> Iterator[Metric]:
        for name, meaning in _COUNTERS.items():
            yield CounterMetricFamily(f"graphquilt_store_{name}", meaning, sum(self._counts[name]))
        with suppress(FileNotFoundError):
            free = shutil.disk_usage(self.disk.root).free
            yield GaugeMetricFamily("graphquilt_store_free_bytes", "Room left on the disk.", free)


def serve(
    name: str,
    data_dir: Path | str,
    listener: socket.socket,
    tls: ssl.SSLContext,
    *,
    cores: int | None = None,
    fill: Fill | None = None,
    own_catalog: Callable[[], str] | None = None,
    own_disk: OwnDisk | None = None,
) -> NoReturn:
    """Serve until killed, as there is nothing to flush. A store that caches a home's blobs has a `fill`.

    An empty disk goes to the catalog whose identity `own_catalog` gives, or else to the first that writes.
    This forks a process for each of the `cores` that it may use, so call it in a fresh process.
    """
    wire.allow_many_sockets()
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.num_tickets = 0  # Clients keep their connections and never resume a session.
    handshakes.guarded(tls)
    with suppress(OSError):  # A disk that cannot be written can still be read.
        close_to_others(Path(data_dir))
    disk = Disk(Path(data_dir), name, cache_tables=True, volume=own_disk.volume if own_disk else None)
    store = _Store(disk, fill, own_catalog, own_disk)
    with suppress(OSError):  # A disk too full for a stamp can still be read.
        store.disk.stamp.claim()
        disk.holders.renew(disk.precious())
    store.disk.drop_drafts(older_than=0)
    REGISTRY.register(store)  # So that the node's supervisor serves the metrics too.
    store.process = _fork_together(min(cores or _MAX_PROCESSES, _MAX_PROCESSES, usable_cores()))
    threading.Thread(target=_keep_unmapping_tables, daemon=True).start()
    threading.Thread(target=store.doubts.keep_checking, daemon=True).start()
    if own_disk and store.process == 0:
        threading.Thread(target=own_disk.list_soon, daemon=True).start()

    def handle(plain: socket.socket) -> None:
        # The handshake runs in the connection's own thread, so a stranger who stalls holds up nobody.
        with suppress(OSError), plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with tls.wrap_socket(plain, server_side=True) as connection:
                connection.settimeout(wire.IDLE_SECONDS)
                _Session(connection, store).serve()

    while True:
        try:
            # Linux wakes those that block here in turn, which spreads the connections evenly.
            connection, _ = listener.accept()
            threading.Thread(target=handle, args=[connection], daemon=True).start()
        except (OSError, RuntimeError):
            time.sleep(0.1)  # Out of descriptors or threads, until some connection ends.


def _keep_unmapping_tables() -> None:
    """A deleted file keeps its disk space while it is mapped."""
    while True:
        time.sleep(_MAPPED_SECONDS)
        map_table_once.cache_clear()


def _fork_together(processes: int) -> int:
    """Fork into this many processes, and return each one's number. When any of them ends, they all do."""
    parent_alive, held_by_parent = os.pipe()
    for number in range(1, processes):
        if os.fork() == 0:
            os.close(held_by_parent)
            _die_after(lambda: os.read(parent_alive, 1))
            return number
    if processes > 1:
        _die_after(os.wait)
    return 0


def _die_after(waiting: Callable[[], object]) -> None:
    def watch() -> None:
        waiting()
        os.kill(os.getpid(), signal.SIGKILL)

    threading.Thread(target=watch, daemon=True).start()


class _Session:
    """The requests of one connection, in as much of HTTP/1.1 as our client needs.

    Every task sends every node a request for each input, and `http.server` took longer to parse one than we
    take to answer it. Nothing is parsed until the client has shown a certificate of ours.
    """

    def __init__(self, connection: ssl.SSLSocket, store: _Store) -> None:
        self._connection = connection
        self._store = store
        self._disk = store.disk
        self._incoming = connection.makefile("rb")
        self._role = wire.common_name(connection)
        self._unread = 0
        self._is_replying = False
        self._catalog = ""
        self._finder = Finder(self._disk.root)

    def serve(self) -> None:
        try:
            while line := self._read_line():
                method, _, rest = line.partition(" ")
                self._answer(method, target=rest.removesuffix(" HTTP/1.1"))
        except _RefusalError as refusal:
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

    def _read_line(self) -> str:
        return self._incoming.readline(_LONGEST_LINE).decode("latin-1").strip()

    def _read_headers(self) -> dict[str, str]:
        headers: dict[str, str] = {}
        while len(headers) < _MOST_HEADERS and (line := self._read_line()):
            name, _, value = line.partition(":")
            headers[name.title()] = value.strip()
        return headers

    def _answer(self, method: str, target: str) -> None:
        self._is_replying = False
        self._finder = Finder(self._disk.root)
        self._store.count("requests")
        route = target if method == "POST" else method
        self._admit(route, self._read_headers())
        match method:
            case "GET":
                self._send_whole(HTTPStatus.OK, generate_latest(self._store))
            case "PUT":
                self._put(target)
            case "CONNECT":
                self._relay(target)
            case _:
                listing, tail = wire.split_request(self._incoming.read(self._unread))
                self._unread = 0
                if route in _READING_ROUTES:
                    _check_cheap_to_parse(listing)
                self._send_parts(self._reply(route, listing, tail))

    def _admit(self, route: str, headers: dict[str, str]) -> None:
        """Check that the client may do this, means this store, and acts for the catalog that owns it."""
        length = headers.get("Content-Length", "0")
        if not length.isdecimal() or len(length) >= 20:
            raise UsageError("Content-Length is not a size")
        if int(length) > (_MAX_BLOB_BYTES if route == "PUT" else wire.MAX_REQUEST_BYTES):
            raise _RefusalError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"{length} bytes are too many")
        self._unread = int(length)

        least_role = wire.READER if route in _READING_ROUTES else wire.WRITER
        if self._role not in (least_role, wire.WRITER):
            raise _RefusalError(HTTPStatus.FORBIDDEN, f"{route} needs the certificate of a {least_role}")
        stamp = self._disk.stamp
        if headers.get(wire.STORE_HEADER, stamp.store) != stamp.store:
            raise _RefusalError(HTTPStatus.MISDIRECTED_REQUEST, f"this address leads to {stamp.store}")
        if route in _READING_ROUTES or route == "CONNECT":
            return

        catalog = self._catalog = headers.get(wire.CATALOG_HEADER, "")
        if not re.fullmatch(IDENTITY_PATTERN, catalog):
            raise WrongOwnerError(f"{route} needs the identity of a catalog")
        self._check_owner(is_adoption=route == "/adopt")

    def _check_deletion(self) -> None:
        self._check_owner(is_deletion=True)

    def _check_owner(self, *, is_adoption: bool = False, is_deletion: bool = False) -> None:
        try:
            if not is_adoption:
                self._store.follow_own_catalog(self._catalog, is_deletion=is_deletion)
            self._disk.stamp.claim(self._catalog, take_over=is_adoption)
        except (UnavailableError, AccessDeniedError) as error:
            raise _RefusalError(
                HTTPStatus.SERVICE_UNAVAILABLE, f"this store must ask its catalog: {error}"
            ) from error
        except OSError as error:
            # A disk that is too full for its first stamp must still be able to make room.
            if is_adoption or error.errno not in _DISK_FULL:
                raise _RefusalError(HTTPStatus.INTERNAL_SERVER_ERROR, f"no stamp: {error}") from error

    def _refuse(self, status: HTTPStatus, reason: Exception) -> None:
        self._store.count("refusals")
        if not self._is_replying:
            self._send_whole(status, str(reason)[:500].encode())
            # Closing with the request half read would reset the connection, and the reason would be lost.
            for _ in self._body():
                pass

    def _relay(self, address: str) -> None:
        """Serve a task whose own link to another node is dead. Its TLS passes through unread."""
        target = urlsplit(f"//{address}")
        with socket.create_connection((target.hostname, target.port or 0), _RELAY_CONNECT_SECONDS) as onward:
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            _splice(self._connection, onward)
        raise ConnectionAbortedError("a tunnel is its connection's last request")

    def _put(self, path: str) -> None:
        space, _, digest = path.removeprefix("/blobs/").partition("/")
        size = self._unread
        try:
            if self._store.own_disk and not is_scratch(space):
                self._store.own_disk.require_listed()
            # Scratch is not hashed again. TLS has guarded it so far, and its readers check each part.
            body = self._body() if is_scratch(space) else _checked(self._body(), digest)
            self._disk.write(space, digest, body)
        except (ConnectionError, TimeoutError, ssl.SSLError):
            raise
        except (UnavailableError, AccessDeniedError) as error:
            raise _RefusalError(HTTPStatus.SERVICE_UNAVAILABLE, error) from error
        except OSError as error:
            log.warning("cannot store %s/%s: %s", space, digest, error)
            full = error.errno in _DISK_FULL
            status = HTTPStatus.INSUFFICIENT_STORAGE if full else HTTPStatus.INTERNAL_SERVER_ERROR
            raise _RefusalError(status, error.strerror) from error
        self._store.count("stored_bytes", size)
        crash_point("store-before-ack")
        self._send_parts([])

    def _reply(self, route: str, listing: bytes, tail: bytes) -> _Parts:
        match route:
            case "/sections":
                for space, digest, index in _NUMBERED.validate_json(listing):
                    yield self._read(self._disk.section, space, digest, index)
            case "/rows":
                yield from self._rows(listing, tail)
            case "/blobs":
                for space, digest in _BLOBS.validate_json(listing):
                    yield self._read(self._disk.whole, space, digest)
            case "/audit" | "/scrub":
                yield from self._inspect(listing, deep=route == "/scrub")
            case "/losses":
                yield from self._losses(listing)
            case "/disk":
                yield memoryview(self._disk.id().encode())
            case "/spaces":
                for space in self._disk.spaces():
                    yield memoryview(space.encode())
            case "/delete":
                for blob in _BLOBS.validate_json(listing):
                    self._disk.remove([blob], self._check_deletion)
                    yield NOTHING
            case "/warrant":
                yield memoryview(self._store.warrants.issue().encode())
            case "/trim":
                self._check_deletion()
                for space, digest, warrant in _TRIPLES.validate_json(listing):
                    with suppress(UnavailableError):
                        self._disk.remove([(space, digest)], partial(self._store.warrants.check, warrant))
                    yield NOTHING
            case "/sweep":
                space, *keep = _NAMES.validate_json(listing) or [""]
                self._disk.sweep(space, set(keep), self._check_deletion)
            case "/holders":
                self._disk.holders.note(_TRIPLES.validate_json(listing))
            case "/adopt":
                pass  # `_admit` has already recorded the new owner.
            case "/fill" | "/refill" if self._store.fill:
                yield from _filling(self._store.fill, listing, deep=route == "/refill")
            case _:
                raise _RefusalError(HTTPStatus.NOT_FOUND, "no such route")

    def _read(self, read: Callable[..., memoryview], space: str, digest: str, *where: object) -> memoryview:
        """One bad file must not keep the client from the others."""
        try:
            stored = read(space, digest, *where)
            if not stored and self._finds(space, digest):
                stored = read(space, digest, *where)
        except OSError as error:
            if error.errno in OVERLOADED:
                raise _RefusalError(HTTPStatus.SERVICE_UNAVAILABLE, error.strerror) from error
            stored = NOTHING
        if not stored:
            self._store.doubts.doubt(space, digest)
        return stored

    def _rows(self, listing: bytes, tail: bytes) -> _Parts:
        blocks = _ROW_BLOCKS.validate_json(listing)
        indices = wire.unpack_indices(tail)
        if sum(count for *_, count in blocks) != len(indices):
            raise UsageError("the row indices do not match their counts")
        for space, digest, width, count in blocks:
            if count * (width + 4) > _MAX_PART_OF_ROWS:
                raise UsageError("too many rows in one item")
            stored = self._read(self._disk.rows, space, digest, width, indices[:count])
            indices = indices[count:]
            # One sum of the checksums proves as much to the reader, and may save a tenth of the bytes.
            records = np.frombuffer(stored, np.uint32).reshape(-1, width // 4 + 1)
            summed = np.append(records[:, :-1], records[:, -1].sum(dtype=np.uint32))
            yield summed.view(np.uint8).data if stored else NOTHING

    def _finds(self, space: str, digest: str) -> bool:
        return not is_scratch(space) and self._finder.finds(space, digest)

    def _look_for(self, space: str, digest: str, size: int, *, deep: bool) -> Condition:
        found = self._disk.inspect(space, digest, size, deep=deep)
        if found is Condition.MISSING and self._finds(space, digest):
            return self._disk.inspect(space, digest, size, deep=deep)
        return found

    def _inspect(self, listing: bytes, *, deep: bool) -> _Parts:
        for space, digest, size in _NUMBERED.validate_json(listing):
            found = self._look_for(space, digest, size, deep=deep)
            if found.copies.corrupt:
                log.warning("the copy of %s/%s is %s", space, digest, found.name.lower())
                self._store.count("rotten_copies")
            if deep and not is_scratch(space) and found not in (Condition.SOUND, Condition.MISSING):
                self._store.doubts.doubt_the_others()
            yield memoryview(found.value)

    def _losses(self, listing: bytes) -> _Parts:
        """A disk may be swapped or rolled back at any moment, so it must be the same before and after."""
        items = _NUMBERED.validate_json(listing)
        blobs = [(space, digest) for space, digest, _ in items]
        disk, holders = self._disk.id(), self._disk.holders.of(blobs)
        for space, digest, size in items:
            yield memoryview(self._look_for(space, digest, size, deep=True).value)
        is_same = (disk, holders) == (self._disk.id(), self._disk.holders.of(blobs))
        yield memoryview(to_json([disk if is_same else "", holders]))

    def _body(self) -> _Parts:
        """The request's body, in pieces that share one buffer."""
        buffer = memoryview(bytearray(min(self._unread, _CHUNK_BYTES)))
        while self._unread:
            got = self._incoming.readinto(buffer[: self._unread])
            if not got:
                raise ConnectionResetError("the client left in the middle of its request")
            self._unread -= got
            yield buffer[:got]

    def _send_whole(self, status: HTTPStatus, text: bytes) -> None:
        head = f"HTTP/1.1 {status} {status.phrase}\r\nContent-Type: text/plain\r\nContent-Length: {len(text)}"
        self._connection.sendall(head.encode() + b"\r\nConnection: close\r\n\r\n" + text)

    def _send_parts(self, parts: Iterable[memoryview]) -> None:
        chunk = bytearray()
        due = time.monotonic() + _CHUNK_SECONDS
        for part in parts:
            chunk += wire.LENGTH.pack(len(part))
            chunk += part
            if len(chunk) >= _CHUNK_BYTES or time.monotonic() > due:
                self._send_chunk(chunk, ending=b"")
                chunk.clear()
                due = time.monotonic() + _CHUNK_SECONDS
        self._send_chunk(chunk, ending=b"0\r\n\r\n")

    def _send_chunk(self, chunk: bytearray, ending: bytes) -> None:
        # The headers go out with the first chunk. A small reply then takes a single write, and a request that
        # turns out to be bad can still be refused.
        head = b"" if self._is_replying else b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
        self._is_replying = True
        framed: list[bytes | bytearray] = [b"%x\r\n" % len(chunk), chunk, b"\r\n"] if chunk else []
        # Without the cork, each TLS record would travel in a packet of its own.
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        self._connection.sendall(b"".join([head, *framed, ending]))
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        self._store.count("sent_bytes", len(chunk))


def _check_cheap_to_parse(listing: bytes) -> None:
    if sum(map(listing.count, b",[{")) > _MOST_VALUES:
        raise UsageError("too many items in one request")
    # No name has any other letter, and an error that quoted one would take thirty times the listing's size.
    if listing.translate(None, delete=_PLAIN_ASCII):
        raise UsageError("expected a listing in plain ASCII")


def _filling(fill: Fill, listing: bytes, *, deep: bool) -> _Parts:
    with ThreadPoolExecutor(1) as thread:
        filling = thread.submit(fill, _REFS.validate_json(listing), deep=deep)
        while wait([filling], timeout=_CHUNK_SECONDS).not_done:
            yield NOTHING  # A sign of life, or the client would ask another store as well.
    try:
        filling.result()
    except (GraphquiltError, OSError) as error:
        raise _RefusalError(HTTPStatus.BAD_GATEWAY, error) from error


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


def _checked(pieces: _Parts, digest: str) -> _Parts:
    running = hashlib.sha256()
    for piece in pieces:
        running.update(piece)
        yield piece
    if running.hexdigest() != digest:
        raise _RefusalError(HTTPStatus.UNPROCESSABLE_ENTITY, f"the bytes hash to {running.hexdigest()}")
