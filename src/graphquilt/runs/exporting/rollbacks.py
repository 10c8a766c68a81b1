"""Once a rollback has succeeded, no writer marks an output of a run that it left, however long it sleeps."""

from collections.abc import Callable, Collection
from functools import partial
from typing import Final

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.published.export import places, stamps
from graphquilt.runs.exporting.outputs import Output, Outputs, Recorded
from graphquilt.runs.ledger import ROLLBACK, Ledger
from graphquilt.runs.patience import patiently

PATIENCE_SECONDS: Final = 30.0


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


def stop_rolled_back(ledger: Ledger, current: str, kept: Collection[str], say: Callable[[str], None]) -> None:
    """After a rollback to `current`. The outputs of the runs that were `kept` until then are named."""
    outputs = Outputs(ledger)
    failures = []
    try:
        for each in patiently(partial(_to_be_stopped, outputs), PATIENCE_SECONDS):
            try:
                patiently(partial(stop, outputs, each), PATIENCE_SECONDS)
            except GraphquiltError as error:
                place, run_id = each.output.place, each.output.run_id
                failures.append(f"{place} may yet be marked as the export of run {run_id} ({error})")
        for output, run in patiently(outputs.listed, PATIENCE_SECONDS):
            if run and run.rolled_back and run.night in kept and output.state not in ("replaced", "deleted"):
                say(_fate(output))
    except UnavailableError as error:
        failures.append(f"an export may yet be marked ({error})")
    if failures:
        raise GraphquiltError(
            f"run {current} is current, but {', and '.join(failures)}. Do not load it. To stop that, give "
            f"`graphquilt rollback {current}` where it can be written. If its writer is surely dead, "
            "`graphquilt outputs --abandon PLACE` will do"
        )


def stop(outputs: Outputs, found: Recorded) -> None:
    if found.output.state == "marking" and (claimed := _stop_marking(found.output)):
        outputs.change(found, state="complete", claimed=claimed, has_uploaded=found.output.leaves_an_upload)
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
    if output.state == "complete":
        return f"warning: run {output.run_id} had already been exported to {output.place} ({output.name})"
    news = "is unfinished" if output.is_unfinished else "will not be finished"
    return f"the output of run {output.run_id} to {output.place} ({output.name}) {news}"
