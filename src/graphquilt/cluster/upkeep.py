"""The leader's care of the stores: it counts, repairs, scrubs and trims the copies."""

import logging
import math
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from typing import Final

from prometheus_client import Gauge

from graphquilt.cluster import reports
from graphquilt.driver.chores import REPAIR_SECONDS, Repairer
from graphquilt.driver.election import OrderedKey
from graphquilt.driver.fleet import Fleet
from graphquilt.driver.loop import Jobs
from graphquilt.errors import tells_of_a_full_disk
from graphquilt.home import Home, Port
from graphquilt.inputs.stored import StoredGraphs, is_confirmation
from graphquilt.runs.copies import Inventory, forget_void_losses
from graphquilt.runs.ledger import AWAITED, COUNTED, LEADER, SCRUB, SHORT
from graphquilt.storage.blobs import BlobRef, is_scratch
from graphquilt.storage.catalog import value_of
from graphquilt.storage.transport.surplus import WARRANT_SECONDS

log = logging.getLogger(__name__)

RECONCILE_SECONDS: Final = 5.0
REPORT_SECONDS: Final = 0.5
SCRUB_SECONDS: Final = 30.0
SCRUB_OVERDUE_SECONDS: Final = 4 * 3600.0
SCRUB_BYTES_PER_SECOND: Final = 4e6
"""Scrubs are so far apart that each store reads about this much, on average."""
_STORES_ASKED: Final = 32
"""For their starts, at each look during a run. Each takes a handshake in the driver's process."""
_MOST_MARGINS: Final = 8
"""A disk with so many free is not the one that a run waits for."""

BLOBS_LOST = Gauge("graphquilt_blobs_lost", "Blobs of which the last repair found no copy.")
BLOBS_SHORT = Gauge("graphquilt_blobs_short", "Precious blobs that the last repair left short of a copy.")


class Upkeep:
    def __init__(self, home: Home, fleet: Fleet, *, is_busy: Callable[[], bool]) -> None:
        """While the cluster `is_busy`, scrubs wait. But if a run waits for room, extra copies go at once."""
        self._home = home
        self._fleet = fleet
        self._ledger = fleet.ledger
        self._fenced = {LEADER: fleet.term.fence}
        self._is_busy = is_busy
        self._needy: str | None = None
        """The space of the run under way, if that has waited for room."""
        self._margins = 1
        self._turn = 0
        inventory = Inventory(fleet.ledger, fleet.blobs)
        self._repairer = Repairer(
            fleet, lasting=inventory.all_kept, passing=fleet.at_risk, is_cached=inventory.is_only_cached
        )
        self._copies: dict[str, bytes] | None = None
        """What the catalog was last told about the copies of blobs."""
        self._given_up: set[BlobRef] = set()
        self._uses_former_stores = False
        self._short_key = OrderedKey(SHORT)
        self._elected_at = time.monotonic()
        self._scrub_counted_until = time.monotonic()

    def start(self, jobs: Jobs) -> None:
        jobs.repeat(self._repairer.repair, REPAIR_SECONDS, share=0.5)
        jobs.repeat(
            partial(self._note_store_starts, partial(jobs.hasten, self._repairer.repair)),
            REPAIR_SECONDS,
            share=0.1,
        )
        jobs.repeat(self._replace_stores_taken_out, REPAIR_SECONDS, share=0.2)
        jobs.repeat(self._review_losses, RECONCILE_SECONDS, share=0.1)
        jobs.repeat(self._scrub, SCRUB_SECONDS)
        jobs.repeat(self._confirm_graphs, SCRUB_SECONDS, share=0.02)
        jobs.repeat(self._report, REPORT_SECONDS)

    def _report(self) -> None:
        """For Prometheus and `cluster status`."""
        BLOBS_LOST.set(self._repairer.lost)
        counted = self._repairer.counted  # It is read first, so that `short` is no older.
        BLOBS_SHORT.set(short := self._repairer.short)
        marks = [*counted.values(), *[reports.FORMER_STORES] * self._uses_former_stores]
        awaited = len(self._repairer.missing - self._given_up)
        copies = {SHORT: b"%d" % short, AWAITED: b"%d" % awaited, COUNTED: " ".join(marks).encode()}
        if copies != self._copies:
            term = self._fleet.term
            self._short_key.commit(self._ledger, term.fence, copies, lease=term.lease.id)
            self._copies = copies

    def _stores_taken_out(self) -> set[str]:
        """Those that we still use, and that cluster.toml no longer names."""
        named = {node.name for node in self._home.latest_cluster().having("store")}
        return set(self._fleet.blobs.nodes) - named

    def _note_store_starts(self, on_news: Callable[[], None] = lambda: None) -> None:
        """The repairs may be resting for as long as they have waited for that very store."""
        self._uses_former_stores = bool(self._stores_taken_out())
        described = self._home.latest_cluster().having("store")
        # If one has moved since we learnt of it, we would count the copies on its old machine.
        stores = [s for s in described if self._fleet.blobs.place_of(s.name) == (s.url(Port.STORE), s.zone)]
        if len(stores) > _STORES_ASKED and self._is_busy():
            self._turn = (self._turn + 1) % (turns := math.ceil(len(stores) / _STORES_ASKED))
            known = self._repairer.store_starts
            stores = [s for at, s in enumerate(stores) if at % turns == self._turn or s.name not in known]
        starts = reports.store_starts(reports.ask(self._home, stores), stores, self._fleet.blobs.copies)
        if news := starts.items() - self._repairer.store_starts.items():
            self._fleet.blobs.reconnect()  # The copies must be counted on the machine that has just answered.
            self._fleet.note_stores()
        self._repairer.store_starts = self._repairer.store_starts | starts
        if news:
            on_news()

    def _replace_stores_taken_out(self) -> None:
        """We use them until we are restarted, but readers do not. So make the copies that a reader lacks."""
        if self._stores_taken_out():
            precious = [ref for ref in self._repairer.wanted() if not is_scratch(ref.space)]
            with closing(Home(self._home.location).blobs()) as blobs:
                blobs.repair(precious, deep=False)

    def _review_losses(self) -> None:
        self._given_up = forget_void_losses(self._ledger.catalog, self._fleet.blobs, self._repairer.wanted)

    def _confirm_graphs(self) -> None:
        StoredGraphs(self._ledger.catalog, self._fleet.blobs).confirm()

    def _scrub(self) -> None:
        """Read every copy, repair the corrupt ones, and remove those that are too many.

        This waits for a gap between runs, which need the disks, unless it has already waited for hours.
        It is paced by the bytes that it reads, since its own time may have gone on waiting for a store.
        """
        counted = float(value_of(self._ledger.catalog, SCRUB, b"0"))
        unscrubbed = counted + time.monotonic() - self._scrub_counted_until
        self._note_unscrubbed(unscrubbed)
        blobs = self._fleet.blobs
        waits_for_room = self._note_want_of_room()
        if unscrubbed < SCRUB_OVERDUE_SECONDS and self._is_busy():
            if waits_for_room or blobs.is_cramped():
                self._trim(self._repairer.wanted())
            return
        wanted = self._repairer.wanted()
        size = sum(ref.size for ref in wanted)
        seconds_to_rest = size and size * blobs.copies / max(len(blobs.nodes), 1) / SCRUB_BYTES_PER_SECOND
        if unscrubbed < min(seconds_to_rest, SCRUB_OVERDUE_SECONDS):
            if blobs.is_cramped():
                self._trim(wanted)
            return
        lost = set(blobs.repair(wanted, deep=True))
        self._note_unscrubbed(0)
        self._trim(wanted)
        if lost and (lost := lost.intersection(self._repairer.wanted())):
            log.error("the scrub found blobs with no sound copy", extra={"blobs": len(lost)})

    def _note_want_of_room(self) -> bool:
        """A refused blob may be of any size. So more gives way at each look, and stays away for that run."""
        queue = self._ledger.queue()
        needy = [run for run in queue if tells_of_a_full_disk(self._ledger.progress(run).waiting_for or "")]
        if needy:
            self._needy, self._margins = needy[0].space, min(2 * self._margins, _MOST_MARGINS)
        elif self._needy not in {run.space for run in queue}:
            self._needy, self._margins = None, 1
        self._repairer.makes_extras = self._needy is None
        return bool(needy)

    def _trim(self, refs: list[BlobRef]) -> None:
        """An upload's confirmation is meant to be on every store that has some of it."""
        self._fleet.blobs.trim(
            [ref for ref in refs if not is_confirmation(ref)], self._may_trim, margins=self._margins
        )

    def _may_trim(self) -> bool:
        """The last leader's warrants have expired. So have those of our last scrub, which is longer ago."""
        if self._stores_taken_out():
            return False  # Their copies would be counted, and those that replace them removed.
        is_settled = time.monotonic() > self._elected_at + 2 * WARRANT_SECONDS
        return is_settled and self._ledger.is_leader(self._fleet.term.fence)

    def _note_unscrubbed(self, seconds: float) -> None:
        """The count is in the catalog, or leaders that each lasted an hour would never find a scrub due."""
        self._ledger.catalog.commit(expect=self._fenced, put={SCRUB: b"%f" % seconds})
        self._scrub_counted_until = time.monotonic()
