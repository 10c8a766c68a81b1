"""Runs as the catalog holds them. Every key is named here.

runs/ID                        the RunRecord
current                        the ID of the run that readers get
order                          how many runs were ever submitted
queue/ID                       present while the run's state is "running"
leader                         the coordinator; its revision fences all that the coordinator writes
progress/SPACE                 the Progress
receipts/SPACE/STEP/TASK/LEG   a Receipt
history/SPACE/BATCH            Incidents
holds/SPACE/LEASE              someone needs the run's blobs; the only keys that readers may write
"""

from collections.abc import Mapping
from contextlib import suppress
from typing import Any, Final, NamedTuple

from pydantic import TypeAdapter

from graphquilt.errors import OutcomeUnknownError, UsageError
from graphquilt.runs.leases import Lease
from graphquilt.runs.records import Incident, Progress, Receipt, RunRecord
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.catalog import ABSENT, Catalog

CURRENT: Final = "current"
ORDER: Final = "order"
LEADER: Final = "leader"
HOLD_SECONDS: Final = 120
HOLD_TRIES: Final = 3
INCIDENTS: Final = TypeAdapter(list[Incident])


def run_key(run_id: str) -> str:
    return f"runs/{run_id}"


def queue_key(run_id: str) -> str:
    return f"queue/{run_id}"


def progress_key(run: RunRecord) -> str:
    return f"progress/{run.space}"


def receipts_prefix(run: RunRecord, step: str | None = None) -> str:
    return f"receipts/{run.space}/{step}/" if step else f"receipts/{run.space}/"


def history_prefix(run: RunRecord) -> str:
    return f"history/{run.space}/"


class Stored(NamedTuple):
    """A record, with the revision that a change to it must expect."""

    record: RunRecord
    revision: int


class Ledger:
    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog

    def stored(self, run_id: str) -> Stored | None:
        entry = self.catalog.get(run_key(run_id))
        return entry and Stored(RunRecord.model_validate_json(entry.value), entry.revision)

    def all_stored(self) -> list[Stored]:
        """Oldest first, with the retired ones."""
        entries = self.catalog.scan(run_key("")).values()
        found = [Stored(RunRecord.model_validate_json(value), revision) for value, revision in entries]
        return sorted(found, key=lambda stored: stored.record.order)

    def find(self, run_id: str) -> Stored:
        stored = self.stored(run_id)
        if stored is None or stored.record.retired:
            raise UsageError(f"there is no run {run_id!r}; `graphquilt runs` lists them")
        return stored

    def run(self, run_id: str) -> RunRecord:
        return self.find(run_id).record

    def runs(self) -> list[RunRecord]:
        """Oldest first."""
        return [record for record, _ in self.all_stored() if not record.retired]

    def pointer(self) -> tuple[Stored | None, int]:
        """The current run, and the revision of the pointer to it."""
        while entry := self.catalog.get(CURRENT):
            stored = self.stored(entry.value.decode())
            if stored and not stored.record.retired:  # Otherwise the pointer moved between the two reads.
                return stored, entry.revision
        return None, ABSENT

    def current(self) -> RunRecord | None:
        stored, _ = self.pointer()
        return stored.record if stored else None

    def before_current(self) -> RunRecord:
        current = self.current()
        earlier = [r for r in self.runs() if r.state == "published" and current and r.order < current.order]
        if not earlier:
            raise UsageError("no published run is older than the current one")
        return earlier[-1]

    def queue(self) -> list[RunRecord]:
        """The runs that have not ended, oldest first."""
        found = (self.stored(key.removeprefix(queue_key(""))) for key in self.catalog.scan(queue_key("")))
        running = [stored.record for stored in found if stored and stored.record.state == "running"]
        return sorted(running, key=lambda record: record.order)

    def progress(self, run: RunRecord) -> Progress:
        entry = self.catalog.get(progress_key(run))
        return Progress.model_validate_json(entry.value) if entry else Progress()

    def receipts(self, run: RunRecord, step: str | None = None) -> list[Receipt]:
        """In order of task and leg. Once a run is over, only those of steps that keep blobs remain."""
        entries = self.catalog.scan(receipts_prefix(run, step)).values()
        return sorted((Receipt.model_validate_json(entry.value) for entry in entries), key=lambda r: r.task)

    def kept(self, run: RunRecord) -> list[BlobRef]:
        return list(dict.fromkeys(ref for receipt in self.receipts(run) for ref in receipt.kept()))

    def history(self, run: RunRecord) -> list[Incident]:
        """Every start of a task, every failure, lost worker and new coordinator, in order of time."""
        batches = self.catalog.scan(history_prefix(run)).values()
        incidents = (incident for batch in batches for incident in INCIDENTS.validate_json(batch.value))
        return sorted(incidents, key=lambda incident: incident.time)

    def change(
        self, stored: Stored, *, expect: Mapping[str, int], make_current: bool = False, **fields: Any
    ) -> bool:
        """Change a record's fields if nobody else has, with the queue and the pointer in one commit."""
        record = stored.record.model_copy(update=fields)
        put = {run_key(record.id): record.model_dump_json().encode()}
        if make_current:
            put[CURRENT] = record.id.encode()
        if running := record.state == "running":
            put[queue_key(record.id)] = b"1"
        delete = [] if running else [queue_key(record.id)]
        expect = {run_key(record.id): stored.revision, **expect}
        return self.catalog.commit(expect=expect, put=put, delete=delete) is not None

    def forget(self, stored: Stored) -> None:
        """Free the ID of a run that saved nothing. Its blobs are then nobody's, and retention sweeps them."""
        record, key = stored.record, run_key(stored.record.id)
        if self.catalog.commit(expect={key: stored.revision}, delete=[key, progress_key(record)]):
            self.catalog.delete_prefix(receipts_prefix(record))
            self.catalog.delete_prefix(history_prefix(record))

    def roll_back(self, run_id: str) -> None:
        """Make a published run the current one."""
        while True:
            stored = self.find(run_id)
            if stored.record.state != "published":
                raise UsageError(
                    f"run {run_id} is {stored.record.state}: only a published run can be current"
                )
            if self.change(stored, expect={}, make_current=True):
                return

    def hold(self, run_id: str) -> Lease:
        """Keep retention off a run until the lease is released, or its holder dies."""
        while True:
            record, revision = self.find(run_id)
            if lease := self.hold_space(record.space, {run_key(run_id): revision}):
                return lease

    def hold_space(self, space: str, expect: Mapping[str, int]) -> Lease | None:
        lease = Lease(self.catalog, HOLD_SECONDS)
        held = None
        try:
            held = self._commit_hold(space, expect, lease)
        finally:
            if held is None:
                lease.release()
        return None if held is None else lease

    def _commit_hold(self, space: str, expect: Mapping[str, int], lease: Lease) -> int | None:
        """Writing a hold twice does no harm, so a catalog member that fails meanwhile turns nobody away."""
        put = {f"holds/{space}/{lease.id}": b"1"}
        for _ in range(HOLD_TRIES - 1):
            with suppress(OutcomeUnknownError):
                return self.catalog.commit(expect=expect, put=put, lease=lease.id)
        return self.catalog.commit(expect=expect, put=put, lease=lease.id)

    def held_spaces(self) -> set[str]:
        """Readers write these keys, so nothing is assumed of them."""
        return {key.removeprefix("holds/").partition("/")[0] for key in self.catalog.scan("holds/")}
