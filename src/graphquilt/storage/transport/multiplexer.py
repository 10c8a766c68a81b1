"""The process through which a machine's tasks read from a large fleet, with one connection to each store.

The tasks of a step ask the same stores at about the same time. What they ask of one store while it waits for
its turn goes as one request. Nothing here looks into a request or a reply: each task checks its own parts,
and chooses another store when it hears that one is late or has failed.
"""

import itertools
import selectors
import socket
import time
from collections import deque
from contextlib import suppress
from typing import Final, NamedTuple, NoReturn

from graphquilt.storage.transport import wire
from graphquilt.storage.transport.connections import RequestGroup, StoreCall, StoreConnections
from graphquilt.storage.transport.links import HttpRequest, StatusError
from graphquilt.storage.transport.multiplexed import (
    FRAME,
    HEARTBEAT_SECONDS,
    ORDER,
    Ask,
    Event,
    Order,
    Target,
)

_FEWEST_IN_FLIGHT: Final = 12
_MOST_IN_FLIGHT: Final = 64
_BYTES_IN_FLIGHT: Final = 16 << 20
_BATCH_BYTES: Final = 8 << 20
"""Of requests and replies together. Merging more would save nothing, and hold up the small ones."""
_LINE_BYTES: Final = 1 << 20
_RECEIVED_AT_ONCE: Final = 256 << 10
_PIECES_SENT_AT_ONCE: Final = 32


class _Line:
    """The socket of one task's reading. It never blocks, so a task that is paused holds up no other."""

    def __init__(self, descriptor: int) -> None:
        self.socket = socket.socket(fileno=descriptor)
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _LINE_BYTES)
        self.is_open = True
        self.is_full = False
        self.unsent: deque[bytes | memoryview] = deque()
        self._received = bytearray()

    def tell(self, number: int, event: Event, content: bytes | memoryview = b"") -> None:
        if self.is_open:
            self.unsent += FRAME.pack(number, event, len(content)), content

    def flush(self) -> None:
        with suppress(BlockingIOError):
            while self.unsent:
                sent = self.socket.sendmsg(itertools.islice(self.unsent, _PIECES_SENT_AT_ONCE))
                while self.unsent and sent >= len(self.unsent[0]):
                    sent -= len(self.unsent.popleft())
                if sent:
                    self.unsent[0] = memoryview(self.unsent[0])[sent:]
                    return

    def orders(self) -> list[Order]:
        with suppress(BlockingIOError):
            while data := self.socket.recv(_RECEIVED_AT_ONCE):
                self._received += data
            raise ConnectionResetError("the task wants no more")
        orders = []
        size = wire.LENGTH.size
        while len(self._received) >= (end := size + int.from_bytes(self._received[:size], "little")):
            orders.append(ORDER.validate_json(self._received[size:end]))
            del self._received[:end]
        return orders


class _Wish(NamedTuple):
    line: _Line
    ask: Ask


class _Batch:
    def __init__(self, target: Target, wishes: list[_Wish]) -> None:
        self.target = target
        self.unanswered = deque(wishes)
        self._began_at = time.monotonic()
        self.size = sum(ask.size for _, ask in wishes)
        body = b"".join(piece for _, ask in wishes for piece in (wire.LENGTH.pack(len(ask.body)), ask.body))
        self.request = HttpRequest(
            "POST", target.path, memoryview(body), self._pass_on, target.catalog, is_batch=True
        )

    def _pass_on(self, parts: memoryview) -> None:
        line, ask = self.unanswered[0] if parts else self.unanswered.popleft()
        line.tell(
            ask.number,
            Event.PARTS if parts else Event.ANSWERED,
            parts or b"%f" % (time.monotonic() - self._began_at),
        )


def serve(entrance: socket.socket) -> NoReturn:
    """Tasks send their lines to the `entrance`."""
    _Multiplexer(entrance).serve()


class _Multiplexer:
    def __init__(self, entrance: socket.socket) -> None:
        self._entrance = entrance
        self._selector = selectors.EpollSelector()
        self._selector.register(entrance, selectors.EVENT_READ)
        self._lines: set[_Line] = set()
        self._stores: StoreConnections | None = None
        self._waiting: dict[Target, deque[_Wish]] = {}
        self._running: dict[StoreCall, _Batch] = {}
        self._heartbeat_at = 0.0

    def serve(self) -> NoReturn:
        while True:
            self._attend(HEARTBEAT_SECONDS if self._lines else None)
            if self._stores and self._waiting:
                self._exchange(self._stores)

    def _exchange(self, stores: StoreConnections) -> None:
        with RequestGroup(stores, stores.timing.patience, pings=True) as group:
            group.silent_after = 2 * group.late_after  # Some other task may always be making progress.
            while self._waiting or self._running:
                self._start_batches(group)
                for call in group.advance(self._selector.fileno()) if self._running else ():
                    self._settle(call)
                # A store that is filling its cache sends nothing but signs of life.
                group.counts_a_trickle = any(batch.target.catalog for batch in self._running.values())
                self._attend(0)

    def _attend(self, seconds: float | None) -> None:
        """Take new lines and orders, and send the tasks what has come for them."""
        for key, events in self._selector.select(seconds):
            if key.fileobj is self._entrance:
                self._admit()
            elif events & selectors.EVENT_READ:
                self._listen_to(key.data)
            else:
                key.data.is_full = False
        if is_due := time.monotonic() > self._heartbeat_at:
            self._heartbeat_at = time.monotonic() + HEARTBEAT_SECONDS
        for line in list(self._lines):
            if is_due and not line.unsent:
                line.tell(0, Event.ALIVE)
            if line.unsent and not line.is_full:
                self._flush(line)

    def _admit(self) -> None:
        with suppress(BlockingIOError):
            while True:
                for descriptor in socket.recv_fds(self._entrance, 1, 1)[1]:
                    self._lines.add(line := _Line(descriptor))
                    self._selector.register(line.socket, selectors.EVENT_READ, line)
                    self._listen_to(line)

    def _listen_to(self, line: _Line) -> None:
        try:
            for order in line.orders():
                self._take(line, order)
        except OSError:
            self._close(line)

    def _flush(self, line: _Line) -> None:
        try:
            line.flush()
        except OSError:
            self._close(line)
        else:
            line.is_full = bool(line.unsent)
            events = selectors.EVENT_READ | (selectors.EVENT_WRITE if line.is_full else 0)
            self._selector.modify(line.socket, events, line)

    def _close(self, line: _Line) -> None:
        self._selector.unregister(line.socket)
        self._lines.remove(line)
        line.socket.close()
        line.is_open = False
        line.unsent.clear()

    def _take(self, line: _Line, order: Order) -> None:
        stores = self._stores = self._stores or StoreConnections({}, order.keys, order.timing)
        if order.urls.items() - stores.urls.items() or order.relays != stores.relays:
            stores.use(order.urls, order.relays)
        if order.doubts_addresses:
            stores.renew()
        for ask in order.asks:
            self._waiting.setdefault(ask.target, deque()).append(_Wish(line, ask))

    def _start_batches(self, group: RequestGroup) -> None:
        """A store that is being asked is left for later, and gathers more wishes meanwhile."""
        punctual = {batch.target: batch.size for call, batch in self._running.items() if not call.late}
        in_flight = sum(punctual.values())
        while len(punctual) < (_MOST_IN_FLIGHT if in_flight < _BYTES_IN_FLIGHT else _FEWEST_IN_FLIGHT):
            if not (target := next((each for each in self._waiting if each not in punctual), None)):
                return
            if wishes := self._next_wishes(target):
                batch = _Batch(target, wishes)
                self._running[group.start(target.node, batch.request)] = batch
                punctual[target] = batch.size
                in_flight += batch.size

    def _next_wishes(self, target: Target) -> list[_Wish]:
        waiting = self._waiting.pop(target)
        wishes = []
        size = 0
        while waiting and (not size or size + waiting[0].ask.size <= _BATCH_BYTES):
            if (wish := waiting.popleft()).line.is_open:
                wishes.append(wish)
                size += wish.ask.size
        if waiting:
            self._waiting[target] = waiting
        return wishes

    def _settle(self, call: StoreCall) -> None:
        if call.succeeded or call.error:
            status = call.error.status if isinstance(call.error, StatusError) else 0
            reason = str(call.error or "its reply was cut short").removeprefix(f"{status} ")
            for line, ask in self._running.pop(call).unanswered:
                line.tell(ask.number, Event.FAILED, f"{status} {reason}".encode())
        else:
            batch = self._running[call]
            for line, ask in (*batch.unanswered, *self._waiting.get(batch.target, ())):
                line.tell(ask.number, Event.LATE, b"%f" % call.seconds)
