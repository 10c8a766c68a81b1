"""Moves the scratch off the workers that have been given notice, and then lets them go.

An engine may drop a worker the moment that it is retired. So the driver asks the store of each worker that
has stopped working whether it is leaving, and keeps using that store until the worker is released.
"""

import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Final, NamedTuple

from graphquilt.driver import chores
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Jobs
from graphquilt.engines import LEAVING, Machine
from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.blobs.notice import UNHEARD_SECONDS
from graphquilt.storage.kinds import copies_wanted

log = logging.getLogger(__name__)

LOOK_SECONDS: Final = 0.25
REPORT_SECONDS: Final = 1.0
"""A task that wrote to a worker just before its notice has told us of that blob after this long."""
NO_ROOM_SECONDS: Final = 20.0
"""For how long a worker is kept for new ones to come, if no other can take the last copies that it has."""


class _Departure(NamedTuple):
    machine: Machine
    heard_at: float
    """When it was last listed, or said that it is leaving."""


class Drains:
    def __init__(self, fleet: Fleet, workers: Iterable[str] = ()) -> None:
        """The `workers` are asked though the engine has never listed them: they may be leaving already."""
        self._fleet = fleet
        self._known = dict.fromkeys(workers, _Departure(Machine(), time.monotonic()))
        self._leaving: dict[str, float] = {}
        """When each worker that is waiting to leave first said so."""

    def start(self, jobs: Jobs) -> None:
        jobs.repeat(self.look, LOOK_SECONDS)
        jobs.repeat(self.hand_over, LOOK_SECONDS)

    def look(self) -> None:
        """Find out who is leaving. The question also renews their notices, without which they would go."""
        now = time.monotonic()
        listed = self._fleet.engine.machines()
        known = {name: each for name, each in self._known.items() if now < each.heard_at + UNHEARD_SECONDS}
        for name, machine in listed.items():
            if machine.code_version or machine.problem == LEAVING:
                known[name] = _Departure(machine, now)
        working = {name for name, machine in listed.items() if machine.code_version}
        leaving = self._fleet.blobs.leaving(known.keys() - working)
        self._known = known | {name: known[name]._replace(heard_at=now) for name in leaving}
        stores = self._fleet.stores
        stores.update({name: known[name].machine for name in working | leaving})
        for name in stores.keys() - working - leaving:
            del stores[name]
        self._leaving = {name: self._leaving.get(name, now) for name in leaving}

    def hand_over(self) -> None:
        """The blobs that have no other copy go first, since the notice may be too short for the rest."""
        if not (leaving := self._leaving):
            return

        def unless_more_leave(refs: list[BlobRef]) -> list[BlobRef]:
            """Then we begin again, since their last copies are more urgent."""
            return [] if self._leaving.keys() - leaving.keys() else refs

        self._fleet.note_stores()
        names = tuple(leaving)
        began = time.monotonic()
        # A driver that has yet to read its receipts cannot tell what they hold.
        is_unknown = not self._fleet.at_risk() and bool(self._fleet.ledger.queue())
        last_copies, others = self._short_without(names)
        chores.repair(self._fleet, last_copies, without=names)
        chores.repair(self._fleet, others, without=names, still_wanted=unless_more_leave)
        if self._leaving.keys() - leaving.keys():
            return
        if last_copies and self._fleet.parking:
            with suppress(UnavailableError):  # The workers leave even if the home cannot take them.
                self._fleet.parking.park(self._short_without(names)[0])
        wait = NO_ROOM_SECONDS if last_copies or is_unknown else REPORT_SECONDS
        if done := [name for name, since in leaving.items() if began - since >= wait]:
            log.info("releasing workers", extra={"machines": done, "last_copies": len(last_copies)})
            self._fleet.blobs.release(done)

    def _short_without(self, leaving: tuple[str, ...]) -> tuple[list[BlobRef], list[BlobRef]]:
        """The scratch that would have no copy without these workers, and that which would have too few."""
        blobs = self._fleet.blobs
        refs = [ref for ref in set(self._fleet.at_risk()) if is_scratch(ref.space)]
        found = dict(zip(refs, blobs.examine(refs, deep=False, quick=True, without=leaving), strict=True))
        needed = sorted(found.keys() & set(self._fleet.at_risk()))  # Many are freed while we look.
        short = [ref for ref in needed if found[ref].sound < copies_wanted(ref.space, blobs.copies)]
        return [ref for ref in short if not found[ref].sound], [ref for ref in short if found[ref].sound]
