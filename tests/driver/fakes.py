"""Stand-ins for time, an engine and storage, with which a schedule runs without threads or I/O."""

import hashlib
import heapq
import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple
from unittest.mock import Mock

from graphquilt.dataflow.tasks import RunSpec
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.health import Health
from graphquilt.driver.loop import Loop
from graphquilt.driver.requests import TaskRequest
from graphquilt.engines import Call, Machine, Report
from graphquilt.errors import BlobLostError
from graphquilt.inputs.splits import Snapshot
from graphquilt.runs.records import Cost, RunRecord
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.blobs.disk import Copies

COST = Cost(started=1, seconds=1, cpu_seconds=1)


class MemoryBlobs(Blobs):
    nodes = ("store",)
    copies = 2

    def __init__(self, roster: Sequence[str] = ()) -> None:
        self.roster = roster
        self.copies_found = 2
        self.deep_repairs: list[list[BlobRef]] = []
        self.data: dict[BlobRef, Sequence[bytes]] = {}
        self.away: set[BlobRef] = set()

    def put_sections(self, space: str, sections: Sequence[bytes]) -> BlobRef:
        data = b"".join(sections)
        ref = BlobRef(space, hashlib.sha256(data).hexdigest(), len(data), 0, len(sections), 0)
        self.data[ref] = sections
        return ref

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[bytes]:
        if lost := self.lost([ref for ref, _ in wanted]):
            raise BlobLostError(ref.digest for ref in lost)
        return [self.data[ref][index] for ref, index in wanted]

    def lost(self, refs: Sequence[BlobRef]) -> list[BlobRef]:
        return [ref for ref in refs if ref not in self.data or ref in self.away]

    def roster_of(self, space):
        return self.roster

    def audit(self, refs, *, deep, quick=False):
        lost = self.lost(refs)
        return [0 if ref in lost else self.copies_found for ref in refs]

    def examine(self, refs, *, deep=True, quick=False, without=()):
        return [Copies(sound, corrupt=0) for sound in self.audit(refs, deep=deep, quick=quick)]

    def gone(self, refs, *, overdue):
        """As if the store failed to read them, which may pass."""
        return super().gone(refs, overdue=overdue) if overdue or not self.nodes else []

    def repair(self, refs, *, deep, without=(), patient=True):
        if deep:
            self.deep_repairs.append(refs)
        return self.lost(refs)


def toy_fleet(engine, blobs: MemoryBlobs, health: Health) -> Fleet:
    fleet = Fleet(engine, Mock(), blobs, Mock(), Mock(), health)
    fleet.code_version = "toy"
    fleet.catalog = ""
    return fleet


def toy_run(blobs: MemoryBlobs, partitions: int) -> RunRecord:
    listing = blobs.put_sections("run-0", [b"listing", b"[]"])
    snapshot = Snapshot(source="toy", fingerprint="", edge_rows=1, node_rows=0, splits=1, listing=listing)
    spec = RunSpec(snapshot=snapshot, settings=RunSettings(partitions=partitions))
    return RunRecord(
        id="toy",
        order=1,
        space="run-0",
        spec=spec,
        code_version="toy",
        partitions=partitions,
        snapshot_cost=COST,
    )


class Agenda:
    """A clock that jumps from one planned action to the next."""

    def __init__(self) -> None:
        self.now = 0.0
        self._actions: list[tuple[float, int, Callable[[], object]]] = []
        self._numbers = itertools.count()

    def after(self, seconds: float, action: Callable[[], object]) -> None:
        heapq.heappush(self._actions, (self.now + seconds, next(self._numbers), action))

    def has_due(self) -> bool:
        return bool(self._actions) and self._actions[0][0] <= self.now

    def take_next(self) -> None:
        moment, _, action = heapq.heappop(self._actions)
        self.now = max(self.now, moment)
        action()


class FakeLoop:
    """`delay` gives the seconds that each background job takes."""

    def __init__(self, agenda: Agenda, delay: Callable[[], float] = float) -> None:
        self._agenda = agenda
        self._delay = delay
        self.waiting_for: str | None = None
        self.is_closed = False
        self.awaited: dict[object, float] = {}

    wait_for = Loop.wait_for

    def now(self) -> float:
        return self._agenda.now

    def post(self, action):
        self._agenda.after(0, lambda: self.is_closed or action())

    def after(self, seconds, action):
        self._agenda.after(seconds, lambda: self.is_closed or action())

    def later(self, job, then, *, after=0):
        self._agenda.after(after + self._delay(), lambda: self.is_closed or then(job()))


class Start(NamedTuple):
    call: Call
    worker: str
    request: TaskRequest
    listener: Callable[[Report], None]


class FakeEngine:
    """It queues each call on the machine that it was sent to, and starts it when a slot is free there."""

    def __init__(self, on_start: Callable[[Start], None] = lambda _: None) -> None:
        self.listed: dict[str, Machine] = {}
        self.submitted: list[Start] = []
        self.starts: list[Start] = []
        self.killed: list[Start] = []
        self.queued: dict[int, Start] = {}
        self.running: dict[int, Start] = {}
        self.paused: set[str] = set()
        self._on_start = on_start
        self._addresses = itertools.count()

    def machines(self):
        return dict(self.listed)

    def submit(self, calls, listener):
        for call in calls:
            start = Start(call, call.machine, TaskRequest.model_validate_json(call.request), listener)
            self.submitted.append(start)
            self.queued[call.id] = start
        self.fill_slots()

    def cancel(self, call):
        self.queued.pop(call, None)
        if start := self.running.pop(call, None):
            self.killed.append(start)
            self.fill_slots()

    def join(self, name: str, slots: int, code_version: str = "toy") -> None:
        self.listed[name] = Machine(slots, code_version, address=str(next(self._addresses)))

    def leave(self, name: str) -> None:
        self.listed.pop(name, None)
        for calls in (self.queued, self.running):
            for start in [start for start in calls.values() if start.worker == name]:
                del calls[start.call.id]

    def answer(self, start: Start, outcome) -> None:
        if self.running.pop(start.call.id, None):
            start.listener(Report(start.call.id, "answered", start.worker, outcome.model_dump_json()))
            self.fill_slots()

    def drop(self, start: Start) -> None:
        del self.queued[start.call.id]
        start.listener(Report(start.call.id, "dropped", text="for no reason"))

    def fill_slots(self) -> None:
        free = {name: machine.slots for name, machine in self.listed.items() if name not in self.paused}
        for start in self.running.values():
            free[start.worker] = free.get(start.worker, 0) - 1
        if max(free.values(), default=0) <= 0:
            return
        for start in sorted(self.queued.values(), key=lambda start: -start.call.rank):
            if free.get(start.worker, 0) > 0:
                free[start.worker] -= 1
                self.running[start.call.id] = self.queued.pop(start.call.id)
                self.starts.append(start)
                start.listener(Report(start.call.id, "started", start.worker))
                self._on_start(start)
