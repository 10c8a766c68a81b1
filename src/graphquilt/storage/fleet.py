"""Talking to many storage nodes at once, when some of them are dead, paused or slow.

There are two clocks. A request that is *late* makes its node a suspect and lets the caller ask elsewhere,
but it keeps running, because the node may only be busy. Only when `patience` runs out does it fail.
"""

import selectors
import ssl
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import NamedTuple, Self

from graphquilt.errors import UsageError
from graphquilt.storage import wire
from graphquilt.storage.links import Link, Request, StatusError, Steps

_IN_FLIGHT = 64
_IDLE_LINKS = 4
_TICK_SECONDS = 0.1
_STRIDE_BYTES = 2 << 20
"""What the requests in flight must move, between them, to count as progress. A trickle is late too."""
_PROBE_SECONDS = 1.0
_LONGEST_PENALTY = 16.0
_FORGIVEN_SECONDS = 60.0


class Timing(NamedTuple):
    """In seconds."""

    late: float = 2.0
    patience: float = 15.0
    """Of utter silence, before a read fails."""
    disk_patience: float = 60.0
    """The same, where the node must first sync or hash a whole blob."""


@dataclass
class _Record:
    """A node's recent failures."""

    failed_at: float
    penalty: float
    suspect: bool = True


class Fleet:
    """One client's connections, and its opinion of each node. Safe to share between threads."""

    def __init__(self, stores: Mapping[str, str], tls: ssl.SSLContext, timing: Timing) -> None:
        wire.allow_many_sockets()
        self.urls = dict(stores)
        self.timing = timing
        self._tls = tls
        self._idle: dict[str, list[Link]] = {name: [] for name in stores}
        self._records: dict[str, _Record] = {}
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._probing = False

    def suspects(self) -> set[str]:
        with self._lock:
            return {name for name, record in self._records.items() if record.suspect}

    def suspect(self, node: str, *, slow: bool) -> None:
        """Avoid the node until it answers a probe.

        One with a slow disk answers probes at once, so each relapse doubles the wait for the next probe.
        """
        now = time.monotonic()
        with self._lock:
            old = self._records.get(node)
            if old and old.suspect:
                return
            relapse = old.penalty * 2 if slow and old and now - old.failed_at < _FORGIVEN_SECONDS else 0
            self._records[node] = _Record(now, min(max(relapse, _PROBE_SECONDS), _LONGEST_PENALTY))
            if not self._probing:
                self._probing = True
                threading.Thread(target=self._probe, name="probe-stores", daemon=True).start()

    def acquit(self, node: str) -> None:
        with self._lock:
            if record := self._records.get(node):
                record.suspect = False

    def borrow(self, node: str) -> Link:
        with self._lock:
            return self._idle[node].pop() if self._idle[node] else Link(self.urls[node], self._tls)

    def give_back(self, node: str, link: Link) -> None:
        with self._lock:
            if len(self._idle[node]) < _IDLE_LINKS and not self._closed.is_set():
                self._idle[node].append(link)
            else:
                link.close()

    def close(self) -> None:
        self._closed.set()
        with self._lock:
            for links in self._idle.values():
                while links:
                    links.pop().close()

    def _probe(self) -> None:
        while not self._closed.wait(_PROBE_SECONDS / 2):
            now = time.monotonic()
            with self._lock:
                suspects = {name: record for name, record in self._records.items() if record.suspect}
                if not suspects:
                    self._probing = False
                    return
            with Race(self, self.timing.late) as race:
                for name, record in suspects.items():
                    if now > record.failed_at + record.penalty:
                        race.start(name, Request("POST", "/audit", wire.request_body([])))
                for call in race:
                    if call.succeeded:
                        self.acquit(call.node)


@dataclass(eq=False)
class Call:
    node: str
    request: Request
    late: bool = False
    ended: bool = False
    error: OSError | None = None

    @property
    def succeeded(self) -> bool:
        return self.ended and self.error is None


@dataclass
class _Flight:
    link: Link
    steps: Steps
    heard_at: float = 0
    progressed_at: float = field(default_factory=time.monotonic)
    progressed_to: int = 0
    watched: int | None = None
    """The descriptor that the selector knows, which the link may since have closed."""


class Race:
    """Requests that run together in the calling thread.

    Iterating yields each call when it turns late and when it ends, and more may be started meanwhile.
    Leaving the `with` block abandons those that still run.
    """

    def __init__(self, fleet: Fleet, patience: float) -> None:
        self.late_after = fleet.timing.late
        self._fleet = fleet
        self._patience = patience
        self._selector = selectors.PollSelector()
        self._waiting: deque[Call] = deque()
        self._flights: dict[Call, _Flight] = {}
        self._news: deque[Call] = deque()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for flight in self._flights.values():
            flight.link.close()

    def start(self, node: str, request: Request) -> Call:
        self._waiting.append(Call(node, request))
        return self._waiting[-1]

    def __iter__(self) -> Iterator[Call]:
        while self._waiting or self._flights or self._news:
            if self._news:
                yield self._news.popleft()
            elif self._waiting and len(self._flights) < _IN_FLIGHT:
                self._take_off(self._waiting.popleft())
            else:
                # Judged by the time before the poll, so that no node is blamed for our own slowness.
                now = time.monotonic()
                for key, _ in self._selector.select(_TICK_SECONDS):
                    self._advance(key.data)
                self._check_clocks(now)

    def _take_off(self, call: Call) -> None:
        link = self._fleet.borrow(call.node)
        self._flights[call] = _Flight(link, link.exchange(call.request), progressed_to=link.moved)
        self._advance(call)

    def _advance(self, call: Call) -> None:
        flight = self._flights[call]
        self._unwatch(flight)
        try:
            event = next(flight.steps)
        except StopIteration:
            self._land(call, None)
        except OSError as error:
            self._land(call, error)
        else:
            flight.watched = self._selector.register(flight.link.fileno(), event, call).fd
            flight.heard_at = time.monotonic()
            if flight.link.moved - flight.progressed_to > _STRIDE_BYTES / len(self._flights):
                flight.progressed_at, flight.progressed_to = flight.heard_at, flight.link.moved

    def _check_clocks(self, now: float) -> None:
        for call, flight in list(self._flights.items()):
            if now - flight.heard_at > self._patience:
                self._land(call, TimeoutError(f"silent for {self._patience:g} s"))
            elif not call.late and now - flight.progressed_at > self.late_after:
                call.late = True
                self._fleet.suspect(call.node, slow=True)
                self._news.append(call)

    def _land(self, call: Call, error: OSError | None) -> None:
        flight = self._flights.pop(call)
        self._unwatch(flight)
        call.ended, call.error = True, error
        self._news.append(call)
        if error is None:
            self._fleet.give_back(call.node, flight.link)
            return
        flight.link.close()
        if not isinstance(error, StatusError):
            self._fleet.suspect(call.node, slow=False)
        elif error.status == HTTPStatus.FORBIDDEN and call.request.path != "/audit":
            raise UsageError(f"{call.node} does not allow this: {error}")

    def _unwatch(self, flight: _Flight) -> None:
        if flight.watched is not None:
            self._selector.unregister(flight.watched)
            flight.watched = None
