"""Decides whether a failure is the fault of the machine, or of the task and its input.

One failure cannot tell us, so the task is tried on other machines, and the run fails only if they agree.
"""

from collections import Counter
from dataclasses import dataclass, field
from typing import Final

from graphquilt.driver.requests import ERRORS, TaskFailure
from graphquilt.errors import GraphquiltError
from graphquilt.runs.records import TaskId

MACHINES_TO_TRY: Final = 4
SECOND_MACHINE_SECONDS: Final = 60.0
"""How long a task that has failed on the only machine that is up waits for another to join."""
MAX_CRASHES: Final = 4
"""How often a task's own process may crash before the run fails."""
MAX_MACHINES_GONE: Final = 20
"""How many machines may die while running one task. More cannot be bad luck, so the task is the cause."""
LONGEST_RETRY_SECONDS: Final = 5.0


@dataclass
class Trouble:
    """Everything that has gone wrong with one task since it last succeeded."""

    since: float
    machines: dict[str, float] = field(default_factory=dict)
    """Every machine on which it went wrong in any way, and when it last did."""
    errors: dict[str, TaskFailure] = field(default_factory=dict)
    """The latest crash, broken invariant or report of bad input from each machine."""
    tries: int = 0
    crashes: int = 0
    machines_gone: int = 0
    waiting_for: str | None = None
    recovered_after: float = 0
    """A retry that runs for this many seconds has got well past the point at which the last one failed."""

    def add(self, task: TaskId, machine: str, failure: TaskFailure, seconds: float) -> None:
        """Take in an attempt that failed after so many seconds."""
        self.tries += 1
        if failure.is_outage:
            prefix = "waiting for storage: " if failure.kind == "lost" else ""  # Others say what they await.
            self.recovered_after = 2 * seconds + LONGEST_RETRY_SECONDS
        else:
            prefix = f"waiting for a worker to retry task {task}, which failed on {machine}: "
            self.recovered_after = 0
            self.errors[machine] = failure
            self.crashes += failure.kind in ("crash", "broken promise")
        self.waiting_for = prefix + failure.message

    @property
    def pause(self) -> float:
        """The seconds to wait before the next try."""
        return min(0.05 * 2.0 ** min(self.tries, 10), LONGEST_RETRY_SECONDS)

    @property
    def is_last_try(self) -> bool:
        return self.crashes + 1 >= MAX_CRASHES

    def verdict(self, task: TaskId, *, name_machines: bool) -> GraphquiltError | None:
        """The error that most of the machines reported, or else that the task keeps crashing."""
        where = f" (on {', '.join(self.errors)})" if name_machines else ""
        [(kind, count)] = Counter(error.kind for error in self.errors.values()).most_common(1)
        messages = [error.message for error in self.errors.values() if error.kind == kind]
        message = messages[-1]
        if kind != "crash" and 2 * count > len(self.errors):
            subject = f"task {task}: " if kind == "broken promise" else ""
            return ERRORS[kind](subject + message + where)
        if 0 < self.crashes < MAX_CRASHES:
            return None
        return GraphquiltError(f"task {task} failed {self.crashes or self.tries} times{where}: {message}")
