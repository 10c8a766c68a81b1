"""Makes a leader give way to a standby when the fault may lie with its own machine.

The election proves only that a leader can reach the catalog. It may still be cut off from the stores or the
workers, or be short of memory. As with workers, we find that out by comparison. Every coordinator pings the
stores, and a leader gives way to a standby that reaches more of them. For other faults a standby is asked to
try the same run, once, so that an outage of the whole cluster cannot make the coordinators take turns for
ever.
"""

import asyncio
import logging
from collections.abc import Callable, Collection
from typing import Final

from graphquilt.cluster import metrics
from graphquilt.cluster.reachability import Unreachable, cut_off_from
from graphquilt.cluster.reports import NodeReport
from graphquilt.errors import brief
from graphquilt.runs.execution.catalog_writer import DeposedError
from graphquilt.runs.ledger import Ledger, handover_key
from graphquilt.runs.records import HandoverNote, RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.leases import Lease

log = logging.getLogger(__name__)

PING_SECONDS: Final = 5.0
NOTE_LEASE_SECONDS: Final = 30


class UnfitError(DeposedError):
    """This leader gives way to a standby, and must stay out of the next election."""


class Handover:
    """A coordinator has one of these for as long as its process lives, whether it leads or not."""

    def __init__(
        self, name: str, ledger: Ledger, blobs: Blobs, standbys: Callable[[], Collection[NodeReport]]
    ) -> None:
        """`standbys` returns the reports of the coordinators that are ready and have our code version."""
        self._name, self._ledger, self._blobs, self._standbys = name, ledger, blobs, standbys
        self._stores = Unreachable()
        self._note_lease: Lease | None = None
        self._publish(blobs.nodes)  # Until the first ping, we cannot claim to reach any store.

    def ping_stores(self) -> None:
        self._publish(self._blobs.unreachable(PING_SECONDS))

    async def watch_stores(self) -> None:
        """Raise `UnfitError` once a standby reaches more of the stores than we have for some time."""
        while not await asyncio.to_thread(self._is_worse_off):
            await asyncio.sleep(PING_SECONDS)
        log.warning("giving way to a standby that reaches more storage nodes")
        raise UnfitError

    def ask_for_second_opinion(self, run: RunRecord, reason: str) -> None:
        """Raise `UnfitError`, so that a standby tries the run. Returns if there is none, or one already has.

        The note that we leave tells our successor that it is the second, and names us in `cluster status`.
        """
        if notes := [name for name, note in self._ledger.handovers().items() if note.space == run.space]:
            # The fault has followed the run to another leader, so the first one was not to blame.
            self._ledger.catalog.commit(expect={}, delete=[handover_key(name) for name in notes])
        elif self._standbys():
            self.withdraw_note()
            lease = self._note_lease = Lease(self._ledger.catalog, NOTE_LEASE_SECONDS)
            note = HandoverNote(space=run.space, reason=brief(f"it gave up on run {run.id}: {reason}"))
            put = {handover_key(self._name): note.model_dump_json().encode()}
            self._ledger.catalog.commit(expect={}, put=put, lease=lease.id)
            log.warning("giving way to a standby", extra={"run": run.id, "reason": brief(reason)})
            raise UnfitError

    def withdraw_note(self) -> None:
        """Call this once we have shown that we can lead. The note also goes when our process ends."""
        if lease := self._note_lease:
            self._note_lease = None
            lease.release()

    def _publish(self, unreachable: Collection[str]) -> None:
        self._stores.update(unreachable)
        metrics.announce_unreachable(self._stores.seconds())

    def _is_worse_off(self) -> bool:
        if not self._stores_cut_off():
            return False
        theirs = (standby.unreachable.get("coordinator") for standby in self._standbys())
        fewest = min((len(stores) for stores in theirs if stores is not None), default=len(self._blobs.nodes))
        if fewest < self._stores_cut_off():
            self.ping_stores()  # The standby may merely have been the first to see a store come back.
        return fewest < self._stores_cut_off()

    def _stores_cut_off(self) -> int:
        return len(cut_off_from(self._stores.seconds()))
