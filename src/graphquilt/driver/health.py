"""The one judgement of a machine: whether it fails, computes wrongly, is slow or loses packets.

Each failure is a *strike* against its machine, which a success at the same step removes. A machine with
several strikes is *rested*: it gets no tasks for a while, and others use its store last. So is one that fails
no task, but would slow every step.
"""

import statistics
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Final

from graphquilt.driver.speeds import FIRST_REST_SECONDS, Rests, Speeds
from graphquilt.errors import brief

STRIKES_TO_REST: Final = 3
_REASON_CHARACTERS: Final = 300
"""Reasons are kept short, because those of all the machines go into one key of the catalog."""
LAG_RATIO: Final = 3.0
LAG_SECONDS: Final = 0.1


@dataclass
class _Strikes(Rests):
    steps: list[str | None] = field(default_factory=list)
    """The step of each failure, or None if it had nothing to do with the step."""
    reason: str = ""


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
        self.silent_stores: list[str] = []
        """Those that the leader cannot reach. Every task's process would have to wait for each of them."""
        self.quiet: list[str] = []
        """Those that the `lookout` takes to have stopped."""
        self._lagging: list[str] = []
        self.speeds = Speeds()

    def strike(self, machine: str, step: str | None, reason: str, now: float) -> None:
        strikes = self.strikes.setdefault(machine, _Strikes())
        strikes.steps = [*strikes.steps, step][-STRIKES_TO_REST:]
        strikes.reason = brief(reason)[:_REASON_CHARACTERS]
        if len(strikes.steps) == STRIKES_TO_REST:
            strikes.rest(now)

    def doubt(self, machine: str, reason: str, now: float) -> None:
        self.doubted[machine] = reason
        self.strike(machine, None, reason, now)

    def note_lags(self, lags: Mapping[str, float]) -> None:
        """A machine whose timers are late is rested before it has taken any blobs."""
        limit = max(LAG_SECONDS, LAG_RATIO * statistics.median_low(lags.values() or [0]))
        self._lagging = [machine for machine, lag in lags.items() if lag > limit]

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
        slow = (*self.lossy, *self._lagging, *self.speeds.resting(now))
        return list(dict.fromkeys([*self.quiet, *struck, *slow]))

    def failing(self) -> dict[str, str]:
        """Each machine that was rested and has not yet recovered, or is doubted, with its latest failure."""
        # It is copied first, because a background job calls this from another thread.
        rested = {name: strikes.reason for name, strikes in self.strikes.copy().items() if strikes.rests}
        return dict.fromkeys(self.lossy, "its network loses many packets") | self.doubted.copy() | rested
