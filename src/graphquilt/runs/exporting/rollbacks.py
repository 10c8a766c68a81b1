"""Once a rollback has succeeded, no writer marks an output of a run that it left, however long it sleeps."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Final, NamedTuple, Self

from graphquilt.errors import BlobMissedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.published.export import places, stamps
from graphquilt.runs.exporting.outputs import Output, Outputs, Recorded
from graphquilt.runs.ledger import ROLLBACK, Ledger
from graphquilt.runs.patience import patiently
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.kinds import can_be_remade
from graphquilt.storage.object_stores import is_object_url

PATIENCE_SECONDS: Final = 30.0


class Before(NamedTuple):
    """The nights that a rollback may leave. One that is repeated names again all that are rolled back."""

    succession: list[str]
    kept: set[str]
    is_repeat: bool

    @classmethod
    def of(cls, ledger: Ledger, target: str | None = None) -> Self:
        succession = ledger.succession()
        is_repeat = [target] == succession[-1:]
        return cls(
            succession, {run.id for run in ledger.runs() if is_repeat or not run.rolled_back}, is_repeat
        )


def require_readable(home: Home, ledger: Ledger, blobs: Blobs, run: RunRecord) -> None:
    """Before readers are given a run that they do not have now. What is only out of reach stops nothing.

    Disks rot, so their bytes are read. An object store checks its own, and to download a run may take hours.
    """
    from graphquilt.runs import sharing, steps

    if not run.manifest or ((current := steps.Steps(ledger).current()) and current.id == run.id):
        return
    with suppress(UnavailableError):
        refs = [run.manifest, *(steps.blobs_up_to(blobs, run.step) if run.step else ())]
        with suppress(BlobMissedError):
            refs += sharing.named_by_manifest(blobs, run)
        refs = [ref for ref in dict.fromkeys(refs) if not can_be_remade(ref.space)]
        copies = blobs.audit(refs, deep=not is_object_url(home.location), quick=True)
        unseen = [ref for ref, sound in zip(refs, copies, strict=True) if not sound]
        if gone := blobs.gone([run.manifest, *unseen], overdue=False):
            raise UsageError(
                f"run {run.id} cannot be read, so nothing was changed: no store has a sound copy of "
                f"{gone[0].space}/{gone[0].digest}. Name another run; `graphquilt verify --run` checks one"
            )


def refuse_unfinished_rollback(ledger: Ledger) -> None:
    """A plain rollback cannot be told from a script's repeat of one that has failed to stop a mark."""
    outputs, current = Outputs(ledger), ledger.current()
    last = ledger.catalog.get(ROLLBACK)
    is_by_rollback = last is not None and last.revision == ledger.pointer().revision
    for output, _, _ in _to_be_stopped(outputs):
        run = outputs.runs().get(output.space)
        if current and output.state == "marking" and (is_by_rollback or (run and run.order > current.order)):
            raise GraphquiltError(
                f"the rollback to run {current.id} has yet to stop the export to {output.place}, so "
                f"nothing was changed. To finish it, give `graphquilt rollback {current.id}`. "
                "To go back further, name the run"
            )


def stop_rolled_back(ledger: Ledger, current: str, before: Before, say: Callable[[str], None]) -> None:
    """After a rollback to `current`. The outputs of the runs that it has left are named."""
    outputs = Outputs(ledger)
    failures = []
    try:
        deleted = patiently(partial(_leave_deleted_runs, ledger, before), PATIENCE_SECONDS)
        for each in patiently(partial(_to_be_stopped, outputs), PATIENCE_SECONDS):
            try:
                patiently(partial(stop, outputs, each), PATIENCE_SECONDS)
            except GraphquiltError as error:
                place, run_id = each.output.place, each.output.run_id
                failures.append(f"{place} may yet be marked as the export of run {run_id} ({error})")
        for output, run in patiently(outputs.listed, PATIENCE_SECONDS):
            is_left = (run.rolled_back and run.night in before.kept) if run else output.space in deleted
            if is_left and output.state not in ("replaced", "deleted"):
                say(_fate(output))
    except UnavailableError as error:
        failures.append(f"an export may yet be marked ({error})")
    if failures:
        raise GraphquiltError(
            f"run {current} is current, but {', and '.join(failures)}. Do not load it. To stop that, give "
            f"`graphquilt rollback {current}` where it can be written. If its writer is surely dead, "
            "`graphquilt outputs --abandon PLACE` will do"
        )


def _leave_deleted_runs(ledger: Ledger, before: Before) -> set[str]:
    """Such a run has no record to say that it is rolled back, so its outputs must. Returns those to name."""
    outputs, succession = Outputs(ledger), ledger.succession()
    orders = {each: run.data_order or run.input_order for each, run in ledger.past().items() if run.published}
    orders |= {run.id: run.order for run in ledger.runs()}
    newest = max((orders.get(each, 0) for each in succession), default=0)
    later = {each for each, order in orders.items() if order > newest}  # An earlier try may have been killed.
    left = later.union(before.succession).difference(succession)
    named: set[str] = set()
    while True:
        recorded, spaces = outputs.recorded(), ledger.spaces()
        found = [each for each in recorded if each.output.night in left and each.output.space not in spaces]
        named.update(each.output.space for each in found if each.output.run_has_expired or before.is_repeat)
        if not (live := [each for each in found if each.output.run_has_expired]):
            return named
        for each in live:
            outputs.change(each, run_has_expired=False)


def stop(outputs: Outputs, found: Recorded) -> None:
    claimed = _stop_marking(found.output) if found.output.state == "marking" else 0
    if claimed:
        state = "complete" if outputs.is_up_to_date(found.output) else "stopped"
        outputs.change(found, state=state, claimed=claimed, has_uploaded=found.output.leaves_an_upload)
    else:
        outputs.change(found, state="stopped")


def _to_be_stopped(outputs: Outputs) -> list[Recorded]:
    unfinished = [each for each in outputs.standing() if each.output.is_unfinished]
    runs = outputs.runs()
    left = (each for each in unfinished if each.output.is_left(outputs.run_of(each.output, runs)))
    return [each for each in left if not each.output.after_rollback]


def _stop_marking(output: Output) -> int:
    """If its `_SUCCESS` is there already, returns the time of its claim. Otherwise that needs a new draft."""
    place = places.open_place(output.place)
    claim, claimed = places.read_claim(place), place.time_of(places.CLAIM)
    is_the_claim = claim is not None and output.claimed in (0, claimed)
    is_seen = is_the_claim or (bool(output.draft) and place.has(output.draft))
    if not (is_seen or (output.stamp and stamps.is_in_sight(output.place, output.stamp))):
        raise places.OutOfReachError(f"this machine does not see the {places.CLAIM} that its writer made")
    is_whole = places.stop_marking(place)
    return claimed if is_whole and is_the_claim and claim and claim.run_id == output.run_id else 0


def _fate(output: Output) -> str:
    if output.state in ("complete", "outdated"):
        return f"warning: run {output.run_id} had already been exported to {output.place} ({output.name})"
    news = "is unfinished" if output.is_unfinished else "will not be finished"
    return f"the output of run {output.run_id} to {output.place} ({output.name}) {news}"
