"""Passes a connection on to another node, for a client whose own link to that node is dead."""

import selectors
import socket
import ssl
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import urlsplit

_CONNECT_SECONDS = 5
_IDLE_SECONDS = 600
_STALLED_SECONDS = 120
_RECORD_BYTES = 16 << 10


class Relay(NamedTuple):
    urls: Mapping[str, str]
    """The nodes of the cluster, by name. No other address can be reached through a relay."""
    tls: ssl.SSLContext

    def connect(self, node: str) -> ssl.SSLSocket:
        if node not in self.urls:
            raise ConnectionError(f"there is no node named {node[:100]!r}")
        url = urlsplit(self.urls[node])
        with socket.create_connection((url.hostname, url.port or 443), _CONNECT_SECONDS) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return self.tls.wrap_socket(plain, server_hostname=url.hostname)


def splice(client: ssl.SSLSocket, node: ssl.SSLSocket) -> None:
    """Copy each TLS record from either side to the other, until one of them closes or both are idle."""
    with selectors.PollSelector() as selector:
        selector.register(client, selectors.EVENT_READ, (client, node))
        selector.register(node, selectors.EVENT_READ, (node, client))
        while ready := selector.select(_IDLE_SECONDS):
            for key, _ in ready:
                source, target = key.data
                source.setblocking(False)  # What has arrived may be only a part of a record.
                target.settimeout(_STALLED_SECONDS)
                with suppress(ssl.SSLWantReadError):
                    if not (record := source.recv(_RECORD_BYTES)):
                        return
                    target.sendall(record)
