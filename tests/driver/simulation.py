"""A cluster without I/O, in which the schedule meets faults drawn from a seed.

The real schedule runs the toy pipeline. Time, the engine, storage and the catalog are simulated, and the
promises are asserted as it goes. `Simulation(seed).run()` replays a failure exactly.
"""

import random
from collections import Counter
from collections.abc import Sequence
from functools import partial

from graphquilt.dataflow.tasks import Task
from graphquilt.driver.health import Health
from graphquilt.driver.recorder import End
from graphquilt.driver.requests import Outcome, TaskFailure, TaskRequest, TaskSuccess, read_step_index
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import BlobMissedError
from graphquilt.runs.records import Receipt, TaskId
from graphquilt.storage.blobs import BlobRef
from tests.driver.fakes import COST, Agenda, FakeEngine, FakeLoop, MemoryBlobs, Start, toy_fleet, toy_run
from tests.runs import toy

PATIENCE = 900
TICK = 0.25
SILENT_SECONDS = 3


class Simulation:
    def __init__(
        self, seed: int, *, faults: int, partitions: int = 10, sick: bool = False, leaders: int = 0
    ) -> None:
        self.random = random.Random(seed)
        self.agenda = Agenda()
        self.blobs = MemoryBlobs()
        self.record = toy_run(self.blobs, partitions)
        self.plan = {step.name: step for step in toy.plan(self.record.spec)}
        self.catalog: dict[TaskId, Receipt] = {}
        self.starts: Counter[TaskId] = Counter()
        self.failures = 0
        self._after = self.agenda.after
        self._engine = FakeEngine(self._start)
        self._slots = {f"w{n}": self.random.randint(1, 3) for n in range(self.random.randint(2, 6))}
        self.blobs.roster = sorted(self._slots)
        self._down: set[str] = set()
        self._paused_until = dict.fromkeys(self._slots, 0.0)
        self._slowness = dict.fromkeys(self._slots, 1.0)
        self._sick = {"w0"} if sick else set()
        self._loop = FakeLoop(self.agenda)
        for name, slots in self._slots.items():
            self._engine.join(name, slots)
        self._elect()
        self._tick()
        kinds = [self._crash, self._pause, self._slow, self._lose_scratch, self._hide_blobs, self._elect]
        for _ in range(faults):
            self._after(self.random.uniform(0, 3 * faults), self.random.choice(kinds))
        for _ in range(leaders):
            self._after(self.random.uniform(0, 10), self._elect)

    @property
    def now(self) -> float:
        return self.agenda.now

    def run(self) -> End:
        while self.schedule.end is None:
            assert self.now < PATIENCE, f"stuck: {self.schedule.waiting_for}"
            self.agenda.take_next()
            while self.agenda.has_due():
                self.agenda.take_next()
            self.schedule.advance()
        self._write(len(self.schedule.receipts))
        return self.schedule.end

    def _tick(self) -> None:
        self._after(TICK, self._tick)
        # A group commit may be cut short, and a deletion may land long after its driver is gone.
        self._write(self.random.randint(0, len(self.schedule.receipts)))
        # An engine may drop any call that it has not begun.
        if queued := list(self._engine.queued.values()):
            self._engine.drop(self.random.choice(queued))

    def _write(self, count: int) -> None:
        for _ in range(count):
            receipt = self.schedule.receipts.pop(0)
            assert receipt.task not in self.catalog, "a receipt was written twice"
            assert self._has_inputs(receipt.task), f"{receipt.task} has a receipt before its inputs do"
            self.catalog[receipt.task] = receipt
        if not self.schedule.receipts:
            self._after(self.random.uniform(0, 3), partial(self._delete, self.schedule.unneeded))
            self.schedule.unneeded = []

    def _delete(self, refs: Sequence[BlobRef]) -> None:
        for ref in refs:
            self.blobs.data.pop(ref, None)

    def _has_inputs(self, task: TaskId) -> bool:
        step = self.plan[task.step]
        inputs = {(name, task.number) for name, _ in step.reads_own}
        inputs |= {(name, number) for name, _ in step.reads_all for number in range(self.plan[name].tasks)}
        return inputs <= {done[:2] for done in self.catalog}

    def _start(self, start: Start) -> None:
        task = start.request.task
        assert not (task.step == "train" and task in self.catalog), f"{task} was saved, and is started again"
        self.starts[task] += 1
        self._after(
            self.random.uniform(0.5, 0.9) * self._slowness[start.worker], partial(self._finish, start)
        )

    def _finish(self, start: Start) -> None:
        if (pause := self._paused_until[start.worker] - self.now) > 0:
            self._after(pause + 0.01, partial(self._finish, start))
            return
        outcome = self._perform(start.request)  # Even for a call that was given up: zombies write too.
        if start.worker in self._sick:
            outcome = TaskFailure(kind=self.random.choice(["crash", "usage", "unavailable"]), message="sick")
        self.failures += isinstance(outcome, TaskFailure) and start.call.id in self._engine.running
        self._engine.answer(start, outcome)

    def _perform(self, request: TaskRequest) -> Outcome:
        reads = self.plan[request.task.step].reads_all
        try:
            every = request.every | {
                name: read_step_index(self.blobs, ref, [blob for step, blob in reads if step == name])
                for name, ref in request.step_indexes.items()
            }
            task = Task(
                spec=request.spec,
                index=request.task.number,
                blobs=self.blobs,
                space=request.space,
                every=every,
                own=request.own,
            )
            return TaskSuccess(result=self.plan[request.task.step].work(task), cost=COST)
        except BlobMissedError as error:
            return TaskFailure(kind="lost", message=str(error), digests=error.digests)

    # The faults.

    def _elect(self) -> None:
        """The engine forgets the old driver's calls, though their processes may still write."""
        self._loop.is_closed = True
        self._engine.queued.clear()
        self._engine.running.clear()
        self._loop = FakeLoop(self.agenda, partial(self.random.uniform, 0, 0.5))
        fleet = toy_fleet(self._engine, self.blobs, Health(len(self._slots)))
        self.schedule = Schedule(self.record, [*self.plan.values()], fleet, self._loop)
        self.schedule.resume(list(self.catalog.values()))

    def _crash(self) -> None:
        if (worker := self.random.choice([*self._slots])) not in self._down:
            self._down.add(worker)
            self._engine.leave(worker)
            self._after(self.random.uniform(0, 20), partial(self._rejoin, worker))

    def _rejoin(self, worker: str) -> None:
        self._down.remove(worker)
        self._engine.join(worker, self._slots[worker])

    def _pause(self) -> None:
        worker = self.random.choice([*self._slots])
        seconds = self.random.uniform(0, 40)
        self._paused_until[worker] = self.now + seconds
        self._engine.paused.add(worker)
        self._after(SILENT_SECONDS, partial(self._notice_silence, worker))
        self._after(seconds + 0.01, partial(self._wake, worker))

    def _notice_silence(self, worker: str) -> None:
        if self._paused_until[worker] > self.now:
            self._engine.listed.pop(worker, None)

    def _wake(self, worker: str) -> None:
        if self._paused_until[worker] <= self.now:
            self._engine.paused.discard(worker)
            if worker not in self._down and worker not in self._engine.listed:
                self._engine.join(worker, self._slots[worker])
            self._engine.fill_slots()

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
