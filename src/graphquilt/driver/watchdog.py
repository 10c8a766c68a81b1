"""Notices that a run has been cancelled, and fails the runs whose deadline has passed.

No two machines share a monotonic clock. So each leader adds the time that passes on its own clock to a total
in the catalog, and the next leader carries on from that total. Time with no leader is not counted.
"""

import time
from collections.abc import Callable
from datetime import datetime, timedelta

from graphquilt.runs.ledger import LEADER, Ledger, Stored, clock_key, run_key
from graphquilt.runs.records import RunRecord, State


class Watchdog:
    """A leader has one of these for as long as it drives a run."""

    def __init__(self, ledger: Ledger, fence: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._ledger, self._fence, self._clock = ledger, fence, clock
        self._counted_until = clock()

    def look(self, run: RunRecord) -> State:
        """Keep the time, and return the state that the run is then in."""
        self.keep_time()
        stored = self._ledger.stored(run.id)
        return stored.record.state if stored and stored.record.space == run.space else "cancelled"

    def keep_time(self) -> None:
        """Add the time that has passed to every unfinished run that has a deadline, queued ones included."""
        now, runs = self._clock(), self._ledger.unfinished()
        passed, self._counted_until = now - self._counted_until, now
        for stored in runs:
            if deadline := stored.record.terms.deadline:
                self._charge(stored, passed, deadline)

    def _charge(self, stored: Stored, passed: float, deadline: float) -> None:
        run, fenced = stored.record, {LEADER: self._fence}
        used = self._ledger.seconds_used(run) + passed
        if used < deadline:
            unchanged = {run_key(run.id): stored.revision}
            self._ledger.catalog.commit(expect=fenced | unchanged, put={clock_key(run): b"%f" % used})
            return
        reason = f"its deadline of {timedelta(seconds=deadline)} passed; repeat the command to resume it"
        self._ledger.change(
            stored,
            expect=fenced,
            state="failed",
            reason=reason,
            exit_code=1,
            ended=datetime.now().timestamp(),
        )
