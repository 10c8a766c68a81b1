"""The catalog's records of exports. These are the keys.

exports/SPACE/run                 the export that `run --export` asked for
exports/SPACE/HASH                the latest that `export` asked for, by the hash of its place
export-receipts/SPACE/MARKER/N    a batch of receipts, each for the drafts of one shard
"""

import hashlib
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any, Final, Literal, TypeAlias

from pydantic import ValidationError

from graphquilt.errors import UnreadableRecordError
from graphquilt.export.options import ExportOptions
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT

ExportState: TypeAlias = Literal["waiting", "writing", "left to the client", "complete", "dropped", "failed"]
"""An export is dropped if its run ends without being published, or if a later run's takes its place."""

OPEN: Final[tuple[ExportState, ...]] = ("waiting", "writing")
"""The states in which the leader is responsible for an export."""
UNFINISHED: Final[tuple[ExportState, ...]] = (*OPEN, "left to the client")
NO_WORKER: Final = "waiting for a worker"
EXPORT_REQUEST: Final = b"export "
"""What a request to a worker begins with if it is for an export, and not for a task of a run."""
_PREFIX: Final = "exports/"


class ExportStatus(Frozen):
    """The part of a record that `status` shows."""

    options: ExportOptions
    with_run: bool
    """Whether it is the run's own export, which is completed only if the run is published."""
    state: ExportState = "waiting"
    reason: str | None = None
    tasks: int = 0
    done: int = 0
    vectors: int = 0
    bytes: int = 0
    seconds: float = 0
    cpu_seconds: float = 0


class ExportRecord(ExportStatus):
    run_id: str
    space: str
    requested: float
    ticket: str
    """It also tells this request from any other that has had the same key."""
    marker: str | None = None
    tag: str | None = None
    """The tag of the files that are being drafted under that marker."""

    @property
    def key(self) -> str:
        name = "run" if self.with_run else hashlib.sha256(self.options.place.encode()).hexdigest()[:16]
        return f"{_PREFIX}{self.space}/{name}"

    @property
    def receipts_prefix(self) -> str:
        return f"export-receipts/{self.space}/{self.marker}/"


class Exports:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._catalog = ledger, ledger.catalog

    def all(self, run: RunRecord | None = None) -> list[ExportRecord]:
        """The exports of this run or of every run, oldest first, less any that this version cannot read."""
        found = []
        for entry in self._catalog.scan(f"{_PREFIX}{run.space}/" if run else _PREFIX).values():
            with suppress(ValidationError):
                found.append(ExportRecord.model_validate_json(entry.value))
        return sorted(found, key=lambda export: export.requested)

    def own(self, run: RunRecord) -> ExportRecord | None:
        return next((export for export in self.all(run) if export.with_run), None)

    def open(self) -> list[tuple[ExportRecord, RunRecord]]:
        """The exports that the leader must see to, each with its run."""
        found = []
        for export in self.all():
            with suppress(UnreadableRecordError):
                stored = self._ledger.stored(export.run_id) if export.state in OPEN else None
                if stored and stored.record.space == export.space:
                    found.append((export, stored.record))
        return found

    def spaces_in_use(self) -> set[str]:
        """The runs that retention must spare, even if the clients that asked for their exports have gone."""
        return {export.space for export, _ in self.open()}

    def latest(self, export: ExportRecord) -> ExportRecord | None:
        """The record as it is now, or None if another request has replaced it."""
        return self._read(export)[0]

    def put(self, export: ExportRecord) -> None:
        self._catalog.commit(expect={}, put={export.key: export.model_dump_json().encode()})

    def change(
        self,
        export: ExportRecord,
        states: Collection[ExportState],
        *,
        fence: Mapping[str, int] | None = None,
        also_put: Mapping[str, bytes] | None = None,
        **fields: Any,
    ) -> ExportRecord | None:
        """Change the record's fields, and return it. Returns None if it is replaced or in another state."""
        while (found := self._read(export))[0] and found[0].state in states:
            changed = found[0].model_copy(update=fields)
            put = {export.key: changed.model_dump_json().encode(), **(also_put or {})}
            if self._catalog.commit(expect={export.key: found[1], **(fence or {})}, put=put) is not None:
                return changed
            if self._read(export)[1] == found[1]:
                break  # The record has not changed, so it was the fence that failed.
        return None

    def erase(self, run: RunRecord) -> None:
        self._catalog.delete_prefix(f"export-receipts/{run.space}/")
        self._catalog.delete_prefix(f"{_PREFIX}{run.space}/")

    def reason_to_drop(self, export: ExportRecord, run: RunRecord) -> str | None:
        """Why a run's own export must not be written, as things stand."""
        if not export.with_run or run.state == "running":
            return None
        if run.state != "published":
            later = {"held": ", and `promote` will export it", "failed": ", and resuming it will export it"}
            return f"the run's state is {run.state}{later.get(run.state, '')}"
        succession = self._ledger.succession()
        later_runs = succession[succession.index(run.id) + 1 :] if run.id in succession else succession
        for other in self.all():
            if other.with_run and other.run_id in later_runs and other.options.place == export.options.place:
                return f"run {other.run_id}, which has replaced it, is exported to the same place"
        return None

    def _read(self, export: ExportRecord) -> tuple[ExportRecord | None, int]:
        if entry := self._catalog.get(export.key):
            found = ExportRecord.model_validate_json(entry.value)
            if found.ticket == export.ticket:
                return found, entry.revision
        return None, ABSENT
