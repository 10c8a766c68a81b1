"""The tasks that a dispatcher is seeing through, and the calls that it has made for them.

An assignment is in one of these states, and only `Board.enter` changes it:

new         it has not been started yet
unplaced    it waits for its home, or for room on any other machine
under way   it has attempts, which are queued or running
waiting     its last attempt failed, was given up or needs a second opinion. It is tried again at `retry_at`
done        a result is believed, and any other attempts are the losers of a race, which may yet contradict it
withdrawn   the caller has taken it back
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Final, Literal, TypeAlias

from pydantic_core import to_json

from graphquilt.driver.blame import Opinion, Opinions, Trouble
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Loop
from graphquilt.driver.machines import Machines
from graphquilt.driver.requests import Request
from graphquilt.engines import Call
from graphquilt.runs.records import TaskId
from graphquilt.storage.blobs import BlobRef

AssignmentState: TypeAlias = Literal["new", "unplaced", "under way", "waiting", "done", "withdrawn"]

_URGENT: Final = 1 << 30
_call_ids = itertools.count()


@dataclass
class Assignment:
    """A task to see through."""

    task: TaskId
    request: Request
    """What it has in common with other tasks, which share this object."""
    particulars: Mapping[str, object]
    """The other fields of its request."""
    step_size: int
    """How many tasks its step has."""
    home: str = ""
    hosts: Sequence[str] = ()
    """The machines that have its own inputs, and so are the best to stand in for its home."""
    inputs: Sequence[BlobRef] = ()
    """Its own inputs. Only its home has the stashed ones."""
    is_urgent: bool = False
    """If so, it waits for no room, and goes before every rank."""
    rank: int = 0
    longest_seconds: float = math.inf
    """The most that it could need, as far as can be told before the tasks of its step have finished."""
    recorded: Opinion | None = None
    """The result that its receipt has, if it runs only to put lost blobs back."""
    is_final: bool = False
    """Whether it may never be run again once its result is believed, as a saved partition may not."""
    state: AssignmentState = "new"
    believed: Opinion | None = None
    heard: Opinions | None = None
    """Once it is done, these two are what a late result is compared with."""
    attempts: list["Attempt"] = field(default_factory=list)
    retry_at: float = math.inf
    """While it is waiting, when it may be tried again."""
    winner_began: float = -math.inf
    """Once an attempt has succeeded, when that began."""
    moves: int = 0
    """How often it was moved. Each move doubles the next wait, since all may be busy with others' work."""
    moved_from: dict[str, float] = field(default_factory=dict)


@dataclass(eq=False)
class Attempt:
    """One try at a task, which is one call to the engine."""

    call: int
    assignment: Assignment
    machine: str
    """Where it was sent, or once it has started, where it runs."""
    since: float
    """When it was sent, or once it has started, when that was."""
    slot_since: float
    """When its machine had a slot for it. A slow machine is slow to begin a call and to report it, too."""
    has_started: bool = False
    watched_seconds: float = 0
    """For how long we have seen it run."""
    cancel_at: float = math.inf
    """If it has lost a race, when to stop it."""
    late_at: float = math.inf
    """Likewise, when to go on without its result."""
    is_late: bool = False

    @property
    def is_loser(self) -> bool:
        return self.cancel_at < math.inf


class Board:
    def __init__(self, fleet: Fleet, loop: Loop, machines: Machines) -> None:
        self._fleet = fleet
        self._loop = loop
        self.machines = machines
        self.assignments: dict[TaskId, Assignment] = {}
        """Those that have been started, and are neither done nor withdrawn."""
        self.unplaced: dict[TaskId, Assignment] = {}
        self.waiting: dict[TaskId, Assignment] = {}
        """Those that are waiting, in the order in which they began to."""
        self.attempts: dict[int, Attempt] = {}
        self._unsent: list[Call] = []
        self._heads: dict[tuple[int, int], tuple[Request, str]] = {}
        """The heads of those calls, by the identity of the common request and the number of threads."""
        self.troubles: dict[TaskId, Trouble] = {}
        """These are kept by task, because a task that is withdrawn and started again keeps its troubles."""
        self.opinions: dict[TaskId, Opinions] = {}

    def enter(self, assignment: Assignment, state: AssignmentState) -> None:
        """Change the assignment's state, and the two tables that list assignments by state."""
        task = assignment.task
        match assignment.state, state:
            case "new", "unplaced":
                self.assignments[task] = self.unplaced[task] = assignment
            case "unplaced", "under way":
                del self.unplaced[task]
            case "under way", "waiting":
                self.waiting[task] = assignment
            case "waiting", "under way":
                del self.waiting[task]
            case "unplaced" | "under way" | "waiting", "done" | "withdrawn":
                del self.assignments[task]
                self.unplaced.pop(task, None)
                self.waiting.pop(task, None)
            case _:
                raise AssertionError(f"task {task} is {assignment.state}, and cannot become {state}")
        assignment.state = state

    def seconds_running(self, attempt: Attempt) -> float:
        return self._loop.now() - attempt.since if attempt.has_started else 0

    def send(self, assignment: Assignment, machine: str, *, is_urgent: bool = False) -> None:
        now = self._loop.now()
        slot_since = now if self.machines.busyness(machine) < 1 else math.inf
        attempt = Attempt(next(_call_ids), assignment, machine, now, slot_since)
        self.attempts[attempt.call] = attempt
        assignment.attempts.append(attempt)
        if assignment.state != "under way":
            self.enter(assignment, "under way")
        self.machines.load[machine] += 1
        head = self._head(assignment.request, self.machines.fit[machine].slots)
        tail = to_json(assignment.particulars).decode().removeprefix("{")
        rank = _URGENT if is_urgent or assignment.is_urgent else assignment.rank
        self._unsent.append(Call(attempt.call, assignment.task.step, head, tail, machine, rank))

    def _head(self, request: Request, slots: int) -> str:
        """The common request as JSON, left open for the particulars."""
        threads = min(request.threads, slots)
        if (key := (id(request), threads)) not in self._heads:
            about_the_fleet = {
                "code_version": self._fleet.code_version,
                "catalog": self._fleet.catalog,
                "directions": self._fleet.directions,
                "avoid": self.machines.avoided,
                "speeds": self.machines.speeds,
                "threads": threads,
            }
            text = request.model_copy(update=about_the_fleet).model_dump_json()
            self._heads[key] = (request, text.removesuffix("}") + ",")
        return self._heads[key][1]

    def take_unsent(self) -> list[Call]:
        calls = [call for call in self._unsent if call.id in self.attempts]
        self._unsent = []
        self._heads = {}
        return calls

    def cancel(self, attempt: Attempt) -> None:
        self.forget(attempt)
        self._fleet.engine.cancel(attempt.call)

    def forget(self, attempt: Attempt) -> None:
        del self.attempts[attempt.call]
        self.machines.load[attempt.machine] -= 1
        attempt.assignment.attempts.remove(attempt)
