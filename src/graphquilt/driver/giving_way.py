"""Ends the turn of a command that cannot use it, if another command is there that perhaps can."""

import time
from collections.abc import Callable
from typing import Final

from graphquilt.driver.election import Term

IDLE_SECONDS: Final = 20.0
STAND_BACK_SECONDS: Final = 5.0
"""For so long afterwards we leave the election to the others."""


class GivingWay:
    def __init__(self) -> None:
        self._patience = IDLE_SECONDS
        """It doubles each time, or two commands whose workers are slow to come would swap for ever."""
        self._idle_since: tuple[Term, float] | None = None
        self._back_at = 0.0

    @property
    def stands_back(self) -> bool:
        return time.monotonic() < self._back_at

    def look(self, term: Term, is_in_the_way: Callable[[], bool]) -> None:
        now = time.monotonic()
        if not (term.alive and is_in_the_way()):
            self._idle_since = None
        elif not self._idle_since or self._idle_since[0] is not term:
            self._idle_since = term, now
        elif now - self._idle_since[1] >= self._patience:
            self._patience *= 2
            self._back_at = now + STAND_BACK_SECONDS
            term.lease.release()
