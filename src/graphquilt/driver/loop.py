"""The driver makes every decision on one thread, and leaves all that may block to background jobs.

The schedule and the dispatcher meet time and threads only here, so a test can replay any race in order.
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

from graphquilt.errors import UnavailableError

T = TypeVar("T")
log = logging.getLogger(__name__)

TICK_SECONDS: Final = 0.1
RETRY_SECONDS: Final = 0.5


class Loop:
    def __init__(self) -> None:
        self._actions = queue.SimpleQueue[Callable[[], object]]()
        self._held_up: dict[object, str] = {}
        self._closed = threading.Event()

    def now(self) -> float:
        return time.monotonic()

    @property
    def held_up(self) -> str | None:
        """What a background job is waiting for."""
        return next(iter(self._held_up.copy().values()), None)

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
                    if job not in self._held_up:
                        log.warning("held up", extra={"reason": str(error)})
                    self._held_up[job] = str(error)
                    pause = RETRY_SECONDS
                except Exception as error:
                    self.post(partial(_raise, error))
                    break
            self._held_up.pop(job, None)

        threading.Thread(target=copy_context().run, args=[work], daemon=True).start()

    def close(self) -> None:
        """Jobs that are under way may finish, and no other is begun or repeated."""
        self._closed.set()


def _raise(error: Exception) -> None:
    raise error
