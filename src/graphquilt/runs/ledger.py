"""The ledger reads and changes the runs in the catalog. These are the keys that it uses.

runs/ID                        the RunRecord
current                        the ID of the run that readers get
pinned                         the same, or that of its step, while nothing may take its place; else empty
line/SPACE                     the Line of a night's steps; see `steps`
following/LEASE                a `follow` that is alive
steps/ID                       a Step that was given this ID, until its night goes
succession                     the IDs of the runs that were current in turn, unless rolled back or long gone
nights/ID                      the RunFacts of the last of those, and of the last full ones, even if erased
order                          how many snapshots were ever begun
rollback                       what `order` was at the last rollback
rollbacks/REVISION             the token of the rollback that moved `current` on from that revision
past/ID                        a PastRun, from when the ID is first submitted
past-steps/ID                  a step had this ID, and has gone with its night
repeats/ID                     what `order` became when the ID was last submitted again
rejected/HASH                  present if a rollback rejected this input, until a run of it is current again
doubt, doubted-sizes/          present if 0.3 rejected an input; see `upgrade.doubts`
queue/ID                       present while the run's state is "running"
leader                         the elected driver, whose every commit expects this key's revision
pulse                          rewritten while a cluster's leader makes progress; see `cluster.failover`
reliefs                        the leaders that were replaced for lack of it, since a run last advanced
relieved                       for an hour, the last of those, if its successor did better
unsaved                        the partitions that may be trained now
failing                        the workers that the leader has rested, and why
scrub                          the seconds that leaders have counted since the last scrub
short                          how many precious blobs the leader could not bring back to all their copies
awaited                        how many of those have no copy, and are not given up; see `copies`
rosters                        which of someone else's workers keep each space; see `storage.guest_blobs`
speeds                         the machines that were slower than the usual one; see `driver.speeds`
keepers/SPACE                  the machines that may have its scratch outside the home; see `keepers`
callers/ID/TOKEN               a command that waits for the run, with no cluster; see `driver.turns`
replaced/SPACE                 when the run last stopped being current; see `storage.catalog.timers`
progress/SPACE                 the Progress
timeline/SPACE                 the latest time in the run's history
clock/SPACE                    the seconds that count towards the run's deadline
receipts/SPACE/STEP/HASH       a batch of the Receipts that stay with the run, under its `work_space`
scratch-receipts/...           likewise, those that go once the run is over
history/SPACE/BATCH            a list of HistoryEntry
spaces/SPACE                   a note that lets retention sweep a space that no run owns
holds/, lasting/, lapsed/      someone needs a run's blobs; see `storage.catalog.holds`
halted                         present while a rollback needs the steps to stand still
restored-elsewhere             present if a cluster's catalog may be a copy; see `exporting.owners`
preserved                      the runs whose blobs stay for others that we do not know; see `unknown`
"""

import secrets
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import chain
from typing import Annotated, Final, NamedTuple, Unpack

from pydantic import Field, TypeAdapter, ValidationError

from graphquilt.dataflow.tasks import PARTITION_STEP, RunSpec
from graphquilt.errors import (
    AccessDeniedError,
    FirstVersionError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
    UnknownRunError,
    UnreadableRecordError,
    UsageError,
    brief,
)
from graphquilt.pipeline.facts import RunFacts
from graphquilt.runs import receipt_batches
from graphquilt.runs.patience import patiently, until_answered
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.receipt_batches import lasting_prefix, scratch_prefix
from graphquilt.runs.records import (
    HistoryEntry,
    Line,
    PastRun,
    Progress,
    Receipt,
    RecordChanges,
    RunOptions,
    RunOutline,
    RunRecord,
    State,
    Step,
)
from graphquilt.storage.blobs import BlobRef
from graphquilt.storage.catalog import ABSENT, Catalog, Lease, readable_values, timers, value_of
from graphquilt.storage.catalog.holds import FREED, Hold, Holds, space_key
from graphquilt.storage.grouping import batched
from graphquilt.upgrade import doubts

RESTORED_ELSEWHERE: Final = "restored-elsewhere"
CURRENT: Final = "current"
PINNED: Final = "pinned"
SUCCESSION: Final = "succession"
ORDER: Final = "order"
ROLLBACK: Final = "rollback"
HALTED: Final = "halted"
_HALT_SECONDS: Final = 60
LEADER: Final = "leader"
HEARTBEAT: Final = "pulse"
FAILOVERS: Final = "reliefs"
RELIEVED: Final = "relieved"
UNSAVED: Final = "unsaved"
FAILING: Final = "failing"
SPEEDS: Final = "speeds"
SCRUB: Final = "scrub"
SHORT: Final = "short"
AWAITED: Final = "awaited"
COUNTED: Final = "counted"
SUCCESSION_LENGTH: Final = 100
NIGHTS_REMEMBERED: Final = 8
"""The current run and a week before it."""
_REPLACED: Final = "replaced/"
_KEYS_PER_COMMIT: Final = 500
FORGOTTEN: Final = "~"
"""A run whose ID has been freed waits for retention under an ID that contains this character."""
HISTORY_ENTRIES: Final = TypeAdapter(list[HistoryEntry])
REASONS: Final = TypeAdapter(dict[str, str])
_SPEEDS: Final = TypeAdapter(dict[str, Annotated[float, Field(gt=0, le=1)]])


def run_key(run_id: str) -> str:
    return f"runs/{run_id}"


def queue_key(run_id: str) -> str:
    return f"queue/{run_id}"


def past_key(run_id: str) -> str:
    return f"past/{run_id}"


def line_key(run: RunRecord) -> str:
    return f"line/{run.space}"


def past_step_key(run_id: str) -> str:
    return f"past-steps/{run_id}"


def named_step_key(run_id: str) -> str:
    return f"steps/{run_id}"


def clock_key(run: RunRecord) -> str:
    return f"clock/{run.space}"


def keepers_key(run: RunRecord) -> str:
    return f"keepers/{run.space}"


def timeline_key(run: RunRecord) -> str:
    return f"timeline/{run.space}"


def progress_key(run: RunRecord) -> str:
    return f"progress/{run.space}"


def history_prefix(run: RunRecord) -> str:
    return f"history/{run.space}/"


def _now() -> float:
    return datetime.now().timestamp()  # On a cluster's coordinator, `time.time` is not the wall clock.


def _parsed(value: bytes) -> RunRecord:
    record = RunRecord.model_validate_json(value)
    if "terms" not in record.model_fields_set:
        raise FirstVersionError
    return record


def _replaced_key(run: RunRecord) -> str:
    return _REPLACED + run.space


def _rollback_key(current: int) -> str:
    return f"rollbacks/{current}"


def _repeat_key(run_id: str) -> str:
    return f"repeats/{run_id}"


def _night_key(run_id: str) -> str:
    return f"nights/{run_id}"


def _rejected_keys(hashes: set[str]) -> list[str]:
    return [f"rejected/{each}" for each in sorted(hashes)]


def _ending_with(succession: list[str], run_id: str) -> list[str]:
    """The succession once this run is current. Going back drops the later runs, so rollbacks skip them."""
    return succession[: succession.index(run_id) + 1] if run_id in succession else [*succession, run_id]


class Stored(NamedTuple):
    """A record, with the revision that a change to it must expect."""

    record: RunRecord
    revision: int


class Pointer(NamedTuple):
    """The current run, with the revision of the key that names it."""

    run: Stored | None
    revision: int


class Ledger:
    """Reads and changes runs. Each change is a compare-and-swap, so any number of processes may do so."""

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog
        self.holds = Holds(catalog)

    def stored(self, run_id: str) -> Stored | None:
        entry = self.catalog.get(run_key(run_id))
        try:
            return entry and Stored(_parsed(entry.value), entry.revision)
        except ValidationError as error:
            raise UnreadableRecordError(run_id) from error

    def records(self) -> tuple[list[Stored], dict[str, RunOutline]]:
        """The records that this version can read, oldest first, and what it can tell of the others, by ID."""
        readable = []
        unreadable = {}
        for key, (value, revision) in self.catalog.scan(run_key("")).items():
            try:
                readable.append(Stored(_parsed(value), revision))
            except ValidationError:
                unreadable[key.removeprefix(run_key(""))] = RunOutline.of(value)
        return sorted(readable, key=lambda stored: stored.record.order), unreadable

    def all_stored(self) -> list[Stored]:
        """Every record that this version can read, oldest first, including the retired ones."""
        readable, _ = self.records()
        return readable

    def spaces(self) -> set[str]:
        """The `space` of every record, whether or not this version can read it."""
        readable, unreadable = self.records()
        return {run.space for run, _ in readable} | {outline.space for outline in unreadable.values()}

    def find_again(self, run_id: str, space: str, step: Step | None = None) -> Stored:
        """A run that was found earlier. Once the catalog has been put back, its ID may be another run's."""
        stored = self.stored(step.night if step else run_id)
        if stored is None or stored.record.space != space:
            raise UnknownRunError(
                f"the catalog no longer has this run {run_id}: it was deleted, or the catalog was restored"
            )
        return stored._replace(record=self.at(stored.record, step))

    def line(self, night: RunRecord) -> tuple[Line, int]:
        """Its steps, with the revision that a change to them must expect."""
        entry = self.catalog.get(line_key(night))
        return (Line.model_validate_json(entry.value), entry.revision) if entry else (Line(), ABSENT)

    def named_steps(self, night: RunRecord) -> list[Step]:
        steps = readable_values(self.catalog, named_step_key(""), Step.model_validate_json).values()
        return [step for step in steps if night.owns(step.contents.space)]

    def at(self, night: RunRecord, step: Step | None) -> RunRecord:
        return night.at(step, self.line(night)[0]) if step else night

    def find_opened(self, run: RunRecord) -> Stored:
        """A catalog that went back to the middle of a run may also have finished it with other vectors."""
        stored = self.find_again(run.id, run.space, run.step)
        if run.manifest and stored.record.manifest != run.manifest:
            raise UnknownRunError(
                f"the catalog no longer has these vectors of run {run.id}, since it was restored"
            )
        return stored

    def find(self, run_id: str) -> Stored:
        stored = self.stored(run_id)
        if stored is None or stored.record.retired:
            raise UnknownRunError(f"there is no run {run_id!r}; `graphquilt runs` lists them")
        return stored

    def run(self, run_id: str) -> RunRecord:
        return self.find(run_id).record

    def runs(self) -> list[RunRecord]:
        """The runs that users can see, oldest first."""
        return [record for record, _ in self.all_stored() if not record.retired]

    def pointer(self) -> Pointer:
        while entry := self.catalog.get(CURRENT):
            stored = self.stored(entry.value.decode())
            if stored and not stored.record.retired:  # Otherwise the pointer moved between the two reads.
                return Pointer(stored, entry.revision)
        return Pointer(None, ABSENT)

    def current(self) -> RunRecord | None:
        stored = self.pointer().run
        return stored.record if stored else None

    def pinned(self) -> tuple[str, int]:
        """The ID of the pinned run, if any, and the revision that whatever moves readers must expect."""
        entry = self.catalog.get(PINNED)
        return (entry.value.decode(), entry.revision) if entry else ("", ABSENT)

    def pin(self, run: RunRecord | None = None) -> str:
        """Keep the current run, or this night or step, current until `unpin`. Returns its ID."""
        while True:
            (current, pointer), (_, revision) = self.pointer(), self.pinned()
            if current is None:
                raise UsageError("no run is current, so there is none to pin")
            line, of_line = self.line(current.record)
            run_id = (line.last or current.record).id
            if run and run.id != run_id:
                return self.roll_back(run.night, run.step, pin=True)
            expect = {CURRENT: pointer, PINNED: revision, line_key(current.record): of_line}
            if self.catalog.commit(expect=expect, put={PINNED: run_id.encode()}):
                return run_id

    def unpin(self) -> str:
        """Returns the ID of the run that was pinned. The key stays, so that no late commit pins it again."""
        while True:
            pinned, revision = self.pinned()
            if not pinned or self.catalog.commit(expect={PINNED: revision}, put={PINNED: b""}):
                return pinned

    def succession(self) -> list[str]:
        """The runs that readers were given in turn, ending with the current one. Some may be gone."""
        recorded = value_of(self.catalog, SUCCESSION).decode().split()
        current = self.current()
        return _ending_with(recorded, current.id) if current else []

    def before_current(self) -> RunRecord:
        succession = self.succession()
        for run_id in reversed(succession[:-1]):
            if (stored := self.stored(run_id)) and not stored.record.retired:
                self._require_none_between(stored.record, succession)
                return stored.record
        raise UsageError(
            "no run that was current before this one is left; `graphquilt runs` lists the others"
        )

    def _require_none_between(self, earlier: RunRecord, succession: list[str]) -> None:
        """A run that 0.4 trimmed from the succession may look just like one that 0.3 rolled back."""
        newest = self.find(succession[-1]).record.order
        for run in self.runs():
            is_unlisted = run.is_accepted and not run.retired and run.id not in succession
            if is_unlisted and earlier.order < run.order < newest and not self.is_rejected(run):
                raise UsageError(
                    f"an earlier version did not record whether run {run.id} was rolled back: "
                    f"name the run that you want, as in `graphquilt rollback {earlier.id}`"
                )

    def nights(self) -> dict[str, RunFacts]:
        """The facts of the last few runs that were current, by ID. The current one comes last."""
        stored = self.catalog.scan(_night_key(""))
        return {
            run_id: RunFacts.model_validate_json(night.value)
            for run_id in self.succession()
            if (night := stored.get(_night_key(run_id)))
        }

    def current_within(self, hours: float) -> set[str]:
        """The spaces of the runs that another replaced that recently. Each pass of retention must ask."""
        notes = self.catalog.scan(_REPLACED)
        recent = notes.keys() - timers.overdue(self.catalog, "replaced", notes, hours)
        return {key.removeprefix(_REPLACED) for key in recent}

    def last_rollback(self) -> int:
        """How many runs had been begun at the last rollback."""
        return int(value_of(self.catalog, ROLLBACK, b"0"))

    def is_rejected(self, run: RunRecord) -> bool:
        """Whether a rollback rejected a run that had the same input as this one."""
        return bool(self._rejections(run))

    def _rejections(self, run: RunRecord) -> list[str]:
        """Version 0.4 added a hash of the files' footers to the key of the rows."""
        hashes = run.input_hashes() | {run.spec.snapshot.fingerprint_in_0_2} - {""}
        return [key for prefix in _rejected_keys(hashes) for key in self.catalog.scan(prefix)]

    def take_order(self, run_id: str, source: str) -> int:
        """Take the next number from the counter that puts runs in order.

        The same commit remembers the submission, so it keeps its place even if its snapshot is never taken.
        """
        key = past_key(run_id)
        while True:
            count, revision = self._begun()
            expect = {ORDER: revision}
            put = {ORDER: b"%d" % (count + 1)}
            if self.catalog.get(key) is None:
                expect[key] = ABSENT
                put[key] = PastRun.begun(count + 1, source).model_dump_json().encode()
            else:
                put[_repeat_key(run_id)] = put[ORDER]
            if self.catalog.commit(expect=expect, put=put):
                return count + 1

    def has_given_order(self, run: RunRecord) -> bool:
        """False if the catalog has gone back to before this submission, whose number is then void."""
        if (entry := self.catalog.get(past_key(run.id))) is None:
            return False
        latest = int(value_of(self.catalog, _repeat_key(run.id), b"0"))
        return max(latest, PastRun.model_validate_json(entry.value).input_order) >= run.order

    def _begun(self) -> tuple[int, int]:
        """How many runs were ever begun, and the revision of that count."""
        entry = self.catalog.get(ORDER)
        return (int(entry.value), entry.revision) if entry else (0, ABSENT)

    def past(self) -> dict[str, PastRun]:
        """What is remembered of each ID that was ever submitted, apart from its record."""
        return readable_values(self.catalog, past_key(""), PastRun.model_validate_json)

    def submitted(self) -> list[tuple[str, PastRun]]:
        """The same, and what the records say, each with its ID."""
        return [*self.past().items(), *((run.id, PastRun.of(run)) for run, _ in self.all_stored())]

    def unfinished(self) -> list[Stored]:
        """The runs that have not ended, oldest first. A record that this version cannot read is skipped."""
        found = []
        for key in self.catalog.scan(queue_key("")):
            with suppress(UnreadableRecordError):
                found.append(self.stored(key.removeprefix(queue_key(""))))
        running = [stored for stored in found if stored and stored.record.state == "running"]
        return sorted(running, key=lambda stored: stored.record.order)

    def queue(self) -> list[RunRecord]:
        return [stored.record for stored in self.unfinished()]

    def is_leader(self, fence: int) -> bool:
        leader = self.catalog.get(LEADER)
        return leader is not None and leader.revision == fence

    def failing_workers(self) -> dict[str, str]:
        return REASONS.validate_json(value_of(self.catalog, FAILING, b"{}"))

    def speeds(self) -> dict[str, float]:
        with suppress(ValidationError):  # They are only a hint.
            return _SPEEDS.validate_json(value_of(self.catalog, SPEEDS, b"{}"))
        return {}

    def remember_speeds(self, speeds: dict[str, float], fence: int) -> None:
        self.catalog.commit(expect={LEADER: fence}, put={SPEEDS: _SPEEDS.dump_json(speeds)})

    def latest_in_history(self, run: RunRecord) -> float:
        """The time of the run's latest history entry, without reading a history that may be very long."""
        return float(value_of(self.catalog, timeline_key(run), b"0"))

    def seconds_used(self, run: RunRecord) -> float:
        """How much of its deadline the run has used."""
        return float(value_of(self.catalog, clock_key(run), b"0"))

    def progress(self, run: RunRecord) -> Progress:
        return Progress.model_validate_json(value_of(self.catalog, progress_key(run), b"{}"))

    def receipts(self, run: RunRecord, step: str | None = None) -> list[Receipt]:
        """The receipts in order of task. Once a run is over, only those of steps that keep blobs remain."""
        within = f"{step}/" if step else ""
        return receipt_batches.read(self.catalog, lasting_prefix(run) + within, scratch_prefix(run) + within)

    def refusals(self, run: RunRecord) -> list[Receipt]:
        lasting = receipt_batches.read(self.catalog, lasting_prefix(run)) if run.state == "refused" else []
        return [receipt for receipt in lasting if receipt.result.refusal]

    def keeps_its_version(self, run: RunRecord) -> bool:
        """Whether the run has a saved partition, which another code version would have to train again."""
        return any(receipt.result.refusal is None for receipt in self.receipts(run, PARTITION_STEP))

    def kept(self, run: RunRecord, *, saved_partitions: bool = True) -> list[BlobRef]:
        """The blobs that must last. Until the run has ended for good, that is all of a saved partition's."""
        if run.state == "cancelled":
            return []
        refs: list[BlobRef] = []
        for receipt in receipt_batches.read(self.catalog, lasting_prefix(run)):
            if receipt.task.step != PARTITION_STEP:
                refs += receipt.kept()
            elif saved_partitions:
                refs += receipt.result.blobs.values() if run.is_resumable else receipt.kept()
        given_up = run.spaces_given_up()
        return [ref for ref in dict.fromkeys(refs) if ref.space not in given_up]

    def history(self, run: RunRecord) -> list[HistoryEntry]:
        """Every start of a task, failure, dead worker and change of driver, in order of time."""
        batches = readable_values(self.catalog, history_prefix(run), HISTORY_ENTRIES.validate_json)
        return sorted(chain.from_iterable(batches.values()), key=lambda entry: entry.time)

    def change(
        self,
        stored: Stored,
        *,
        expect: Mapping[str, int],
        make_current: bool = False,
        also_put: Mapping[str, bytes] | None = None,
        **changes: Unpack[RecordChanges],
    ) -> bool:
        """Change a record's fields, and update the queue and the current run to match, in one commit.

        Returns False if someone else has changed the record, or any of the keys in `expect`. So do the five
        methods that follow, which are the steps of a run's life.
        """
        record = stored.record.changed(**changes)
        put = {run_key(record.id): record.model_dump_json().encode()}
        delete = []
        expect = {run_key(record.id): stored.revision, **expect}
        if make_current:
            expect.setdefault(CURRENT, self.pointer().revision)
            succession = _ending_with(self.succession(), record.id)
            put[CURRENT] = record.id.encode()
            if (current := self.current()) and current.id != record.id:
                put[_replaced_key(current)] = b"%f" % _now()
            delete += self._rejections(record)
            delete += doubts.settled(record.concerns)
            if record.facts:
                night = record.facts.model_copy(
                    update={"follows": None if record.concerns else record.builds_on}
                )
                put[_night_key(record.id)] = night.model_dump_json().encode()
            remembered = set(map(_night_key, succession[-NIGHTS_REMEMBERED:]))
            delete += self.catalog.scan(_night_key("")).keys() - remembered
            listed = set(succession[-SUCCESSION_LENGTH:])
            listed |= {each for each in succession if each not in listed and self.catalog.get(run_key(each))}
            put[SUCCESSION] = " ".join(each for each in succession if each in listed).encode()
        if record.state != "running":
            delete += [queue_key(record.id), clock_key(record)]
        else:
            put[queue_key(record.id)] = b"1"
        put.update(also_put or {})
        return self.catalog.commit(expect=expect, put=put, delete=delete) is not None

    def publish(self, completed: Stored, *, expect: Mapping[str, int]) -> bool:
        """End a run whose record now has its manifest, and make it current, unless another is pinned."""
        pinned, revision = self.pinned()
        return not pinned and self.change(
            completed,
            expect={PINNED: revision, **expect},
            make_current=True,
            state="published",
            reason=completed.record.restarted,
            ended=_now(),
        )

    def hold_back(
        self, completed: Stored, reason: str, concerns: tuple[str, ...], *, expect: Mapping[str, int]
    ) -> bool:
        """End a run whose record now has its manifest, and leave it for someone to promote."""
        return self.change(
            completed,
            expect=expect,
            state="held",
            reason=reason,
            concerns=concerns,
            exit_code=RefusedError.exit_code if concerns else 0,
            ended=_now(),
        )

    def stop(
        self,
        stored: Stored,
        state: State,
        reason: str | None,
        *,
        expect: Mapping[str, int],
        exit_code: int = 1,
        bad_input: bool = False,
        file_changed: bool = False,
    ) -> bool:
        """End a run that is not complete."""
        return self.change(
            stored,
            expect=expect,
            state=state,
            reason=reason,
            exit_code=exit_code,
            bad_input=bad_input,
            file_changed=file_changed,
            ended=_now(),
        )

    def restart(
        self, stored: Stored, spec: RunSpec, *, code_version: str, why: str, expect: Mapping[str, int]
    ) -> bool:
        """Abandon a running run's work, and keep its snapshot."""
        run = stored.record
        if run.terms.backfill and spec.continuation == "none":  # No hold will tell of its unrelated vectors.
            spec = spec.model_copy(update={"continuation": "space"})
        earlier = f"{run.restarted}, and again" if run.restarted else "started again from its snapshot"
        return self.change(
            stored,
            expect=expect,
            also_put={progress_key(run): b"{}"},
            spec=spec,
            code_version=code_version,
            partitions=load_pipeline().layout(spec).partitions,
            restarts=run.restarts + 1,
            restarted=brief(f"{earlier} {why}"),
        )

    def reopen(self, stored: Stored, terms: RunOptions, also_put: Mapping[str, bytes] | None = None) -> bool:
        """Put a resumable run in the queue, with the work that it has done."""
        return self.change(
            stored,
            expect={},
            also_put=also_put,
            state="running",
            reason=None,
            exit_code=0,
            bad_input=False,
            file_changed=False,
            ended=None,
            made_room=False,
            terms=terms,
        )

    def failed_on_bad_input(self, run: RunRecord) -> bool:
        """Whether bad input stopped the run before it had any work that is worth resuming."""
        return run.bad_input and not self.receipts(run, PARTITION_STEP)

    def forget(self, stored: Stored) -> None:
        """Free the ID of a run that failed on bad input, so that the corrected input can use it.

        Its record is retired under an ID that no user can give, so that retention still removes what it left.
        """
        record = stored.record
        key = run_key(stored.record.id)
        remains = record.model_copy(update={"id": record.id + FORGOTTEN + record.space, "retired": True})
        put = {run_key(remains.id): remains.model_dump_json().encode(), **self._past_run_entry(record)}
        self.catalog.commit(expect={key: stored.revision}, put=put, delete=[key])

    def erase(self, stored: Stored, fence: int) -> None:
        """Remove a retired run from the catalog. The record goes last, so an interruption leaks nothing."""
        record = stored.record
        key = run_key(stored.record.id)
        put = {} if FORGOTTEN in record.id else self._past_run_entry(record)
        put[space_key(record.space)] = FREED  # A store that is down now may return with copies.
        expect = {LEADER: fence, key: stored.revision}  # A restore may have brought the run back meanwhile.
        self.delete_earlier_receipts(record, expect)
        receipt_batches.delete(self.catalog, record, expect)
        self.catalog.delete_prefix(history_prefix(record), expect)
        for step in self.named_steps(record):
            spent = {past_step_key(step.id): b"1"}
            self.catalog.commit(expect=expect, put=spent, delete=[named_step_key(step.id)])
        self.catalog.commit(
            expect=expect,
            put=put,
            delete=[
                key,
                line_key(record),
                progress_key(record),
                timeline_key(record),
                _replaced_key(record),
                keepers_key(record),
            ],
        )

    def delete_earlier_receipts(self, run: RunRecord, fence: Mapping[str, int]) -> None:
        """Delete the receipts from before the run's last restart, which nobody will ever read again."""
        for restarts in range(run.restarts):
            receipt_batches.delete(self.catalog, run.changed(restarts=restarts), fence)

    def _past_run_entry(self, run: RunRecord) -> dict[str, bytes]:
        past = PastRun.of(run, id_is_free=self.failed_on_bad_input(run))
        return {past_key(run.id): past.model_dump_json().encode()}

    def note_snapshot(self, run_id: str, space: str) -> None:
        """Tell whoever cancels the run before it is queued where its copies are."""
        key = past_key(run_id)
        while entry := self.catalog.get(key):
            past = PastRun.model_validate_json(entry.value)
            if space in past.spaces or not past.id_is_free:
                return
            value = past.model_copy(update={"spaces": (*past.spaces, space)}).model_dump_json()
            if self.catalog.commit(expect={key: entry.revision}, put={key: value.encode()}):
                return

    def cancel_submission(self, run_id: str) -> bool:
        """Cancel a run that has been submitted and not yet queued. Returns False if there is no such run."""
        key = past_key(run_id)
        while (entry := self.catalog.get(key)) and self.stored(run_id) is None:
            past = PastRun.model_validate_json(entry.value)
            if past.cancelled or not past.id_is_free:
                return past.cancelled
            value = past.model_copy(update={"id_is_free": False, "cancelled": True}).model_dump_json()
            self.catalog.commit(
                expect={key: entry.revision, run_key(run_id): ABSENT}, put={key: value.encode()}
            )
        return False

    def cancel(self, run_id: str) -> RunRecord:
        """End a run for good. Its driver notices, and can no longer publish it."""
        while (stored := self.find(run_id)).record.is_resumable:
            reason = "it was stopped by `graphquilt cancel`; to run its input again, use a new run ID"
            self.stop(stored, "cancelled", reason, expect={})
        if (state := stored.record.state) != "cancelled":
            raise UsageError(f"run {run_id} cannot be cancelled, because it has ended: it is {state}")
        return stored.record

    def promote(self, run_id: str) -> None:
        """Make a held run the current one."""
        published = RecordChanges(state="published", reason=None, exit_code=0)

        def promote() -> None:
            while (stored := self.find(run_id)).record.state == "held":
                expect, _ = self._pinning(run_id, pin=False)
                if self.change(stored, expect=expect, make_current=True, **published):
                    return

        if (state := self.run(run_id).state) == "held":
            until_answered(promote)  # By the time that we can ask again, a later run may be current.
        elif not ((current := self.current()) and current.id == run_id):
            hint = f"; `graphquilt rollback {run_id}` returns to it" if state == "published" else ""
            raise UsageError(f"run {run_id} is {state}: only a held run can be promoted{hint}")

    def _pinning(self, run_id: str, *, pin: bool) -> tuple[dict[str, int], dict[str, bytes]]:
        """What a command's commit must expect and put, if it is to give readers this run."""
        pinned, revision = self.pinned()
        if not pin and pinned not in ("", run_id):
            raise UsageError(f"run {pinned} is pinned: give `graphquilt unpin` first")
        return {PINNED: revision}, {PINNED: run_id.encode()} if pin else {}

    def roll_back(self, run_id: str | None = None, step: Step | None = None, *, pin: bool = False) -> str:
        """Make a published run the current one, without its steps or at this one, and return the ID of that.

        By default it undoes the last `run`: the steps if that made one, and otherwise the night.
        Runs that have already begun will be held when they end.
        """
        token = secrets.token_hex(8).encode()
        lease = None
        with ExitStack() as stack:
            while True:
                current = self.pointer().revision  # The choice of the one before holds only while this does.
                target = self.find(run_id or self.before_the_last_run().id)
                if (state := target.record.state) != "published":
                    hint = f"; `graphquilt promote {run_id}` makes it current" if state == "held" else ""
                    raise UsageError(
                        f"run {run_id} is {state}: only a published run can be rolled back to{hint}"
                    )
                try:
                    is_done = self._roll_back(target, step, current, token, pin)
                except OutcomeUnknownError:
                    is_done = self._settle_rollback(target, step, current, token, pin)
                if is_done:
                    return (step or target.record).id
                if not lease:  # A follower that is nearer to the catalog could come first every time.
                    stack.callback((lease := Lease(self.catalog, _HALT_SECONDS)).release)
                    self.catalog.commit(expect={}, put={HALTED: b"1"}, lease=lease.id)

    def before_the_last_run(self) -> RunRecord:
        night = self.current()
        last = night and self.line(night)[0].last
        return night if night and last and not last.followed else self.before_current()

    def _settle_rollback(
        self, target: Stored, step: Step | None, current: int, token: bytes, pin: bool
    ) -> bool:
        """Every try expects the same revisions, so at most one takes effect. Returns whether one has."""
        run_id, named = target.record.id, (step or target.record).id

        def settle() -> bool:
            while self.pointer().revision == current and self.find(run_id).revision == target.revision:
                self._roll_back(target, step, current, token, pin)
            return value_of(self.catalog, _rollback_key(current)) == token

        try:
            return patiently(settle)
        except (UnavailableError, AccessDeniedError) as error:
            advice = f"To be sure, use `graphquilt rollback {named}`: a plain one might go back once more"
            raise UnavailableError(f"the rollback may have taken effect ({error}). {advice}") from error

    def _roll_back(self, target: Stored, step: Step | None, current: int, token: bytes, pin: bool) -> bool:
        """One commit also sees that neither the runs which it leaves nor their inputs come back."""
        begun, revision = self._begun()
        expect, put = self._pinning((step or target.record).id, pin=pin)
        expect |= {ORDER: revision, CURRENT: current}
        runs = {stored.record.id: stored for stored in self.all_stored()}
        succession = self.succession()
        removed = {each: past for each, past in self.past().items() if each not in runs}
        erased = {each: past for each, past in removed.items() if each in succession}
        run = target.record
        orders = {each: past.data_order or past.input_order for each, past in removed.items()}
        orders |= {each: stored.record.order for each, stored in runs.items()}
        if run.id in succession:
            kept = succession[: succession.index(run.id)]
        else:
            kept = [each for each in succession if orders.get(each, run.order) < run.order]
        kept.append(run.id)
        # The succession has dropped some runs that were current long ago, and one commit may not hold all.
        left = [each for each in succession if each not in kept]
        newest = max(orders.get(each, 0) for each in kept)
        dropped = {each for each, order in orders.items() if order > newest and each not in succession}
        dropped.update(left[:-SUCCESSION_LENGTH])
        left = left[-SUCCESSION_LENGTH:]
        if not self._reject_removed([removed[each] for each in dropped & removed.keys()], run, expect):
            return False
        for stored in (runs[each] for each in dropped & runs.keys()):
            if stored.record.is_accepted and not self._reject(stored, run, expect):
                return False
        put |= {ROLLBACK: b"%d" % begun, SUCCESSION: " ".join(kept).encode()}
        put[_rollback_key(current)] = token
        line, expect[line_key(run)] = self.line(run)
        if line.ends:
            put[line_key(run)] = line.back_to(step).model_dump_json().encode()
        inputs = [erased[each].input_hashes() for each in left if each in erased]
        for record, revision in (runs[each] for each in left if each in runs):
            rejected = record.changed(rolled_back=True, exit_code=RefusedError.exit_code)
            expect[run_key(record.id)] = revision
            put[run_key(record.id)] = rejected.model_dump_json().encode()
            inputs.append(record.input_hashes())
        for hashes in filter(run.input_hashes().isdisjoint, inputs):
            put |= dict.fromkeys(_rejected_keys(hashes), b"1")
        return self.change(
            target, expect=expect, make_current=True, also_put=put, rolled_back=False, exit_code=0
        )

    def _reject(self, left: Stored, target: RunRecord, expect: Mapping[str, int]) -> bool:
        hashes = left.record.input_hashes()
        put = dict.fromkeys(_rejected_keys(hashes) if hashes.isdisjoint(target.input_hashes()) else [], b"1")
        return self.change(
            left, expect=expect, also_put=put, rolled_back=True, exit_code=RefusedError.exit_code
        )

    def _reject_removed(self, left: list[PastRun], target: RunRecord, expect: Mapping[str, int]) -> bool:
        inputs = (each.input_hashes() for each in left if each.published)
        keys = _rejected_keys(set().union(*filter(target.input_hashes().isdisjoint, inputs)))
        return all(
            self.catalog.commit(expect=expect, put=dict.fromkeys(batch, b"1")) is not None
            for batch in batched(keys, _KEYS_PER_COMMIT)
        )

    def hold(self, run_id: str) -> Hold:
        """Keep retention from deleting a run until the hold is released, or has lapsed for `hold_hours`."""
        while True:
            record, revision = self.find(run_id)
            if lease := self.holds.take(record.space, {run_key(run_id): revision}):
                return lease
