"""Makes many requests to storage nodes at once, in the calling thread, through libcurl."""

import selectors
import time
from collections.abc import Callable
from http import HTTPStatus
from typing import NamedTuple

import pycurl

from graphquilt.storage.transport import wire
from graphquilt.storage.transport.wire import Keys

_BUFFER_BYTES = 512 << 10
_MOST_CONNECTIONS = 1 << 16
_EVENTS = {
    pycurl.POLL_IN: selectors.EVENT_READ,
    pycurl.POLL_OUT: selectors.EVENT_WRITE,
    pycurl.POLL_INOUT: selectors.EVENT_READ | selectors.EVENT_WRITE,
}


class Address(NamedTuple):
    name: str
    url: str


class HttpRequest(NamedTuple):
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


class Transfer:
    """One request that is under way, and what has arrived of its reply."""

    def __init__(self, curl: pycurl.Curl, request: HttpRequest) -> None:
        self.curl = curl
        self.pieces: list[bytes | memoryview] = []
        self.ended = False
        self.error: OSError | None = None
        self.heard_at = time.monotonic()
        """When a byte last moved, in either direction."""
        self._request = request
        self._moved = 0
        self._sent = 0
        self._delivered = 0
        self._needed = wire.LENGTH.size
        """How many more bytes than those delivered must arrive before there is a part to hand on."""

    @property
    def status(self) -> int:
        """This is 0 until the reply begins."""
        return int(self.curl.getinfo(pycurl.RESPONSE_CODE))

    @property
    def peer(self) -> str:
        """The IP address of the node, or of its relay."""
        return str(self.curl.getinfo(pycurl.PRIMARY_IP))

    def read_body(self, size: int) -> memoryview:
        piece = self._request.body[self._sent : self._sent + size]
        self._sent += len(piece)
        return piece

    def rewind_body(self, offset: int, _origin: int) -> None:
        """A request is sent again if its node has restarted while the connection lay idle."""
        self._sent = offset

    def catch_up(self) -> int:
        """Hand on the parts that have arrived whole, and return how many bytes have moved since last time."""
        arrived = self.curl.getinfo(pycurl.SIZE_DOWNLOAD_T)
        moved = int(arrived + self.curl.getinfo(pycurl.SIZE_UPLOAD_T)) - self._moved
        if moved:
            self._moved += moved
            self.heard_at = time.monotonic()
        if arrived >= self._delivered + self._needed and self.status == HTTPStatus.OK:
            self._deliver()
        return moved

    def _deliver(self) -> None:
        data = memoryview(b"".join(self.pieces))
        at = 0
        while True:
            start = at + wire.LENGTH.size
            end = start + wire.LENGTH.unpack_from(data, at)[0] if start <= len(data) else start
            if end > len(data):
                break
            self._request.on_part(data[start:end])
            at = end
        self._needed = end - at
        self._delivered += at
        self.pieces[:] = [data[at:]]


class Links:
    """A connection to each node, made when it is first needed, and kept. One thread uses them at a time."""

    def __init__(self, keys: Keys) -> None:
        self._keys = keys
        self._selector = selectors.PollSelector()
        self._multi = pycurl.CurlMulti()
        self._multi.setopt(pycurl.M_MAXCONNECTS, _MOST_CONNECTIONS)
        # The library's own way to wait stops at 1,024 file descriptors, so it tells us what to wait for.
        self._multi.setopt(pycurl.M_SOCKETFUNCTION, self._watch)
        self._multi.setopt(pycurl.M_TIMERFUNCTION, lambda _: None)
        self._spare: list[pycurl.Curl] = []
        self._running: dict[pycurl.Curl, Transfer] = {}

    def begin(self, node: Address, request: HttpRequest, relay: Address | None) -> Transfer:
        curl = self._spare.pop() if self._spare else self._new_handle()
        transfer = Transfer(curl, request)
        self._running[curl] = transfer
        headers = [
            f"{wire.STORE_HEADER}: {node.name}",
            f"{wire.CATALOG_HEADER}: {request.catalog}",
            "Accept:",
            "Expect:",
            "User-Agent:",
        ]
        curl.setopt(pycurl.URL, node.url + request.path)
        curl.setopt(pycurl.PROXY, relay.url if relay else "")
        curl.setopt(pycurl.CUSTOMREQUEST, request.method)
        curl.setopt(pycurl.HTTPHEADER, headers)
        curl.setopt(pycurl.INFILESIZE_LARGE, len(request.body))
        curl.setopt(pycurl.READFUNCTION, transfer.read_body)
        curl.setopt(pycurl.SEEKFUNCTION, transfer.rewind_body)
        curl.setopt(pycurl.WRITEFUNCTION, transfer.pieces.append)
        self._multi.add_handle(curl)
        return transfer

    def advance(self, seconds: float) -> int:
        """Wait this long at most for something to do, do it, and return how many bytes have moved."""
        due = self._multi.timeout()
        for key, _ in self._selector.select(seconds if due < 0 else min(seconds, due / 1000)):
            self._multi.socket_action(key.fd, 0)
        self._multi.socket_action(pycurl.SOCKET_TIMEOUT, 0)
        moved = sum(transfer.catch_up() for transfer in self._running.values())
        _, answered, failed = self._multi.info_read()
        for curl in answered:
            transfer = self._running[curl]
            transfer.ended = True
            if transfer.status != HTTPStatus.OK:
                reason = b"".join(transfer.pieces).decode(errors="replace")
                transfer.error = StatusError(transfer.status, reason)
        for curl, _, reason in failed:
            self._running[curl].ended = True
            self._running[curl].error = ConnectionError(reason)
        return moved

    def drop(self, transfer: Transfer) -> None:
        """If the transfer has not ended, this closes its connection."""
        self._multi.remove_handle(transfer.curl)
        for callback in (pycurl.READFUNCTION, pycurl.SEEKFUNCTION, pycurl.WRITEFUNCTION):
            transfer.curl.setopt(callback, None)  # Or the spare handle would keep a blob in memory.
        del self._running[transfer.curl]
        self._spare.append(transfer.curl)

    def close(self) -> None:
        self._multi.close()

    def _new_handle(self) -> pycurl.Curl:
        curl = pycurl.Curl()
        options = {
            pycurl.HTTP_VERSION: pycurl.CURL_HTTP_VERSION_1_1,
            pycurl.UPLOAD: True,
            pycurl.NOSIGNAL: True,
            pycurl.MAXAGE_CONN: wire.IDLE_SECONDS,
            pycurl.NOPROXY: "",
            pycurl.BUFFERSIZE: _BUFFER_BYTES,
            pycurl.UPLOAD_BUFFERSIZE: _BUFFER_BYTES,
            pycurl.CAINFO_BLOB: self._keys.trusted,
            pycurl.SSLCERT_BLOB: self._keys.certificate,
            pycurl.SSLKEY_BLOB: self._keys.key,
            pycurl.PROXY_CAINFO_BLOB: self._keys.trusted,
            pycurl.PROXY_SSLCERT_BLOB: self._keys.certificate,
            pycurl.PROXY_SSLKEY_BLOB: self._keys.key,
            # No CA of the system's is trusted. All nodes share one identity, so a host's name proves nothing.
            pycurl.CAPATH: None,
            pycurl.PROXY_CAPATH: None,
            pycurl.SSL_VERIFYHOST: 0,
            pycurl.PROXY_SSL_VERIFYHOST: 0,
        }
        for option, value in options.items():
            curl.setopt(option, value)
        return curl

    def _watch(self, wanted: int, descriptor: int, *_: object) -> None:
        if descriptor in self._selector.get_map():
            self._selector.unregister(descriptor)
        if wanted in _EVENTS:
            self._selector.register(descriptor, _EVENTS[wanted])
