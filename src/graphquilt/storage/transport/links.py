"""Makes many requests to storage nodes at once, in the calling thread, through libcurl."""

import select
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from http import HTTPStatus
from typing import NamedTuple

import pycurl

from graphquilt import forks
from graphquilt.storage.catalog.versions import FORMAT
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.wire import Keys

_BUFFER_BYTES = 512 << 10
_MOST_CONNECTIONS = 1 << 16
_EVENTS = {
    pycurl.POLL_IN: select.POLLIN,
    pycurl.POLL_OUT: select.POLLOUT,
    pycurl.POLL_INOUT: select.POLLIN | select.POLLOUT,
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
    is_batch: bool = False


class StatusError(OSError):
    """The node answered, with an error."""

    def __init__(self, status: int, reason: str) -> None:
        super().__init__(f"{status} {reason}")
        self.status = status


class Transfer:
    """One request that is under way, and what has arrived of its reply."""

    def __init__(self, curl: pycurl.Curl, request: HttpRequest) -> None:
        self.curl = curl
        self.pieces: list[bytes] = []
        """What has arrived since the last `catch_up`."""
        self.is_sending = True
        self.ended = False
        self.error: OSError | None = None
        self.began_at = self.heard_at = time.monotonic()
        """When a byte last moved, in either direction."""
        self._request = request
        self._uploaded = 0
        self._sent = 0
        self._undelivered: list[bytes | memoryview] = []
        self._needed = wire.LENGTH.size
        """How many more bytes must arrive before there is a part to hand on."""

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
        self.is_sending = True

    def catch_up(self) -> int:
        """Hand on the parts that have arrived whole, and return how many bytes have moved since last time."""
        uploaded = int(self.curl.getinfo(pycurl.SIZE_UPLOAD_T))
        arrived = sum(map(len, self.pieces))
        if moved := arrived + uploaded - self._uploaded:
            self.heard_at = time.monotonic()
        self._uploaded = uploaded
        self.is_sending = uploaded < len(self._request.body)
        self._undelivered += self.pieces
        self.pieces.clear()
        self._needed -= arrived
        if self._needed <= 0 and self.status == HTTPStatus.OK:
            self._deliver()
        return moved

    def rest(self) -> bytes:
        """What has arrived, and has not been handed on."""
        return b"".join(self._undelivered)

    def _deliver(self) -> None:
        data = memoryview(self.rest())
        at = 0
        while True:
            start = at + wire.LENGTH.size
            end = start + wire.LENGTH.unpack_from(data, at)[0] if start <= len(data) else start
            if end > len(data):
                break
            self._request.on_part(data[start:end])
            at = end
        self._needed = end - len(data)
        self._undelivered = [data[at:]]


class Links:
    """A connection to each node, made when it is first needed, and kept. One thread uses them at a time."""

    def __init__(self, keys: Keys) -> None:
        self._keys = keys
        self._poll = select.poll()
        self._watched: set[int] = set()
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
            f"{wire.FORMAT_HEADER}: {FORMAT}",
            f"{wire.BATCH_HEADER}:{' 1' * request.is_batch}",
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

    def keep(self, most_idle: int | None) -> None:
        self._multi.setopt(pycurl.M_MAXCONNECTS, most_idle or _MOST_CONNECTIONS)

    def advance(self, seconds: float) -> int:
        """Wait this long at most for something to do, do it, and return how many bytes have moved."""
        due = self._multi.timeout()
        ready = self._poll.poll(1000 * seconds if due < 0 else min(1000 * seconds, due))
        with forks.held_off():
            for descriptor, events in ready:
                if descriptor in self._watched:
                    with _corked(descriptor) if events == select.POLLOUT else nullcontext():
                        self._multi.socket_action(descriptor, 0)
            self._multi.socket_action(pycurl.SOCKET_TIMEOUT, 0)
        moved = sum(
            transfer.catch_up()
            for transfer in self._running.values()
            if transfer.pieces or transfer.is_sending
        )
        _, answered, failed = self._multi.info_read()
        for curl in answered:
            transfer = self._running[curl]
            transfer.ended = True
            if transfer.status != HTTPStatus.OK:
                reason = transfer.rest().decode(errors="replace")
                transfer.error = StatusError(transfer.status, reason)
        for curl, _, reason in failed:
            self._running[curl].ended = True
            self._running[curl].error = ConnectionError(reason)
        return moved

    def wake_for(self, descriptor: int) -> None:
        """From now on, `advance` also stops waiting when this can be read."""
        self._poll.register(descriptor, select.POLLIN)

    def drop(self, transfer: Transfer) -> None:
        """If the transfer has not ended, this closes its connection."""
        with forks.held_off():
            self._multi.remove_handle(transfer.curl)
        for callback in (pycurl.READFUNCTION, pycurl.SEEKFUNCTION, pycurl.WRITEFUNCTION):
            transfer.curl.setopt(callback, None)  # Or the spare handle would keep a blob in memory.
        del self._running[transfer.curl]
        self._spare.append(transfer.curl)

    def close(self) -> None:
        with forks.held_off():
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
        if wanted in _EVENTS:
            self._poll.register(descriptor, _EVENTS[wanted])
            self._watched.add(descriptor)
        elif descriptor in self._watched:
            self._poll.unregister(descriptor)
            self._watched.remove(descriptor)


@contextmanager
def _corked(descriptor: int) -> Iterator[None]:
    """Or each TLS record of a put would travel in a packet of its own. The library may close its socket."""
    with ExitStack() as stack:
        with suppress(OSError):
            twin = stack.enter_context(socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM))
            twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            stack.callback(twin.setsockopt, socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        yield
