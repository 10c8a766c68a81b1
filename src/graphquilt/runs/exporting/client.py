"""The client's side of an export: ask for it, wait for it, and write it here if the fleet cannot."""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final, get_args

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export import places, stamps
from graphquilt.published.export.options import ExportOptions, TableInputs, TableReport
from graphquilt.runs.exporting import erasures, exporter
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.records import (
    OPEN,
    ROLLED_BACK,
    ExportRecord,
    Exports,
    ExportState,
    ExportStatus,
    NotDueError,
    too_late,
)
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.patience import PATIENCE_SECONDS, patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.object_stores import is_object_url

if TYPE_CHECKING:
    from graphquilt.published.export.tasks import ExportTask, Written

POLL_SECONDS: Final = 0.1
UNATTENDED_SECONDS: Final = 30.0
"""How long an export may be without a leader or a worker before its client starts to write it."""


class ExportClient:
    """The caller must hold the run, so that retention spares it.

    With `has_fleet`, a cluster's leader sees to the export. Otherwise this process does, in its own threads.
    """

    def __init__(self, ledger: Ledger, blobs: Blobs, say: Callable[[str], None], *, has_fleet: bool) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._say = say
        self._has_fleet = has_fleet
        self._exports = Exports(ledger)

    def export(self, run: RunRecord, options: ExportOptions) -> int:
        """Have a run that has vectors exported, and return how many were written."""
        places.prepare(options, run.id)
        export = self.wait(self._request(run, options, with_run=False))
        require_complete(export, f"run {run.id} was not exported")
        return export.vectors

    def tabulate(self, run: RunRecord, options: ExportOptions, inputs: TableInputs) -> TableReport:
        """If the same table is under way, it goes on from its own copy of the inputs."""
        export = self._request(run, options, with_run=False, inputs=inputs)
        lease = patiently(partial(self._ledger.holds.take, (export.inputs or inputs).space, {}))
        assert lease, "nothing was expected"
        try:
            ended = self.wait(export)
        finally:
            lease.release()
        require_complete(ended, f"the table of run {run.id} was not written")
        assert ended.report
        return ended.report

    def request_with(self, run: RunRecord, options: ExportOptions | None) -> ExportRecord | None:
        """See that the run's own export is asked for. Without `options`, it is the one asked for earlier."""
        if options:
            return self._request(run, options, with_run=True)
        earlier = patiently(lambda: self._exports.own(run))
        if earlier is None or (
            earlier.state == "complete" and not (run.is_deliverable and _has_changed(earlier))
        ):
            return earlier
        if _sees_place(earlier):
            return self._request(run, earlier.options, with_run=True)
        if earlier.state in OPEN:
            return earlier
        if earlier.state == "complete":
            raise GraphquiltError(f"run {run.id} was exported earlier, but {_unseen(earlier)}")
        again = ExportRecord.of(run, earlier.options, with_run=True).stamped(earlier.whole_stamp)
        patiently(lambda: self._exports.put(again))
        return again

    def _request(
        self, run: RunRecord, options: ExportOptions, *, with_run: bool, inputs: TableInputs | None = None
    ) -> ExportRecord:
        """Record an export to the place that this machine sees, or join the same one if it is open."""
        export = ExportRecord.of(run, options, with_run=with_run).model_copy(update={"inputs": inputs})
        now = patiently(partial(self._ledger.find_opened, run)).record
        if not with_run:
            export = patiently(
                partial(Outputs(self._ledger).as_meant, export, is_rolled_back=now.rolled_back)
            )
        if not (with_run or export.is_due(now)):
            raise NotDueError(f"run {run.id} was rolled back after it was opened")
        earlier = patiently(lambda: self._exports.latest(export))
        # A run that may not be exported any more must not lose the record that it once was.
        if earlier and earlier.state == "complete" and not export.is_due(run):
            return earlier
        if earlier and earlier.state in OPEN and (with_run or earlier.is_due(now)) and _sees_place(earlier):
            return earlier
        export = export.stamped()
        patiently(lambda: self._exports.put(export))
        return export

    def wait(self, export: ExportRecord) -> ExportStatus:
        """Return how the export stands once it has ended, or at once if its run ended unpublished."""

        def once() -> ExportStatus:
            nonlocal export
            ended = self._wait(export)
            if ended.state != "refused" or erasures.ERASED_MEANWHILE not in (ended.reason or ""):
                return ended
            place, facts = export.options.place, self._run_of(export).facts
            if not (facts and _sees_place(export)):
                return ended
            self._say(f"{place} is written again, because {erasures.ERASED_MEANWHILE}")
            patiently(partial(erasures.take_back, Outputs(self._ledger), place, export.run_id, facts.digest))
            anew = {"state": "waiting", "reason": None, "client_has_claimed": False, "requested": time.time()}
            export = export.model_copy(update=anew).stamped()
            raise erasures.ErasedMeanwhileError

        def ask_again() -> None:
            patiently(partial(self._exports.put, export))

        return erasures.again_if_erased(self._ledger.catalog, once, ask_again)

    def _wait(self, export: ExportRecord) -> ExportStatus:
        run = self._run_of(export)
        if export.state == "complete" or not export.is_due(run):
            return export.status(run)
        export = self._follow(export, run).stamped(export.whole_stamp)
        run = self._run_of(export)
        if not export.is_due(run):
            return export.status(run)
        if export.state in ("refused", "failed") or (export.state == "complete" and _sees_mark(export)):
            return export.status(run)
        if not _sees_place(export):  # The record stays as it is, for a machine that does.
            unwritten = {} if export.state == "complete" else {"state": "failed", "reason": _unseen(export)}
            return export.model_copy(update=unwritten).status(run)
        if self._has_fleet:
            self._say_alone(export, export.reason or "the fleet has another place under that name")
        try:
            ending = self._write(export, run)
        except GraphquiltError as error:
            ending = exporter.failure(error)
        return self._record(export, ending).status(self._run_of(export))

    def _run_of(self, export: ExportRecord) -> RunRecord:
        return patiently(lambda: self._ledger.find_again(export.run_id, export.space, export.step)).record

    def _follow(self, export: ExportRecord, run: RunRecord) -> ExportRecord:
        """Wait while a leader is responsible for the export. Helping it is safe, since writes repeat."""
        attended = time.monotonic()
        helped = attended
        progress = None
        while True:
            latest = patiently(lambda: self._exports.latest(export))
            if latest is None:
                return export.model_copy(update={"reason": "the run was given another export meanwhile"})
            if latest.state not in OPEN or not self._has_fleet:
                return latest
            if not export.is_due(self._run_of(export)):
                return latest
            if latest.progress and latest.progress != progress:
                self._say(progress := latest.progress)
            now = time.monotonic()
            if latest.state == "writing" and patiently(lambda: self._ledger.catalog.get(LEADER)):
                attended = now
            elif now - attended > PATIENCE_SECONDS:
                return latest.model_copy(update={"reason": "the fleet has not taken it up"})
            elif now - max(attended, helped) > UNATTENDED_SECONDS:
                self._say_alone(export, "no worker has taken it up")
                try:
                    with suppress(UnavailableError, places.OutOfReachError, NotDueError):
                        return self._record(export, self._write(export, run))
                except erasures.ErasedMeanwhileError as error:
                    return self._record(export, exporter.failure(error))
                helped = time.monotonic()
            time.sleep(POLL_SECONDS)

    def _write(self, export: ExportRecord, run: RunRecord) -> dict[str, Any]:
        def perform_all(tasks: "Sequence[ExportTask]") -> "list[Written]":
            written = exporter.in_this_process(self._blobs)(tasks)
            if any(task.action == "claim" for task in tasks):
                claimed = {"client_has_claimed": True}
                patiently(lambda: self._exports.change(export, claimed, states=OPEN, fence={}))
            return written

        if not _sees_place(export):
            raise places.OutOfReachError(_unseen(export))
        places.prepare(export.options, run.id)
        return exporter.write(self._ledger, self._blobs, export, run, perform_all)

    def _record(self, export: ExportRecord, ending: dict[str, Any]) -> ExportRecord:
        patiently(lambda: self._exports.change(export, ending, states=get_args(ExportState), fence={}))
        return export.model_copy(update=ending)

    def _say_alone(self, export: ExportRecord, reason: str) -> None:
        self._say(f"this machine is writing {export.options.place} alone, because {reason}")


def require_complete(export: ExportStatus, otherwise: str) -> None:
    if export.state == "refused":
        raise UsageError(f"{otherwise}: {export.reason}")
    if export.state == "waiting":
        raise NotDueError(f"{otherwise}: {export.reason}")
    if export.state != "complete":
        raise GraphquiltError(f"{otherwise}: {export.reason}. Repeat the command to try the export again")
    if export.reason == ROLLED_BACK:
        raise too_late(export.options.place)


def _has_changed(export: ExportRecord) -> bool:
    """Whether a complete export has since been deleted, cut short or replaced, as far as we can see."""
    place = places.open_place(export.options.place)
    try:
        sizes = place.sizes()
        claim = places.read_claim(place)
    except (UnavailableError, places.OutOfReachError):
        return False
    except UsageError:
        return True
    if claim is None or claim.run_id != export.run_id:
        return True
    return places.SUCCESS not in sizes or sum(sizes.values()) - sizes.get(places.CLAIM, 0) != export.bytes


def _sees_mark(export: ExportRecord) -> bool:
    """A worker may have had a place of its own under that name. If we cannot look, our stamp must do."""
    place = places.open_place(export.options.place)
    try:
        claim = places.read_claim(place)
        return claim is not None and claim.run_id == export.run_id and place.has(places.SUCCESS)
    except (UnavailableError, places.OutOfReachError):
        return bool(export.signs)


def _sees_place(export: ExportRecord) -> bool:
    """Another machine may have named the place, or our mount may have gone since we did."""
    name, stamp = export.options.place, export.whole_stamp
    if not stamp.signs:  # Its client was of an earlier version.
        return is_object_url(name) or export.state == "complete" or Path(name).is_dir()
    with suppress(GraphquiltError):
        if stamps.is_in_sight(name, stamp):
            return True
        claim = places.read_claim(places.open_place(name))
        return claim is not None and claim.run_id == export.run_id
    return False


def _unseen(export: ExportRecord) -> str:
    return (
        f"this machine does not see the {export.options.place} that was named. Check its mount or its "
        "endpoint. If this one is meant, name it again, as with `run --export`"
    )
