"""The cluster's blob store: the client writes each blob to two nodes or more, and reads from any."""

import functools
import json
import logging
import math
import shutil
import socket
import statistics
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import NamedTuple

from graphquilt.crashpoints import crash_point
from graphquilt.errors import BlobLostError, BlobMissedError, GraphquiltError, UnavailableError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed, Whereabouts, is_scratch
from graphquilt.storage.blobs.disk import Condition, Copies, Disk, check_space
from graphquilt.storage.blobs.readings import Reading, Sections, Whole
from graphquilt.storage.catalog.ownership import Decision, WrongOwnerError
from graphquilt.storage.formats import (
    FOR_NEXT_RUN,
    HEADER,
    OFFSET,
    SPARE,
    STASHED,
    fewest_copies,
)
from graphquilt.storage.grouping import grouped
from graphquilt.storage.kinds import copies_wanted
from graphquilt.storage.laggards import Wait
from graphquilt.storage.shares import Shares
from graphquilt.storage.transport import surplus, wire
from graphquilt.storage.transport.connections import Calls, RequestGroup, StoreConnections, Timing
from graphquilt.storage.transport.fetch import fetch
from graphquilt.storage.transport.links import HttpRequest
from graphquilt.storage.transport.multiplexed import Entrance
from graphquilt.storage.transport.placement import COPIES, Ring
from graphquilt.storage.transport.probe import probe
from graphquilt.storage.transport.survey import Findings, read_back, report, survey

log = logging.getLogger(__name__)

_PARALLEL_REPAIRS = 4
_ROOM_TO_STASH = 32
"""A disk must keep room for so many more such blobs, since the others cannot be done without."""
_FEW_BLOBS = 4
_GIVEN_UP_SECONDS = 5
"""In an outage every request of a server may miss a blob. They must not all ask the catalog."""
_LARGE_BYTES = 4 << 20
_FIRST_COPY_GRACE = 5
"""A put waits this many times longer for its first copy. If both nodes are slow, a third would be too."""
_FAILURE_WEIGHT = 0.6
"""A put turns to the zone with the fewest copies. Two failures there weigh more than a copy elsewhere."""


class Topology(NamedTuple):
    """`stores` and `workers` map names to URLs. The names and their `zones` decide where blobs go."""

    stores: Mapping[str, str]
    workers: Mapping[str, str]
    zones: Mapping[str, str]
    copies: int


class ReplicatedBlobs(Blobs):
    """It begins with the fields of a `Topology`."""

    def __init__(
        self,
        stores: Mapping[str, str],
        keys: wire.Keys,
        catalog_identity: Callable[[], str],
        timing: Timing | None = None,
        *,
        workers: Mapping[str, str] | None = None,
        zones: Mapping[str, str] | None = None,
        copies: int = COPIES,
        here: Disk | None = None,
        uses_relays: bool = False,
        latest: Callable[[], Topology] | None = None,
        given_up: Callable[[], Collection[BlobRef]] = set,
        multiplexer: socket.socket | None = None,
    ) -> None:
        """`catalog_identity` is called only for writes. `here` is this machine's disk, if it is a worker.

        A worker always uses relays where its own link to a store is dead. `latest` gives the topology
        as it is now, if it can change. `given_up` reads that list from the catalog.
        A task's process is given the way to its machine's `multiplexer`.
        """
        workers = workers or {}
        self._catalog_identity = functools.cache(catalog_identity)
        self._stores = StoreConnections({}, keys, timing or Timing())
        self._entrance = Entrance(multiplexer, self._stores)
        self._here = here
        self._latest = latest
        self._given_up = given_up
        self._lately_given_up: tuple[float, Collection[BlobRef]] = -math.inf, ()
        self._uses_relays = uses_relays or here is not None
        self._former_rings: list[Ring] = []
        """Workers write by these until they are restarted."""
        self.use({**workers, **stores}, Ring(stores, workers, zones, copies))

    def use(self, urls: Mapping[str, str], ring: Ring) -> None:
        """From now on, these are the stores."""
        others = urls.keys() - {self._here.name} if self._here else urls.keys()
        self._stores.use(urls, relays=others if self._uses_relays else ())
        self._ring = ring
        self._urls = dict(urls)
        self._directions = f"{zlib.crc32(repr((sorted(ring.zones.items()), ring.copies)).encode()):x}"

    def include(
        self,
        stores: Mapping[str, str],
        workers: Mapping[str, str],
        zones: Mapping[str, str] | None = None,
        copies: int = COPIES,
    ) -> None:
        """Use these nodes too. Those that we know keep their roles and addresses, but not their zones."""
        ring = self._ring
        urls = {**workers, **stores}
        zones = {**{name: zone for name, zone in ring.zones.items() if name not in urls}, **(zones or {})}
        is_wider = stores.keys() - ring.names or workers.keys() - ring.workers
        if is_wider or (zones, copies) != (ring.zones, ring.copies):
            self._former_rings.append(ring)
            wider = Ring({*ring.names, *stores}, {*ring.workers, *workers}, zones, copies)
            self.use(urls | self._urls, wider)

    def directions(self) -> str:
        return self._directions

    def follow(self, directions: str) -> None:
        if directions not in ("", self._directions):
            self.refresh()

    def refresh(self) -> None:
        if self._latest:
            self.include(*self._latest())

    def place_of(self, node: str) -> tuple[str | None, str | None]:
        return self._urls.get(node), self._ring.zones.get(node)

    @property
    def nodes(self) -> Sequence[str]:
        return self._ring.names

    @property
    def copies(self) -> int:
        return self._ring.copies

    def put(self, blob: Sealed) -> BlobRef:
        check_space(blob.ref.space)
        copies = copies_wanted(blob.ref.space, self.copies)
        least = fewest_copies(copies)
        nodes = list(dict.fromkeys([*self._preferred(blob.ref), *self._ring.order(blob.ref)]))
        silent = self._stores.silent().intersection(self._ring.everyone)
        if copies > least:  # An extra copy waits for no silent node.
            copies = min(copies, max(least, len(set(nodes) - silent)))
        elif is_scratch(blob.ref.space) and len(self._ring.everyone) <= COPIES:
            # With no third machine to turn to, it does not wait for the second, since it can be made again.
            least = 1
            if least < copies and len(silent) == 1:
                nodes = [node for node in nodes if node not in silent]
        self._store(blob, nodes, copies, least=least)
        if self._keeps_at_hand(blob.ref):
            self._put_if_roomy(blob)
        crash_point("put-before-return")
        return blob.ref

    def read(self, reading: Reading, among: Collection[str] = ()) -> None:
        failed = self._read_here(self._here, reading) if self._here else set()
        try:
            if reading.missing and self._is_worth_keeping(reading):
                self._fetch(whole := Whole(reading.refs), among, on_bad_part=failed.add)
                self._put_if_roomy(Sealed(whole.refs[0], whole.data))
                reading.offer(0, whole.data[HEADER.size + 2 * OFFSET.size :])
            if reading.missing:
                self._fetch(reading, among, on_bad_part=failed.add)
        except BlobMissedError as error:
            # A task only tells its driver what it has missed.
            if among or self._here or all(is_scratch(reading.refs[item].space) for item in reading.missing):
                raise
            self._settle(reading, error.unreached, on_bad_part=failed.add)
        finally:
            report(self._stores, failed)

    def _settle(
        self, reading: Reading, unreached: Collection[str], on_bad_part: Callable[[tuple[str, BlobRef]], None]
    ) -> None:
        """Tell what is gone from what is away. A store that waits for its volume answers, and has nothing."""
        unreached = unreached or sorted(node for node, disk in self.disks().items() if not disk)
        if not (unreached := unreached or self._failing_to_read(reading)):
            self._fetch(reading, (), on_bad_part)  # A volume may have only just been mounted.
            return
        asked_at, accepted = self._lately_given_up
        if time.monotonic() > asked_at + _GIVEN_UP_SECONDS:
            self._lately_given_up = time.monotonic(), accepted
            with suppress(GraphquiltError):
                self._lately_given_up = time.monotonic(), (accepted := self._given_up())
        is_accepted = all(reading.refs[item] in accepted for item in reading.missing)
        reading.check_complete(() if is_accepted else unreached)

    def _failing_to_read(self, reading: Reading) -> list[str]:
        """The stores that may have a missing blob, and whose disks give an error for it. That may pass."""
        refs = list({reading.refs[item] for item in reading.missing})
        surveyed = survey(self._stores, self._ring, refs, deep=True, patient=False)
        answers = (answer for blob in surveyed if not blob.sound for answer in blob.others.items())
        return sorted({node for node, found in answers if not found.is_hopeless(overdue=False)})

    def _keeps_at_hand(self, ref: BlobRef) -> bool:
        """A worker that is no store keeps a copy of its tasks' cache. It counts for nothing."""
        if not (self._here and ref.space.endswith(FOR_NEXT_RUN)) or ref.space.endswith(SPARE):
            return False
        return self._ring.worker_apart(ref) == self._here.name

    def _is_worth_keeping(self, reading: Reading) -> bool:
        ref, *others = reading.refs[:2]
        is_whole = isinstance(reading, Sections) and ref.count == 1 and not others
        return is_whole and self._keeps_at_hand(ref)

    def _put_if_roomy(self, blob: Sealed) -> None:
        here = self._here
        assert here
        with suppress(OSError, UnavailableError):
            _, used, free = shutil.disk_usage(here.root)
            needed = _ROOM_TO_STASH * blob.ref.size
            if not is_scratch(blob.ref.space):  # It will still be there at the night's peak.
                needed = max(needed, min(4 * needed, (used + free) // 3))
            if free > needed:
                _put_directly(here, blob, self._catalog_identity(), counts=here.name in self.nodes)

    def _fetch(
        self, reading: Reading, among: Collection[str], on_bad_part: Callable[[tuple[str, BlobRef]], None]
    ) -> None:
        """What our stores lack may lie on some that were added since we began, or on their new machines."""
        ring = self._ring
        # A few large parts would only hold up the other tasks' small ones.
        is_worthwhile = (
            len({ref.digest for ref in reading.refs}) > _FEW_BLOBS or reading.expected_bytes() < _LARGE_BYTES
        )

        def attempt() -> None:
            work = functools.partial(fetch, reading, self._stores, self._ring, on_bad_part, among=among)
            self._entrance.run(work, is_worthwhile=is_worthwhile)

        try:
            attempt()
        except (BlobLostError, UnavailableError):
            if reading.refs[0].space.endswith((STASHED, SPARE)):
                raise
            self._stores.renew()
            self._entrance.doubts_addresses = True
            self.refresh()
            if self._ring is ring:
                raise
            attempt()

    def _read_here(self, here: Disk, reading: Reading) -> set[tuple[str, BlobRef]]:
        """Take what is on our own disk, and return the precious copies there that gave a bad part."""
        failed = set()
        with closing(here.parts()) as parts:
            for item in sorted(reading.missing):
                is_holder = here.name in self._ring.likely_holders(ref := reading.refs[item])
                if is_holder or self._keeps_at_hand(ref):
                    with suppress(OSError):
                        if reading.offer(item, reading.stored_on(parts, item)):
                            continue
                    if is_holder and not is_scratch(ref.space):
                        failed.add(ref)
        present = (
            ref for ref in failed if here.inspect(ref.space, ref.digest, deep=False) is Condition.SOUND
        )
        return {(here.name, ref) for ref in present}

    def stash(self, blob: Sealed) -> None:
        """A task that runs away from its home sends the blob there, for the tasks that follow it."""
        for home in self._sound_holders(blob.ref)[:1]:
            if self._here and self._here.name == home:
                self._put_if_roomy(blob)
            else:
                with suppress(OSError, UnavailableError):
                    self._tell([(home, self._put_request(blob))])

    def unstash(self, reading: Reading) -> None:
        with suppress(BlobLostError, UnavailableError):
            if holders := self._sound_holders(reading.refs[0]):
                self.read(reading, among=holders)

    def _sound_holders(self, ref: BlobRef) -> list[str]:
        suspects = self._stores.suspects()
        return [node for node in self._preferred(ref) if node not in suspects]

    def _preferred(self, ref: BlobRef) -> Sequence[str]:
        return self._ring.preferred(ref, self._stores.speeds)

    def fill(self, refs: Sequence[BlobRef], *, deep: bool) -> None:
        """Have the first store that will fetch each of these cached blobs from the home, unless it has it."""
        route = "/refill" if deep else "/fill"
        failed: set[str] = set()
        while refs:
            suspects = self._stores.suspects()
            pairs = []
            for ref in refs:
                if holders := [node for node in self._preferred(ref) if node not in failed]:
                    pairs.append((min(holders, key=suspects.__contains__), ref))
            requests = [(node, self._change(route, share)) for node, share in wire.shares(pairs)]
            failed |= self._entrance.run(functools.partial(_unanswered, requests))
            refs = [ref for node, ref in pairs if node in failed]

    def delete(self, refs: Sequence[BlobRef]) -> None:
        def holders(ref: BlobRef) -> Iterable[str]:
            rings = (self._ring, *self._former_rings)
            nodes = (node for ring in rings for node in (*ring.likely_holders(ref), ring.worker_apart(ref)))
            return filter(None, dict.fromkeys(nodes))

        pairs = ((node, (ref.space, ref.digest)) for ref in refs for node in holders(ref))
        with suppress(UnavailableError):
            self._tell((node, self._change("/delete", share)) for node, share in wire.shares(pairs))

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: Decision | None = None) -> None:
        check_space(space)
        # A sweep deletes blobs without naming them, so it checks afresh which catalog it is acting for.
        self._catalog_identity.cache_clear()
        request = self._change("/sweep", [space, *{ref.digest for ref in keep}])
        if decided_by:
            decided_by.confirm(request.catalog)
        self._tell((node, request) for node in self._ring.everyone)  # A worker may once have been a store.

    def announce_epoch(self) -> None:
        """Any request from a later epoch has a store follow its catalog, and refuse earlier epochs."""
        self._tell((node, self._change("/delete", [])) for node in self._ring.everyone)

    def adopt(self) -> list[str]:
        request = self._change("/adopt", [])
        return sorted(self._stores.broadcast(((node, request) for node in self._ring.everyone), patient=True))

    def spaces(self) -> set[str]:
        found: set[str] = set()
        self._tell(self._asking_for_spaces(found))
        return found

    def all_spaces(self) -> tuple[set[str], set[str]]:
        unmounted = {node for node, disk in self.disks().items() if not disk}
        found: set[str] = set()
        unheard = self._stores.broadcast(self._asking_for_spaces(found))
        return found, unheard | unmounted

    def _asking_for_spaces(self, found: set[str]) -> Iterator[tuple[str, HttpRequest]]:
        request = HttpRequest(
            "POST", "/spaces", wire.request_body([]), lambda name: found.add(str(name, "ascii"))
        )
        return ((node, request) for node in self._ring.everyone)

    def contents(self, spaces: Collection[str]) -> list[BlobRef]:
        sizes = defaultdict[tuple[str, str], list[int]](list)

        def note(space: str, part: memoryview) -> None:
            for digest, size in json.loads(bytes(part)).items():
                sizes[space, digest].append(size)

        if names := sorted(spaces):
            body = wire.request_body(names)
            self._tell(
                (node, HttpRequest("POST", "/contents", body, wire.in_turn(names, note)))
                for node in self.nodes
            )
        # Where the copies differ, one has probably been cut short.
        return [BlobRef.listed(*name, max(statistics.multimode(found))) for name, found in sizes.items()]

    def offer_beside(self, blob: Sealed, others: Sequence[BlobRef]) -> None:
        surveyed = survey(self._stores, self._ring, others, deep=False, patient=False)
        request = self._put_request(blob)
        self._tell((node, request) for node in {node for each in surveyed for node in each.sound})

    def unreachable(self, seconds: float) -> list[str]:
        return self._stores.ping(self.nodes, seconds)

    def few_silent(self, seconds: float) -> list[str]:
        silent = self._stores.ping(self._ring.everyone, seconds)
        return silent if self._ring.are_few(silent) else []

    def quiet(self, nodes: Collection[str]) -> Collection[str]:
        return self._stores.quiet(nodes)

    def avoid(self, nodes: Collection[str]) -> None:
        self._stores.avoided = nodes

    def weigh(self, speeds: Mapping[str, float]) -> None:
        self._stores.speeds = speeds

    def take_waits(self) -> dict[str, Wait]:
        return self._stores.laggards.take_waits()

    def shares_of(self, space: str, speeds: Mapping[str, float]) -> Shares:
        return self._ring.shares(space, speeds)

    def probe(self, suspects: Mapping[str, float], without: Collection[str]) -> dict[str, Wait]:
        nodes = set(self._ring.everyone).difference(without, self._stores.silent())
        return probe(self._stores, nodes, suspects)

    def leaving(self, workers: Collection[str]) -> set[str]:
        answers: dict[str, list[memoryview]] = {node: [] for node in workers if node in self._stores.urls}
        if answers:
            request = self._change("/leaving", [])
            self._stores.broadcast((node, request._replace(on_part=answers[node].append)) for node in answers)
        return {node for node, parts in answers.items() if any(parts)}

    def release(self, workers: Collection[str]) -> None:
        self._stores.broadcast((node, self._change("/release", [])) for node in workers)

    def roster_of(self, space: str) -> Sequence[str]:
        return self._ring.workers

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        ring = self._ring
        surveyed = survey(self._stores, ring, refs, deep=deep, quick=quick, without=without)
        return [findings.copies(ring) for findings in surveyed]

    def unsaved(self, refs: Sequence[BlobRef]) -> list[BlobRef]:
        ring = self._ring
        return [blob.ref for blob in survey(self._stores, ring, refs, deep=False) if not blob.is_saved(ring)]

    def crowded_zones(self, refs: Sequence[BlobRef], without: Collection[str] = ()) -> dict[BlobRef, str]:
        ring = self._ring
        return {
            blob.ref: statistics.mode(map(ring.zone_of, blob.sound))
            for blob in survey(self._stores, ring, refs, deep=False, patient=False, without=without)
            if blob.copies(ring).sound < len(blob.sound)
        }

    def repair(
        self, refs: Sequence[BlobRef], *, deep: bool, without: Collection[str] = (), patient: bool = True
    ) -> list[BlobRef]:
        refs = list(dict.fromkeys(refs))
        search = functools.partial(
            survey, self._stores, self._ring, deep=deep, quick=bool(without), without=without
        )
        if not deep:  # What can be copied at once must not wait for the search on a slow or silent node.
            refs = self._repair(search(refs, patient=False), without)
        return self._repair(search(refs), without) if patient or deep else refs

    def secure(self, refs: Sequence[BlobRef], *, deep: bool = False) -> list[BlobRef]:
        """A store that has moved or been taken out may still answer, but nobody else will look there."""
        self._stores.await_dns((self._latest().stores if self._latest else self._stores.urls).values())
        if self._latest:
            latest = self._latest()
            self.use({**latest.workers, **latest.stores}, Ring(*latest))
        self.reconnect()
        return super().secure(refs, deep=deep)

    def locate(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[Whereabouts]:
        disks = self.disks()
        surveyed = survey(self._stores, self._ring, refs, deep=True)
        is_any_unfound = not all(blob.sound for blob in surveyed)
        are_listed = is_any_unfound and all(disks.values()) and disks == self.disks()
        given_up = functools.cache(self._given_up)

        def whereabouts(blob: Findings) -> Whereabouts:
            if blob.sound:
                return Whereabouts.THERE
            answers = (blob.others.get(node, Condition.UNKNOWN) for node in self._ring.order(blob.ref))
            is_hopeless = are_listed and all(found.is_hopeless(overdue=overdue) for found in answers)
            return Whereabouts.GONE if is_hopeless or blob.ref in given_up() else Whereabouts.AWAY

        return list(map(whereabouts, surveyed))

    def surely_lost(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[BlobRef]:
        given_up = self._given_up()
        return self.gone([ref for ref in refs if ref in given_up], overdue=overdue)

    def disks(self) -> dict[str, str]:
        self.refresh()
        found = dict.fromkeys(self.nodes, "")

        def note(node: str, part: memoryview) -> None:
            found[node] = str(part, "ascii")

        body = wire.request_body([])
        self._tell(
            (node, HttpRequest("POST", "/disk", body, functools.partial(note, node))) for node in found
        )
        return found

    def trim(self, refs: Sequence[BlobRef], may_trim: Callable[[], bool], *, margins: int = 1) -> None:
        in_the_way = surplus.in_the_way(self._stores, self._ring, refs, margins)
        movable = in_the_way if margins == 1 else {}
        for node, share in grouped((node, ref) for ref, node in movable.items()).items():
            # Another disk may have room. A quick survey would miss the copies that full disks have passed on.
            found = survey(self._stores, self._ring, share, deep=False, patient=False, without=[node])
            self._repair(found, [node])
        surplus.trim(self._stores, self._ring, refs, in_the_way, self._catalog_identity(), may_trim)

    def free_bytes(self) -> float:
        rooms = surplus.ask(self._stores, self._ring.names).values()
        return min((each.free * len(rooms) for each in rooms), default=super().free_bytes())

    def room_left(self) -> float:
        names = self._ring.names
        shared = () if set(names).isdisjoint(self._ring.workers) else names
        free = [max(each.free, 0) for each in surplus.ask(self._stores, shared).values()]
        if len(free) < COPIES:
            return super().room_left()
        return min(sum(free), 2 * (sum(free) - max(free))) * len(names) / len(free)

    def is_cramped(self) -> bool:
        return bool(surplus.shortages(self._stores, self._ring))

    def reconnect(self) -> None:
        self._stores.reconnect()

    def close(self) -> None:
        self._stores.close()

    def _change(self, route: str, items: Sequence[object]) -> HttpRequest:
        return HttpRequest("POST", route, wire.request_body(items), catalog=self._catalog_identity())

    def _put_request(self, blob: Sealed) -> HttpRequest:
        path = f"/blobs/{blob.ref.space}/{blob.ref.digest}"
        return HttpRequest("PUT", path, blob.data, catalog=self._catalog_identity())

    def _store(
        self, blob: Sealed, nodes: list[str], copies: int, *, least: int = 0, besides: Collection[str] = ()
    ) -> set[str]:
        """Write to `copies` of the nodes, and to one more for each that fails or is late.

        It is an error if there are fewer in the end. With `least`, so many will do once the rest are late.
        The nodes `besides` have a copy already. Returns the others that have confirmed it.
        """
        ring = self._ring
        request = self._put_request(blob)
        late = self._stores.timing.late
        began = time.monotonic()
        suspects = self._stores.suspects()
        fewest_zones = min(ring.fewest_zones(blob.ref), copies + len(besides))
        load = defaultdict[str, float](float, Counter(map(ring.zone_of, besides)))
        hoped_for = set(besides)
        holders: set[str] = set()

        def choose(count: int) -> Iterator[str]:
            for _ in range(count):
                taken = ring.zones_of(hoped_for)
                shut = taken if len(taken) < fewest_zones else ()
                allowed = (node for node in nodes if ring.zone_of(node) not in shut)
                if node := min(allowed, key=lambda n: (n in suspects, load[ring.zone_of(n)]), default=None):
                    nodes.remove(node)
                    hoped_for.add(node)
                    load[ring.zone_of(node)] += 1
                    yield node

        def is_spread() -> bool:
            return len(ring.zones_of(holders.union(besides))) >= fewest_zones

        chosen = list(choose(copies))
        with RequestGroup(self._stores, self._stores.timing.disk_patience, pings=True) as group:
            group.late_after = late * _FIRST_COPY_GRACE
            if self._here and self._here.name in chosen and _put_directly(self._here, blob, request.catalog):
                chosen.remove(self._here.name)
                holders.add(self._here.name)
                group.late_after = late + 2 * (time.monotonic() - began)
            calls = [group.start(node, request) for node in chosen]
            for call in group:
                if call.succeeded:
                    holders.add(call.node)
                    hoped_for.add(call.node)
                    if len(holders) >= copies and is_spread():
                        break
                    crash_point("put-after-first-copy")
                    group.late_after = late + 2 * (time.monotonic() - began)
                elif call.node in hoped_for:
                    hoped_for.remove(call.node)
                    load[ring.zone_of(call.node)] -= 1 - _FAILURE_WEIGHT
                    calls += [group.start(spare, request) for spare in choose(1)]
                is_settled = all(each.succeeded or each.error or each.late for each in calls)
                if is_settled and 0 < least <= len(holders) and is_spread():
                    break
        if len(holders) < (least or copies) or not is_spread():
            self._catalog_identity.cache_clear()  # The stores may have been given to a new catalog.
            reasons = "".join(f"; {call.node}: {call.error}" for call in calls[:5] if call.error)
            where = ", in two zones," if ring.zones and fewest_zones > 1 else ""
            raise UnavailableError(
                f"waiting for {least or copies} storage nodes{where} that can take a copy, "
                f"and {len(holders)} of {len(self.nodes)} can{reasons}"
            )
        return holders

    def _tell(self, requests: Iterable[tuple[str, HttpRequest]]) -> None:
        """Send the requests without insisting on answers. Silent nodes are left out, unless all are."""
        silent = self._stores.silent()
        if silent.issuperset(self.nodes):
            silent.clear()
        self._stores.broadcast((node, request) for node, request in requests if node not in silent)

    def _repair(self, surveyed: Sequence[Findings], leaving: Collection[str]) -> list[BlobRef]:
        damaged = [findings for findings in surveyed if findings.lacking(self._ring) > 0 or findings.corrupt]
        wants_extras = any(blob.lacking(self._ring) > 0 and blob.is_saved(self._ring) for blob in damaged)
        allowances = surplus.allowances(self._stores, self._ring) if wants_extras else surplus.Allowances({})
        mend = functools.partial(self._repair_one, leaving=leaving, allowances=allowances)
        with ThreadPoolExecutor(_PARALLEL_REPAIRS) as pool:
            alive = list(pool.map(mend, damaged))
        return [findings.ref for findings, is_alive in zip(damaged, alive, strict=True) if not is_alive]

    def _repair_one(
        self, findings: Findings, leaving: Collection[str], allowances: surplus.Allowances
    ) -> bool:
        """Replace a blob's missing and corrupt copies. Returns False if no sound one can be read.

        A copy that has failed once may be readable again, so one is tried even if there is no other.
        An extra copy is taken out of its store's allowance.
        """
        ref, sound, others = findings
        if not (sound or findings.corrupt or leaving):
            return False
        failing = {node for node, found in others.items() if found is not Condition.MISSING}
        unfit = self._stores.silent() | sound | failing | set(leaving)
        ring = self._ring
        spares = [node for node in ring.order(ref) if node not in unfit]
        if len(sound) >= copies_wanted(ref.space, ring.copies):
            spares = [node for node in spares if ring.zone_of(node) not in ring.zones_of(sound)]
        reserved: list[str] = []
        added: set[str] = set()
        if findings.is_saved(ring):
            spares = list(reserved := allowances.reserve(spares, ref.size))
        is_short = findings.lacking(ring) > 0
        # A store that has just refused to replace a copy is left alone for a while, unless it is needed.
        corrupt = findings.corrupt - (set() if is_short and not spares else self._stores.suspects())
        try:
            if (sound or leaving) and not corrupt and not (is_short and spares):
                return True
            # It may have been freed since. A wider search would wait for a silent node, blob after blob.
            self.read(whole := Whole([ref]), among=sound and sound | findings.corrupt | set(leaving))
            blob = Sealed(ref, whole.data)
            mended = findings._replace(sound=sound | self._overwrite(blob, corrupt))
            if (lacking := mended.lacking(ring)) > 0:
                added = self._store(blob, spares, lacking, besides=mended.sound)
        except BlobMissedError:
            return False
        except UnavailableError as error:
            log.warning("cannot yet repair %s/%s: %s", ref.space, ref.digest, error)
            return bool(sound)
        finally:
            allowances.settle(reserved, ref.size, added)
        return True

    def _overwrite(self, blob: Sealed, nodes: Collection[str]) -> set[str]:
        """Replace these nodes' copies, and return those that are then sound. A dying disk may take writes."""
        request = self._put_request(blob)
        failed = self._stores.broadcast(((node, request) for node in nodes), deep=True)
        return read_back(self._stores, blob.ref, [node for node in nodes if node not in failed])


def _unanswered(requests: Iterable[tuple[str, HttpRequest]], group: Calls) -> set[str]:
    """The nodes that fail, or that are late though they need only show signs of life."""
    group.counts_a_trickle = True
    calls = [group.start(node, request) for node, request in requests]
    awaited = set(calls)
    for call in group:
        awaited.discard(call)
        if not awaited:
            break
    return {call.node for call in calls if not call.succeeded}


def _put_directly(disk: Disk, blob: Sealed, catalog: str, *, counts: bool = True) -> bool:
    """Write our own copy with no TLS or second hash. False if the disk is full, broken or another's."""
    try:
        disk.put(blob, catalog, counts=counts)
    except (OSError, WrongOwnerError) as error:
        log.warning("cannot store %s/%s: %s", blob.ref.space, blob.ref.digest, error)
        return False
    return True
