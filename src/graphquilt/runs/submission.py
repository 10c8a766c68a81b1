"""The client's side of a run: take a snapshot and queue the run, or rejoin the run that has this ID."""

import errno
import logging
import math
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Final, TypeAlias, TypeVar

from pydantic import ValidationError

from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import PARTITION_STEP, RunSpec
from graphquilt.errors import (
    LOST_ADVICE,
    BadInputError,
    BlobLostError,
    BlobMissedError,
    GraphquiltError,
    UnavailableError,
    UsageError,
    tells_of_a_full_disk,
)
from graphquilt.home.config import Config
from graphquilt.inputs.files import FileChangedError
from graphquilt.inputs.snapshot import files_of, fingerprint, snapshot_blobs, take_snapshot
from graphquilt.inputs.splits import Snapshot
from graphquilt.inputs.stored import LAST_USE, StoredGraphs, is_stored
from graphquilt.inputs.tables import canonical, location, name_of, tables_of
from graphquilt.runs import erasures, forgetting, promotion, sharing, undated
from graphquilt.runs.copies import are_readable
from graphquilt.runs.dates import date_of_id
from graphquilt.runs.exporting.records import ExportRecord, require_relation
from graphquilt.runs.ledger import (
    FORGOTTEN,
    LEADER,
    Ledger,
    Stored,
    clock_key,
    named_step_key,
    past_key,
    run_key,
)
from graphquilt.runs.patience import GIVE_UP_SECONDS, patiently
from graphquilt.runs.pipeline_loader import load_pipeline
from graphquilt.runs.records import (
    SPACE_PREFIX,
    PastRun,
    RecordChanges,
    RunOptions,
    RunRecord,
    Stopwatch,
)
from graphquilt.runs.request import (
    Submission,
    amended,
    check_dates,
    check_reading,
    check_settings,
    reading_of,
    with_economies,
    with_terms_of,
)
from graphquilt.runs.retention import free_abandoned, make_room
from graphquilt.runs.windows import Input, bounded, find_end
from graphquilt.settings import RunSettings
from graphquilt.storage.blobs import BlobRef, Blobs, Whereabouts
from graphquilt.storage.catalog import ABSENT, polling
from graphquilt.storage.catalog.holds import Hold

T = TypeVar("T")
log = logging.getLogger(__name__)

POLL_SECONDS: Final = 0.1
REMINDER_SECONDS: Final = 60.0
OVERDUE_SECONDS: Final = 60.0
SNAPSHOT_TRIES: Final = 3
_CHECK_HOLD_SECONDS: Final = 1.0
_UNREADABLE_SECONDS: Final = 900.0
"""How long disks that answer may fail to read a file before it counts as lost."""
_LAYOUT_SLACK: Final = 0.1
"""A graph whose size wavers by this share keeps its layout, and so its cut and its cache."""


_Files: TypeAlias = set[tuple[str, str]]


class _SnapshotLostError(Exception):
    """The hold on a snapshot ended before its run was recorded, so retention may have deleted it."""


class _InputChangedError(UsageError):
    """Some of a run's files are gone or rewritten."""


class _CacheGoneError(Exception):
    """The cache from which a snapshot has borrowed was given up before its run was recorded."""


class _GraphRemovedError(Exception):
    """The stored graph to which a snapshot refers was removed before its run was recorded."""


class Submitter:
    def __init__(
        self,
        ledger: Ledger,
        blobs: Blobs,
        config: Config,
        say: Callable[[str], None],
        *,
        on_full_disk: Callable[[], None] | None = None,
    ) -> None:
        """`say` is called with a message whenever the submission has to wait for something.

        `on_full_disk` may fail other runs, which then give up their room.
        """
        self._on_full_disk = on_full_disk
        self._ledger = ledger
        self._blobs = blobs
        self._config = config
        self._say = say
        self._stopwatch = Stopwatch()
        self._deadline = math.inf
        self._reminder_due = 0.0
        self._manifest_missed = math.inf
        self._hold: Hold | None = None
        self._timed_from: float | None = None

    @contextmanager
    def submitted(self, request: Submission) -> Iterator[RunRecord]:
        """Yield the run, which is queued unless it has ended. Retention spares it inside the block."""
        settings = self._config.run_settings(request.overrides)
        for name in self._config.retired:
            self._say(f"warning: the setting {name} in graphquilt.toml no longer exists, and has no effect")
        self._stopwatch = Stopwatch()
        self._deadline = request.deadline or math.inf
        with ExitStack() as holds:
            try:
                record = self._submit_or_rejoin(request, settings, holds)
            except _InputChangedError:
                if not self._with_retries(partial(self._give_up_snapshot, request)):
                    raise
                self._say(f"files of run {request.run_id} are gone or rewritten, so it takes a new snapshot")
                record = self._submit_or_rejoin(request, settings, holds)
            holds.enter_context(self._kept_held(record.id))
            yield record

    def _submit_or_rejoin(self, request: Submission, settings: RunSettings, holds: ExitStack) -> RunRecord:
        if replaced := self._with_retries(partial(self._to_replace, request.run_id)):
            self._require_same_run(request, settings, replaced)
            request = with_terms_of(request, replaced)
            settings = self._config.run_settings(request.overrides)
        self._timed_from = _timed_from(replaced) if replaced and not _is_overdue(replaced) else None
        order = self._with_retries(partial(self._take_order, request, replaced))
        if order and (record := self._submit(request, settings, order, holds)):
            return record
        self._hold = self._with_retries(partial(self._ledger.hold, request.run_id))
        holds.callback(self._hold.release)
        return self._with_retries(partial(self._rejoin, request, settings))

    def _give_up_snapshot(self, request: Submission) -> bool:
        """Fail an unfinished run of the same tables for its files, unless it has saved a partition."""
        places = [
            canonical(location(table) or "") for table, _ in tables_of(request.source, self._config.input)
        ]
        while (stored := self._ledger.stored(request.run_id)) and stored.record.is_resumable:
            run = stored.record
            if places != [origin.place for origin in run.spec.snapshot.origins]:
                return False
            if self._ledger.receipts(run, PARTITION_STEP):
                return False
            check_reading(request, self._config.input, run)
            reason = "some of its files are gone or rewritten"
            if self._ledger.stop(stored, "failed", reason, expect={}, bad_input=True, file_changed=True):
                return True
        return stored is None

    def _to_replace(self, run_id: str) -> RunRecord | None:
        """The run of this ID that needs a new snapshot. A client may have died after freeing its ID."""
        if stored := self._ledger.stored(run_id):
            return stored.record if has_lost_its_files(self._ledger, stored.record) else None
        if self._ledger.catalog.get(past_key(run_id)) is None:
            return None
        remains = [run for run, _ in self._ledger.all_stored() if run.id.startswith(run_id + FORGOTTEN)]
        last = max(remains, key=lambda run: run.snapshot_cost.started, default=None)
        return (
            last.model_copy(update={"id": run_id})
            if last and has_lost_its_files(self._ledger, last)
            else None
        )

    def _require_same_run(self, request: Submission, settings: RunSettings, record: RunRecord) -> None:
        check_settings(request, settings, self._config.run.model_fields_set, record)
        check_dates(request, record)
        check_reading(request, self._config.input, record)

    def resume(self, request: Submission) -> RunRecord:
        """Inside `submitted`: queue the run again, after someone took us for gone and failed it."""
        settings = self._config.run_settings(request.overrides)
        return self._with_retries(partial(self._rejoin, request, settings))

    @contextmanager
    def _kept_held(self, run_id: str) -> Iterator[None]:
        """Take the hold again whenever it has run out, as it does while we are paused or cut off."""
        done = threading.Event()

        def keep(hold: Hold) -> None:
            with ExitStack() as later_holds:
                while not done.wait(_CHECK_HOLD_SECONDS):
                    with suppress(GraphquiltError):
                        if not hold.alive:
                            doubted, hold = hold, self._ledger.hold(run_id)
                            doubted.let_lapse()
                            later_holds.callback(hold.release)

        keeper = threading.Thread(target=keep, args=[self._hold], name="hold", daemon=True)
        keeper.start()
        try:
            yield
        finally:
            done.set()
            keeper.join()

    def wait(self, run_id: str) -> RunRecord:
        began = time.monotonic()
        while (record := self._with_retries(partial(self._poll, run_id))).state == "running":
            # The leader keeps the deadline, unless it is blocked and has no standby.
            if time.monotonic() - began > (record.terms.deadline or math.inf) + OVERDUE_SECONDS:
                raise GraphquiltError(f"the deadline of run {run_id} has passed, and no leader has ended it")
            time.sleep(POLL_SECONDS)
        return record

    def current(self) -> RunRecord | None:
        return self._with_retries(self._ledger.current)

    def _poll(self, run_id: str) -> RunRecord:
        """Only a leader can end a run, so waiting without one needs a limit of its own."""
        with polling():
            record = self._ledger.run(run_id)
            if record.state == "running" and self._ledger.catalog.get(LEADER):
                return record
        lacks_leader = record.state == "running" and self._ledger.catalog.get(LEADER) is None
        record = self._ledger.run(run_id)
        if record.state == "running" and lacks_leader:
            raise UnavailableError(f"waiting for a coordinator; run {run_id} stays queued")
        return record

    def _with_retries(self, job: Callable[[], T]) -> T:
        """Repeat a job while the machines that it needs are down, for an hour or until the run's deadline."""
        self._reminder_due = 0
        return patiently(job, GIVE_UP_SECONDS, meanwhile=self._while_waiting)

    def _while_waiting(self, error: UnavailableError) -> None:
        now = time.monotonic()
        if self._stopwatch.cost().seconds >= self._deadline:
            raise GraphquiltError(f"the run's deadline passed: {error}") from error
        if self._on_full_disk and getattr(error.__cause__, "errno", None) in (errno.ENOSPC, errno.EDQUOT):
            with suppress(UnavailableError):
                self._on_full_disk()
                make_room(self._ledger, self._blobs)
        if tells_of_a_full_disk(str(error)):
            with suppress(UnavailableError):
                free_abandoned(self._ledger, self._blobs)
        if now >= self._reminder_due:
            self._say(str(error))
            self._reminder_due = now + REMINDER_SECONDS

    def _take_order(self, request: Submission, replaced: RunRecord | None) -> int | None:
        """The new run's place in the order of runs, or None if there is a run with its ID to rejoin.

        A new snapshot does not take a run past a rollback.
        """
        if (stored := self._ledger.stored(request.run_id)) and self._ledger.failed_on_bad_input(
            stored.record
        ):
            self._ledger.forget(stored)
        if self._ledger.stored(request.run_id):
            return None
        self._refuse_spent_id(request.run_id)
        order = self._ledger.take_order(request.run_id, canonical(name_of(request.source)))
        return replaced.order if replaced and replaced.order <= self._ledger.last_rollback() else order

    def _submit(
        self, request: Submission, settings: RunSettings, order: int, holds: ExitStack
    ) -> RunRecord | None:
        """Queue a new run. Returns None if another client used this ID first."""
        for _ in range(SNAPSHOT_TRIES):
            space = SPACE_PREFIX + secrets.token_hex(8)
            try:
                # Until the run is recorded, only this hold shows that no dead client left the space.
                if not (hold := self._with_retries(partial(self._ledger.holds.take, space, {}))):
                    raise _SnapshotLostError
                self._hold = hold
                holds.callback(hold.release)
                draft = self._with_retries(partial(self._draft, request, settings, order, space))
                crash_point("before-submission")
                record = self._with_retries(partial(self._queue, draft, hold, request))
                crash_point("after-submission")
                return record if record.space == space else None
            except _SnapshotLostError:
                self._say("this process was paused for so long that its snapshot may have been freed")
            except FileChangedError as error:
                self._say(f"{error}, so the snapshot is taken again")
            except _CacheGoneError:
                self._say("another run has become current, so the snapshot is taken again")
            except _GraphRemovedError:
                self._say("the stored graph was removed while its snapshot was being taken")
        raise GraphquiltError(f"the snapshot was lost {SNAPSHOT_TRIES} times before the run could be queued")

    def _refuse_spent_id(self, run_id: str) -> int:
        """Refuse an ID that was cancelled or has ended, or else return the revision of its `past` key."""
        if (entry := self._ledger.catalog.get(past_key(run_id))) is None:
            return ABSENT
        past = PastRun.model_validate_json(entry.value)
        if past.cancelled:
            raise GraphquiltError(f"run {run_id} was cancelled before it was queued: use a new run ID")
        if not past.id_is_free:
            raise UsageError(f"run {run_id} ended earlier, and retention has removed it: use a new run ID")
        return entry.revision

    def _draft(self, request: Submission, settings: RunSettings, order: int, space: str) -> RunRecord:
        """Take the snapshot, and describe a run of it that continues none."""
        self._ledger.note_snapshot(request.run_id, space)
        self._refuse_spent_id(request.run_id)
        self._ledger.holds.note_begun(space)
        make_room(self._ledger, self._blobs)
        terms = self._terms(request, settings)
        pipeline = load_pipeline()
        source = self._input(request, terms)
        lender = None if request.reread or request.fresh else self._lender(str(pipeline.CODE_VERSION))
        try:
            snapshot = self._snapshot(source, space, lender.spec.snapshot.known_files if lender else None)
        except BlobMissedError:  # A borrowed copy is damaged.
            snapshot = self._snapshot(source, space)
        snapshot = snapshot.model_copy(update={"reading": reading_of(request, self._config.input)})
        date = request.date or date_of_id(request.run_id)
        stated = date.end if date else snapshot.until
        spec = RunSpec(snapshot=snapshot, settings=settings, stated=stated)
        return RunRecord(
            id=request.run_id,
            order=order,
            space=space,
            spec=spec,
            code_version=str(pipeline.CODE_VERSION),
            partitions=pipeline.layout(spec).partitions,
            borrows_from=lender.id if lender else None,
            snapshot_cost=self._stopwatch.cost(),
            terms=terms,
        )

    def _lender(self, code_version: str) -> RunRecord | None:
        """Another version may read files in another way."""
        run = self._ledger.current()
        return run if run and run.cache and run.code_version == code_version else None

    def _terms(self, request: Submission, settings: RunSettings) -> RunOptions:
        terms = RunOptions(
            fresh=request.fresh,
            forget=request.forget,
            reread=request.reread,
            promote=request.promote and not request.backfill,
            date=str(request.date) if request.date else None,
            window=request.window,
            backfill=request.backfill,
            deadline=request.deadline,
            timed_from=self._timed_from,
            checks=self._config.checks,
            flags=tuple(request.overrides),
        )
        date = request.date or date_of_id(request.run_id)
        given = self._input(request, terms)
        until = find_end(given, terms, date, settings.as_of, self._blobs, self._ledger.catalog)
        is_inferred = until is not None and not (date or given.settings.until)
        return terms.model_copy(update={"until": until, "ends_with_edges": is_inferred})

    def _input(self, request: Submission, terms: RunOptions) -> Input:
        return bounded(Input(request.source, self._config.input), terms)

    def _published_strings(self) -> set[str]:
        """The types whose ids are strings in the current run. One that is lost for good has none."""
        from graphquilt.published.format import Manifest  # Numba must not delay the task processes' start.

        if not ((current := self._ledger.current()) and current.manifest):
            return set()
        try:
            return {kind.name for kind in Manifest.read(self._blobs, current.manifest).types if kind.textual}
        except BlobMissedError as error:
            self._manifest_missed = min(self._manifest_missed, now := time.monotonic())
            is_overdue = now - self._manifest_missed > _UNREADABLE_SECONDS
            if self._blobs.surely_lost([current.manifest], overdue=is_overdue):
                return set()
            advice = f" ({LOST_ADVICE})" if self._blobs.nodes else ""
            raise UnavailableError(
                f"waiting to learn which ids of run {current.id} are strings{advice}: {error}"
            ) from error

    def _snapshot(
        self,
        source: Input,
        space: str,
        known_files: BlobRef | None = None,
        earlier: Snapshot | None = None,
        only: _Files | None = None,
    ) -> Snapshot:
        """This may take hours, in which stores may be replaced. So the copies are counted at the end."""
        erased, current = erasures.moved(self._ledger.catalog, self._blobs), self._ledger.current()
        before = current.spec.snapshot.erased if current else ""
        if earlier:  # The list is part of a run's input. Readers hide whatever was erased later.
            erased, before = erased.until(earlier.erased), earlier.erased_before
        snapshot = take_snapshot(
            source.graph,
            self._blobs,
            space,
            source.settings,
            self._ledger.catalog,
            self._published_strings,
            known_files,
            None,
            earlier,
            only,
            erased,
            before,
        )
        try:
            refs = {*snapshot_blobs(self._blobs, snapshot), *sharing.lists_in(snapshot)}
            lost = self._blobs.secure([ref for ref in refs if ref.space == space])
        except BlobMissedError:
            lost = [snapshot.listing]
        if lost:
            raise UnavailableError(f"{len(lost)} blob(s) of the snapshot were lost, so it is taken again")
        return snapshot

    def _queue(self, draft: RunRecord, hold: Hold, request: Submission) -> RunRecord:
        """Record the run, with the one that it sets out from. Returns whichever run then has its ID."""
        while not (stored := self._ledger.stored(draft.id)):
            if (entry := self._ledger.catalog.get(hold.key)) is None:
                raise _SnapshotLostError
            expect = {
                hold.key: entry.revision,
                past_key(draft.id): self._refuse_spent_id(draft.id),
                named_step_key(draft.id): ABSENT,
            }
            if self._ledger.catalog.get(named_step_key(draft.id)):
                raise UsageError(f"a step has taken the ID {draft.id} meanwhile: use a new run ID")
            self._require_order(draft)
            changes = RecordChanges()
            if start := promotion.start_of(self._ledger, draft):
                expect[run_key(start.run.record.id)] = start.run.revision
                changes = continuing(self._ledger, draft, start)
            if draft.borrows_from:
                if not ((lender := self._ledger.stored(draft.borrows_from)) and lender.record.cache):
                    raise _CacheGoneError
                expect.setdefault(run_key(draft.borrows_from), lender.revision)
            used = time.time() - self._timed_from if self._timed_from else self._stopwatch.cost().seconds
            put = {clock_key(draft): b"%f" % used}
            if is_stored(draft.spec.snapshot.source):
                expect |= self._graph_of(draft)
                put[LAST_USE] = draft.id.encode()
            self._ledger.change(
                Stored(draft.changed(**changes), ABSENT),
                expect=expect,
                also_put=put | _export_entry(draft, request),
                **undated.first_submitted(self._ledger, draft),
            )
        return stored.record

    def _require_order(self, draft: RunRecord) -> None:
        if not self._ledger.has_given_order(draft):
            raise GraphquiltError(
                f"the catalog went back while run {draft.id} was taking its snapshot, so that run was "
                "not queued. If you still want it, repeat the command"
            )

    def _graph_of(self, draft: RunRecord) -> dict[str, int]:
        """What to expect, so that no run is queued on a stored graph that has gone."""
        snapshot = draft.spec.snapshot
        try:
            spaces = {ref.space for ref in snapshot_blobs(self._blobs, snapshot)} - {draft.space}
        except BlobMissedError as error:
            raise _SnapshotLostError from error
        graphs = StoredGraphs(self._ledger.catalog, self._blobs)
        if (expect := graphs.still_there(snapshot.source, spaces)) is None:
            raise _GraphRemovedError
        return expect

    def _rejoin(self, request: Submission, settings: RunSettings) -> RunRecord:
        record = self._ledger.run(request.run_id)
        check_settings(request, settings, self._config.run.model_fields_set, record)
        check_dates(request, record)
        source = self._input(request, record.terms)
        only = self._as_recorded(source, record)
        if request.export and (census := promotion.census(self._ledger, record)):
            require_relation(request.export, census.edges)  # A driver that is under way does not ask again.
        while (stored := self._ledger.find(request.run_id)).record.is_resumable:
            stored = stored._replace(record=self._with_whole_snapshot(stored.record, source, only))
            stored = stored._replace(record=with_economies(stored.record, settings))
            # We write even if it is running, so that a process that took it for abandoned cannot fail it.
            terms = amended(stored.record.terms, request, self._config.checks)
            put = _export_entry(stored.record, request)
            is_overdue = _is_overdue(stored.record)
            is_timed = stored.record.state == "running" and stored.record.terms.deadline and not is_overdue
            if terms.deadline and not is_timed:  # Leaders have not counted the time for which they were down.
                used = self._ledger.seconds_used(stored.record)
                if is_overdue:
                    used, put[clock_key(stored.record)] = 0, b"0"
                terms = terms.model_copy(update={"timed_from": time.time() - used})
            if self._ledger.reopen(stored, terms, put):
                return self._ledger.run(request.run_id)
        while request.backfill and (changes := promotion.as_backfill(stored.record)):
            self._ledger.change(stored, expect={}, **changes)
            stored = self._ledger.find(request.run_id)
        return stored.record

    def _as_recorded(self, source: Input, record: RunRecord) -> _Files | None:
        """Require that the run's files are as they were. Returns their names, if others have come since."""
        snapshot = record.spec.snapshot
        found = partial(fingerprint, *source, self._blobs, self._ledger.catalog, snapshot)
        refusal: UsageError = _InputChangedError(
            f"{name_of(source.graph)} has changed since run {record.id} began: use a new run ID"
        )
        try:
            if found() == snapshot.fingerprint:
                return None
        except BadInputError as error:  # A late file may still be on its way.
            refusal = error
        if not (record.is_resumable or record.date):  # Or a job with a fixed ID would go stale unseen.
            raise refusal
        is_kept = record.has_snapshot or sharing.lists_of(record)  # No store is awaited for what was freed.
        with suppress(BadInputError, BlobLostError if is_kept else BlobMissedError, ValidationError):
            if found(only := files_of(self._blobs, snapshot)) == snapshot.fingerprint:
                self._say(f"files have come since run {record.id} began, and it goes on without them")
                return only
        raise refusal

    def _with_whole_snapshot(self, record: RunRecord, source: Input, only: _Files | None) -> RunRecord:
        """If the snapshot is lost or was given up, take it again from the unchanged input."""
        old = record.spec.snapshot
        if not record.made_room:
            try:
                refs = snapshot_blobs(self._blobs, old)
                # Reading every byte is worthwhile only after a failure, which a corrupt blob may have caused.
                is_suspect = record.state == "failed" and not are_readable(self._blobs, refs)
                if not self._blobs.secure(refs, deep=is_suspect):
                    return record
            except BlobMissedError:
                log.warning("the snapshot's listing is lost")
        # A space that was given up is never used again, since a sweep of it may still be on its way.
        space = record.next_snapshot_space if record.made_room else record.snapshot_space
        snapshot = self._snapshot(source, space, earlier=old, only=only)
        has_same_names = old.origins or snapshot.source == old.source  # The tasks' results name the tables.
        if not has_same_names or _outline(snapshot) != _outline(old):
            raise GraphquiltError(f"the snapshot of run {record.id} is lost: use a new run ID")
        snapshot = old.model_copy(
            update={name: getattr(snapshot, name) for name in ("listing", "known_files", "erased_list")}
        )
        refs = snapshot_blobs(self._blobs, snapshot)
        found = self._blobs.locate(refs, overdue=True) if is_stored(snapshot.source) else ()
        if Whereabouts.GONE in found:
            raise GraphquiltError(f"part of {snapshot.source} is lost: store it again, and then repeat this")
        if Whereabouts.AWAY in found:
            raise UnavailableError(f"waiting for the stores that have part of {snapshot.source}")
        return record.changed(spec=record.spec.model_copy(update={"snapshot": snapshot}), borrows_from=None)


def continuing(ledger: Ledger, run: RunRecord, start: promotion.Start) -> RecordChanges:
    """The fields to change in a run's record, so that it sets out from there."""
    previous = start.run.record
    asked = "full" if run.spec.previous_is_later or run.spec.forgets else run.spec.continuation
    debt = forgetting.debt_of(run, previous, ledger.runs())
    if run.terms.forget or (asked == "full" and forgetting.is_due(run, debt)):
        asked = "forget"
    rows = previous.spec.planned_rows or previous.spec.snapshot.edge_rows
    changes = {
        "snapshot": run.spec.snapshot.model_copy(update={"erased_before": previous.spec.snapshot.erased}),
        "planned_rows": rows if abs(run.spec.snapshot.edge_rows - rows) <= _LAYOUT_SLACK * rows else None,
        "previous": previous.manifest,
        "axes_from": previous.axes_from,
        "cache": None,
        # A sparse graph would otherwise be read under the wrong layout first, every night.
        "nodes": previous.spec.nodes,
        "previous_end": previous.newest_edge,
        "recut": asked == "full" and bool(previous.census and previous.census.has_churned),
        "debt": debt,
        "previous_is_later": start.is_later,
        "continuation": "space" if start.is_later else asked,
    }
    spec = run.spec.model_copy(update=changes)
    return {
        "spec": spec,
        "partitions": load_pipeline().layout(spec).partitions,
        "continues": previous.id,
        "continued_lineage": previous.lineage,
    }


def _outline(snapshot: Snapshot) -> tuple[object, ...]:
    """What two snapshots of one input have in common, wherever they lie."""
    return snapshot.fingerprint, snapshot.splits, snapshot.edge_rows, snapshot.node_rows, snapshot.erased


def _export_entry(run: RunRecord, request: Submission) -> dict[str, bytes]:
    """This goes in the commit that queues the run, since the run goes on if its client then dies."""
    return ExportRecord.of(run, request.export, with_run=True).stamped().entry() if request.export else {}


def _is_overdue(run: RunRecord) -> bool:
    """Its deadline may have passed while there was no leader to fail it."""
    return time.time() - _timed_from(run) >= (run.terms.deadline or math.inf)


def _timed_from(run: RunRecord) -> float:
    return run.terms.timed_from or run.snapshot_cost.started


def has_lost_its_files(ledger: Ledger, run: RunRecord) -> bool:
    """As to a compaction, before it had saved a partition."""
    return run.file_changed and ledger.failed_on_bad_input(run)
