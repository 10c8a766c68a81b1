"""Runs a schedule on an engine whose calls end when a test says so, and collects what it records."""

from graphquilt.dataflow.tasks import Result, Step
from graphquilt.driver.health import Health
from graphquilt.driver.recorder import End
from graphquilt.driver.requests import TaskFailure, TaskSuccess
from graphquilt.driver.schedule import Schedule
from graphquilt.errors import GraphquiltError
from graphquilt.storage.blobs import BlobRef
from tests.driver.fakes import COST, Agenda, FakeEngine, FakeLoop, MemoryBlobs, toy_fleet, toy_run

PATIENCE = 60


def step(name, tasks, **options):
    return Step(name, "index", tasks, lambda task: Result(), saved=name == "train", **options)


def ref(step, number=0):
    return BlobRef(f"run-0-{step}", f"{step}{number}", 1, 0, 1, 0)


class Bench:
    def __init__(self, *plan, workers=(("a", 1), ("b", 1)), health=None, receipts=(), roster=(), disputed=()):
        self.lost = set()
        """The blobs that an audit will not find."""
        self.health = health or Health(len(workers))
        self.agenda = Agenda()
        self.loop = FakeLoop(self.agenda)
        self.engine = FakeEngine()
        self.blobs = MemoryBlobs(roster)
        self.blobs.lost = lambda refs: [ref for ref in refs if ref in self.lost]
        fleet = toy_fleet(self.engine, self.blobs, self.health)
        self.schedule = Schedule(toy_run(self.blobs, 1), plan, fleet, self.loop)
        self.schedule.recovery._overdue_seconds = PATIENCE
        self.schedule.resume(receipts, disputed)
        for worker in workers:
            self.engine.join(*worker)
        self.settle()

    @property
    def now(self):
        return self.agenda.now

    @property
    def end(self):
        return self.schedule.end

    @property
    def starts(self):
        return self.engine.starts

    def settle(self):
        """Do all that is due now, as the driver would."""
        try:
            self.schedule.advance()
            while self.agenda.has_due():
                while self.agenda.has_due():
                    self.agenda.take_next()
                self.schedule.advance()
        except GraphquiltError as error:
            self.schedule.end = End.by(error)

    @property
    def receipts(self):
        return self.schedule.receipts

    def running(self):
        return list(self.engine.running.values())

    def latest(self, step, number=0):
        return [start for start in self.starts if start.request.task[:2] == (step, number)][-1]

    def finish(self, start, cost=COST, storage_seconds=0, blob=None, waits=(), **fields):
        result = Result(blobs={"out": blob or ref(*start.request.task[:2])}, **fields)
        self.engine.answer(
            start, TaskSuccess(result=result, cost=cost, storage_seconds=storage_seconds, waits=dict(waits))
        )
        self.settle()

    def fail(self, start, kind, *refs):
        digests = tuple(ref.digest for ref in refs)
        self.engine.answer(start, TaskFailure(kind=kind, message="oh dear", digests=digests))
        self.settle()

    def restart(self, worker):
        slots = self.engine.listed[worker].slots
        self.engine.leave(worker)
        self.engine.join(worker, slots)
        self.wait(0.5)

    def wait(self, seconds):
        for _ in range(int(seconds * 2)):
            self.agenda.now += 0.5
            self.settle()

    def started(self):
        return [str(start.request.task) for start in self.starts]
