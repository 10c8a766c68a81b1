"""A cluster without I/O, in which the schedule meets faults drawn from a seed.

The real schedule runs the toy pipeline. Time, workers, storage and the catalog are simulated, and the
promises are asserted as it goes. `Simulation(seed).run()` replays a failure exactly.
"""

import hashlib
import heapq
import itertools
import random
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from graphquilt.dataflow.tasks import RunSpec, Step, Task
from graphquilt.errors import BlobLostError
from graphquilt.inputs.splits import Snapshot
from graphquilt.runs.records import Cost, Receipt, RunRecord, TaskId
from graphquilt.runs.scheduling import events
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.runs.scheduling.finished_step import FinishedStep
from graphquilt.runs.scheduling.schedule import Schedule
from graphquilt.runs.step_indexes import read_step_index, write_step_index
from graphquilt.runs.task_requests import (
    Outcome,
    TaskFailure,
    TaskRequest,
    TaskSuccess,
)
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef
from tests.runs import toy

COST = Cost(started=1, seconds=1, cpu_seconds=1)
PATIENCE = 900
TICK = 0.25


class MemoryBlobs:
    def __init__(self) -> None:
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


def toy_run(blobs: MemoryBlobs, partitions: int) -> RunRecord:
    listing = blobs.put_sections("run-0", [b"listing"])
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


def resumed_from(
    plan: Iterable[Step], receipts: Iterable[Receipt]
) -> tuple[list[Receipt], dict[str, FinishedStep]]:
    """The receipts as a new leader gives them to its schedule: the steps that are complete go in whole."""
    receipts = sorted(receipts, key=lambda receipt: receipt.task)
    steps = {s.name: FinishedStep.of(s.tasks, [r for r in receipts if r.task.step == s.name]) for s in plan}
    return [r for r in receipts if not steps[r.task.step]], {
        name: step for name, step in steps.items() if step
    }


class Simulation:
    def __init__(
        self,
        seed: int,
        *,
        faults: int,
        partitions: int = 10,
        sick: bool = False,
        leaders: int = 0,
        forgetful: bool = False,
    ) -> None:
        self.random = random.Random(seed)
        self.now = 0.0
        self.blobs = MemoryBlobs()
        self.record = toy_run(self.blobs, partitions)
        self.plan = {step.name: step for step in toy.plan(self.record.spec)}
        self.catalog: dict[TaskId, Receipt] = {}
        self.starts: Counter[TaskId] = Counter()
        self.failures = 0
        self.end: events.End | None = None
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers = itertools.count()
        self._slots = {f"w{n}": self.random.randint(1, 3) for n in range(self.random.randint(2, 6))}
        self._running: dict[str, dict[int, events.Start]] = {name: {} for name in self._slots}
        self._remembered: dict[str, list[tuple[TaskId, bytes]]] = {name: [] for name in self._slots}
        self._absent: set[str] = set()
        """The workers that are up, but have yet to join the latest leader."""
        self._paused_until = dict.fromkeys(self._slots, 0.0)
        self._slowness = dict.fromkeys(self._slots, 1.0)
        self._sick = {"w0"} if sick else set()
        self._is_forgetful = forgetful
        """A real worker keeps an outcome for only a few seconds, whether or not it has a receipt by then."""
        self._term, self._is_calm = 0, True
        self._elect()
        self._tick()
        kinds = [self._crash, self._pause, self._slow, self._lose_scratch, self._hide_blobs, self._elect]
        for _ in range(faults):
            self._after(self.random.uniform(0, 3 * faults), self.random.choice(kinds))
        for _ in range(leaders):
            self._after(self.random.uniform(0, 10), self._elect)
        self._is_calm = not faults

    def run(self) -> events.End:
        while self.end is None:
            self.now, _, action = heapq.heappop(self._agenda)
            assert self.now < PATIENCE, f"stuck: {self.schedule.waiting_for}"
            action()
        return self.end

    def _after(self, seconds: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (self.now + seconds, next(self._numbers), action))

    def _tell(self, *happened: events.Event) -> None:
        for instruction in self.schedule.handle(happened, self.now):
            match instruction:
                case events.Start():
                    self._start(instruction)
                case Receipt() | events.Free():
                    self._unwritten.append(instruction)
                case events.Evict(worker):
                    self._after(0, partial(self._crash, worker))
                case events.WriteStepIndex(step, results, outputs):
                    step_index = write_step_index(self.blobs, "run-0-step_indexes", results, outputs)
                    self._reply(events.StepIndexWritten(step, step_index))
                case events.Audit(refs):
                    self._reply(events.Audited(refs, self.blobs.lost(refs)))
                case events.EnsureCopies(refs):
                    self._reply(events.CopiesEnsured(self.blobs.lost(refs), 0))
                case events.End():
                    self.end = instruction

    def _reply(self, event: events.Event) -> None:
        term = self._term
        self._after(self.random.uniform(0, 0.5), lambda: self._tell(event) if term == self._term else None)

    def _tick(self) -> None:
        self._after(TICK, self._tick)
        # A group commit may be cut short, and a deletion may land long after its coordinator is gone.
        for _ in range(self.random.randint(0, len(self._unwritten))):
            item = self._unwritten.pop(0)
            if isinstance(item, Receipt):
                assert item.task not in self.catalog, "a receipt was written twice"
                assert self._has_inputs(item.task), f"{item.task} has a receipt before its inputs do"
                self.catalog[item.task] = item
            else:
                self._after(self.random.uniform(0, 3), partial(self._delete, item.refs))
        awake = [name for name in self._running if self._paused_until[name] <= self.now]
        self._tell(events.StillRunning([at for name in awake for at in self._running[name]]), events.Ticked())

    def _delete(self, refs: Sequence[BlobRef]) -> None:
        for ref in refs:
            self.blobs.data.pop(ref, None)

    def _has_inputs(self, task: TaskId) -> bool:
        step = self.plan[task.step]
        inputs = {(name, task.number) for name, _ in step.reads_own}
        inputs |= {(name, number) for name, _ in step.reads_all for number in range(self.plan[name].tasks)}
        finished = {done.task[:2] for done in self.catalog.values() if not done.result.unfinished}
        return inputs <= finished and (
            not task.segment or task._replace(segment=task.segment - 1) in self.catalog
        )

    def _is_saved(self, task: TaskId) -> bool:
        segments = (self.catalog.get(task._replace(segment=segment)) for segment in range(toy.SEGMENTS))
        return task.step == "train" and any(segment and not segment.result.unfinished for segment in segments)

    def _start(self, start: events.Start) -> None:
        attempt, worker, request = start
        assert not self._is_saved(request.task), f"{request.task} was saved, and is started again"
        self.starts[request.task] += 1
        self._running[worker][attempt] = start
        threads = sum(running.request.threads for running in self._running[worker].values())
        assert threads <= self._slots[worker], "a task is queued on a worker"
        self._after(self.random.uniform(0.5, 0.9) * self._slowness[worker], partial(self._finish, start))

    def _finish(self, start: events.Start) -> None:
        attempt, worker, request = start
        if self._paused_until[worker] > self.now:
            self._after(self._paused_until[worker] - self.now + 0.01, partial(self._finish, start))
            return
        outcome = self._perform(request)  # Even for a worker that was given up: zombies write too.
        if worker in self._sick:
            outcome = TaskFailure(kind=self.random.choice(["crash", "usage", "unavailable"]), message="sick")
        if self._running.get(worker, {}).pop(attempt, None):
            self.failures += isinstance(outcome, TaskFailure)
            self._remembered[worker].append((request.task, outcome.model_dump_json().encode()))
            if worker not in self._absent:
                self._tell(events.Reported(attempt, outcome))

    def _perform(self, request: TaskRequest) -> Outcome:
        reads = self.plan[request.task.step].reads_all
        try:
            every = request.every | {
                name: read_step_index(self.blobs, ref, [blob for step, blob in reads if step == name])
                for name, ref in request.step_indexes.items()
            }
            task = Task(
                request.spec,
                request.task.number,
                self.blobs,
                request.space,
                every,
                request.own,
                request.last_segment,
            )
            return TaskSuccess(result=self.plan[request.task.step].work(task), cost=COST)
        except BlobLostError as error:
            return TaskFailure(kind="lost", message=str(error), digests=error.digests)

    # The faults.

    def _elect(self) -> None:
        self._term += 1
        self._unwritten: list[Receipt | events.Free] = []
        receipts, finished = resumed_from(self.plan.values(), self.catalog.values())
        self.schedule = Schedule(
            self.record,
            [*self.plan.values()],
            receipts,
            self.now,
            PATIENCE,
            (),
            WorkerHealth(len(self._slots)),
            finished=finished,
        )
        late = [name for name in self._running if not self._is_calm and self.random.random() < 0.3]
        self._absent = set(late)
        self._tell(*(self._joined(name) for name in self._running if name not in late))
        for name in late:
            self._after(self.random.uniform(0, 5), partial(self._join_late, name))

    def _join_late(self, worker: str) -> None:
        if worker in self._absent:
            self._absent.remove(worker)
            self._tell(self._joined(worker))

    def _joined(self, worker: str) -> events.Joined:
        if self._is_forgetful:
            del self._remembered[worker][: self.random.randint(0, len(self._remembered[worker]))]
        starts = self._running[worker].values()
        running = [events.Orphan(attempt, request.task, request.threads) for attempt, _, request in starts]
        return events.Joined(worker, self._slots[worker], "toy", running, self._remembered[worker])

    def _crash(self, worker: str | None = None) -> None:
        worker = worker or self.random.choice([*self._slots])
        if self._running.pop(worker, None) is not None:
            self._remembered[worker] = []
            self._absent.discard(worker)
            self._tell(events.Left(worker))
            self._after(self.random.uniform(0, 20), partial(self._rejoin, worker))

    def _rejoin(self, worker: str) -> None:
        self._running[worker] = {}
        self._tell(events.Joined(worker, self._slots[worker], "toy"))

    def _pause(self) -> None:
        self._paused_until[self.random.choice([*self._slots])] = self.now + self.random.uniform(0, 40)

    def _slow(self) -> None:
        self._slowness[self.random.choice([*self._slots])] = self.random.choice([1, 4, 10])

    def _lose_scratch(self) -> None:
        lasting = ("run-0", "run-0-train", "run-0-stitch", "run-0-manifest")
        scratch = [
            ref for ref, data in self.blobs.data.items() if ref.space not in lasting and data != [b"ids"]
        ]
        self._delete(self.random.sample(scratch, min(len(scratch), self.random.randint(1, 8))))

    def _hide_blobs(self) -> None:
        """Both machines that hold them are away for a while."""
        hidden = set(self.random.sample([*self.blobs.data], (len(self.blobs.data) + 2) // 3))
        self.blobs.away |= hidden
        self._after(self.random.uniform(0, 20), lambda: self.blobs.away.difference_update(hidden))
