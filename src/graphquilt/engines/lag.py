"""By how much a machine's timers are late, as they are on one that is throttled or swaps."""

import statistics
import threading
import time
from collections import deque
from typing import Final

_TIMER_SECONDS: Final = 0.2
_LAGS_KEPT: Final = 9


class LagMeter:
    def __init__(self, stopped: threading.Event) -> None:
        self._lags = deque([0.0] * _LAGS_KEPT, _LAGS_KEPT)
        threading.Thread(target=self._measure, args=[stopped], daemon=True).start()

    @property
    def seconds(self) -> float:
        return round(statistics.median(self._lags.copy()), 2)

    def _measure(self, stopped: threading.Event) -> None:
        due = time.monotonic() + _TIMER_SECONDS
        while not stopped.wait(_TIMER_SECONDS):
            now = time.monotonic()
            self._lags.append(now - due)
            due = now + _TIMER_SECONDS
