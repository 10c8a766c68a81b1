"""Decides whether a failure is the fault of the machine, or of the task and its input.

One failure cannot tell us, so the task is tried on other machines, and the run fails only if they agree.
"""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from graphquilt.dataflow.tasks import Result
from graphquilt.driver.requests import ERRORS, TaskFailure, TaskSuccess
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
MOST_FROM_ONE_MACHINE: Final = 3
"""With nobody else to ask, a machine is asked again. If its fault has passed, it contradicts itself."""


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


class Opinion(NamedTuple):
    machine: str
    success: TaskSuccess


@dataclass
class Opinions:
    """Decides which result of a task to believe, since a machine with bad memory may compute wrongly.

    One machine's word is enough for an ordinary result that nobody has contradicted. A refusal or a replan
    ends the run, so it needs a *second opinion*. So does a result that is disputed, or that comes from a
    machine that has been wrong before. A machine that is wrong where no other does the same task goes
    unnoticed.

    It has what the machines have answered to one task, while that is not settled.
    """

    since: float
    given: list[Opinion] = field(default_factory=list)
    is_disputed: bool = False
    """Whether they differ, or did under an earlier driver."""

    def add(self, opinion: Opinion) -> None:
        self.given.append(opinion)
        self.is_disputed |= not self.are_unanimous

    @property
    def machines(self) -> Counter[str]:
        return Counter(opinion.machine for opinion in self.given)

    @property
    def are_unanimous(self) -> bool:
        return all(each.success.result == self.given[0].success.result for each in self.given[1:])

    def holders(self, result: Result) -> list[str]:
        """The machines that gave this result, each as often as it did."""
        return [each.machine for each in self.given if each.success.result == result]

    def confirmed(self) -> Opinion | None:
        """The result that more machines have given than any other, if that is at least two."""
        if len(self.given) == 1:
            return None
        support = [len(set(self.holders(each.success.result))) for each in self.given]
        best = [each for each, count in zip(self.given, support, strict=True) if count == max(support)]
        is_alone = all(each.success.result == best[0].success.result for each in best)
        return best[-1] if is_alone and max(support) > 1 else None

    def unquestioned(self, doubted: Collection[str]) -> Opinion | None:
        """The result, if it needs no second opinion."""
        is_trusted = any(machine not in doubted for machine in self.machines)
        latest = self.given[-1]
        return latest if is_trusted and not self.is_disputed and _is_ordinary(latest.success.result) else None

    def last_resort(self, machines_known: int) -> Opinion | None:
        """What to believe when nobody is left to ask, if anything."""
        latest = self.given[-1]
        if self.are_unanimous:
            # A refusal is for good, so like a dispute it waits for another of the installation's machines.
            is_grave = self.is_disputed or latest.success.result.refusal is not None
            return None if is_grave and machines_known > 1 else latest
        if machines_known == len(self.machines) == 1:
            usual = max(self.given, key=lambda each: len(self.holders(each.success.result)))
            return usual if 2 * len(self.holders(usual.success.result)) > len(self.given) else None
        # Wrong arithmetic fails a check far more easily than it passes one.
        passed = Opinions(self.since, [each for each in self.given if each.success.result.refusal is None])
        return passed.given[-1] if passed.given and passed.are_unanimous else None

    def describe(self) -> str:
        machines = ", ".join(self.machines)
        if not self.is_disputed:
            return f"only {machines} could try it, and says that {self.given[0].success.result.refusal}"
        return f"it has given different results (lately on {machines}), and no other machine can decide"


def _is_ordinary(result: Result) -> bool:
    return result.refusal is None and result.replan is None
