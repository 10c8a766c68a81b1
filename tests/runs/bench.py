"""Feeds a schedule with events that a test writes by hand, and collects its instructions."""

from graphquilt.dataflow.tasks import Result, Step
from graphquilt.runs.scheduling.blame import WorkerHealth
from graphquilt.runs.scheduling.events import (
    Joined,
    Reported,
    Start,
    StillRunning,
    Ticked,
)
from graphquilt.runs.scheduling.schedule import Schedule
from graphquilt.runs.task_requests import TaskFailure, TaskSuccess
from graphquilt.storage.blobs import BlobRef
from tests.runs.simulation import COST, MemoryBlobs, resumed_from, toy_run

PATIENCE = 60


def step(name, tasks, **options):
    return Step(name, "index", tasks, lambda task: Result(), **options)


def ref(step, number=0):
    return BlobRef(f"run-0-{step}", f"{step}{number}", 1, 0, 1, 0)


class Bench:
    def __init__(self, *plan, workers=(("a", 1), ("b", 1)), health=None, receipts=(), homes=()):
        self.now, self.out = 0.0, []
        self.health = health or WorkerHealth(len(workers))
        receipts, finished = resumed_from(plan, receipts)
        self.schedule = Schedule(
            toy_run(MemoryBlobs(), 1),
            plan,
            receipts,
            self.now,
            PATIENCE,
            homes,
            self.health,
            finished=finished,
        )
        self.tell(*(Joined(*worker, "toy") for worker in workers))

    def tell(self, *happened):
        self.out += self.schedule.handle(happened, self.now)

    def all(self, kind):
        return [instruction for instruction in self.out if isinstance(instruction, kind)]

    def latest(self, step, number=0):
        return [start for start in self.all(Start) if start.request.task[:2] == (step, number)][-1]

    def finish(self, start, waited=None, **fields):
        result = Result(blobs={"out": ref(*start.request.task[:2])}, **fields)
        self.tell(Reported(start.attempt, TaskSuccess(result=result, cost=COST, waited=waited or {})))

    def fail(self, start, kind, *refs):
        digests = tuple(ref.digest for ref in refs)
        self.tell(Reported(start.attempt, TaskFailure(kind=kind, message="oh dear", digests=digests)))

    def wait(self, seconds, silent=()):
        for _ in range(int(seconds * 2)):
            self.now += 0.5
            self.tell(StillRunning([s.attempt for s in self.all(Start) if s.worker not in silent]), Ticked())

    def started(self):
        return [str(start.request.task) for start in self.all(Start)]
