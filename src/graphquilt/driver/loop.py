"""The driver's threads. It makes every decision on one of them, and leaves all that may block to *jobs*.

A `Loop` has the jobs of one schedule, and their errors end it. The schedule and the dispatcher meet time and
threads only there, so a test can replay any race in order. `Jobs` has those that go on beside the runs.
"""

import logging
import queue
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from typing import Final, TypeVar

from graphquilt.driver.election import DeposedError
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs.patience import RETRY_SECONDS

T = TypeVar("T")
log = logging.getLogger(__name__)

TICK_SECONDS: Final = 0.1
LONGEST_PAUSE_SECONDS: Final = 2 * 3600.0
"""The longest pause between two rounds of a job, however long the job took."""


class Loop:
    def __init__(self) -> None:
        self._actions = queue.SimpleQueue[Callable[[], object]]()
        self._waiting_for: dict[object, str] = {}
        self._closed = threading.Event()
        self.awaited: dict[object, float] = {}
        """When each began, of the jobs on storage for which the run is waiting."""

    def now(self) -> float:
        return time.monotonic()

    @property
    def waiting_for(self) -> str | None:
        """What a background job is waiting for."""
        return next(iter(self._waiting_for.copy().values()), None)

    def post(self, action: Callable[[], object]) -> None:
        """From any thread: have the action taken at the next `turn`."""
        self._actions.put(action)

    def turn(self) -> None:
        """Take the actions that have been posted. If there are none, wait a moment for one."""
        with suppress(queue.Empty):
            first = self._actions.get(timeout=TICK_SECONDS)
            for action in [first, *(self._actions.get() for _ in range(self._actions.qsize()))]:
                action()

    def later(self, job: Callable[[], T], then: Callable[[T], object], *, after: float = 0) -> None:
        """Run a job in a thread until the machines that it needs answer, and pass on its result at a `turn`.

        Any other error of the job is raised by that turn.
        """

        def work() -> None:
            pause = after
            while not self._closed.wait(pause):
                try:
                    self.post(partial(then, job()))
                    break
                except UnavailableError as error:
                    if job not in self._waiting_for:
                        log.warning("held up", extra={"reason": str(error)})
                    self._waiting_for[job] = str(error)
                    pause = RETRY_SECONDS
                except Exception as error:
                    self.post(partial(_raise, error))
                    break
            self._waiting_for.pop(job, None)

        threading.Thread(target=copy_context().run, args=[work], daemon=True).start()

    def wait_for(self, job: Callable[[], T], then: Callable[[T], object]) -> None:
        """Like `later`, for a job that holds the run up."""

        def on_done(result: T) -> None:
            del self.awaited[job]
            then(result)

        self.awaited[job] = self.now()
        self.later(job, on_done)

    def after(self, seconds: float, action: Callable[[], object]) -> None:
        """Take the action at the first `turn` after a pause."""
        self.later(lambda: None, lambda _: action(), after=seconds)

    def repeat(self, job: Callable[[], object], seconds: float) -> None:
        """Run a job again and again, with a pause before each time."""
        self.later(job, lambda _: self.repeat(job, seconds), after=seconds)

    def close(self) -> None:
        """Jobs that are under way may finish, and no other is begun or repeated."""
        self._closed.set()


class Jobs:
    """Repeats each job in a thread of its own, until this is closed. No error ends a job."""

    def __init__(self) -> None:
        self._wakeups: dict[Callable[[], object], threading.Event] = {}
        self._closed = False

    def repeat(self, job: Callable[[], object], seconds: float, *, share: float = 1) -> None:
        """Run the job every so many `seconds`, but for no more than a `share` of the time."""
        self._wakeups[job] = threading.Event()
        threading.Thread(target=self._repeat, args=[job, seconds, share], daemon=True).start()

    def hasten(self, job: Callable[[], object]) -> None:
        self._wakeups[job].set()

    def close(self) -> None:
        self._closed = True
        for wakeup in self._wakeups.values():
            wakeup.set()

    def _repeat(self, job: Callable[[], object], seconds: float, share: float) -> None:
        wakeup = self._wakeups[job]
        name = getattr(job.func if isinstance(job, partial) else job, "__name__", "")
        while not self._closed:
            began = time.monotonic()
            try:
                job()
            except (GraphquiltError, DeposedError) as error:
                log.warning("background job postponed", extra={"job": name, "reason": str(error)})
                began = time.monotonic()
            except Exception:  # The next leader would meet this error too, so it must not end our term.
                log.exception("background job failed", extra={"job": name})
            busy = time.monotonic() - began
            wakeup.wait(min(max(seconds, busy / share - busy), LONGEST_PAUSE_SECONDS))
            wakeup.clear()


def _raise(error: Exception) -> None:
    raise error
