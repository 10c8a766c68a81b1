"""Decides whether a failure is the fault of the machine, or of the task and its input.

One failure cannot tell us, so the task is tried on other machines, and the run fails only if they agree.
Meanwhile each failure is a *strike* against its machine, which a success at the same step removes. A machine
with several strikes is *rested*: it gets no tasks for a while, and others use its store last.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final

from graphquilt.driver.requests import ERRORS, TaskFailure
from graphquilt.errors import GraphquiltError, brief
from graphquilt.runs.records import TaskId

MACHINES_TO_TRY: Final = 4
SECOND_MACHINE_SECONDS: Final = 60.0
"""How long a task that has failed on the only machine that is up waits for another to join."""
MAX_CRASHES: Final = 4
"""How often a task's own process may crash before the run fails."""
MAX_MACHINES_GONE: Final = 20
"""How many machines may die while running one task. More cannot be bad luck, so the task is the cause."""
LONGEST_RETRY_SECONDS: Final = 5.0
STRIKES_TO_REST: Final = 3
FIRST_REST_SECONDS: Final = 30.0
LONGEST_REST_SECONDS: Final = 600.0
_REASON_CHARACTERS: Final = 300
"""Reasons are kept short, because those of all the machines go into one key of the catalog."""


@dataclass
class _Strikes:
    steps: list[str | None] = field(default_factory=list)
    """The step of each failure, or None if it had nothing to do with the step."""
    reason: str = ""
    rests: int = 0
    rest_ends: float = -math.inf


class Health:
    """Counts each machine's strikes. A leader keeps one of these from run to run."""

    def __init__(self, machines: int = 1) -> None:
        self.machines = machines
        """How many machines the installation is known to have, whether they are up or not."""
        self.strikes: dict[str, _Strikes] = {}
        self.doubted: dict[str, str] = {}
        """The machines that have given a wrong result, with the latest. Success does not clear this."""
        self.lossy: dict[str, float] = {}
        """The machines that rest because their links lose packets, and until when."""

    def strike(self, machine: str, step: str | None, reason: str, now: float) -> None:
        strikes = self.strikes.setdefault(machine, _Strikes())
        strikes.steps = [*strikes.steps, step][-STRIKES_TO_REST:]
        strikes.reason = brief(reason)[:_REASON_CHARACTERS]
        if len(strikes.steps) == STRIKES_TO_REST and strikes.rest_ends <= now:
            seconds = FIRST_REST_SECONDS * 2 ** min(strikes.rests, 10)
            strikes.rest_ends = now + min(seconds, LONGEST_REST_SECONDS)
            strikes.rests += 1

    def doubt(self, machine: str, reason: str, now: float) -> None:
        self.doubted[machine] = reason
        self.strike(machine, None, reason, now)

    def note_lossy(self, machines: Iterable[str], now: float) -> None:
        """Call this again and again, from any one thread."""
        still = {machine: until for machine, until in self.lossy.items() if until > now}
        self.lossy = still | dict.fromkeys(machines, now + FIRST_REST_SECONDS)

    def clear(self, machine: str, step: str) -> None:
        if strikes := self.strikes.get(machine):
            strikes.steps = [other for other in strikes.steps if other not in (step, None)]
            if not strikes.steps:
                del self.strikes[machine]

    def has_just_stalled(self, machine: str) -> bool:
        """Whether it has lost a race or gone down, and has finished nothing since."""
        return machine in self.strikes and None in self.strikes[machine].steps

    def resting(self, now: float) -> list[str]:
        struck = [machine for machine, strikes in self.strikes.items() if strikes.rest_ends > now]
        return struck + [machine for machine in self.lossy if machine not in struck]

    def failing(self) -> dict[str, str]:
        """Each machine that was rested and has not yet recovered, or is doubted, with its latest failure."""
        # It is copied first, because a background job calls this from another thread.
        rested = {name: strikes.reason for name, strikes in self.strikes.copy().items() if strikes.rests}
        return dict.fromkeys(self.lossy, "its network loses many packets") | self.doubted.copy() | rested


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
