"""The rule for a change of leader: the work that the old leader began is not done again."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from tests.faults.history import Event
from tests.faults.knowledge import Findings, History

RACE_SECONDS = 1
"""A new leader may race a task that it has adopted, but only after it has run for this much longer."""
CRASHES = ("kill", "pause", "kill-mid-task")
DISK_FAULTS = ("empty", "old", "corrupt", "wipe", "rot", "power-cut")


class Adoption(NamedTuple):
    """An attempt that began before a leader was elected, and that this leader had to count on."""

    start: Event
    ended: float | None
    """None if it was killed. The recorder's tasks are too short for that to befall the loser of a race."""
    elected: float
    later_starts: list[Event]

    @property
    def was_running(self) -> bool:
        return self.ended is not None and self.ended > self.elected


def tasks_are_adopted(history: History) -> Findings:
    for adoption in adoptions(history):
        for start in adoption.later_starts:
            if not (adoption.was_running and start.start > adoption.elected + RACE_SECONDS):
                step, number, run = (start.sent[key] for key in ("step", "number", "run"))
                yield start, f"{step} {number} of {run} began under one leader, and again under the next"


def adoptions(history: History) -> Iterator[Adoption]:
    """An attempt is left out if another fault could have spoilt it, or if its run was replanned."""
    starts = defaultdict(list)
    for start in history.all("start"):
        starts[_task(start)].append(start)
    ends = {(_task(attempt), attempt.start): attempt.end for attempt in history.all("attempt")}
    faults = sorted(history.all("fault", "outage"), key=lambda fault: fault.start)
    for before, fault in zip([None, *faults], faults, strict=False):
        elected = next((event.start for event in history.all("elected") if event.overlaps(fault)), None)
        if not (elected and fault.sent.get("role") == "leader" and fault.sent.get("kind") in CRASHES):
            continue
        calm_since = before.end if before else -math.inf
        for start in history.all("start"):
            if calm_since < start.start < elected and _is_intact(history, start, faults):
                later = [again for again in starts[_task(start)] if elected < again.start < fault.end]
                yield Adoption(start, ends.get((_task(start), start.start)), elected, later)


def _is_intact(history: History, start: Event, faults: list[Event]) -> bool:
    run = start.sent["run"]
    if run not in history.first_clients or (history.reference(run) or {}).get("replanned"):
        return False
    began = history.first_clients[run].start
    losses = (fault for fault in faults if fault.sent.get("kind") in DISK_FAULTS)
    return not any(began < loss.end and loss.start < start.start for loss in losses)


def _task(event: Event) -> tuple[object, ...]:
    return tuple(event.sent.get(key) for key in ("run", "step", "number", "segment"))
