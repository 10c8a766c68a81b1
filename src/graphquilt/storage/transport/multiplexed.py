"""A task's side of its machine's `multiplexer`, and what the two say to each other."""

import logging
import socket
import struct
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from enum import IntEnum
from typing import Final, NamedTuple, TypeVar

from pydantic import ConfigDict, TypeAdapter

from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import Calls, RequestGroup, StoreCall, StoreConnections, Timing
from graphquilt.storage.transport.links import HttpRequest, StatusError

log = logging.getLogger(__name__)

T = TypeVar("T")

FEWEST_STORES: Final = 32
"""With fewer, requests are so large and so few that merging them saves less than passing them on costs."""
FRAME: Final = struct.Struct("<IIQ")
"""The number of a call, an `Event`, and the length of what follows."""
HEARTBEAT_SECONDS: Final = 0.5
_SILENT_SECONDS: Final = 5.0
_SHUNNED_SECONDS: Final = 30.0
_OWN_CONNECTIONS: Final = 32
"""How many a task process keeps for its puts, while its reads need none. Each partition has other holders."""


class Event(IntEnum):
    ALIVE = 0
    PARTS = 1
    LATE = 2
    ANSWERED = 3
    FAILED = 4


class Target(NamedTuple):
    """Requests that have these in common can be merged."""

    node: str
    path: str
    catalog: str


class Ask(NamedTuple):
    number: int
    target: Target
    body: bytes
    size: int
    """About how large the request and its reply are together."""


class Order(NamedTuple):
    """The multiplexer knows nothing of homes, so each order says how to reach the stores."""

    asks: list[Ask]
    urls: Mapping[str, str]
    relays: set[str]
    keys: wire.Keys
    timing: Timing
    doubts_addresses: bool


ORDER: Final = TypeAdapter(Order, config=ConfigDict(ser_json_bytes="base64", val_json_bytes="base64"))


class _NoMultiplexerError(Exception):
    pass


class Entrance:
    """The way to the multiplexer. If that fails, a task costs its fleet more and does without."""

    def __init__(self, way_in: socket.socket | None, stores: StoreConnections) -> None:
        self.doubts_addresses = False
        """Whether the multiplexer is yet to be told that a store may have moved."""
        self._way_in = way_in
        self._stores = stores
        self._shunned_until = 0.0

    def run(self, work: Callable[[Calls], T], *, is_worthwhile: bool = True) -> T:
        """`work` may be called again."""
        stores = self._stores
        stores.most_idle = None
        if self._way_in and len(stores.urls) >= FEWEST_STORES and time.monotonic() > self._shunned_until:
            stores.most_idle = _OWN_CONNECTIONS
            try:
                if is_worthwhile:
                    return self._run_through(self._way_in, work)
            except _NoMultiplexerError as error:
                log.warning("reading without the multiplexer: %s", error)
                self._shunned_until = time.monotonic() + _SHUNNED_SECONDS
                stores.most_idle = None
        with RequestGroup(stores, stores.timing.patience, pings=True) as group:
            return work(group)

    def _run_through(
        self, way_in: socket.socket, work: Callable[[Calls], T], *, may_repeat: bool = True
    ) -> T:
        """A multiplexer that has died is replaced at the next call, unlike one that hangs."""
        ours, theirs = socket.socketpair()
        try:
            with closing(_MultiplexedCalls(ours, self._stores, self)) as calls:
                with theirs, _speaking():
                    socket.send_fds(way_in, [b"."], [theirs.fileno()])
                return work(calls)
        except _NoMultiplexerError as error:
            if not may_repeat or isinstance(error.__cause__, TimeoutError):
                raise
        return self._run_through(way_in, work, may_repeat=False)


def make_entrance() -> tuple[socket.socket, socket.socket]:
    """The tasks' end and the multiplexer's. Only those who inherit them can use them."""
    return socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)


class _MultiplexedCalls:
    def __init__(self, line: socket.socket, stores: StoreConnections, entrance: Entrance) -> None:
        line.settimeout(_SILENT_SECONDS)
        self.counts_a_trickle = False
        self._line = line
        self._incoming = line.makefile("rb")
        self._stores = stores
        self._entrance = entrance
        self._calls: list[StoreCall] = []
        self._ordered = 0
        self._unended: set[StoreCall] = set()
        self._reply_bytes = 0

    def start(self, node: str, request: HttpRequest) -> StoreCall:
        self._calls.append(call := StoreCall(node, request))
        self._unended.add(call)
        return call

    def expect(self, reply_bytes: int) -> None:
        self._reply_bytes = reply_bytes // max(len(self._calls), 1)

    def __iter__(self) -> Iterator[StoreCall]:
        while self._unended:
            if self._ordered < len(self._calls):
                self._order()
            number, event, size = FRAME.unpack(self._read(FRAME.size))
            if self._hear(call := self._calls[number], event, self._read(size)):
                yield call

    def close(self) -> None:
        self._incoming.close()
        self._line.close()

    def _order(self) -> None:
        stores = self._stores
        asks = []
        for number, call in enumerate(self._calls[self._ordered :], self._ordered):
            request = call.request
            target = Target(call.node, request.path, request.catalog)
            asks.append(Ask(number, target, bytes(request.body), len(request.body) + self._reply_bytes))
        order = Order(
            asks,
            stores.urls,
            stores.relays,
            stores.keys,
            stores.usual_timing,
            self._entrance.doubts_addresses,
        )
        message = ORDER.dump_json(order)
        with _speaking():
            self._line.sendall(wire.LENGTH.pack(len(message)) + message)
        self._ordered = len(self._calls)
        self._entrance.doubts_addresses = False

    def _read(self, size: int) -> bytes:
        try:
            if len(content := self._incoming.read(size)) == size:
                return content
        except OSError as error:
            raise _NoMultiplexerError(error) from error
        raise _NoMultiplexerError("it has ended")

    def _hear(self, call: StoreCall, event: int, content: bytes) -> bool:
        """Returns whether the call has just ended or become late."""
        match event:
            case Event.PARTS:
                for part in wire.parts_of(memoryview(content)):
                    call.request.on_part(part)
                return False
            case Event.ANSWERED:
                call.succeeded = True
                call.seconds = float(content)
                self._unended.remove(call)
                return True
            case Event.FAILED:
                status, _, reason = content.decode().partition(" ")
                call.error = StatusError(int(status), reason) if int(status) else ConnectionError(reason)
                self._unended.remove(call)
            case Event.LATE if not call.late:
                call.late = True
                call.seconds = float(content)
            case _:
                return False
        self._stores.blame(call)
        return True


@contextmanager
def _speaking() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise _NoMultiplexerError(error) from error
