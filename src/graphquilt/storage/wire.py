"""What a storage node and its clients say to each other. docs/formats.md describes it in full.

A request lists items as JSON. The reply streams one *part* for each item, in order, so that neither side
needs memory for all of it.
"""

import resource
import socket
import ssl
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from pydantic_core import to_json

WRITER = "graphquilt-node"
READER = "graphquilt-reader"

STORE_HEADER = "Graphquilt-Store"
"""The name of the store that the client means to reach. Any other store refuses the request."""
CATALOG_HEADER = "Graphquilt-Catalog"
"""The identity of the catalog on whose behalf the client writes or deletes."""

NAMES_PER_REQUEST = 50_000

LENGTH = struct.Struct("<Q")
IDLE_SECONDS = 600
"""How long both sides keep a connection that is not in use."""


class Keys(NamedTuple):
    """A client's side of mutual TLS, each part as PEM."""

    trusted: bytes
    certificate: bytes
    key: bytes


def request_body(items: Sequence[object], tail: Sequence[memoryview] = ()) -> memoryview:
    listing = to_json(items)
    padding = b" " * (-len(listing) % 8)
    return memoryview(b"".join([LENGTH.pack(len(listing) + len(padding)), listing, padding, *tail]))


def split_request(body: bytes) -> tuple[bytes, memoryview]:
    end = LENGTH.size + int.from_bytes(body[: LENGTH.size], "little")
    return body[LENGTH.size : end], memoryview(body)[end:]


def common_name(connection: ssl.SSLSocket) -> str | None:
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
