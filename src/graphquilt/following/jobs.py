"""The two ways to take steps: `run --incremental`, and `graphquilt follow`."""

import hashlib
import os
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Final

from graphquilt.children import keep_freed_memory
from graphquilt.errors import (
    BadInputError,
    BlobLostError,
    GraphquiltError,
    HeldError,
    UnavailableError,
    UnknownRunError,
    UsageError,
    brief,
)
from graphquilt.following.follower import Follower, OvertakenError
from graphquilt.following.night import OLDEST_NIGHT
from graphquilt.following.removals import removed
from graphquilt.following.table import lock
from graphquilt.home import Config, Home
from graphquilt.inputs.conditions import columns_in
from graphquilt.inputs.tables import AttributeTable, conditions_of, tables_of
from graphquilt.paths import private_folder
from graphquilt.pin import connected
from graphquilt.published.format import read_outline
from graphquilt.runs.dates import date_of_id
from graphquilt.runs.ledger import Ledger, past_key
from graphquilt.runs.records import RunOptions, RunRecord
from graphquilt.runs.request import Submission
from graphquilt.runs.steps import Steps, Tip
from graphquilt.runs.windows import Input, bounded
from graphquilt.settings import Frozen, Seconds
from graphquilt.storage.blobs import Blobs

_AUDIT_SECONDS: Final = 60
_SHARE_FOR_AUDITS: Final = 0.01
_RETRY_SECONDS: Final = 2
_Say = Callable[[str], None]


def step_once(
    request: Submission, config: Config, ledger: Ledger, blobs: Blobs, say: _Say
) -> RunRecord | None:
    """The night at the step that has the request's ID, or None if an ordinary night must be made."""
    steps = Steps(ledger)
    date = request.date or date_of_id(request.run_id)
    terms = RunOptions(window=request.window, until=date.end if date and request.window else None)
    source = bounded(Input(request.source, config.input), terms)
    with closing(Follower(ledger, blobs, say, is_following=False)) as follower:
        while not steps.named(request.run_id):
            if ledger.stored(request.run_id) or ledger.catalog.get(past_key(request.run_id)):
                return None
            if not (tip := follower.next_tip()):
                return None
            if tip.is_pinned and request.promote and not request.backfill:
                raise HeldError(_while_pinned(tip))
            try:
                why = _unfit_for_steps(tip.night, blobs) or _needs_a_night(request, config, tip.night)
                if not (why or follower.drop_if_lost()):
                    why = _step(follower, tip, source, request.run_id, date.end if date else None)
            except (OvertakenError, UnknownRunError):
                continue
            except (BadInputError, BlobLostError) as error:
                if isinstance(error, BlobLostError) and follower.drop_if_lost(error.digests):
                    continue
                why = str(error)
            if why:
                say(f"this is made as a whole night, and not as a step: {why}")
                return None
    return steps.find(request.run_id, blobs)


def _step(follower: Follower, tip: Tip, source: Input, run_id: str, stated: int | None) -> str | None:
    _require_same_conditions(tip.night, source)
    follower.come_to(tip)
    if not follower.arrivals.has_roster:
        return f"run {tip.night.id} has no list of its files"
    found = follower.find(source)
    if gone := removed(found, follower.arrivals, follower.night.manifest.reach, stated):
        return f"{min(gone)[1]} was rewritten or removed"
    if found.faults:
        return found.faults[0]
    follower.take(found, run_id)
    return None


def _require_same_conditions(night: RunRecord, source: Input) -> None:
    """Or the rows that the night has left out would come back by day."""
    if (given := conditions_of(*source)) != (had := night.spec.snapshot.where):
        raise BadInputError(f"the `where` of run {night.id} is {brief(had)!r}, and not {brief(given)!r}")


def _while_pinned(tip: Tip) -> str:
    return f"run {tip.record.id} is pinned, so no step is taken until `graphquilt unpin`"


def _unfit_for_steps(night: RunRecord, blobs: Blobs) -> str | None:
    # Its driver's clock may have been behind. It is no older than its newest file, by that one's store.
    if time.time() - max(night.ended or 0, night.spec.snapshot.written) > OLDEST_NIGHT:
        return f"run {night.id} was made over two days ago"
    if night.manifest and not read_outline(blobs, night.manifest).part_count:
        return f"run {night.id} was made by version 0.4 or earlier"
    return None


def _needs_a_night(request: Submission, config: Config, night: RunRecord) -> str | None:
    settings, date = config.run_settings(request.overrides), request.date or date_of_id(request.run_id)
    if request.backfill or request.reread or not request.promote:
        return "a step is neither held, nor a backfill, nor reread"
    for name in ("weights", "relation_weights"):
        if getattr(settings, name) != getattr(night.spec.settings, name):
            return f"run {night.id} has other {name}"
    if date and night.moment and date.end - night.moment > OLDEST_NIGHT:
        return f"its date is over two days after run {night.id}"
    if date and night.date and date.is_before(night.date):
        return f"its date is before that of run {night.id}"
    if date and request.window and night.newest_edge and date.end <= night.newest_edge:
        return f"its window ends before that of run {night.id}"
    return None


class Pace(Frozen):
    every: Seconds


def follow(
    source: Input, home: Home, every: float, state: Path | None, stop: threading.Event, say: _Say
) -> None:
    """Take a step whenever files have come, until told to `stop`. Only a named `state` outlasts that."""
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "graphquilt"
    name = f"follower-{hashlib.sha256(home.location.encode()).hexdigest()[:16]}"
    folder, tell = private_folder(state or cache, name), _Once(say)
    conditions_of(*source)  # A mistake in the graph's description ends it only now.
    keep_freed_memory()
    while not stop.is_set():
        try:
            with ExitStack() as stack:
                if not home.exists():
                    raise UnavailableError("waiting for the first night to be published")
                ledger, blobs = stack.enter_context(connected(home))
                follower = Follower(
                    ledger, blobs, say, is_following=True, folder=private_folder(state or cache, name)
                )
                stack.callback(follower.close)
                _follow(follower, source, blobs, every, stop, tell)
                if not state:
                    follower.leave_folder()
        except (
            UnavailableError
        ) as error:  # After a restore, or with other machines, only new clients will do.
            tell(f"warning: no step for now: {error}")
            stop.wait(min(every, _RETRY_SECONDS))
            home = Home(home.location)
        except OSError as error:
            raise GraphquiltError(
                f"{error}. The day's nodes are kept in {folder}; --state moves them"
            ) from error
    with suppress(FileNotFoundError):  # Another follower has ended first.
        if not state and (locked := lock(folder)):
            with locked:
                shutil.rmtree(folder)


def _as_it_is_now(source: Input) -> Input:
    """A file of tables is read once for each look. Someone may be editing it."""
    if not str(source.graph).endswith(".toml"):
        return source
    try:
        tables = tables_of(*source)
        for _, own in tables:
            columns_in(own.where)
    except UsageError as error:
        raise BadInputError(str(error)) from error
    return source._replace(graph=[table for table, _ in tables if not isinstance(table, AttributeTable)])


class _Once:
    """Says nothing twice in a row."""

    def __init__(self, say: _Say) -> None:
        self._say, self._last = say, ""

    def __call__(self, message: str) -> None:
        if message and message != self._last:
            self._say(message)
        self._last = message


def _follow(
    follower: Follower,
    source: Input,
    blobs: Blobs,
    every: float,
    stop: threading.Event,
    tell: _Say,
) -> None:
    audit_due = due = 0.0
    while not stop.wait(max(due - time.monotonic(), 0)):
        due = time.monotonic() + every
        if not (tip := follower.next_tip()):
            tell("waiting for the first night to be published")
            continue
        if tip.is_pinned:
            tell(_while_pinned(tip))
            continue
        try:
            if (began := time.monotonic()) >= audit_due:
                if follower.drop_if_lost():
                    raise OvertakenError
                audit_due = began + max(_AUDIT_SECONDS, (time.monotonic() - began) / _SHARE_FOR_AUDITS)
            if why := _unfit_for_steps(tip.night, blobs):
                raise GraphquiltError(f"no further step is taken, since {why}: make a night")
            described = _as_it_is_now(source)
            _require_same_conditions(tip.night, described)
            follower.come_to(tip)
            if follower.night.end is None and not follower.arrivals.has_roster:
                raise GraphquiltError(f"run {tip.night.id} has no times and no list of files: make a night")
            follower.replay()
            follower.take(follower.find(described), should_stop=stop.is_set)
            tell("")
        except (OvertakenError, UnknownRunError):
            due = 0
        except (BadInputError, BlobLostError) as error:
            if not (isinstance(error, BlobLostError) and follower.drop_if_lost(error.digests)):
                follower.has_caught_up(tip)
                tell(f"warning: no step for now: {error}")
