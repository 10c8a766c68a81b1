"""Ends the turn of a command that cannot use it, if another has asked for that very turn."""

import time
from collections.abc import Callable
from typing import Final

from graphquilt.driver import election
from graphquilt.driver.fleet import Fleet
from graphquilt.runs.ledger import LEADER
from graphquilt.storage.catalog import Catalog

IDLE_SECONDS: Final = 20.0
ASK_AFTER_SECONDS: Final = 5.0
"""Most waits are shorter, and so cost no commit."""
STAND_BACK_SECONDS: Final = 5.0
"""For so long afterwards we leave the election to the others."""
_WANTED: Final = "wanted-turn"
"""Its value is the fence of that turn."""


class GivingWay:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._patience = IDLE_SECONDS
        """It doubles each time, or two commands whose workers are slow to come would swap for ever."""
        self._idle_since: dict[int, float] = {}
        """By the fence of our turn."""
        self._ask_at: float | None = None
        self._back_at = 0.0

    @property
    def stands_back(self) -> bool:
        return time.monotonic() < self._back_at

    def ask(self) -> None:
        """For a command whose run is due, while another leads."""
        now = time.monotonic()
        if self._ask_at is not None and now < self._ask_at:
            return
        if self._ask_at and (leader := election.leader(self._catalog)) and not self._is_wanted(leader.fence):
            self._catalog.commit(expect={LEADER: leader.fence}, put={_WANTED: b"%d" % leader.fence})
        self._ask_at = now + ASK_AFTER_SECONDS

    def look(self, fleet: Fleet, is_idle: Callable[[], bool]) -> None:
        now, term = time.monotonic(), fleet.term
        if not (term.alive and is_idle()):
            self._idle_since = {}
        elif now - self._idle_since.setdefault(term.fence, now) >= self._patience and self._is_wanted(
            term.fence
        ):
            self._patience *= 2
            fleet.engine.close()  # Only a leader may take what is ours off the workers.
            self._back_at = time.monotonic() + STAND_BACK_SECONDS
            term.lease.release()

    def _is_wanted(self, fence: int) -> bool:
        return bool((entry := self._catalog.get(_WANTED)) and entry.value == b"%d" % fence)
