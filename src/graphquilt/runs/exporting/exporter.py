"""The leader's duty to end every export that is due, whether or not its client is still there.

The leader itself never touches a place, so a coordinator needs no mount and no credentials.
"""

import logging
import time
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING, Any

from graphquilt.errors import (
    GraphquiltError,
    UsageError,
    describe,
)
from graphquilt.inputs.erased import Erased
from graphquilt.published.export.places import OutOfReachError
from graphquilt.published.export.stamps import Stamp
from graphquilt.runs.exporting.records import OPEN, ExportRecord, Exports, NotDueError
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs

if TYPE_CHECKING:
    from graphquilt.published.export.tasks import ExportTask, PerformAll, Written

log = logging.getLogger(__name__)


def end_due(ledger: Ledger, blobs: Blobs, perform_all: "PerformAll", fence: int) -> None:
    """Write each export that is due, in turn, and record how it ended.

    A `GraphquiltError` from `perform_all` ends that export. Any other leaves it open, and is passed on.
    """
    exports = Exports(ledger)

    def record(export: ExportRecord, fields: dict[str, Any]) -> None:
        patiently(lambda: exports.change(export, fields, states=OPEN, fence={LEADER: fence}))

    def perform_for(export: ExportRecord, tasks: "Sequence[ExportTask]") -> "list[Written]":
        written = perform_all(tasks)
        record(export, {"state": "writing"})  # This tells the client that a worker has reached the place.
        return written

    tried: set[tuple[str, float]] = set()

    def next_due() -> tuple[ExportRecord, RunRecord] | None:
        """Hours may have passed since the last. Tables come last, since each leader begins them anew."""
        due = [(export, run) for export, run in exports.due() if (export.key, export.requested) not in tried]
        return min(due, key=lambda each: each[0].options.table is not None, default=None)

    while chosen := next_due():
        export, run = chosen
        tried.add((export.key, export.requested))
        # If a claim that was made has gone, the place was emptied, perhaps for the next night.
        may_claim = export.state != "writing" and not export.client_has_claimed
        stamp = patiently(partial(exports.stamp_of, export))
        try:
            ending = write(
                ledger, blobs, export, run, partial(perform_for, export), may_claim=may_claim, stamp=stamp
            )
        except OutOfReachError as error:
            ending = {"state": "left to the client", "reason": f"the fleet cannot write there: {error}"}
        except GraphquiltError as error:
            ending = failure(error)
        record(export, ending)
        log.info("export ended", extra={"run": run.id, "place": export.options.place, **ending})


def in_this_process(blobs: Blobs) -> "PerformAll":
    """As on a fleet, a task that crashes ends its own export, and keeps no other from being written."""
    from graphquilt.published.export.table import TableJob  # These load the compiler, which is slow.
    from graphquilt.published.export.tasks import Written, in_threads

    def perform_all(tasks: "Sequence[ExportTask]") -> "list[Written]":
        try:
            if isinstance(job := tasks[0].action, TableJob):
                from graphquilt.pipeline.table.plan import tabulate_here

                return [Written(report=tabulate_here(blobs, job))]
            return in_threads(blobs)(tasks)
        except GraphquiltError:
            raise
        except Exception as error:
            log.exception("cannot write the export")
            raise GraphquiltError(describe(error)) from error

    return perform_all


def write(
    ledger: Ledger,
    blobs: Blobs,
    export: ExportRecord,
    run: RunRecord,
    perform_all: "PerformAll",
    *,
    may_claim: bool = True,
    stamp: Stamp | None = None,
) -> dict[str, Any]:
    """Write an export, and return the fields that record it as complete."""
    from graphquilt.runs.exporting.writer import Writer  # It loads the compiler, which is slow.

    began = time.monotonic()
    erased = patiently(partial(Erased.read, ledger.catalog, blobs))
    exported = Writer(ledger, blobs, export, run, erased, perform_all).write(may_claim=may_claim, stamp=stamp)
    seconds = round(time.monotonic() - began, 2)
    return {"state": "complete", "reason": None, "progress": None, "seconds": seconds, **exported._asdict()}


def failure(error: GraphquiltError) -> dict[str, Any]:
    """The fields that record an export as ended by this error. One that is not due waits until it is."""
    if isinstance(error, NotDueError):
        return {"state": "waiting", "reason": None}
    return {"state": "refused" if isinstance(error, UsageError) else "failed", "reason": describe(error)}
