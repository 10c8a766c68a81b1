"""A driver's signs of life. On a cluster of our own, `cluster.failover` shows them to the standbys."""

import time


class Heartbeat:
    """The driver's thread writes this, and another may read it."""

    def __init__(
        self, *, lost_seconds: float = 0, failover_seconds: float = 0, has_second_opinion: bool = False
    ) -> None:
        """There is a second opinion if another coordinator's driver has just met an unexpected error."""
        self.turned_at = time.monotonic()
        """When the driver's thread was last seen to run."""
        self.beat_at: float | None = None
        """When its work last moved, or waited for nothing that could be the fault of this machine."""
        self.is_stuck = False
        """Whether it knows what it is waiting for, and no task runs meanwhile."""
        self.has_long_task = False
        """Whether a change of leader would throw away much work."""
        self.is_cut_off = False
        """Whether its machine can reach too few of the stores. The coordinator sets this."""
        self.has_advanced = False
        """Whether it has committed a receipt, ended a run, or found nothing to do."""
        self.error = ""
        """The unexpected error that has stopped it."""
        self._began = time.monotonic()
        self._lost_seconds = lost_seconds
        """For how long earlier leaders have been held up since the last advance."""
        self._failover_seconds = failover_seconds
        self._has_second_opinion = has_second_opinion

    @property
    def failover_seconds(self) -> float:
        """How long to wait for a standby to take over, before an unexpected error fails a run."""
        return 0 if self._has_second_opinion else self._failover_seconds

    @property
    def quiet_seconds(self) -> float:
        return time.monotonic() - (self.beat_at or self._began)

    def turn(self) -> None:
        self.turned_at = time.monotonic()

    def beat(self) -> None:
        self.beat_at = time.monotonic()

    def advance(self) -> None:
        self.has_advanced = True
        self._lost_seconds = 0
        self._has_second_opinion = False
        self.beat()

    def has_lost(self, seconds: float) -> bool:
        """Whether we and the leaders whom we relieved have together been held up for so long."""
        return bool(self._lost_seconds) and self._lost_seconds + self.quiet_seconds >= seconds
