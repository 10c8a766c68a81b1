"""What the driver needs of an engine: someone else's program that queues calls and runs them on machines.

local, dask, ray   the three adapters
ray_process        what lets a driver outlast Ray's head
call_queue         what each of them puts on a machine: its share of the calls
task_processes     the processes in which those run

Requests and answers are short texts that name blobs. An engine never sees the data itself.
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Final, Literal, NamedTuple, Protocol

from graphquilt.storage.grouping import grouped

STARTING: Final = "it is still loading graphquilt"
LEAVING: Final = "it is handing over its scratch, and will then leave"
UNREACHED: Final = "graphquilt has not yet been sent to it"


class Machine(NamedTuple):
    """One of the engine's workers. If any of this but its `lag` changes, it counts as another machine."""

    slots: int = 0
    """How many calls it can run at once."""
    code_version: str = ""
    store_url: str = ""
    """Where it serves its scratch, if the engine had to start a store there."""
    problem: str = ""
    """Why it can take no calls."""
    address: str = ""
    zone: str = ""
    """What it shares its fate with, if it has said. Two copies of its scratch go to different zones."""
    lag: float = 0
    """The seconds by which its timers are usually late."""
    marks: str = ""
    """That of its store's folder, and then those of the unused folders that it will clear with its own."""

    @property
    def is_starting(self) -> bool:
        return self.problem in (STARTING, UNREACHED)


def count_reached(machines: Mapping[str, Machine]) -> int:
    """How many workers hear the driver and are heard by it, though they may be unable to take calls."""
    return sum(machine.slots > 0 and machine.problem != UNREACHED for machine in machines.values())


def has_reached_any(machines: Mapping[str, Machine]) -> bool:
    return count_reached(machines) > 0


class Call(NamedTuple):
    """Asks for one request to be answered."""

    id: int
    step: str
    """The name under which the engine shows it."""
    head: str
    """The start of the request, which is the same for the whole step, and so travels once to a machine."""
    tail: str
    machine: str
    rank: int
    """It goes before the queued calls of a lower rank."""

    @property
    def request(self) -> str:
        return self.head + self.tail


def shares(calls: Sequence[Call]) -> Collection[list[Call]]:
    """A *share* is what one machine gets of one step. An engine's cost is by the share, and not the call."""
    return grouped(((call.machine, call.head), call) for call in calls).values()


class Report(NamedTuple):
    """News of a call."""

    call: int
    kind: Literal["started", "answered", "crashed", "unstarted", "dropped"]
    """It has *crashed* if its process died or hung, and is *dropped* if the engine will never run it.

    It is *unstarted* if its machine could give it no process, which says nothing about the task.
    """
    machine: str = ""
    text: str = ""
    """The answer, or the reason that there is none."""


class Term(Protocol):
    """A driver's turn to lead. Once it is over, what is on the machines may be another driver's."""

    @property
    def alive(self) -> bool: ...


class Engine(Protocol):
    """Safe to share between threads. No method waits for a machine."""

    def machines(self) -> Mapping[str, Machine]:
        """The machines that have lately been heard from, by name."""

    def submit(self, calls: Sequence[Call], listener: Callable[[Report], None]) -> None:
        """`listener` may be called from any thread."""

    def cancel(self, call: int) -> None:
        """Take the call from its queue, or kill its process. It may have ended already."""

    def close(self) -> None:
        """Take all that is ours off the machines. The caller has cancelled its calls."""
