"""Giving disk back: old runs, the scratch of finished ones, and snapshots that never became runs.

A run goes in two moves. It is *retired* by a compare-and-swap on its record, which a new hold, a rollback
and a run that would continue it all expect to be unchanged. Only then are holds looked for again, so
whoever got in first is seen. Every deletion is of something that can never be needed again, which makes
all of this safe to interrupt, and safe in the hands of a deposed coordinator.
"""

import logging
import time
from collections.abc import Collection, Sequence
from typing import Final

from graphquilt.crashpoints import crash_point
from graphquilt.inputs.stored import SPACE_PREFIX as GRAPH_SPACE_PREFIX
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs.ledger import CURRENT, FREED, LEADER, Ledger, Stored, receipts_prefix, space_key
from graphquilt.runs.records import PARTITION_STEP, SPACE_PREFIX, RunRecord
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)

NOTES_KEPT: Final = 200
"""A store that stays away for more runs than this keeps its leftovers until `adopt --delete-unknown`."""
_PRUNED_AT_ONCE: Final = 100


def clean_up(ledger: Ledger, blobs: Blobs, fence: int, keep_runs: int) -> None:
    _retire(ledger, fence, keep_runs)
    # A client holds a space before it writes there, and records the run before it lets go. So of these
    # three readings, in this order, the second or the third explains any space in the first.
    spaces = {space for space in blobs.spaces() if space.startswith(SPACE_PREFIX)}
    held = ledger.held_spaces()
    runs = ledger.all_stored()
    for stored in runs:
        record = stored.record
        own = {space for space in spaces if record.owns(space)}
        spaces -= own
        if record.retired:
            if not _is_wanted(record, ledger.held_spaces(), runs):
                _purge(ledger, blobs, stored, own, fence)
        elif record.state not in ("running", "failed"):
            _drop_scratch(ledger, blobs, record, own)
    sweep_orphans(ledger, blobs, spaces - held)


def free_cancelled(ledger: Ledger, blobs: Blobs, record: RunRecord) -> None:
    """Needs no leader, since a cancelled run is final. `clean_up` removes whatever its tasks write afterwards."""
    _drop_scratch(ledger, blobs, record, {space for space in blobs.spaces() if record.owns(space)})


def fail_abandoned(ledger: Ledger, fence: int) -> None:
    """An embedded run is driven by its own client alone, so it has stopped once that client's hold ends."""
    running = [stored for stored in ledger.all_stored() if stored.record.state == "running"]
    held = ledger.held_spaces()
    for stored in running:
        if stored.record.space not in held:
            reason = "interrupted: repeat the command with this run ID to resume it"
            ledger.change(
                stored, expect={LEADER: fence}, state="failed", reason=reason, exit_code=1, ended=time.time()
            )


def _retire(ledger: Ledger, fence: int, keep_runs: int) -> None:
    current, pointer = ledger.pointer()
    runs = [stored for stored in ledger.all_stored() if not stored.record.retired]
    spared = _spared([record for record, _ in runs], current, ledger.succession(), keep_runs)
    held = ledger.held_spaces()
    for stored in reversed(runs):
        record = stored.record
        if record.id not in spared and record.state != "running" and not _is_wanted(record, held, runs):
            ledger.change(stored, expect={LEADER: fence, CURRENT: pointer}, retired=True)
            crash_point("after-retiring")


def _spared(runs: Sequence[RunRecord], current: Stored | None, succession: list[str], keep: int) -> set[str]:
    """The last `keep` of each group. Held runs have their own, so they never push a published run out."""
    current_order = current.record.order if current else 0
    groups = (
        [run.id for run in runs],
        [run.id for run in runs if run.state == "published"],
        [run.id for run in runs if run.state == "held" and run.order > current_order],
        succession,  # The current run, and those to which a plain rollback would go.
    )
    return {run_id for group in groups for run_id in group[-keep:]}


def _is_wanted(record: RunRecord, held: set[str], runs: Sequence[Stored]) -> bool:
    return record.space in held or any(
        other.continues == record.id and other.state in ("running", "failed") and not other.retired
        for other, _ in runs
    )


def _drop_scratch(ledger: Ledger, blobs: Blobs, record: RunRecord, spaces: set[str]) -> None:
    ledger.delete_earlier_receipts(record)
    receipts = ledger.receipts(record)
    kept = ledger.kept(record)
    for space in sorted(spaces):
        blobs.sweep(space, [ref for ref in kept if ref.space == space])
        crash_point("while-sweeping")
    keeping = {receipt.task.step for receipt in receipts if receipt.keeps} | {PARTITION_STEP}
    for step in {receipt.task.step for receipt in receipts} - keeping:
        ledger.catalog.delete_prefix(receipts_prefix(record, step))


def _purge(ledger: Ledger, blobs: Blobs, stored: Stored, spaces: set[str], fence: int) -> None:
    for space in spaces:
        blobs.sweep(space)
    ledger.erase(stored, fence)


def sweep_orphans(ledger: Ledger, blobs: Blobs, orphans: Collection[str]) -> None:
    """`orphans` are spaces that no record owns and nobody holds."""
    notes = ledger.space_notes()
    unknown = {space for space in orphans if not _is_accounted_for(space, notes)}
    for space in set(orphans) - unknown:
        blobs.sweep(space)
    if unknown:
        log.warning("keeping spaces that this catalog knows nothing of", extra={"spaces": len(unknown)})
    if old := list(notes)[:-NOTES_KEPT][:_PRUNED_AT_ONCE]:
        ledger.catalog.commit(expect={}, delete=[space_key(space) for space in old])


def unknown_spaces(ledger: Ledger, blobs: Blobs) -> list[str]:
    """The spaces of runs and stored graphs that the catalog has no record of."""
    spaces = blobs.spaces()  # Read first, for the reason that `retention.clean_up` gives.
    known = ledger.held_spaces()
    known |= {run.space for run, _ in ledger.all_stored()}
    spaces -= StoredGraphs(ledger.catalog, blobs).spaces()
    ours = (space for space in spaces if space.startswith((SPACE_PREFIX, GRAPH_SPACE_PREFIX)))
    return sorted(space for space in ours if not any(_is_within(space, other) for other in known))


def _is_accounted_for(space: str, notes: dict[str, bytes]) -> bool:
    """A note that a snapshot was begun covers the snapshot alone.

    The catalog may have been restored from just that moment, and the run have been published afterwards.
    """
    return space in notes or any(note == FREED and _is_within(space, other) for other, note in notes.items())


def _is_within(space: str, run_space: str) -> bool:
    return space == run_space or space.startswith(f"{run_space}-")
