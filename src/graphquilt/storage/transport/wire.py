"""What a storage node and its clients say to each other. docs/formats.md describes it in full.

A request lists items as JSON. The reply streams one *part* for each item, in order, so that neither side
needs memory for all of it.
"""

import random
import resource
import socket
import ssl
import struct
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray
from pydantic_core import to_json

from graphquilt.storage.grouping import grouped

Item = TypeVar("Item")

WRITER = "graphquilt-node"
READER = "graphquilt-reader"

STORE_HEADER = "Graphquilt-Store"
"""The name of the store that the client means to reach. Any other store refuses the request."""
CATALOG_HEADER = "Graphquilt-Catalog"
"""The identity of the catalog on whose behalf the client writes or deletes."""
FORMAT_HEADER = "Graphquilt-Format"
"""The client's format. It may delete nothing in a cluster that has a later one."""
BATCH_HEADER = "Graphquilt-Batch"
"""The body's parts are the bodies of several requests, which are answered in turn."""

MAX_REQUEST_BYTES = 64 << 20
"""The limit for every request except a put."""
LENGTH = struct.Struct("<Q")
IDLE_SECONDS = 600
"""How long both sides keep a connection that is not in use."""


class Keys(NamedTuple):
    """A client's side of mutual TLS, each part as PEM."""

    trusted: bytes
    certificate: bytes
    key: bytes


def shares(pairs: Iterable[tuple[str, Item]], most: int = 50_000) -> Iterator[tuple[str, list[Item]]]:
    """Divide pairs of a node and an item into requests of no more than so many items.

    The nodes come in a random order. Otherwise all the tasks that start together would crowd the first ones.
    """
    by_node = list(grouped(pairs).items())
    random.shuffle(by_node)
    for node, items in by_node:
        for start in range(0, len(items), most):
            yield node, items[start : start + most]


def in_turn(items: list[Item], receive: Callable[[Item, memoryview], None]) -> Callable[[memoryview], None]:
    """Pair each part of a reply with the item that asked for it."""
    unanswered = iter(items)
    return lambda part: receive(next(unanswered), part)


def request_body(items: Sequence[object], tail: bytes = b"") -> memoryview:
    listing = to_json(items)
    return memoryview(LENGTH.pack(len(listing)) + listing + tail)


def split_request(body: bytes) -> tuple[bytes, bytes]:
    end = LENGTH.size + int.from_bytes(body[: LENGTH.size], "little")
    return body[LENGTH.size : end], body[end:]


def parts_of(data: memoryview) -> Iterator[memoryview]:
    end = 0
    while (start := end + LENGTH.size) <= len(data):
        end = start + LENGTH.unpack_from(data, end)[0]
        yield data[start:end]


def pack_indices(indices: NDArray[np.uint32]) -> bytes:
    """Rows are mostly asked for in order, so only the first byte of each gap tells much. Those go first."""
    gaps = indices.copy()
    gaps[1:] -= indices[:-1]
    packer = zlib.compressobj(1, strategy=zlib.Z_RLE)  # Nothing repeats here but zeros.
    return packer.compress(gaps.view(np.uint8).reshape(-1, 4).T.tobytes()) + packer.flush()


def unpack_indices(packed: bytes) -> NDArray[np.uint32]:
    planes = np.frombuffer(zlib.decompressobj().decompress(packed, MAX_REQUEST_BYTES), np.uint8)
    return planes.reshape(4, -1).T.copy().view(np.uint32).cumsum(dtype=np.uint32)


def common_name(connection: ssl.SSLSocket | ssl.SSLObject) -> str | None:
    """The common name in the other side's certificate, which says whether it is a node or a reader."""
    subject: Any = (connection.getpeercert() or {}).get("subject", ())
    return dict(pair for group in subject for pair in group).get("commonName")


def listen(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=4096)


def allow_many_sockets() -> None:
    """Raise the limit on open files. Every worker connects to every store, so 1,024 is too few."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
