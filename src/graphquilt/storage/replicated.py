"""The cluster's blob store: the client writes each blob to two nodes, and reads from either."""

import functools
import hashlib
import itertools
import logging
import random
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from graphquilt.crashpoints import crash_point
from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage import formats, wire
from graphquilt.storage.blobs import BlobRef, Blobs, Copies, Sealed, is_scratch
from graphquilt.storage.connections import Call, RequestGroup, StoreConnections, Timing
from graphquilt.storage.disk import Disk, OwnDisk, check_space
from graphquilt.storage.fetch import Fetch, Wanted
from graphquilt.storage.gather import Gather
from graphquilt.storage.links import Request
from graphquilt.storage.ownership import check_same_catalog
from graphquilt.storage.placement import COPIES, Ring
from graphquilt.storage.survey import Findings, survey

log = logging.getLogger(__name__)

_PARALLEL_REPAIRS = 4
_FIRST_COPY_GRACE = 5
"""A put waits this many times longer for its first copy. If both nodes are slow, a third would be too."""


class ReplicatedBlobs(Blobs):
    """`stores` and `workers` map names to URLs, and the names decide where blobs go."""

    def __init__(
        self,
        stores: Mapping[str, str],
        keys: wire.Keys,
        catalog_identity: Callable[[], str],
        timing: Timing | None = None,
        *,
        workers: Mapping[str, str] | None = None,
        here: OwnDisk | None = None,
    ) -> None:
        """`catalog_identity` is called only for writes. `here` is this machine's disk, if it is a worker."""
        workers = workers or {}
        self._catalog_identity = functools.cache(catalog_identity)
        self._stores = StoreConnections({}, keys, timing or Timing())
        self._here = here
        self.use({**workers, **stores}, Ring(stores, workers))

    def use(self, urls: Mapping[str, str], ring: Ring) -> None:
        """From now on, these are the stores."""
        self._stores.use(urls, relays=urls.keys() - {self._here.name} if self._here else ())
        self._ring = ring

    @property
    def nodes(self) -> Sequence[str]:
        return self._ring.names

    @property
    def copies(self) -> int:
        return 1 if len(self.nodes) == 1 else COPIES

    def put(self, blob: Sealed) -> BlobRef:
        check_space(blob.ref.space)
        nodes = self._writable(blob.ref)
        copies = self.copies
        began = time.monotonic()
        if here := self._here:
            chosen = list(itertools.islice(nodes, copies))
            if here.name in chosen:
                chosen.remove(here.name)
                if here.put(blob, self._catalog_identity()):
                    copies -= 1
            nodes = itertools.chain(chosen, nodes)
        if copies:
            first_took = time.monotonic() - began if copies < self.copies else None
            self._store(blob, nodes, copies, first_took)
        crash_point("put-before-return")
        return blob.ref

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        formats.check_sections(wanted)
        refs = [ref for ref, _ in wanted]
        indices = [int(index) for _, index in wanted]
        sections = [memoryview(b"")] * len(wanted)

        def encode(items: list[int]) -> memoryview:
            return wire.request_body([(refs[i].space, refs[i].digest, indices[i]) for i in items])

        def read(disk: Disk, item: int) -> memoryview:
            return disk.section(refs[item].space, refs[item].digest, indices[item])

        def accept(item: int, stored: memoryview) -> bool:
            section = formats.open_section(refs[item], indices[item], stored)
            if section is not None:
                sections[item] = section
            return section is not None

        self._fetch(Wanted("/sections", refs, encode=encode, read=read, accept=accept))
        return sections

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        gather = Gather(wanted)
        refs = gather.refs
        lengths = gather.lengths

        def encode(blocks: list[int]) -> memoryview:
            listing = [
                (refs[block].space, refs[block].digest, refs[block].width, lengths[block]) for block in blocks
            ]
            return wire.request_body(listing, [gather.indices(block).data for block in blocks])

        self._fetch(
            Wanted("/rows", refs, encode=encode, read=gather.read, accept=gather.accept, rows=lengths)
        )
        return gather.rows

    def fill(self, refs: Sequence[BlobRef], *, deep: bool) -> None:
        """Have the first store that will fetch each of these cached blobs from the home, unless it has it."""
        route = "/refill" if deep else "/fill"
        failed: set[str] = set()
        while refs:
            suspects = self._stores.suspects()
            shares = defaultdict(list)
            for ref in refs:
                if holders := [node for node in self._ring.likely_holders(ref) if node not in failed]:
                    shares[min(holders, key=suspects.__contains__)].append(ref)
            # If every task asked in the same order, only the first few stores would be fetching.
            nodes = random.sample(list(shares), len(shares))
            unheard = self._stores.broadcast((node, self._change(route, shares[node])) for node in nodes)
            refs = [ref for node in unheard for ref in shares[node]]
            failed |= unheard

    def delete(self, refs: Sequence[BlobRef]) -> set[BlobRef]:
        def request(some: Sequence[BlobRef]) -> Request:
            return self._change("/delete", [(ref.space, ref.digest) for ref in some])

        shares = defaultdict(list)
        for ref in refs:
            for node in self._ring.likely_holders(ref):
                shares[node].append(ref)
        try:
            unheard = self._tell(
                (node, request(share[at : at + wire.NAMES_PER_REQUEST]))
                for node, share in shares.items()
                for at in range(0, len(share), wire.NAMES_PER_REQUEST)
            )
        except UnavailableError:
            return set(refs)
        return {ref for node in unheard for ref in shares[node]}

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        check_space(space)
        # A sweep deletes blobs without naming them, so it checks afresh which catalog it is acting for.
        self._catalog_identity.cache_clear()
        request = self._change("/sweep", [space, *{ref.digest for ref in keep}])
        check_same_catalog(decided_by, request.catalog)
        self._tell((node, request) for node in (self._ring.everyone if is_scratch(space) else self.nodes))

    def adopt(self) -> list[str]:
        request = self._change("/adopt", [])
        return sorted(self._stores.broadcast(((node, request) for node in self._ring.everyone), patient=True))

    def spaces(self) -> set[str]:
        found: set[str] = set()
        request = Request(
            "POST", "/spaces", wire.request_body([]), lambda name: found.add(str(name, "ascii"))
        )
        self._tell((node, request) for node in self._ring.everyone)
        return found

    def unreachable(self, seconds: float) -> list[str]:
        return self._stores.ping(self.nodes, seconds)

    def avoid(self, nodes: Collection[str]) -> None:
        self._stores.avoided = nodes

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
        surveyed = survey(self._stores, self._ring, refs, deep=deep, quick=quick, without=without)
        return [Copies(sound=len(findings.sound), corrupt=len(findings.corrupt)) for findings in surveyed]

    def repair(self, refs: Sequence[BlobRef], *, deep: bool) -> list[BlobRef]:
        surveyed = survey(self._stores, self._ring, list(dict.fromkeys(refs)), deep=deep)
        damaged = [findings for findings in surveyed if len(findings.sound) < self.copies or findings.corrupt]
        with ThreadPoolExecutor(_PARALLEL_REPAIRS) as pool:
            alive = list(pool.map(self._repair_one, damaged))
        return [findings.ref for findings, is_alive in zip(damaged, alive, strict=True) if not is_alive]

    def close(self) -> None:
        self._stores.close()

    def _fetch(self, wanted: Wanted) -> None:
        Fetch(wanted, self._stores, self._ring).complete(self._here)

    def _change(self, route: str, items: Sequence[object]) -> Request:
        return Request("POST", route, wire.request_body(items), catalog=self._catalog_identity())

    def _writable(self, ref: BlobRef) -> Iterator[str]:
        suspects = self._stores.suspects()
        yield from (node for node in self._ring.order(ref) if node not in suspects)
        yield from (node for node in self._ring.order(ref) if node in suspects)

    def _store(
        self, blob: Sealed, nodes: Iterator[str], copies: int, first_took: float | None = None
    ) -> None:
        """Write to the first `copies` nodes, and to one more for each node that fails or is late.

        `first_took` is the seconds that a copy on this machine took, which tells when the others are late.
        """
        path = f"/blobs/{blob.ref.space}/{blob.ref.digest}"
        request = Request("PUT", path, blob.data, catalog=self._catalog_identity())
        began = time.monotonic()
        confirmed: set[str] = set()
        with RequestGroup(self._stores, self._stores.timing.disk_patience) as group:
            group.late_after = self._late_after(first_took)
            calls = [group.start(node, request) for node in itertools.islice(nodes, copies)]
            replaced: set[Call] = set()
            for call in group:
                if call.succeeded:
                    confirmed.add(call.node)
                    if len(confirmed) == copies:
                        return
                    crash_point("put-after-first-copy")
                    group.late_after = self._late_after(time.monotonic() - began)
                elif call not in replaced:
                    replaced.add(call)
                    calls += [group.start(node, request) for node in itertools.islice(nodes, 1)]
        self._catalog_identity.cache_clear()  # The stores may have been given to a new catalog.
        reasons = "".join(f"; {call.node}: {call.error}" for call in calls[:5] if call.error)
        raise UnavailableError(
            f"waiting for {self.copies} storage nodes that can take a copy, and "
            f"{self.copies - copies + len(confirmed)} of {len(self.nodes)} can{reasons}"
        )

    def _late_after(self, first_took: float | None) -> float:
        late = self._stores.timing.late
        return late * _FIRST_COPY_GRACE if first_took is None else late + 2 * first_took

    def _tell(self, requests: Iterable[tuple[str, Request]]) -> set[str]:
        """Send the requests without insisting on answers, and return the nodes that may not have heard.

        Silent nodes are left out, unless all the storage nodes are silent.
        """
        silent = self._stores.silent()
        if silent.issuperset(self.nodes):
            silent.clear()
        wanted = ((node, request) for node, request in requests if node not in silent)
        return silent | self._stores.broadcast(wanted)

    def _repair_one(self, findings: Findings) -> bool:
        """Replace a blob's missing and corrupt copies. Returns False if it has no sound one."""
        ref, sound, corrupt = findings
        if not sound:
            return False
        unfit = self._stores.silent() | sound | corrupt
        spare = (node for node in self._writable(ref) if node not in unfit)
        targets = itertools.chain(corrupt, spare)
        if (first := next(targets, None)) is None:
            return True
        try:
            blob = self._read_whole(ref)
            self._store(blob, itertools.chain([first], targets), max(len(corrupt), self.copies - len(sound)))
        except BlobLostError:
            return False
        except UnavailableError as error:
            log.warning("cannot yet repair %s/%s: %s", ref.space, ref.digest, error)
        return True

    def _read_whole(self, ref: BlobRef) -> Sealed:
        found = []

        def accept(_: int, data: memoryview) -> bool:
            if hashlib.sha256(data).hexdigest() == ref.digest:
                found.append(data)
            return bool(found)

        def read(disk: Disk, _: int) -> memoryview:
            return disk.whole(ref.space, ref.digest)

        body = wire.request_body([(ref.space, ref.digest)])
        self._fetch(Wanted("/blobs", [ref], encode=lambda _: body, read=read, accept=accept))
        return Sealed(ref, found[0])
