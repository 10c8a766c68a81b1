"""The catalog's records of the exports that were asked of a leader. These are the keys.

exports/SPACE/run     the export that `run --export` asked for
exports/SPACE/HASH    one that `export` asked for, by the hash of its options

That of a step ends in a hash of the step's ID.
"""

import hashlib
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any, Final, Literal, Self, TypeAlias

from graphquilt.errors import RefusedError, UnknownRunError, UnreadableRecordError, UsageError
from graphquilt.pipeline.facts import short_name
from graphquilt.published.export import stamps
from graphquilt.published.export.options import ExportOptions, OfATable, TableInputs, TableReport
from graphquilt.published.export.stamps import Stamp
from graphquilt.runs.ledger import LEADER, Ledger
from graphquilt.runs.records import RunRecord, Step
from graphquilt.settings import Frozen
from graphquilt.storage.catalog import ABSENT, readable_values

ExportState: TypeAlias = Literal[
    "waiting", "writing", "left to the client", "complete", "refused", "failed", "dropped"
]
"""An export is refused if its place is taken, and dropped if its run will never be published."""

OPEN: Final[tuple[ExportState, ...]] = ("waiting", "writing")
"""The states in which the leader is responsible for an export."""
ROLLED_BACK: Final = "the run was rolled back"
EXPORTS: Final = "exports/"


class NotDueError(RefusedError):
    """The run was rolled back while its export was under way."""


class ExportStatus(Frozen):
    """The part of a record that `status` shows."""

    options: ExportOptions
    with_run: bool
    """Whether it is the run's own export, which is written only if the run is published."""
    state: ExportState = "waiting"
    reason: str | None = None
    vectors: int = 0
    bytes: int = 0
    seconds: float = 0
    progress: OfATable[str] = None
    report: OfATable[TableReport] = None


class ExportRecord(ExportStatus):
    run_id: str
    space: str
    step: OfATable[Step] = None
    requested: float
    client_has_claimed: bool = False
    """Whether a client has claimed the place by itself. The state "writing" says that of a leader."""
    inputs: OfATable[TableInputs] = None
    stamp: int = stamps.NO_TIME
    signs: tuple[str, ...] = ()
    after_rollback: bool = False
    """Whether the run had been rolled back when it was opened for this. It is then wanted all the same."""

    @classmethod
    def of(cls, run: RunRecord, options: ExportOptions, *, with_run: bool) -> Self:
        return cls(
            options=options,
            with_run=with_run,
            run_id=run.id,
            space=run.space,
            step=run.step,
            requested=time.time(),
            after_rollback=run.rolled_back,
        )

    @property
    def whole_stamp(self) -> Stamp:
        return Stamp(self.stamp, self.signs)

    def stamped(self, stamp: Stamp | None = None) -> Self:
        """On the client, just before the record is stored. By default the place is given a new stamp."""
        stamp = stamp or stamps.give(self.options.place)
        return self.model_copy(update={"stamp": stamp.time, "signs": stamp.signs})

    def entry(self) -> dict[str, bytes]:
        return {self.key: self.model_dump_json().encode()}

    @property
    def key(self) -> str:
        asked = "run" if self.with_run else hashed(self.options.model_dump_json())
        return f"{EXPORTS}{self.space}/{asked}" + (f"-{hashed(self.run_id)}" if self.step else "")

    def is_of(self, run: RunRecord) -> bool:
        """Given that it has the same space."""
        return self.run_id == run.id if self.step else run.step is None

    def is_due(self, run: RunRecord) -> bool:
        if self.with_run:
            return run.is_deliverable
        return self.after_rollback or self.options.is_for_suspects or not run.rolled_back

    def status(self, run: RunRecord) -> ExportStatus:
        """The record is not changed when its run ends unpublished, since that run may yet be published."""
        fields = dict(self)
        if run.rolled_back:
            if not self.is_due(run):
                fields["state"] = "complete" if self.state == "complete" else "waiting"
                fields["reason"] = ROLLED_BACK
        elif not self.is_due(run) and run.state != "running":
            later = {"held": ", and `promote` will export it", "failed": ", and resuming it will export it"}
            fields["state"] = "waiting" if run.state in later else "dropped"
            fields["reason"] = f"the run's state is {run.state}{later.get(run.state, '')}"
        return ExportStatus.model_validate(fields, extra="ignore")


def rolled_back(run_id: str) -> NotDueError:
    return NotDueError(
        f"run {run_id} was rolled back, so nothing more of it is marked complete. "
        "To have that all the same, ask again for that run by its ID"
    )


def too_late(place: str) -> NotDueError:
    return NotDueError(f"{ROLLED_BACK}, too late to stop its export: do not load {place}")


def hashed(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def require_relation(options: ExportOptions, edges: Mapping[str, int]) -> None:
    relation = options.relation
    if relation is not None and not (edges.get(relation) or edges.get(short_name(relation))):
        known = [name for name in edges if edges[name]]
        raise UsageError(f"the graph has no edges of the relation {relation!r} to export; it has {known}")


class Exports:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._catalog = ledger.catalog

    def all(self, run: RunRecord | None = None) -> list[ExportRecord]:
        """The exports of this run or of every run, oldest first, less any that this version cannot read."""
        prefix = f"{EXPORTS}{run.space}/" if run else EXPORTS
        found = readable_values(self._catalog, prefix, ExportRecord.model_validate_json)
        own = (each for each in found.values() if not run or each.is_of(run))
        return sorted(own, key=lambda export: export.requested)

    def stamp_of(self, export: ExportRecord) -> Stamp:
        """The last that any client gave its place."""
        there = [each for each in self.all() if each.options.place == export.options.place]
        return [export, *there][-1].whole_stamp

    def own(self, run: RunRecord) -> ExportRecord | None:
        return next((export for export in self.all(run) if export.with_run), None)

    def check_relation(self, run: RunRecord, edges: Mapping[str, int]) -> None:
        """Raise if the run's own export is for a relation that has none of the `edges` in its census."""
        if export := self.own(run):
            require_relation(export.options, edges)

    def _at(self, place: str, run_id: str) -> tuple[RunRecord, list[ExportRecord]]:
        """A run, which may be a step, and its exports to this place."""
        there = [each for each in self.all() if (each.options.place, each.run_id) == (place, run_id)]
        step = there[-1].step if there else None
        run = self._ledger.at(self._ledger.run(step.night if step else run_id), step)
        return run, [export for export in there if export.space == run.space]

    def require_due_at(self, place: str, run_id: str) -> None:
        run, there = self._at(place, run_id)
        if run.rolled_back and not any(export.is_due(run) for export in there):
            raise NotDueError(f"run {run.id} was rolled back")

    def require_unclaimed_at(self, place: str, run_id: str) -> None:
        """A client may have written there meanwhile, and the place may have been emptied since."""
        _, there = self._at(place, run_id)
        if not any(export.state in OPEN and not export.client_has_claimed for export in there):
            raise NotDueError(f"{place} needs no claim of the leader's any more")

    def due(self) -> list[tuple[ExportRecord, RunRecord]]:
        """The open exports that can be written now, each with its run."""
        found = []
        for export in self.all():
            with suppress(UnreadableRecordError, UnknownRunError):
                if export.state in OPEN:
                    run = self._ledger.find_again(export.run_id, export.space, export.step).record
                    found += [(export, run)] * export.is_due(run)
        return found

    def spaces_in_use(self) -> set[str]:
        """What retention must spare, even if the clients that asked for the exports have gone."""
        used = {export.space for export, _ in self.due()}
        # The export of a run that was rolled back falls due again if someone returns to that.
        later = ((each.options.changed_since, each.inputs) for each in self.all() if each.state in OPEN)
        return used | {each.space for some in later for each in some if each}

    def open_inputs(self) -> list[TableInputs]:
        """Of the tables that are still to be written. Their clients, and the originals, may have gone."""
        return [export.inputs for export in self.all() if export.state in OPEN and export.inputs]

    def note_progress(self, inputs: TableInputs, progress: str, fence: int) -> None:
        for export in self.all():
            if export.inputs == inputs and export.progress != progress:
                self.change(export, {"progress": progress}, states=OPEN, fence={LEADER: fence})

    def latest(self, export: ExportRecord) -> ExportRecord | None:
        """The record as it is now, or None if a request with other options has replaced it."""
        entry = self._catalog.get(export.key)
        found = ExportRecord.model_validate_json(entry.value) if entry else None
        return found if found and found.options == export.options else None

    def put(self, export: ExportRecord) -> None:
        while True:  # A copy of this commit may arrive late, and must not open the export again.
            entry = self._catalog.get(export.key)
            if self._catalog.commit(
                expect={export.key: entry.revision if entry else ABSENT}, put=export.entry()
            ):
                return

    def change(
        self,
        export: ExportRecord,
        fields: Mapping[str, Any],
        *,
        states: Collection[ExportState],
        fence: Mapping[str, int],
    ) -> None:
        """Change the record's fields, unless it has been replaced or is in none of these states."""
        tried = None
        # If a commit fails and the record has not changed, it was the fence that failed.
        while (entry := self._catalog.get(export.key)) and entry != tried:
            found = ExportRecord.model_validate_json(entry.value)
            if found.options != export.options or found.state not in states:
                return
            put = {export.key: found.model_copy(update=fields).model_dump_json().encode()}
            if self._catalog.commit(expect={export.key: entry.revision, **fence}, put=put):
                return
            tried = entry

    def give_way(self, *, own_run_id: str, fence: int) -> None:
        """Another run's command may be dead. So leave its export to it, if a later run wants that place."""
        runs = {run.space: run for run in self._ledger.runs()}
        exports = [
            (each, self._ledger.at(runs[each.space], each.step)) for each in self.all() if each.space in runs
        ]
        last = {
            export.options.place: run.order
            for export, run in sorted(exports, key=lambda each: each[1].order)
            if export.status(run).state != "dropped"
        }
        fields = {"state": "left to the client", "reason": "a later run is to be exported there"}
        for export, run in exports:
            if (
                export.state in OPEN
                and run.id != own_run_id
                and last.get(export.options.place, 0) > run.order
            ):
                self.change(export, fields, states=OPEN, fence={LEADER: fence})

    def erase(self, run: RunRecord, fence: int) -> None:
        self._catalog.delete_prefix(f"{EXPORTS}{run.space}/", {LEADER: fence})
