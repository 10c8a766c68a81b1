"""An export that its client sees through alone has no record. A rollback must stop its mark all the same."""

from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UnknownRunError
from graphquilt.home import Home
from graphquilt.published.export import places
from graphquilt.published.export.tasks import ExportTask, Mark, PerformAll, Written
from graphquilt.runs.exporting.records import Delivery, Exports, NotDueError, delivery_key
from graphquilt.runs.ledger import Ledger, Stored
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.catalog import CatalogReplacedError
from graphquilt.storage.catalog.commit_log import NotWrittenError


def until_rolled_back(home: Home, ledger: Ledger, run: RunRecord, perform_all: PerformAll) -> PerformAll:
    """`run` is the record as it was opened. Whoever opens a run that has been rolled back means that one."""

    def perform(tasks: Sequence[ExportTask]) -> list[Written]:
        if run.rolled_back or not isinstance(mark := tasks[0].action, Mark):
            return perform_all(tasks)
        place = places.open_place(tasks[0].place)
        was_marked = place.has(places.SUCCESS)
        delivery, twins, written = None, [], []

        def take_back_if_late() -> None:
            if not (was_marked or (delivery and not _is_replaced(ledger))):  # No rollback could know of us.
                try:
                    patiently(partial(_unless_rolled_back, ledger, run))
                except NotDueError:
                    # After a restore the mark may be a later command's, which only a rollback may undo.
                    if not _is_replaced(ledger) or patiently(partial(_is_rolled_back_now, home, run)):
                        _take_back(place, tasks[0].claim, run)
                    raise

        try:
            delivery = patiently(partial(_deliver, ledger, run, place.name, mark.draft))
            if delivery:  # Our mark also ends those of earlier tries, which may have been killed.
                twins = patiently(partial(Exports(ledger).unrecorded_at, place.name, run))
            try:
                written = perform_all(tasks)
            except GraphquiltError:  # It may have made the mark first.
                take_back_if_late()
                raise
        finally:
            with suppress(GraphquiltError):
                if not written:
                    place.remove(mark.draft)
                if delivery:
                    for ended in {delivery, *twins} if written else {delivery}:
                        Exports(ledger).forget(ended)
        take_back_if_late()
        return written

    return perform


def _is_replaced(ledger: Ledger) -> bool:
    """The catalog that took the place of ours has none of its later deliveries."""
    try:
        ledger.pointer()
    except GraphquiltError as error:
        return isinstance(error, CatalogReplacedError)
    return False


def _is_rolled_back_now(home: Home, run: RunRecord) -> bool:
    """By the catalog that the home has now."""
    with (
        closing(Home(home.location, is_reader=True).existing_catalog()) as catalog,
        suppress(UnknownRunError),
    ):
        return Ledger(catalog).find_again(run.id, run.space).record.rolled_back
    return False


def _take_back(place: places.Place, claim: places.Claim, run: RunRecord) -> None:
    try:
        places.require_claim(place, claim)
        place.remove(places.SUCCESS)
    except (UnavailableError, places.OutOfReachError) as error:
        raise NotDueError(
            f"run {run.id} was rolled back as {place.name} was being marked complete. "
            f"Delete its {places.SUCCESS} yourself, since we could not: {error}"
        ) from error


def _unless_rolled_back(ledger: Ledger, run: RunRecord) -> Stored | None:
    """None if the catalog has lost the run, so that no rollback can leave it. An open reader stays on it."""
    try:
        stored = ledger.find_again(run.id, run.space)
    except UnknownRunError:
        return None
    except CatalogReplacedError as error:
        raise NotDueError(
            f"the home was restored or replaced after run {run.id} was opened, and may have rolled that back "
            "since. So this is not confirmed as complete: open the run again"
        ) from error
    if stored.record.rolled_back:
        raise NotDueError(
            f"run {run.id} was rolled back after it was opened, so nothing of it is marked complete. "
            "To have that all the same, ask again for that run by its ID"
        )
    return stored


def _deliver(ledger: Ledger, run: RunRecord, place: str, draft: str) -> Delivery | None:
    """None if we can only read the catalog."""
    while stored := _unless_rolled_back(ledger, run):
        try:
            if delivery := Exports(ledger).deliver(stored, place, delivery_key(run.space, draft)):
                return delivery
        except (AccessDeniedError, NotWrittenError):
            break
        except CatalogReplacedError:
            _unless_rolled_back(ledger, run)
            break
    return None
