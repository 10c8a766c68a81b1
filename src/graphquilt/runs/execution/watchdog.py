"""Stops the work on a run that has been cancelled, and fails the runs whose deadline has passed.

No two machines share a monotonic clock. So each leader adds the time that passes on its own clock to a total
in the catalog, and the next leader carries on from that total. Time with no leader is not counted.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from datetime import timedelta
from typing import Any, Final

from graphquilt.errors import UnavailableError
from graphquilt.runs.ledger import LEADER, Ledger, Stored, clock_key, run_key
from graphquilt.runs.records import RunRecord, State

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.5


class Watchdog:
    """A leader has one of these for as long as it drives a run."""

    def __init__(self, ledger: Ledger, fence: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._ledger, self._fence, self._clock = ledger, fence, clock
        self._counted_until = clock()

    async def guard(self, run: RunRecord, driving: Coroutine[Any, Any, State]) -> State:
        """Await `driving`, and interrupt it if the run is cancelled or passes its deadline."""
        async with asyncio.TaskGroup() as group:
            driver, watcher = group.create_task(driving), group.create_task(self._until_ended(run))
            await asyncio.wait([driver, watcher], return_when=asyncio.FIRST_COMPLETED)
            driver.cancel()
            watcher.cancel()
        if not driver.cancelled():
            return driver.result()
        log.info(watcher.result(), extra={"run": run.id})
        return watcher.result()

    def keep_time(self) -> None:
        """Add the time that has passed to every unfinished run that has a deadline, queued ones included."""
        now, runs = self._clock(), self._ledger.unfinished()
        passed, self._counted_until = now - self._counted_until, now
        for stored in runs:
            if deadline := stored.record.terms.deadline:
                self._charge(stored, passed, deadline)

    async def _until_ended(self, run: RunRecord) -> State:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            with suppress(UnavailableError):
                await asyncio.to_thread(self.keep_time)
                if (state := await asyncio.to_thread(self._state, run)) != "running":
                    return state

    def _state(self, run: RunRecord) -> State:
        stored = self._ledger.stored(run.id)
        return stored.record.state if stored and stored.record.space == run.space else "cancelled"

    def _charge(self, stored: Stored, passed: float, deadline: float) -> None:
        run, fenced = stored.record, {LEADER: self._fence}
        used = self._ledger.seconds_used(run) + passed
        if used < deadline:
            unchanged = {run_key(run.id): stored.revision}
            self._ledger.catalog.commit(expect=fenced | unchanged, put={clock_key(run): b"%f" % used})
            return
        reason = f"its deadline of {timedelta(seconds=deadline)} passed; repeat the command to resume it"
        self._ledger.change(
            stored, expect=fenced, state="failed", reason=reason, exit_code=1, ended=time.time()
        )
