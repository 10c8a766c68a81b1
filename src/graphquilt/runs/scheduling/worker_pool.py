"""The workers as the schedule sees them: their slots, and the attempts that fill those slots."""

import itertools
import math
import random
from collections import Counter
from collections.abc import Collection, Container
from dataclasses import dataclass, field

from graphquilt.runs.records import TaskId


@dataclass
class Attempt:
    """One try at a task on one worker."""

    id: int
    task: TaskId
    worker: str
    threads: int
    started: float
    heard: float
    """When its worker last said that it was still running."""
    silent: bool = False
    """Its worker has been silent for too long to be relied on, although a result would still be used."""
    abort_at: float = math.inf
    """When to kill it. This is set once another attempt has finished the task."""
    outrun: bool = False
    """Whether the attempt that finished the task had started later than this one."""
    adopted: bool = False
    """It was already running when its worker joined, so `started` is only when we learnt of it."""


@dataclass
class _Worker:
    free: int
    slots: int = 0
    warm: bool = False
    """It has had a task, so it already has connections to the storage nodes and cached step indexes."""
    attempts: set[int] = field(default_factory=set)


class WorkerPool:
    def __init__(self, seed: float) -> None:
        self.attempts: dict[int, Attempt] = {}
        # Attempts outlive their schedule, so each schedule numbers its own from a random point.
        self._ids = itertools.count(random.Random(seed).getrandbits(62))
        self._by_task: dict[TaskId, list[Attempt]] = {}
        self._workers: dict[str, _Worker] = {}
        self._idle: dict[tuple[int, bool], dict[str, None]] = {}
        """The workers that can take a task, by their free slots and whether they are warm, oldest first."""
        self.under_way: Counter[str] = Counter()
        """How many attempts are running in each step."""
        self.duplicates: Counter[str] = Counter()
        """How many of those are second or third attempts at a task."""
        self._resting: dict[str, float] = {}
        self.avoided: tuple[str, ...] = ()
        """The slow machines. They get no tasks, and those that they are running are not counted on."""

    def __len__(self) -> int:
        return len(self._workers)

    def __contains__(self, name: str) -> bool:
        return name in self._workers

    def has_any_besides(self, names: Container[str]) -> bool:
        return any(name not in names for name in self._workers)

    def join(self, name: str, slots: int) -> None:
        self._workers.setdefault(name, _Worker(0)).slots = slots
        self._set_free(name, slots)

    def leave(self, name: str) -> list[Attempt]:
        """Remove a worker, and return the attempts that it was running."""
        if name not in self._workers:
            return []
        dropped = [self.end(attempt) for attempt in sorted(self._workers[name].attempts)]
        self._set_free(name, 0)
        del self._workers[name]
        self._resting.pop(name, None)
        return dropped

    def rest(self, name: str, until: float) -> None:
        """Give this worker no new tasks until the given time."""
        self._resting[name] = until
        self._set_free(name, self._workers[name].free)

    def wake(self, now: float) -> None:
        for name in [name for name, until in self._resting.items() if until <= now]:
            del self._resting[name]
            self._set_free(name, self._workers[name].free)

    def avoid(self, names: Collection[str]) -> None:
        changed, self.avoided = set(names).symmetric_difference(self.avoided), tuple(names)
        for name in sorted(changed & self._workers.keys()):
            self._set_free(name, self._workers[name].free)

    def slots(self) -> int:
        return sum(worker.slots for worker in self._workers.values())

    def may_queue(self, name: str, depth: int) -> bool:
        """Whether this worker can be given tasks, and has fewer than `depth` waiting for each slot."""
        worker = self._workers.get(name)
        is_fit = name not in self._resting and name not in self.avoided
        return bool(worker and is_fit and -worker.free < depth * worker.slots)

    def idle_workers(self) -> int:
        return sum(map(len, self._idle.values()))

    def idle(self) -> list[str]:
        return [name for names in self._idle.values() for name in names]

    def pick(self, avoiding: Container[str] = ()) -> str | None:
        """The worker with the most free slots, preferring a warm one."""
        names = (name for rank in sorted(self._idle, reverse=True) for name in self._idle[rank])
        return next((name for name in names if name not in avoiding), None)

    def share(self, name: str, competing_tasks: int) -> int:
        """How many of this worker's slots one task may take, when so many tasks want slots."""
        in_all = sum(free * len(names) for (free, _), names in self._idle.items())
        return max(1, min(in_all // competing_tasks, self._workers[name].free))

    def attempts_at(self, task: TaskId) -> list[Attempt]:
        return self._by_task.get(task, [])

    def counted_on(self, task: TaskId) -> list[Attempt]:
        """The attempts at this task whose workers have not gone silent, and are not avoided."""
        return [each for each in self.attempts_at(task) if not (each.silent or each.worker in self.avoided)]

    def begin(self, task: TaskId, name: str, threads: int, now: float) -> Attempt:
        return self.add(Attempt(next(self._ids), task, name, threads, started=now, heard=now))

    def add(self, attempt: Attempt) -> Attempt:
        task, name, threads = attempt.task, attempt.worker, attempt.threads
        self.attempts[attempt.id] = attempt
        self._by_task.setdefault(task, []).append(attempt)
        self._workers[name].attempts.add(attempt.id)
        self._set_free(name, self._workers[name].free - threads)
        self.under_way[task.step] += 1
        self.duplicates[task.step] += len(self._by_task[task]) > 1
        return attempt

    def end(self, attempt_id: int) -> Attempt:
        attempt = self.attempts.pop(attempt_id)
        self.duplicates[attempt.task.step] -= len(self._by_task[attempt.task]) > 1
        self._by_task[attempt.task].remove(attempt)
        if not self._by_task[attempt.task]:
            del self._by_task[attempt.task]
        self._workers[attempt.worker].attempts.remove(attempt_id)
        self._set_free(attempt.worker, self._workers[attempt.worker].free + attempt.threads)
        self.under_way[attempt.task.step] -= 1
        return attempt

    def _set_free(self, name: str, free: int) -> None:
        worker = self._workers[name]
        rank = (worker.free, worker.warm)
        if name in (peers := self._idle.get(rank, {})):
            del peers[name]
            if not peers:
                del self._idle[rank]
        worker.free = free
        worker.warm |= bool(worker.attempts)
        if free > 0 and name not in self._resting and name not in self.avoided:
            self._idle.setdefault((free, worker.warm), {})[name] = None
