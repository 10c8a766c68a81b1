"""Decides which code version carries out a run while the machines are being upgraded one at a time.

All the tasks of a run must have one version, and a coordinator can build only its own version's plan. So if
the versions differ, the leader either gives way to a standby that suits the run and the workers better, or
starts the run again under its own version.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Final, NamedTuple

from graphquilt.cluster import election
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs.execution.catalog_writer import CatalogWriter, DeposedError
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.runs.scheduling.schedule import GIVE_UP_SECONDS

log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.5
HAND_OVER_SECONDS: Final = 3.0
"""How long a new leader waits before giving way, so that a fair sample of the workers can join it."""
RESTART_SECONDS: Final = 20.0
"""How long to wait before throwing work away, in case a coordinator of the run's version is restarting."""
RESTART_ON_FEW_SECONDS: Final = 300.0
"""The same wait, for when most of the workers could not take part in the new start."""


class Choice(NamedTuple):
    version: str
    after_seconds: float
    """The leader acts on the choice once it has stayed the same for this long."""


def choose(
    run: str, own: str, standbys: Collection[str], workers: Counter[str], *, begun: bool
) -> Choice | None:
    """Among the versions that some coordinator has, choose the one with the most workers.

    Workers of the run's version count double, because a change would throw their work away. The result is
    None if no worker has any of those versions.
    """
    candidates = [
        version for version in (run, own, *sorted(standbys)) if version == own or version in standbys
    ]
    best = max(candidates, key=lambda version: workers[version] * (2 if version == run else 1))
    if not workers[best]:
        return None
    if best == run or not begun:
        return Choice(best, 0 if best == own else HAND_OVER_SECONDS)
    return Choice(best, RESTART_SECONDS if 2 * workers[best] > workers.total() else RESTART_ON_FEW_SECONDS)


class Upgrades:
    """Applies `choose` for one leader. Its methods raise `DeposedError` once the leader has given way."""

    def __init__(
        self,
        ledger: Ledger,
        fence: int,
        own: str,
        workers: Callable[[], Counter[str]],
        standbys: Callable[[], Collection[str]],
    ) -> None:
        """`workers` and `standbys` return the code versions of those that are up."""
        self._ledger, self._fence, self._own = ledger, fence, own
        self._workers, self._standbys = workers, standbys
        self._choice: tuple[str, Choice | None] | None = None
        self._chosen_at = 0.0

    async def wait_for_our_turn(self, run: RunRecord) -> GraphquiltError | None:
        """Return None once this coordinator should drive the run, or else the error that should end it."""
        if run.code_version == self._own:
            return None
        reason = (
            f"waiting for a coordinator and workers with one code version: the run has {run.code_version},"
            f" and the leader has {self._own}"
        )
        give_up, told = time.monotonic() + GIVE_UP_SECONDS, False
        while time.monotonic() < give_up:
            with suppress(UnavailableError):
                if await self._is_our_turn(run):
                    return None
                if not told:
                    await asyncio.to_thread(CatalogWriter(self._ledger, run, self._fence).say_waiting, reason)
                    told = True
            await asyncio.sleep(POLL_SECONDS)
        return GraphquiltError(f"gave up after {GIVE_UP_SECONDS / 60:.0f} minutes {reason}")

    async def watch(self, run: RunRecord) -> None:
        """While we drive the run, give way if most workers move on to a standby's version."""
        run = run.model_copy(update={"code_version": self._own})
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if self._workers().keys() <= {self._own}:
                self._choice = None
                continue
            with suppress(UnavailableError):
                await self._is_our_turn(run)

    async def _is_our_turn(self, run: RunRecord) -> bool:
        progress = await asyncio.to_thread(self._ledger.progress, run)
        standbys = await asyncio.to_thread(self._standbys)
        begun = any(step.done for step in progress.steps)
        choice = choose(run.code_version, self._own, standbys, self._workers(), begun=begun)
        if self._choice != (run.space, choice):
            self._choice, self._chosen_at = (run.space, choice), time.monotonic()
        if choice is None or time.monotonic() - self._chosen_at < choice.after_seconds:
            return False
        if choice.version == self._own:
            return True
        log.info("giving way to a standby", extra={"code_version": choice.version})
        await asyncio.to_thread(election.prefer, self._ledger.catalog, choice.version)
        raise DeposedError
