"""Times how long one node has been unable to reach each of the others that it needs."""

import time
from collections.abc import Iterable, Mapping
from typing import Final

CUT_OFF_SECONDS: Final = 30.0
"""A link counts as broken after this long. A shorter silence may be a restart or a burst of load."""


class Unreachable:
    """Safe to share between threads, because its state is only ever replaced as a whole."""

    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def update(self, names: Iterable[str]) -> None:
        """Record that these nodes, and no others, are out of reach now."""
        now = time.monotonic()
        self._since = {name: self._since.get(name, now) for name in names}

    def seconds(self) -> dict[str, float]:
        now = time.monotonic()
        return {name: now - since for name, since in self._since.items()}


def cut_off_from(seconds: Mapping[str, float]) -> list[str]:
    """The nodes that have been out of reach for so long that the link to them counts as broken."""
    return [name for name, silence in seconds.items() if silence >= CUT_OFF_SECONDS]
