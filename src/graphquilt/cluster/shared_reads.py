"""Lets the callers who want the same key share one read, so etcd's load does not grow with the fleet."""

import functools
import math
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Final

from graphquilt.storage.catalog.etcd_members import Json

HINT_SECONDS: Final = 0.2
"""How old the answer to a `serializable` read may be."""
_TURN_SECONDS: Final = 0.1
"""Nobody waits longer for another's read, which may hang."""


@dataclass
class _Latest:
    turn: threading.Lock = field(default_factory=threading.Lock)
    answer: tuple[float, Json] = (-math.inf, {})
    """When it was asked for, and what it said."""


class SharedReads:
    """A caller gets only an answer that was asked for after it came, so sharing makes nothing stale."""

    def __init__(self, answer: Callable[[str, Json], Json]) -> None:
        self._answer = answer
        self._latest = functools.lru_cache(16)(lambda _key: _Latest())

    def answer(self, route: str, request: Json) -> Json:
        if route != "kv/range" or request.keys() - {"serializable"} != {"key"}:
            return self._answer(route, request)
        since = time.monotonic() - (HINT_SECONDS if request.get("serializable") else 0)
        latest = self._latest(request["key"])
        has_turn = latest.turn.acquire(timeout=_TURN_SECONDS)
        try:
            asked_at, reply = latest.answer
            if asked_at <= since:
                latest.answer = _, reply = time.monotonic(), self._answer(route, {"key": request["key"]})
            return reply
        finally:
            if has_turn:
                latest.turn.release()
