"""The client's side of an export: ask for it, wait for it, and write it here if the fleet cannot."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final, TypeVar

from graphquilt.errors import GraphquiltError, UnavailableError, describe
from graphquilt.export import staging
from graphquilt.export.options import ExportOptions
from graphquilt.export.places import TakenOverError, open_place
from graphquilt.runs.exporting.records import NO_WORKER, OPEN, UNFINISHED, ExportRecord, Exports, ExportState
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs

T = TypeVar("T")

POLL_SECONDS: Final = 0.1
REPORT_SECONDS: Final = 10.0
UNATTENDED_SECONDS: Final = 30.0
"""How long an export may be without a leader or a worker before its client writes it."""
PATIENCE_SECONDS: Final = 600.0
"""How long a client waits for a catalog that does not answer."""


class ExportClient:
    """The caller must hold the run, so that retention spares it."""

    def __init__(self, ledger: Ledger, blobs: Blobs, say: Callable[[str], None], *, has_fleet: bool) -> None:
        self._ledger, self._blobs, self._say, self._has_fleet = ledger, blobs, say, has_fleet
        self._exports = Exports(ledger)

    def export(self, run: RunRecord, options: ExportOptions) -> int:
        """Have a run that has vectors exported, and return how many were written."""
        staging.check(open_place(options.place))
        export = self.wait(self._request(run, options, with_run=False))
        if export.state != "complete":
            raise GraphquiltError(f"run {run.id} was not exported to {options.place}: {export.reason}")
        return export.vectors

    def _request(self, run: RunRecord, options: ExportOptions, *, with_run: bool) -> ExportRecord:
        """Record an export, or join the same one if it is under way. It replaces any other with its key."""
        export = ExportRecord(
            options=options,
            with_run=with_run,
            run_id=run.id,
            space=run.space,
            requested=time.time(),
            ticket=staging.new_ticket(),
        )
        for other in _patiently(self._exports.all):
            same_place = other.options.place == options.place and not (with_run or other.with_run)
            if other.key == export.key and other.options == options and other.state in OPEN:
                return other
            if other.key == export.key or same_place:
                self._end(other, "dropped", "a later request replaced it")
        if self._has_fleet:
            # If the place is down by now, the export is recorded all the same, and is left to the client.
            with suppress(UnavailableError):
                (place := open_place(options.place)).create()
                place.touch(export.ticket)
        _patiently(lambda: self._exports.put(export))
        return export

    def request_with(self, run: RunRecord, options: ExportOptions | None) -> ExportRecord | None:
        """See that the run's own export is asked for. Without `options`, it is the one asked for earlier."""
        earlier = _patiently(lambda: self._exports.own(run))
        if earlier and earlier.state == "complete" and options in (None, earlier.options):
            is_replaced = self._exports.reason_to_drop(earlier, run) is not None
            if options is None or is_replaced or _is_in_place(earlier):
                return earlier
        options = options or (earlier.options if earlier else None)
        return self._request(run, options, with_run=True) if options else None

    def wait(self, export: ExportRecord) -> ExportRecord:
        """Return the export once it has ended. Its run must have ended already."""
        run = _patiently(lambda: self._ledger.run(export.run_id))
        if export.state == "complete":
            return export
        if reason := _patiently(lambda: self._exports.reason_to_drop(export, run)):
            self._end(export, "dropped", reason)
            return self._latest(export)
        attended = reported = time.monotonic()
        while (export := self._latest(export)).state in OPEN and self._has_fleet:
            if export.state == "writing" and export.reason != NO_WORKER and self._has_leader():
                attended = time.monotonic()
            elif time.monotonic() - attended > UNATTENDED_SECONDS:
                self._leave_to_client(export, "no leader or no worker has taken it up")
            if time.monotonic() - reported > REPORT_SECONDS:
                reported = time.monotonic()
                self._say(f"export: {export.reason or f'{export.done:,} of {export.tasks:,} shards'}")
            time.sleep(POLL_SECONDS)
        if export.state == "dropped" and export.with_run:  # It was dropped just before a promotion.
            return self.wait(self._request(run, export.options, with_run=True))
        if export.state == "left to the client":
            self._say(f"this machine is writing {export.options.place} alone, because {export.reason}")
        return self._write_here(export, run) if export.state in UNFINISHED else export

    def due(self) -> bool:
        """Whether an export of a run that has ended is still open."""
        return any(run.state != "running" for _, run in self._exports.open())

    def end_due(self) -> None:
        """Do what a cluster's leader would: end every such export, even if another client asked for it."""
        for export, run in self._exports.open():
            if run.state != "running":
                self.wait(export)

    def _write_here(self, export: ExportRecord, run: RunRecord) -> ExportRecord:
        from graphquilt.export.local import export_here  # It loads the compiler, which is slow.
        from graphquilt.pipeline.published import Contents

        assert run.manifest and run.facts, "only a run that has vectors is exported"
        began, cpu = time.monotonic(), time.process_time()
        try:
            _discard(export)
            contents = Contents.read(self._blobs, run.manifest)
            written = export_here(self._blobs, contents, run.id, run.facts.digest, export.options)
        except GraphquiltError as error:
            self._end(export, "failed", describe(error))
            return self._latest(export)
        fields: dict[str, Any] = written._asdict() | {
            "state": "complete",
            "reason": None,
            "tasks": len(contents.shards),
            "done": len(contents.shards),
            "seconds": round(time.monotonic() - began, 2),
            "cpu_seconds": round(time.process_time() - cpu, 2),
        }
        # Another client of the same run may have recorded a failure, when we took over from it.
        _patiently(lambda: self._exports.change(export, (*UNFINISHED, "failed"), **fields))
        return self._latest(export)

    def _latest(self, export: ExportRecord) -> ExportRecord:
        if (latest := _patiently(lambda: self._exports.latest(export))) is None:
            raise TakenOverError(export.options.place)
        return latest

    def _has_leader(self) -> bool:
        return _patiently(lambda: self._ledger.catalog.get(LEADER)) is not None

    def _leave_to_client(self, export: ExportRecord, reason: str) -> None:
        _patiently(lambda: self._exports.change(export, OPEN, state="left to the client", reason=reason))

    def _end(self, export: ExportRecord, state: ExportState, reason: str) -> None:
        """End an export that is unfinished, and clean up after it if its place can be reached."""
        if ended := _patiently(lambda: self._exports.change(export, UNFINISHED, state=state, reason=reason)):
            with suppress(GraphquiltError):
                _discard(ended)


def _discard(export: ExportRecord) -> None:
    staging.discard(open_place(export.options.place, export.marker), export.ticket)


def _is_in_place(export: ExportRecord) -> bool:
    claim = staging.complete_export(open_place(export.options.place))
    return claim is not None and claim.run_id == export.run_id


def _patiently(job: Callable[[], T]) -> T:
    give_up = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return job()
        except UnavailableError:
            if time.monotonic() >= give_up:
                raise
            time.sleep(5 * POLL_SECONDS)
