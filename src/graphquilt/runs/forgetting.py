"""Hands the debt of erased rows on from run to run, until a night forgets. See `Debt`.

It follows the vectors, so a run that is held, fails or is rolled back pays nothing off for any other.
"""

from collections.abc import Iterable, Iterator

from graphquilt.dataflow.tasks import Debt
from graphquilt.runs.dates import DAY, Date
from graphquilt.runs.records import RunRecord


def debt_of(run: RunRecord, previous: RunRecord, others: Iterable[RunRecord]) -> Debt:
    """For a run that sets out from `previous`. Any of the `others` that came between may have lacked rows."""
    today, last = _night_in_advance(run), _night_of(previous)
    if owes(previous):
        before = previous.spec.debt
        return Debt(
            is_owed=True,
            since=before.began(last),
            noticed=before.noticed,
            today=today,
            forgotten=forgotten(previous),
        )
    tried = [each for each in others if previous.order < each.order < run.order and not each.terms.backfill]
    nights = [_night_in_advance(each) if each.is_resumable else _night_of(each) for each in tried]
    nights += [each.spec.debt.since for each in tried]
    since = min((max(night, last) for night in nights if night is not None), default=None)
    noticed = min(_submitted(each) for each in [run, *tried])
    is_owed = run.spec.snapshot.erased != forgotten(
        previous
    )  # Their rows may have expired, and not their trace.
    return Debt(is_owed=is_owed, since=since, noticed=noticed, today=today, forgotten=forgotten(previous))


def forgotten(run: RunRecord) -> str:
    """The digest of the erased nodes of which its vectors have no trace."""
    return run.spec.debt.forgotten if run.spec.continues else run.spec.snapshot.erased


def is_due(run: RunRecord, debt: Debt) -> bool:
    """As far as can be told before its rows are read. A log that stands still must not stop the count."""
    if debt.today is None:
        return debt.is_owed and Debt(since=debt.noticed).is_due(_submitted(run), run.spec.settings)
    return debt.is_owed and debt.is_due(debt.today, run.spec.settings)


def owes(run: RunRecord) -> bool:
    """Whether a complete run's vectors may have a trace of erased rows."""
    return run.spec.continues and (run.spec.debt.is_owed or bool(run.census and run.census.has_lost_rows))


def due_date(run: RunRecord) -> str | None:
    """The date from which a night that follows on from this run will forget."""
    due = run.spec.debt.due(_night_of(run), run.spec.settings) if run.facts and owes(run) else None
    return None if due is None else str(Date(due * DAY, (due + 1) * DAY))


def news(run_id: str, *, forgot: bool, due: str | None) -> Iterator[str]:
    if forgot:
        yield f"run {run_id} forgot: it was trained from nothing, so every vector has moved within the space"
    if due:
        yield f"rows may have been erased: the first night from {due} on will forget, and move every vector"


def _submitted(run: RunRecord) -> int:
    return int(run.snapshot_cost.started // DAY)


def _night_in_advance(run: RunRecord) -> int | None:
    if run.date:
        return run.date.first // DAY
    return None if run.spec.snapshot.has_times else _submitted(run)


def _night_of(run: RunRecord) -> int:
    if (night := _night_in_advance(run)) is not None:
        return night
    return _submitted(run) if run.newest_edge is None else run.newest_edge // DAY
