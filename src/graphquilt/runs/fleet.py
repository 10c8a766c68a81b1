"""The workers as the schedule sees them: their slots, and the attempts that fill them."""

import itertools
from collections.abc import Collection
from dataclasses import dataclass, field

from graphquilt.runs.records import TaskId


@dataclass
class Attempt:
    id: int
    task: TaskId
    worker: str
    threads: int
    started: float
    heard: float
    silent: bool = False
    """It is no longer counted on, though its result is still welcome."""


@dataclass
class _Worker:
    free: int
    attempts: set[int] = field(default_factory=set)


class Fleet:
    def __init__(self, first_attempt: int) -> None:
        self.attempts: dict[int, Attempt] = {}
        self._ids = itertools.count(first_attempt)
        self._by_task: dict[TaskId, list[Attempt]] = {}
        self._workers: dict[str, _Worker] = {}
        self._idle: dict[str, _Worker] = {}
        """Those with a free slot that are not resting, longest unused first."""
        self._resting: dict[str, float] = {}

    def __len__(self) -> int:
        return len(self._workers)

    def join(self, name: str, slots: int) -> None:
        self._workers[name] = _Worker(slots)
        self._requeue(name)

    def leave(self, name: str) -> list[Attempt]:
        if name not in self._workers:
            return []
        dropped = [self.end(attempt) for attempt in sorted(self._workers[name].attempts)]
        del self._workers[name]
        self._idle.pop(name, None)
        self._resting.pop(name, None)
        return dropped

    def rest(self, name: str, until: float) -> None:
        """Give it nothing new for a while."""
        self._resting[name] = until
        self._idle.pop(name, None)

    def wake(self, now: float) -> None:
        for name in [name for name, until in self._resting.items() if until <= now]:
            del self._resting[name]
            self._requeue(name)

    def has_idle(self) -> bool:
        return bool(self._idle)

    def pick(self, avoiding: Collection[str] = ()) -> str | None:
        return next((name for name in self._idle if name not in avoiding), None)

    def pick_roomiest(self, rivals: int) -> tuple[str, int]:
        """The worker with most free slots, and one task's share of them if `rivals` tasks want slots."""
        name = max(self._idle, key=lambda name: self._idle[name].free)
        share = sum(worker.free for worker in self._idle.values()) // rivals
        return name, max(1, min(share, self._idle[name].free))

    def counted_on(self, task: TaskId) -> list[Attempt]:
        return [attempt for attempt in self._by_task.get(task, ()) if not attempt.silent]

    def begin(self, task: TaskId, name: str, threads: int, now: float) -> Attempt:
        attempt = Attempt(next(self._ids), task, name, threads, started=now, heard=now)
        self.attempts[attempt.id] = attempt
        self._by_task.setdefault(task, []).append(attempt)
        self._workers[name].attempts.add(attempt.id)
        self._workers[name].free -= threads
        self._requeue(name)
        return attempt

    def end(self, attempt_id: int) -> Attempt:
        attempt = self.attempts.pop(attempt_id)
        self._by_task[attempt.task].remove(attempt)
        if not self._by_task[attempt.task]:
            del self._by_task[attempt.task]
        self._workers[attempt.worker].attempts.remove(attempt_id)
        self._workers[attempt.worker].free += attempt.threads
        self._requeue(attempt.worker)
        return attempt

    def _requeue(self, name: str) -> None:
        self._idle.pop(name, None)
        if self._workers[name].free and name not in self._resting:
            self._idle[name] = self._workers[name]
