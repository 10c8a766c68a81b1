"""The rule for a change of leader: the work that the old leader began is not done again."""

import math
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.history import Event
from tests.faults.knowledge import Findings, History

RACE_SECONDS = 1
"""A new leader may race a task that it has adopted, but only after it has run for this much longer."""
DISK_FAULTS = ("empty", "old", "corrupt", "wipe", "rot")


def tasks_are_adopted(history: History) -> Findings:
    for election, attempt, again in adoptions(history):
        for start in again:
            was_raced = attempt.end > election.start and start.start > election.start + RACE_SECONDS
            if not was_raced:
                step, number, run = (attempt.sent[key] for key in ("step", "number", "run"))
                yield start, f"{step} {number} of {run} outlasted its leader, and was started again"


def adoptions(history: History) -> Iterator[tuple[Event, Event, list[Event]]]:
    """Each attempt that a new leader had to count on, with the election and any later starts of its task.

    An attempt is left out if another fault could have spoilt it, or if its run was replanned.
    """
    starts = defaultdict(list)
    for start in history.all("start"):
        starts[_task(start)].append(start)
    faults = sorted(history.all("fault", "outage"), key=lambda fault: fault.start)
    for before, fault in zip([None, *faults], faults, strict=False):
        election = next((event for event in history.all("elected") if event.overlaps(fault)), None)
        if not (election and fault.sent.get("role") == "leader" and _is_a_crash(fault)):
            continue
        calm_since = before.end if before else -math.inf
        for attempt in history.all("attempt"):
            if calm_since < attempt.start < election.start and _is_intact(history, attempt, faults):
                later = starts[_task(attempt)]
                yield (
                    election,
                    attempt,
                    [start for start in later if election.start < start.start < fault.end],
                )


def _is_a_crash(fault: Event) -> bool:
    return fault.sent.get("kind") in ("kill", "pause", "kill-mid-task")


def _is_intact(history: History, attempt: Event, faults: list[Event]) -> bool:
    run = attempt.sent["run"]
    if run not in history.first_clients or (history.reference(run) or {}).get("replanned"):
        return False
    began = history.first_clients[run].start
    losses = (fault for fault in faults if fault.sent.get("kind") in DISK_FAULTS)
    return not any(began < loss.end and loss.start < attempt.start for loss in losses)


def _task(event: Event) -> tuple[object, ...]:
    return tuple(event.sent.get(key) for key in ("run", "step", "number", "segment"))
