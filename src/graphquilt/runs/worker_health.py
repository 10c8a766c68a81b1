"""Which workers keep failing where others succeed. A leader remembers this from run to run."""

from dataclasses import dataclass, field
from typing import Final

from graphquilt.errors import brief

STRIKES_TO_REST: Final = 3
FIRST_REST_SECONDS: Final = 30.0
LONGEST_REST_SECONDS: Final = 600.0
_REASON_CHARACTERS: Final = 300
"""The reasons of a whole fleet go into one key of the catalog."""


@dataclass
class _Strikes:
    steps: list[str | None] = field(default_factory=list)
    """The step of each failure, or None if it had nothing to do with the step."""
    reason: str = ""
    rests: int = 0
    rest_ends: float = float("-inf")


class WorkerHealth:
    """A *strike* is a failure that was the worker's own. Success at the same step takes it away."""

    def __init__(self, machines: int = 1) -> None:
        self.machines = machines
        """How many workers the installation has, whether they are up or not."""
        self._strikes: dict[str, _Strikes] = {}

    def strike(self, worker: str, step: str | None, reason: str, now: float) -> None:
        strikes = self._strikes.setdefault(worker, _Strikes())
        strikes.steps = [*strikes.steps, step][-STRIKES_TO_REST:]
        strikes.reason = brief(reason)[:_REASON_CHARACTERS]
        if len(strikes.steps) == STRIKES_TO_REST and strikes.rest_ends <= now:
            seconds = FIRST_REST_SECONDS * 2 ** min(strikes.rests, 10)
            strikes.rest_ends = now + min(seconds, LONGEST_REST_SECONDS)
            strikes.rests += 1

    def succeeded(self, worker: str, step: str) -> None:
        if strikes := self._strikes.get(worker):
            strikes.steps = [other for other in strikes.steps if other not in (step, None)]
            if not strikes.steps:
                del self._strikes[worker]

    def has_strikes(self, worker: str) -> bool:
        return worker in self._strikes

    def resting(self, now: float) -> list[str]:
        return [worker for worker, strikes in self._strikes.items() if strikes.rest_ends > now]

    def failing(self) -> dict[str, str]:
        """Each worker that was rested and has not yet recovered, with its latest failure."""
        # Copied first, because a chore calls this from another thread.
        return {worker: strikes.reason for worker, strikes in self._strikes.copy().items() if strikes.rests}
