"""Sends requests to many storage nodes at once, when some of them may be dead, paused or slow.

Each request has two timeouts. After the short one it is *late*: its node becomes a suspect and the caller may
ask another, but the request keeps running, because the node may only be busy. It fails only after the long
one, which is called its *patience*.

The short one runs only while the caller's other requests are stuck too. In a fleet that is busy everywhere,
second requests, probes and relays would add to the load, and so make still more requests late.
Long before that, the few nodes that hold everything up are pinged. One that is *quiet* is late at once.

A node that answers no probe may be alive, with only the link to it dead. So a worker then tries to reach it
through a relay, which is another node, and keeps that route until the node answers directly again.
"""

import logging
import math
import random
import socket
import threading
import time
from collections import deque
from collections.abc import Collection, Generator, Iterable, Iterator, Mapping
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple, Protocol, Self
from urllib.parse import urlsplit

from graphquilt.errors import UsageError
from graphquilt.storage.laggards import Laggards
from graphquilt.storage.transport import wire
from graphquilt.storage.transport.links import Address, HttpRequest, Links, StatusError, Transfer
from graphquilt.storage.transport.wire import Keys

log = logging.getLogger(__name__)

_IN_FLIGHT = 64
_FEWEST_IN_FLIGHT = 8
_BYTES_IN_FLIGHT = 4 << 20
"""Large replies from many nodes at once overflow the queue before a slow link, and are then sent twice."""
_DEEP_IN_FLIGHT = 2048
"""Such a request keeps a node busy for long and has a tiny answer, so all the nodes are asked at once."""
_TICK_SECONDS = 0.1
_LEAST_PROGRESS_BYTES = 2 << 20
_PROBE_SECONDS = 0.25
_STORES_AT_FULL_RATE = 8
"""Each probe costs its node a handshake, and every process of the fleet may be probing the same busy node. So
with more stores than this, each probes less often. See journal/probes-that-kept-stores-silent.md."""
_STORES_AT_USUAL_TIMING = 64
_MOST_STRETCH = 4
"""A store needs seconds to shake hands with every process of a large fleet, so they wait longer for it."""
_UNUSED_SECONDS = 30.0
"""Probing rests once nobody has asked for its findings for this long. Or a hung task would look busy."""
_PENALTY_SECONDS = 15.0
_LIFETIME_SECONDS = 300
"""Or a busy connection would go on for good to a machine whose name has been given to another."""
_LOOKUP_SECONDS = 1.0
_DNS_PATIENCE_SECONDS = 60.0
_RELAYS_TRIED = 2
_MOST_QUESTIONED = 4
"""If more nodes than this hold a request up, the cause is probably no crash."""
_MOST_CONTROLS = 16
_QUIET_RATIO = 4
_PING = HttpRequest("POST", "/audit", wire.request_body([]))
_FULL_PING = _PING._replace(body=wire.request_body([], tail=bytes(2000)))
"""A link with the wrong MTU passes only small packets."""


class Timing(NamedTuple):
    """The timeouts of a request, in seconds."""

    late: float = 2.0
    patience: float = 15.0
    """How long a node may be completely silent before a read fails."""
    disk_patience: float = 60.0
    """The same, for requests in which the node must first sync or hash a whole blob."""

    @property
    def quiet(self) -> float:
        """How long a node may be silent before it is pinged, and how long it then has to answer."""
        return max(self.late / 10, 2 * _TICK_SECONDS)


def seconds_between_probes(stores: int) -> float:
    """It varies in a large fleet, since its processes all find a node silent at the same moment."""
    return _PROBE_SECONDS * (1 + max(stores / _STORES_AT_FULL_RATE - 1, 0) * random.uniform(0.5, 1.5))


def _look_up(url: str) -> set[object]:
    """The IP addresses of its host, or none if DNS does not give them."""
    try:
        return {address[0] for *_, address in socket.getaddrinfo(urlsplit(url).hostname, None)}
    except (OSError, UnicodeError):
        return set()


class StoreConnections:
    """One client's connections, and what it has learnt about each node. Threads may share it."""

    def __init__(self, urls: Mapping[str, str], keys: Keys, timing: Timing) -> None:
        wire.allow_many_sockets()
        self.urls = dict(urls)
        self.usual_timing = timing
        self.avoided: Collection[str] = ()
        """The nodes that other clients have found to be slow."""
        self.speeds: Mapping[str, float] = {}
        """Those that the driver has given less than the usual share."""
        self.laggards = Laggards()
        self.routes: dict[str, str] = {}
        """The relay for each node that cannot be reached directly."""
        self.relays: set[str] = set()
        self._unrouted: set[str] = set()
        """The nodes that a request has missed since a route to them was last looked for."""
        self.keys = keys
        self.most_idle: int | None = None
        """How many unused connections a thread keeps."""
        self._idle: set[Links] = set()
        self._to_keep: list[Links] = []
        """Those that were made since the last `reconnect`. The oldest have most connections, and go first."""
        self.peers: set[tuple[str, str]] = set()
        """The URLs that have answered since then, each with the IP address that it led to."""
        self._renewed_at = time.monotonic()
        self._renewal = threading.Thread()
        self._silent: set[str] = set()
        self._penalised_until: dict[str, float] = {}
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._probing = False
        self._probe_until = 0.0

    @property
    def _stretch(self) -> float:
        return min(max(len(self.urls) / _STORES_AT_USUAL_TIMING, 1), _MOST_STRETCH)

    @property
    def timing(self) -> Timing:
        """The timeouts for a fleet of this size."""
        late, patience, disk_patience = self.usual_timing
        return Timing(late * self._stretch, patience * math.sqrt(self._stretch), disk_patience)

    def use(self, urls: Mapping[str, str], relays: Collection[str]) -> None:
        """Forget the nodes that have left or moved. The `relays` may be asked to pass a connection on."""
        with self._lock:
            for node, _ in self.urls.items() - urls.items():
                self._silent.discard(node)
            # The old addresses stay, since a request that is under way may still turn to them.
            self.urls |= urls
            self.relays = set(relays)

    def silent(self) -> set[str]:
        """Nodes that failed or were late, and have not answered a probe since."""
        with self._lock:
            self._keep_probing()
            return set(self._silent)

    def suspects(self) -> set[str]:
        """Nodes to read from and write to only when no others will do."""
        now = time.monotonic()
        with self._lock:
            self._keep_probing()
            penalised = (node for node, end in self._penalised_until.items() if now < end)
            return self._silent.union(penalised, self.avoided)

    def penalise(self, node: str) -> None:
        """Avoid a slow or full node for a while. Probes cannot tell, since it answers them at once."""
        with self._lock:
            self._penalised_until[node] = time.monotonic() + _PENALTY_SECONDS

    def mark_silent(self, node: str) -> None:
        with self._lock:
            self._silent.add(node)
            self._unrouted.add(node)
            self._keep_probing()

    def blame(self, call: "StoreCall") -> None:
        """Note a call that has failed or is late."""
        if not call.error:
            log.info("%s is late to answer %s", call.node, call.request.path)
        status = call.error.status if isinstance(call.error, StatusError) else None
        if status == HTTPStatus.FORBIDDEN:
            raise UsageError(f"{call.node} does not allow this: {call.error}")
        # If another store answers at a node's address, then the node itself is as good as silent.
        if status in (None, HTTPStatus.MISDIRECTED_REQUEST):
            self.mark_silent(call.node)
        if status or call.late:
            self.penalise(call.node)

    def broadcast(
        self,
        requests: Iterable[tuple[str, HttpRequest]],
        *,
        patient: bool = False,
        deep: bool = False,
        least_progress: int = 0,
    ) -> set[str]:
        """Send the requests, and return the nodes that did not answer in full.

        Late nodes are waited for only if `patient`. `deep` allows time for a node to hash whole blobs.
        Nodes that together send no more than `least_progress` bytes in that time are late too.
        """
        with RequestGroup(self, self.timing.disk_patience if deep else self.timing.patience) as group:
            group.least_progress = least_progress
            group.in_flight = _DEEP_IN_FLIGHT if deep else _IN_FLIGHT
            group.late_after = self.timing.patience if deep else self.timing.late
            group.pings = not (deep or patient)
            calls = [group.start(node, request) for node, request in requests]
            for _ in group if patient else group.until_late():
                pass
        return {call.node for call in calls if not call.succeeded}

    def ping(self, nodes: Iterable[str], seconds: float) -> list[str]:
        """Those of the nodes that do not answer within this time, which a large fleet stretches."""
        with RequestGroup(self, seconds * self._stretch) as group:
            calls = [group.start(node, _FULL_PING) for node in nodes]
            for _ in group:
                pass
        return [call.node for call in calls if not call.succeeded]

    def quiet(self, nodes: Collection[str]) -> set[str]:
        """Those that refuse a ping, or take far longer than half of the pinged nodes did.

        As many others are pinged too. So nobody is quiet if it is we who are slow, far away or cut off.
        """
        *_, found = self.question(nodes)
        return found

    def question(self, nodes: Collection[str], links: Links | None = None) -> Generator[set[str]]:
        """`quiet`, a moment at a time. It yields nobody until the last. Whoever lends `links` polls them."""
        nodes = self.urls.keys() & nodes
        others = list(self.urls.keys() - nodes - self.suspects())
        controls = random.sample(others, min(len(others), len(nodes), _MOST_CONTROLS))
        began = now = time.monotonic()
        limit = self.timing.late / 2
        with RequestGroup(self, self.timing.patience, links=links) as group:
            group.late_after = math.inf
            calls = [group.start(node, _PING) for node in (*nodes, *controls)]
            asked, is_judged = calls[: len(nodes)], False
            while now < began + limit and not all(call.succeeded for call in asked):
                now = time.monotonic()
                group.advance()
                if not is_judged and 2 * sum(call.succeeded for call in calls) >= len(calls):
                    limit, is_judged = self.timing.quiet + _QUIET_RATIO * (time.monotonic() - began), True
                if all(call.succeeded or call.error for call in calls):
                    break
                yield set()
        yield {call.node for call in asked if is_judged and not call.succeeded}

    def borrow(self) -> Links:
        if time.monotonic() - self._renewed_at > _LIFETIME_SECONDS:
            self.renew(are_old=True)
        with self._lock:
            if not (links := next((each for each in self._to_keep if each in self._idle), None)):
                self._to_keep.append(links := Links(self.keys))
            self._idle.discard(links)
            links.keep(self.most_idle)
            return links

    def give_back(self, links: Links) -> None:
        with self._lock:
            if links in self._to_keep:
                self._idle.add(links)
            else:
                links.close()

    def reconnect(self) -> None:
        """Later requests look up the hosts' names afresh, and make new connections."""
        with self._lock:
            self._to_keep.clear()
            self.peers.clear()
            while self._idle:
                self._idle.pop().close()

    def await_dns(self, wanted: Iterable[str]) -> None:
        """Wait for a while if one of these URLs has answered, but its name no longer resolves."""
        urls = {url for url, _ in self.peers.copy()}.intersection(wanted)
        give_up_at = time.monotonic() + _DNS_PATIENCE_SECONDS
        while not all(map(_look_up, urls)) and time.monotonic() < give_up_at:
            time.sleep(1)

    def renew(self, *, are_old: bool = False) -> None:
        """Reconnect if a name leads elsewhere now, or if the connections `are_old` and DNS is up.

        If that is slow to find out, it goes on in the background.
        """
        with self._lock:
            if are_old:
                self._renewed_at = time.monotonic()
            if not self._renewal.is_alive():
                self._renewal = threading.Thread(
                    target=self._renew, args=[are_old], name="look-up-stores", daemon=True
                )
                self._renewal.start()
            renewal = self._renewal
        renewal.join(_LOOKUP_SECONDS)

    def _renew(self, are_old: bool) -> None:
        """A name that has been deleted for good must not keep us from following another that has moved."""
        found = [(peer, _look_up(url)) for url, peer in self.peers.copy()]
        has_moved = any(addresses and peer not in addresses for peer, addresses in found)
        if has_moved or (are_old and all(addresses for _, addresses in found)):
            self.reconnect()

    def close(self) -> None:
        self._closed.set()
        self.reconnect()

    def _keep_probing(self) -> None:
        """The caller holds the lock."""
        self._probe_until = time.monotonic() + _UNUSED_SECONDS
        if self._silent and not self._probing:
            self._probing = True
            threading.Thread(target=self._probe, name="probe-stores", daemon=True).start()

    def _probe(self) -> None:
        """In the background, ping the silent nodes until every one of them answers again."""
        while not self._closed.wait(seconds_between_probes(len(self.urls))):
            with self._lock:
                silent = list(self._silent)
                if not silent or time.monotonic() > self._probe_until:
                    self._probing = False
                    return
            for call in self._answered((node, None) for node in silent):
                with self._lock:
                    self._silent.discard(call.node)
                    self._unrouted.discard(call.node)
                    self.routes.pop(call.node, None)
            self._find_routes(silent)

    def _find_routes(self, probed: Collection[str]) -> None:
        """Try a few relays for each node that is needed and has just missed a direct probe."""
        with self._lock:
            nodes = self._unrouted.intersection(probed)
            self._unrouted -= nodes
            relays = list(self.relays.difference(self._silent, self.avoided))
        chosen = random.sample(relays, min(_RELAYS_TRIED, len(relays)))
        for call in self._answered((node, relay) for node in nodes for relay in chosen):
            if call.relay and call.node in nodes:
                nodes.remove(call.node)
                self.routes[call.node] = call.relay

    def _answered(self, routes: Iterable[tuple[str, str | None]]) -> Iterator["StoreCall"]:
        """Ping each node by the given relay, or directly, and yield the calls that are answered in time."""
        with RequestGroup(self, self.timing.patience, is_probe=True) as group:
            for node, relay in routes:
                group.start(node, _PING).relay = relay
            yield from (call for call in group.until_late() if call.succeeded)


@dataclass(eq=False)
class StoreCall:
    node: str
    request: HttpRequest
    relay: str | None = None
    """The node that relays it, if any."""
    seconds: float = 0
    """How long it took to end, or to become late. It stays 0 while its node is silent, and not just slow."""
    late: bool = False
    succeeded: bool = False
    error: OSError | None = None


class Calls(Protocol):
    """What a `RequestGroup` has in common with the calls that go through a multiplexer."""

    counts_a_trickle: bool
    """Whether any byte counts as progress."""

    def start(self, node: str, request: HttpRequest) -> StoreCall: ...

    def expect(self, reply_bytes: int) -> None: ...

    def __iter__(self) -> Iterator[StoreCall]: ...


class RequestGroup:
    """Requests that run concurrently in the calling thread.

    Iterating yields each call when it becomes late and when it ends, and more calls may be started meanwhile.
    Leaving the `with` block abandons those that are still running.
    """

    def __init__(
        self,
        stores: StoreConnections,
        patience: float,
        *,
        is_probe: bool = False,
        pings: bool = False,
        links: Links | None = None,
    ) -> None:
        """A probe blames no node, and borrows no connections, which a task would then have to make again.

        If it is given another group's `links`, that one does the waiting.
        """
        self.pings = pings
        """Whether to find out if the nodes that hold it up are quiet."""
        self.late_after = stores.timing.late
        self.silent_after = math.inf
        """A call that is silent for this long is late, even if the others make progress."""
        self.counts_a_trickle = False
        self.in_flight = _IN_FLIGHT
        """How many calls may run at once, besides those that are late."""
        self.least_progress = _LEAST_PROGRESS_BYTES
        """The calls must move this many bytes in all to count as progress, so a trickle is late too."""
        self._stores = stores
        self._patience = patience
        self._is_probe = is_probe
        self._links = links or (Links(stores.keys) if is_probe else stores.borrow())
        self._has_borrowed = links is None
        self._waiting: deque[StoreCall] = deque()
        self._active: dict[StoreCall, Transfer] = {}
        self._progressed_at = 0.0
        self._moved_since = 0
        self._pinged_at = 0.0
        self._questioning: Generator[set[str]] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._questioning:
            self._questioning.close()
        for transfer in self._active.values():
            self._links.drop(transfer)
        if self._is_probe:
            self._links.close()
        elif self._has_borrowed:
            self._stores.give_back(self._links)

    def start(self, node: str, request: HttpRequest) -> StoreCall:
        self._waiting.append(StoreCall(node, request, self._stores.routes.get(node)))
        return self._waiting[-1]

    def expect(self, reply_bytes: int) -> None:
        """The calls that have been started will bring so much in all. The larger, the fewer run at once."""
        fitting = len(self._waiting) * _BYTES_IN_FLIGHT // max(reply_bytes, 1)
        self.in_flight = min(max(fitting, _FEWEST_IN_FLIGHT), _IN_FLIGHT)

    def __iter__(self) -> Iterator[StoreCall]:
        while self._waiting or self._active:
            yield from self.advance()

    def until_late(self) -> Iterator[StoreCall]:
        """Like iterating, but it stops once only late calls are left."""
        while self._waiting or self._count_punctual():
            yield from self.advance()

    def seconds_running(self) -> dict[str, float]:
        return {call.node: time.monotonic() - transfer.began_at for call, transfer in self._active.items()}

    def _count_punctual(self) -> int:
        return sum(not call.late for call in self._active)

    def advance(self, wake_for: int | None = None) -> list[StoreCall]:
        """Run the calls for a moment, and return those that have ended or become late."""
        if wake_for is not None:
            self._links.wake_for(wake_for)
        for _ in range(min(len(self._waiting), self.in_flight - self._count_punctual())):
            self._begin(self._waiting.popleft())
            self._note_progress()
        # Timeouts are judged by the time before the poll, so no node is blamed for our own slowness.
        now = time.monotonic()
        self._moved_since += self._links.advance(_TICK_SECONDS if self._has_borrowed else 0)
        quiet = self._find_quiet(now) if self.pings else ()
        changed = [call for call, transfer in self._active.items() if transfer.ended]
        if changed or self._moved_since > (0 if self.counts_a_trickle else self.least_progress):
            self._note_progress()
        for call in changed:
            self._finish(call, self._active[call].error)

        is_stuck = now - self._progressed_at > self.late_after
        for call, transfer in list(self._active.items()):
            if now - transfer.heard_at > self._patience:
                self._finish(call, TimeoutError(f"silent for {self._patience:g} s"))
                changed.append(call)
            elif call.late:
                self._follow_route(call)
            elif is_stuck or call.node in quiet or now - transfer.heard_at > self.silent_after:
                call.late = True
                is_trickling = call.node not in quiet and now - transfer.heard_at < self.late_after / 2
                call.seconds = (now - transfer.began_at) * is_trickling
                self._blame(call)
                changed.append(call)
        return changed

    def _find_quiet(self, now: float) -> Collection[str]:
        """It never waits: in a large fleet the pings may take many seconds, and we may serve many tasks."""
        if not self._questioning:
            since = now - self._stores.timing.quiet
            has_news = any(each.ended for each in self._active.values())
            if has_news or max(self._progressed_at, self._pinged_at) > since:
                return ()
            nodes = {
                call.node for call, each in self._active.items() if each.heard_at < since and not call.late
            }
            self._pinged_at = time.monotonic()
            if not 0 < len(nodes) <= _MOST_QUESTIONED:
                return ()
            self._questioning = self._stores.question(nodes, self._links)
        if (quiet := next(self._questioning, None)) is None:
            self._questioning, self._pinged_at = None, time.monotonic()
        return quiet or ()

    def _note_progress(self) -> None:
        self._progressed_at = time.monotonic()
        self._moved_since = 0

    def _begin(self, call: StoreCall) -> None:
        node = Address(call.node, self._stores.urls[call.node])
        relay = Address(call.relay, self._stores.urls[call.relay]) if call.relay else None
        self._active[call] = self._links.begin(node, call.request, relay)

    def _follow_route(self, call: StoreCall) -> None:
        """Send an unanswered request again if a new relay for its node has been found."""
        relay = self._stores.routes.get(call.node, call.relay)
        if relay != call.relay and not self._active[call].status and not self._is_probe:
            call.relay = relay
            self._links.drop(self._active[call])
            self._begin(call)

    def _finish(self, call: StoreCall, error: OSError | None) -> None:
        transfer = self._active.pop(call)
        if not (error or self._is_probe):
            self._stores.peers.add((self._stores.urls[call.relay or call.node], transfer.peer))
        self._links.drop(transfer)
        call.seconds = time.monotonic() - transfer.began_at
        call.error = error
        call.succeeded = error is None
        if error:
            self._blame(call)

    def _blame(self, call: StoreCall) -> None:
        if self._is_probe:
            return
        # Many nodes may be silent. Finding that out a few at a time would take minutes.
        self.in_flight = max(self.in_flight, _IN_FLIGHT)
        self._stores.blame(call)
