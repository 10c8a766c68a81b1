"""What a storage node does for each request, and who may ask for it. docs/formats.md lists the routes."""

import errno
import hashlib
import logging
import mmap
import re
import shutil
import ssl
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from http import HTTPStatus
from typing import Annotated, TypeVar

import numpy as np
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from pydantic import FailFast, Field, TypeAdapter
from pydantic_core import to_json

from graphquilt.crashpoints import crash_point
from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.blobs.disk import DIGEST, OVERLOADED, SPACE, Condition, Disk, Fill
from graphquilt.storage.blobs.parts import NOTHING, PartReader
from graphquilt.storage.blobs.removal import Finder, sizes_in
from graphquilt.storage.catalog.disk_list import OwnDisk
from graphquilt.storage.catalog.ownership import IDENTITY_PATTERN, WrongOwnerError, check_epoch
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED, KnownFormat, OutdatedError, require_format
from graphquilt.storage.formats import SCRATCH, SPARE, BlobRef, is_scratch
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.doubts import Doubts
from graphquilt.storage.transport.filling import filling
from graphquilt.storage.transport.session import Parts, RefusalError, Request, Session
from graphquilt.storage.transport.surplus import Warrants

log = logging.getLogger(__name__)

MAX_PROCESSES = 8
_DELETED_AT_ONCE = 32
_MAX_BLOB_BYTES = 1 << 40
_MAX_PART_OF_ROWS = 32 << 20
_FEW_CHECKSUMS = 64
"""To send so many costs less than to add them up."""
_MOST_VALUES = 600_000
"""In the listing of a read, which is twice what our client sends. Parsing takes memory for each value."""
_PLAIN_ASCII = bytes(range(0x20, 0x7F)).replace(b"\\", b"") + b"\t\n\r"
_DISK_FULL = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_READING_ROUTES = (
    "GET",
    "/sections",
    "/rows",
    "/blobs",
    "/audit",
    "/scrub",
    "/disk",
    "/room",
    "/spaces",
    "/contents",
)
_DESTRUCTIVE_ROUTES = ("/delete", "/trim", "/sweep", "/adopt")
_COUNTERS = {
    "requests": "Requests received.",
    "refusals": "Requests answered with an error.",
    "stored_bytes": "Bytes stored for clients.",
    "sent_bytes": "Bytes read for clients.",
    "rotten_copies": "Times that an audit found a corrupt copy.",
}

_Number = Annotated[int, Field(ge=0, le=_MAX_BLOB_BYTES)]
_Space = Annotated[str, Field(pattern=f"^{SPACE.pattern}$")]
"""Every name in a listing has such a type, so no route meets one that could lead out of the store."""
_Digest = Annotated[str, Field(pattern=f"^{DIGEST.pattern}$")]
_Item = TypeVar("_Item")
_Listing = Annotated[list[_Item], FailFast()]
"""An error for every bad item would take hundreds of times the request's size."""
_NAMES = TypeAdapter(_Listing[_Space])
_REFS = TypeAdapter(_Listing[tuple[_Space, _Digest, int, int, int, int, int | None]])
_BLOBS = TypeAdapter(_Listing[tuple[_Space, _Digest]])
_TRIPLES = TypeAdapter(_Listing[tuple[_Space, _Digest, str]])
_NUMBERED = TypeAdapter(_Listing[tuple[_Space, _Digest, _Number]])
_ROW_BLOCKS = TypeAdapter(_Listing[tuple[_Space, _Digest, _Number, _Number]])


class Store:
    """What the node's processes share. It is also a Prometheus collector."""

    def __init__(
        self,
        disk: Disk,
        fill: Fill | None,
        own_catalog: Callable[[], str] | None,
        own_disk: OwnDisk | None,
        own_format: Callable[[], int] | None = None,
    ) -> None:
        self.disk = disk
        self.own_disk = own_disk
        self.doubts = Doubts(self.disk)
        self.warrants = Warrants()
        self.fill = fill
        self.own_catalog = own_catalog
        self.own_format = KnownFormat(own_format) if own_format else None
        self.process = 0
        """Each process counts in a slot of its own, in memory that stays shared after the fork."""
        self._counts = {name: memoryview(mmap.mmap(-1, 8 * MAX_PROCESSES)).cast("Q") for name in _COUNTERS}

    def follow_own_catalog(self, catalog: str, *, is_deletion: bool) -> None:
        """Ask it if a writer is ahead of us. We may also have missed a restore, if we were paused or away."""
        stamp = self.disk.stamp
        if self.own_catalog is None or (not is_deletion and stamp.names(catalog)):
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

    def answer(self, session: Session, request: Request) -> None:
        with closing(self.disk.parts()) as parts:
            _Answer(self, session, parts).give(request)


class _Answer:
    def __init__(self, store: Store, session: Session, parts: PartReader) -> None:
        self._store = store
        self._disk = store.disk
        self._session = session
        self._parts = parts
        self._finder = Finder(self._disk.root)
        self._catalog = ""

    def give(self, request: Request) -> None:
        session = self._session
        route = request.target if request.method == "POST" else request.method
        self._admit(route, request.headers)
        session.takes_turns = route in ("/sections", "/rows")
        match request.method:
            case "GET":
                session.send_whole(HTTPStatus.OK, generate_latest(self._store))
            case "PUT":
                self._put(request.target)
            case "CONNECT":
                session.relay(request.target)
            case _ if request.headers.get(wire.BATCH_HEADER):
                bodies = wire.parts_of(memoryview(session.whole_body()))
                session.send_batch(self._reply(route, bytes(body)) for body in bodies)
            case _:
                session.send_parts(self._reply(route, session.whole_body()))

    def _admit(self, route: str, headers: dict[str, str]) -> None:
        """Check that the client may do this, means this store, and acts for the catalog that owns it."""
        length = headers.get("Content-Length", "0")
        if not length.isdecimal() or len(length) >= 20:
            raise UsageError("Content-Length is not a size")
        if int(length) > (_MAX_BLOB_BYTES if route == "PUT" else wire.MAX_REQUEST_BYTES):
            raise RefusalError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"{length} bytes are too many")
        self._session.unread = int(length)

        least_role = wire.READER if route in _READING_ROUTES else wire.WRITER
        if self._session.role not in (least_role, wire.WRITER):
            raise RefusalError(HTTPStatus.FORBIDDEN, f"{route} needs the certificate of a {least_role}")
        stamp, own = self._disk.stamp, self._store.own_format
        if headers.get(wire.STORE_HEADER, stamp.store) != stamp.store:
            raise RefusalError(HTTPStatus.MISDIRECTED_REQUEST, f"this address leads to {stamp.store}")
        if route in _READING_ROUTES or route == "CONNECT":
            if own and route != "GET" and wire.STORE_HEADER in headers:
                self._check_format(headers, own.lately)
            return

        catalog = self._catalog = headers.get(wire.CATALOG_HEADER, "")
        if not re.fullmatch(IDENTITY_PATTERN, catalog):
            raise WrongOwnerError(f"{route} needs the identity of a catalog")
        if own and route in _DESTRUCTIVE_ROUTES:
            self._check_format(headers, own.now)
        self._check_owner(is_adoption=route == "/adopt")

    def _check_format(self, headers: dict[str, str], needed: Callable[[], int]) -> None:
        """An older release cannot tell what a newer one's runs need, nor which of them may be read."""
        stated = headers.get(wire.FORMAT_HEADER, "")
        theirs = int(stated) if re.fullmatch("[0-9]{1,6}", stated) else UNSTATED
        try:
            if theirs < FORMAT:
                require_format(needed(), "the cluster", theirs)
        except OutdatedError as error:
            raise RefusalError(HTTPStatus.FORBIDDEN, error) from error
        except (UnavailableError, AccessDeniedError) as error:
            raise RefusalError(HTTPStatus.SERVICE_UNAVAILABLE, error) from error

    def _check_deletion(self) -> None:
        self._check_owner(is_deletion=True)

    def _check_owner(self, *, is_adoption: bool = False, is_deletion: bool = False) -> None:
        try:
            if not is_adoption:
                self._store.follow_own_catalog(self._catalog, is_deletion=is_deletion)
            self._disk.stamp.claim(self._catalog, take_over=is_adoption)
        except (UnavailableError, AccessDeniedError) as error:
            raise RefusalError(
                HTTPStatus.SERVICE_UNAVAILABLE, f"this store must ask its catalog: {error}"
            ) from error
        except OSError as error:
            # A disk that is too full for its first stamp must still be able to make room.
            if is_adoption or error.errno not in _DISK_FULL:
                raise RefusalError(HTTPStatus.INTERNAL_SERVER_ERROR, f"no stamp: {error}") from error

    def _put(self, path: str) -> None:
        space, _, digest = path.removeprefix("/blobs/").partition("/")
        size = self._session.unread
        try:
            if self._store.own_disk and not is_scratch(space):
                self._store.own_disk.require_listed()
            # Scratch is not hashed again. TLS has guarded it so far, and its readers check each part.
            body = self._session.body()
            body = body if space.endswith((SCRATCH, SPARE)) else _checked(body, digest)
            self._disk.write(space, digest, body)
        except (ConnectionError, TimeoutError, ssl.SSLError):
            raise
        except (UnavailableError, AccessDeniedError) as error:
            raise RefusalError(HTTPStatus.SERVICE_UNAVAILABLE, error) from error
        except OSError as error:
            log.warning("cannot store %s/%s: %s", space, digest, error)
            full = error.errno in _DISK_FULL
            status = HTTPStatus.INSUFFICIENT_STORAGE if full else HTTPStatus.INTERNAL_SERVER_ERROR
            raise RefusalError(status, error.strerror) from error
        self._store.count("stored_bytes", size)
        crash_point("store-before-ack")
        self._session.send_parts([])

    def _reply(self, route: str, body: bytes) -> Parts:
        listing, tail = wire.split_request(body)
        if route in _READING_ROUTES:
            _check_cheap_to_parse(listing)
        else:
            self._check_owner()  # The body may have been on its way for long.
        match route:
            case "/sections":
                for space, digest, index in _NUMBERED.validate_json(listing):
                    yield self._read(self._parts.section, space, digest, index)
            case "/rows":
                yield from self._rows(listing, tail)
            case "/blobs":
                for space, digest in _BLOBS.validate_json(listing):
                    yield self._read(self._parts.whole, space, digest)
            case "/audit" | "/scrub":
                yield from self._inspect(listing, deep=route == "/scrub")
            case "/disk":
                yield self._disk.id().encode()
            case "/room":
                yield b"%d %d" % self._disk.room()
            case "/spaces":
                for space in self._disk.spaces():
                    yield space.encode()
            case "/contents":
                for space in _NAMES.validate_json(listing):
                    yield to_json(sizes_in(self._disk.root / space))
            case "/delete":
                blobs = _BLOBS.validate_json(listing)
                for start in range(0, len(blobs), _DELETED_AT_ONCE):
                    self._disk.remove(blobs[start : start + _DELETED_AT_ONCE], self._check_deletion)
                    yield NOTHING
            case "/warrant":
                yield self._store.warrants.issue().encode()
            case "/trim":
                self._check_deletion()
                for space, digest, warrant in _TRIPLES.validate_json(listing):
                    with suppress(UnavailableError):
                        self._disk.remove([(space, digest)], partial(self._store.warrants.check, warrant))
                    yield NOTHING
            case "/sweep":
                space, *keep = _NAMES.validate_json(listing) or [""]
                self._disk.sweep(space, set(keep), self._check_deletion)
            case "/leaving":
                yield b"leaving" if self._disk.notice.renew() else NOTHING
            case "/release":
                self._disk.notice.release()
            case "/adopt":
                pass  # `_admit` has already recorded the new owner.
            case "/fill" | "/refill" if self._store.fill:
                yield from _filling(self._store.fill, listing, deep=route == "/refill")
            case _:
                raise RefusalError(HTTPStatus.NOT_FOUND, "no such route")

    def _read(self, read: Callable[..., memoryview], space: str, digest: str, *where: object) -> memoryview:
        """One bad file must not keep the client from the others."""
        try:
            stored = read(space, digest, *where)
            if not stored and self._finds(space, digest):
                stored = read(space, digest, *where)
        except OSError as error:
            if error.errno in OVERLOADED:
                raise RefusalError(HTTPStatus.SERVICE_UNAVAILABLE, error.strerror) from error
            stored = NOTHING
        if not stored:
            self._store.doubts.doubt(space, digest)
        return stored

    def _rows(self, listing: bytes, tail: bytes) -> Parts:
        blocks = _ROW_BLOCKS.validate_json(listing)
        indices = wire.unpack_indices(tail)
        if sum(count for *_, count in blocks) != len(indices):
            raise UsageError("the row indices do not match their counts")
        for space, digest, width, count in blocks:
            if count * (width + 4) > _MAX_PART_OF_ROWS:
                raise UsageError("too many rows in one item")
            stored = self._read(self._parts.rows, space, digest, width, indices[:count])
            indices = indices[count:]
            yield _with_one_checksum(stored, count) if stored and count > _FEW_CHECKSUMS else stored

    def _finds(self, space: str, digest: str) -> bool:
        return not is_scratch(space) and self._finder.finds(space, digest)

    def _look_for(self, space: str, digest: str, size: int, *, deep: bool) -> Condition:
        found = self._disk.inspect(space, digest, size, deep=deep)
        if found is Condition.MISSING and self._finds(space, digest):
            return self._disk.inspect(space, digest, size, deep=deep)
        return found

    def _inspect(self, listing: bytes, *, deep: bool) -> Parts:
        for space, digest, size in _NUMBERED.validate_json(listing):
            found = self._look_for(space, digest, size, deep=deep)
            if found.copies.corrupt:
                log.warning("the copy of %s/%s is %s", space, digest, found.name.lower())
                self._store.count("rotten_copies")
            if deep and not is_scratch(space) and found not in (Condition.SOUND, Condition.MISSING):
                self._store.doubts.doubt_the_others()
            yield found.value


def _with_one_checksum(stored: memoryview, count: int) -> memoryview:
    """One sum of the rows' checksums proves as much to the reader, and may save a tenth of the bytes."""
    records = np.frombuffer(stored, np.uint32).reshape(count, -1)
    summed = np.empty(records.size - count + 1, np.uint32)
    summed[:-1].reshape(count, -1)[:] = records[:, :-1]
    summed[-1] = np.add.reduce(records[:, -1], dtype=np.uint32)
    return summed.data.cast("B")


def _check_cheap_to_parse(listing: bytes) -> None:
    if sum(map(listing.count, b",[{")) > _MOST_VALUES:
        raise UsageError("too many items in one request")
    # No name has any other letter, and an error that quoted one would take thirty times the listing's size.
    if listing.translate(None, delete=_PLAIN_ASCII):
        raise UsageError("expected a listing in plain ASCII")


def _filling(fill: Fill, listing: bytes, *, deep: bool) -> Parts:
    refs = [BlobRef(*fields) for fields in _REFS.validate_json(listing)]
    yield from filling(fill, refs, deep=deep)


def _checked(pieces: Iterator[memoryview], digest: str) -> Iterator[memoryview]:
    running = hashlib.sha256()
    for piece in pieces:
        running.update(piece)
        yield piece
    if running.hexdigest() != digest:
        raise RefusalError(HTTPStatus.UNPROCESSABLE_ENTITY, f"the bytes hash to {running.hexdigest()}")
