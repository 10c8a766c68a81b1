"""What the user asks of a run, and how much of that may differ when its ID is repeated."""

import hashlib
import json
import math
import re
import secrets
import time
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Final

from graphquilt.errors import UsageError
from graphquilt.inputs.tables import Graph, tables_of
from graphquilt.published.export.options import ExportOptions
from graphquilt.runs import promotion
from graphquilt.runs.dates import Date, parse_date
from graphquilt.runs.records import RunOptions, RunRecord
from graphquilt.settings import CheckSettings, InputSettings, RunSettings

_RUN_ID: Final = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:+-]{0,127}")
_ECONOMIES = {"low_memory", "low_disk"}


def new_run_id() -> str:
    return f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(2)}"


@dataclass(frozen=True)
class Submission:
    """What the user asked for."""

    source: Graph
    run_id: str = field(default_factory=new_run_id)
    overrides: Mapping[str, object] = field(default_factory=dict)
    """The settings that were given as flags."""
    # Starts a new space, which owes nothing to earlier nights. On sound nights it gains nothing: ten
    # continued ones had 1.1% more recall, at 4d30587. Off, because its vectors cannot be compared with last
    # night's. Turn it on for an unrelated graph. See journal/every-node-every-night.md.
    fresh: bool = False
    # Trains from nothing and is turned onto the last run, which leaves no trace of erased rows. Off, because
    # it moves every vector, and comes by itself within `forget_days` of an erasure. Turn it on if that is too
    # late. See journal/a-night-that-forgets.md.
    forget: bool = False
    # Lays the new rows over the current night as a step, at a cost that does not grow with the graph. Off,
    # because it trains nothing and forgets no row. Turn it on between nights.
    # See journal/a-spring-between-nights.md.
    incremental: bool = False
    # Ignores the last run's cache, and so replaces it. It changes no bit. Off, because it reads every file
    # again. Turn it on to check the cache, or if `verify` finds it damaged. See journal/the-cache.md.
    reread: bool = False
    promote: bool = True
    date: Date | None = None
    window: int | None = None
    """In seconds."""
    backfill: bool = False
    deadline: float | None = None
    export: ExportOptions | None = None

    def __post_init__(self) -> None:
        if not _RUN_ID.fullmatch(self.run_id):
            raise UsageError(f"a run ID must match {_RUN_ID.pattern}, and {self.run_id!r} does not")
        if self.fresh and self.incremental:
            raise UsageError("a run cannot be both fresh and incremental")
        if self.forget and (self.fresh or self.incremental):
            raise UsageError(f"a run cannot both forget and be {'fresh' if self.fresh else 'incremental'}")


def check_settings(request: Submission, settings: RunSettings, in_file: set[str], record: RunRecord) -> None:
    """A flag need not be repeated. Any other setting must be as it was, even if the file no longer has it."""
    every = RunSettings.model_fields.keys()
    flags = every if record.terms.flags is None else record.terms.flags
    compared = {*request.overrides, *in_file, *(every - flags)} - _ECONOMIES
    recorded = {**record.spec.settings.model_dump(), "partitions": record.partitions}
    for name in sorted(compared):
        value = getattr(settings, name)
        if value not in (recorded[name], getattr(record.spec.settings, name)):
            raise UsageError(f"run {record.id} has {name} = {recorded[name]}, not {value}: use a new run ID")
    if record.spec.is_incremental and not request.incremental:
        raise UsageError(f"run {record.id} is incremental: repeat it as such, or use a new run ID")
    if request.forget and record.spec.continues:
        raise UsageError(
            f"run {record.id} continues run {record.continues}, and does not forget: use a new run ID"
        )
    if request.fresh and record.continues:
        raise UsageError(f"run {record.id} continues run {record.continues}, so it cannot be fresh")


def check_dates(request: Submission, record: RunRecord) -> None:
    """A night that failed or came too late may become a backfill, if it has read nothing after its date."""
    if request.date and request.date != record.date:
        raise UsageError(f"run {record.id} has the date {record.date}, not {request.date}: use a new run ID")
    if request.window and request.window != record.terms.window:
        raise UsageError(f"run {record.id} has another window: use a new run ID")
    is_open = record.is_resumable or promotion.as_backfill(record)
    if request.backfill and is_open and not record.terms.backfill and not _ends_in_time(record):
        raise UsageError(f"run {record.id} was not begun as a backfill: use a new run ID")


def reading_of(request: Submission, settings: InputSettings) -> str:
    described = [
        (table.name, table.kind, table.feed, table.keep, table.closed, own.model_dump(exclude_defaults=True))
        for table, own in tables_of(request.source, settings)
    ]
    return hashlib.sha256(json.dumps(described, sort_keys=True, default=str).encode()).hexdigest()[:16]


def check_reading(request: Submission, settings: InputSettings, record: RunRecord) -> None:
    """Only other files may give a run a new snapshot."""
    if reading_of(request, settings) != record.spec.snapshot.reading:
        raise UsageError(
            f"the way to read the input has changed since run {record.id} began: repeat its flags for the "
            "input, such as --where, or use a new run ID"
        )


def with_terms_of(request: Submission, record: RunRecord) -> Submission:
    """For a new snapshot of that run, with the flags that need not be repeated."""
    terms = record.terms
    flags = {name: getattr(record.spec.settings, name) for name in terms.flags or ()}
    return replace(
        request,
        overrides={**flags, **request.overrides},
        fresh=request.fresh or terms.fresh,
        forget=request.forget or terms.forget,
        reread=request.reread or terms.reread,
        promote=request.promote and terms.promote,
        date=parse_date(terms.date) if terms.date else request.date,
        window=terms.window,
        backfill=request.backfill or terms.backfill,
        deadline=request.deadline or terms.deadline,
    )


def _ends_in_time(run: RunRecord) -> bool:
    snapshot = run.spec.snapshot
    if not run.date:
        return snapshot.has_times
    if not snapshot.has_times or (snapshot.until or math.inf) <= run.date.end:
        return True
    return bool(run.census and not run.census.stray_times and (run.newest_edge or 0) < run.date.end)


def amended(terms: RunOptions, request: Submission, checks: CheckSettings) -> RunOptions:
    """Whoever repeats a run's ID may give it another deadline or other limits, or ask for it to be held."""
    changes = {
        "promote": terms.promote and request.promote and not request.backfill,
        "backfill": terms.backfill or request.backfill,
        "deadline": request.deadline or terms.deadline,
        "checks": checks,
    }
    return terms.model_copy(update=changes)


def with_economies(run: RunRecord, settings: RunSettings) -> RunRecord:
    """They change no bit, so they may be turned on for a run that ran out of memory or of disk."""
    changed = run.spec.settings.model_copy(
        update={name: True for name in _ECONOMIES if getattr(settings, name)}
    )
    return run.changed(spec=run.spec.model_copy(update={"settings": changed}))
