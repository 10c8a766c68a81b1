"""A leader that lacks most workers, or whose link loses packets, makes progress, but far too little.

The next leader may have the same *handicap*. So each failover that does no good doubles the wait for another.
A worker or a store whose link loses packets slows every step, but fails no task. So the leader rests it.
"""

import statistics
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final

JOIN_SECONDS: Final = 27.0
"""How long a leader may lack most of the workers that are up, if it gains none."""
LOSS_METRIC: Final = "graphquilt_loss"
"""The name under which a worker's heartbeats carry the share that its `LossMeter` gives."""
METER_SECONDS: Final = 2.0
LOSSY_SECONDS: Final = 6.0
LOSSY_SHARE: Final = 0.06
"""A sound machine sends about one segment in a thousand again, and one with a lossy peer up to one in 20."""
CLEANER_RATIO: Final = 2
AGAIN_SECONDS: Final = 300.0
_FEWEST_SEGMENTS: Final = 150
"""An idle worker sends about so many while the meter looks."""
_TCP_COUNTERS: Final = Path("/proc/self/net/snmp")


class LossMeter:
    """The share of this machine's TCP segments that were lately sent again. Busy cores do not raise it."""

    def __init__(self) -> None:
        self.share = 0.0
        self._counts = deque[tuple[int, int]](maxlen=4)

    def start(self) -> None:
        threading.Thread(target=self._keep_measuring, name="loss", daemon=True).start()

    def _keep_measuring(self) -> None:
        while True:
            self.measure()
            time.sleep(METER_SECONDS)

    def measure(self) -> None:
        with suppress(OSError, ValueError, KeyError):  # Some sandboxes keep no counts.
            names, values = (
                row.split() for row in _TCP_COUNTERS.read_text().splitlines() if row[:4] == "Tcp:"
            )
            counters = dict(zip(names, values, strict=True))
            self._counts.append((int(counters["RetransSegs"]), int(counters["OutSegs"])))
            resent = self._counts[-1][0] - self._counts[0][0]
            sent = self._counts[-1][1] - self._counts[0][1]
            self.share = resent / max(sent, _FEWEST_SEGMENTS)


def lossy_machines(shares: Mapping[str, float]) -> list[str]:
    """Those that lose many packets, and far more than most. Congestion everywhere is nobody's fault."""
    usual = statistics.median_low(shares.values()) if shares else 0
    return [name for name, share in shares.items() if _is_lossy(share, usual)]


def _is_lossy(share: float, other: float) -> bool:
    return share >= max(LOSSY_SHARE, CLEANER_RATIO * other)


class _Patience:
    def __init__(self, first_seconds: float) -> None:
        self._first_seconds = first_seconds
        self.seconds = 0.0
        """For how long the handicap has been seen without a break."""
        self.tries = 0

    @property
    def is_over(self) -> bool:
        return self.seconds >= (
            AGAIN_SECONDS * 2.0 ** (self.tries - 1) if self.tries else self._first_seconds
        )


class Handicaps:
    """What one coordinator has seen of the others' terms. It keeps this for life."""

    def __init__(self, workers: int = 0, count_up: Callable[[], int] = int) -> None:
        """The cluster has so many `workers`. `count_up` asks them, and may take seconds."""
        self.own_loss = LossMeter()
        self._workers = workers
        self._count_up = count_up
        self._up = 0
        self._is_count_wanted = False
        self._most_reached = 0
        self._clean_seconds = 0.0
        self._few_workers = _Patience(JOIN_SECONDS)
        self._lossy = _Patience(LOSSY_SECONDS)

    def count_workers(self) -> None:
        """Call this now and then, in another thread. It asks nobody while the leader has enough workers."""
        is_wanted = self._is_count_wanted
        self._is_count_wanted = False
        self._up = self._count_up() if is_wanted else 0

    def note_new_leader(self) -> None:
        self._most_reached = 0
        self._few_workers.seconds = 0
        self._lossy.seconds = 0

    def note_workers(self, reached: int, passed: float) -> None:
        self._is_count_wanted = 2 * reached < self._workers
        if not self._is_count_wanted:
            self._few_workers.tries = 0
        is_joining = reached > self._most_reached
        if 2 * reached >= self._up or is_joining or not reached:  # With none, its heartbeat stops.
            self._most_reached = reached
            self._few_workers.seconds = 0
        else:
            self._few_workers.seconds += passed

    def note_loss(self, share: float | None, passed: float) -> None:
        """The share is None while a failover would cost more than it could gain."""
        is_lossy = share is not None and _is_lossy(share, self.own_loss.share)
        self._lossy.seconds = self._lossy.seconds + passed if is_lossy else 0
        if share is not None:
            self._clean_seconds = self._clean_seconds + passed if share < LOSSY_SHARE else 0
        if self._clean_seconds >= AGAIN_SECONDS:
            self._lossy.tries = 0

    def overdue(self) -> str:
        """The handicap for which the leader should now be relieved, if any."""
        if self._few_workers.is_over:
            return "too few workers"
        return "lost packets" if self._lossy.is_over else ""

    def note_failover(self) -> None:
        for patience in (self._few_workers, self._lossy):
            patience.tries += patience.is_over
            patience.seconds = 0
