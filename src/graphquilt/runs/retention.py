"""Frees disk space by deleting old runs, the scratch of finished runs, and abandoned snapshots and uploads.

A run is removed in two phases. First it is *retired*, by a compare-and-swap on its record. A new hold, a
rollback and a run that would continue it all expect that record to be unchanged, so they fail from then on.
Only after that do we look for holds again, so we see anyone who got in first, and then delete the run.

Nothing is deleted that is needed and cannot be made again. So all of this is safe to interrupt, and is safe
even when a leader that has been deposed does it. See `unknown` for what a restored catalog must not delete.
"""

import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import Final, TypeAlias

from graphquilt.crashpoints import crash_point
from graphquilt.dataflow.tasks import RunSpec
from graphquilt.errors import BlobLostError, BlobMissedError, UnavailableError, tells_of_a_full_disk
from graphquilt.inputs.stored import SPACE_PREFIX as GRAPH_SPACE_PREFIX
from graphquilt.inputs.stored import StoredGraphs
from graphquilt.runs import sharing
from graphquilt.runs.exporting.outputs import Outputs
from graphquilt.runs.exporting.records import Exports
from graphquilt.runs.ledger import CURRENT, LEADER, Ledger, Stored, run_key
from graphquilt.runs.receipt_batches import scratch_prefix
from graphquilt.runs.records import SPACE_PREFIX, RecordChanges, RunRecord
from graphquilt.runs.unknown import completion_of, has_only_a_draft, held_work, preserve, stray_completions
from graphquilt.storage.blobs import DIRECTIONS, BlobRef, Blobs, is_scratch
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.holds import BEGUN, FREED, HOLD_HOURS, space_key
from graphquilt.storage.catalog.ownership import Decision
from graphquilt.storage.formats import FOR_NEXT_RUN, SCRATCH

log = logging.getLogger(__name__)

NOTES_KEPT: Final = 200
NOTES_KEPT_FOR_ABSENT_STORES: Final = 10_000
"""If a store is down for more runs than this, its leftovers are taken for runs that the catalog has lost."""
GRAPH_NOTES_KEPT: Final = 10_000
"""Removing one stored graph leaves a note for each of its parts."""
_PRUNED_AT_ONCE: Final = 100
INTERRUPTED: Final = "interrupted: repeat the command with this run ID to resume it"

Sweep: TypeAlias = Callable[[str, Sequence[BlobRef]], None]
"""Deletes every blob in a space except the given ones."""


def sweeper(ledger: Ledger, blobs: Blobs) -> Sweep:
    """Call this before deciding what to delete. If the catalog is then swapped, nothing is deleted."""
    decision = Decision(ledger.catalog)
    return lambda space, keep: blobs.sweep(space, keep, decided_by=decision)


def _sweeper_of_work(ledger: Ledger, blobs: Blobs) -> Sweep:
    """Like `sweeper`, but it leaves alone whatever a run that the catalog does not know may use."""
    sweep = sweeper(ledger, blobs)
    preserved = preserve(ledger, blobs)
    return lambda space, keep: None if preserved.covers(space) else sweep(space, keep)


def clean_up(
    ledger: Ledger,
    blobs: Blobs,
    fence: int,
    *,
    keep_runs: int,
    keep_hours: float = 0,
    hold_hours: float = HOLD_HOURS,
    thorough: bool = True,
) -> None:
    """Make one pass over all runs and spaces, and delete whatever is no longer needed.

    Only a `thorough` pass sweeps again the runs that have been swept, for what a late task may have written.
    That sends their lists of kept blobs to every store, which comes to a gigabyte on a large cluster.
    """
    sweep = _sweeper_of_work(ledger, blobs)
    _time_lapsed_holds(ledger, blobs, hold_hours)
    if any(_lacks_room(ledger, record) for record in ledger.runs()[-1:]):
        free_abandoned(ledger, blobs)
    _retire(ledger, fence, keep_runs=keep_runs, keep_hours=keep_hours)
    _give_up_caches(ledger, fence)
    if ledger.queue():
        make_room(ledger, blobs)
    spaces, runs, needed = _take_stock(ledger, blobs)
    doomed = {
        record.id for record, _ in runs if record.retired and not _is_read(ledger, record, needed, runs)
    }
    shared, unread = sharing.as_far_as_known(blobs, [record for record, _ in runs if record.id not in doomed])
    if unread:
        log.warning("keeping what a run may share, since that cannot be read", extra={"run": unread[0].id})
        later = _later_than(unread, [record for record, _ in runs])
        doomed = set()
        spaces = {each for each in spaces if is_scratch(each) or any(run.owns(each) for run in later)}
    sweep = _sparing(shared, sweep)
    # A run's tasks leave cached copies of the run that it continues, and `spaces` does not show those.
    unswept = {record.id for record, _ in runs if _remakeable(record, spaces - shared.keys())}
    unswept |= {run.continues or "" for run, _ in runs if run.state != "running" and run.id in unswept}
    current = ledger.current()
    _empty(sweep, spaces & {run.step_input_space for run, _ in runs if current and run.id != current.id})
    for stored in runs:
        record = stored.record
        own = {space for space in spaces if record.owns(space)}
        spaces -= own
        if record.id in doomed:
            _empty(sweep, own)
            Outputs(ledger).outlast(record)
            Exports(ledger).erase(record, fence)
            ledger.erase(stored, fence)
        elif record.has_vectors and (record.retired or not (thorough or record.id in unswept)):
            _empty(sweep, _remakeable(record, own))
        elif record.retired:
            continue
        elif record.made_room and record.state == "failed":
            if record.space not in ledger.holds.spaces():  # A store that was down may have come back.
                _give_up_room(ledger, sweep, record, own)
        elif not record.is_resumable:
            _drop_scratch(ledger, blobs, sweep, stored, own, fence={LEADER: fence})
    orphans = {space for space in spaces if not any(_is_within(space, held) for held in needed)}
    _sweep_orphans(ledger, blobs, sweep, orphans, shared)
    if not unread:
        _prune_notes(ledger, blobs, shared)


def _time_lapsed_holds(ledger: Ledger, blobs: Blobs, hours: float) -> None:
    """A run that a restore has lost has neither a record nor a note. A writer's space has a note."""
    known, notes, stored = ledger.spaces(), cache(ledger.holds.notes), cache(blobs.spaces)

    def is_of_a_run(space: str) -> bool:
        return space in known or (space not in notes() and any(_is_within(each, space) for each in stored()))

    ledger.holds.time_lapsed(is_of_a_run, hours)


def _later_than(earlier: Sequence[RunRecord], runs: Sequence[RunRecord]) -> list[RunRecord]:
    """The runs that descend from each of the `earlier` ones, which therefore share none of their blobs."""
    later = list(runs)
    for ancestor in earlier:
        line = {ancestor.id}
        for run in runs:
            if run.continues in line:
                line.add(run.id)
        later = [run for run in later if run.id in line - {ancestor.id}]
    return later


def _lacks_room(ledger: Ledger, record: RunRecord) -> bool:
    trouble = ledger.progress(record).waiting_for if record.state == "running" else record.reason
    return tells_of_a_full_disk(trouble or "")


def free_abandoned(ledger: Ledger, blobs: Blobs) -> None:
    """Delete the uploads, snapshots and tables' scratch of writers that show no sign of life, for their room.

    Nothing of them was confirmed. A writer that was only paused notices, and copies again or says to.
    """
    sweep = sweeper(ledger, blobs)
    ended = ledger.holds.end_lapsed(among=ledger.holds.notes().keys() - ledger.spaces())
    spaces, runs, needed = _take_stock(ledger, blobs)
    notes = ledger.holds.notes()
    left = {space for space in spaces - needed - {run.space for run, _ in runs} if notes.get(space) == BEGUN}
    _empty(sweep, left - StoredGraphs(ledger.catalog, blobs).confirmed_later(left, notes))
    if tables := [space for space in ended - needed if notes.get(space) == FREED]:
        with suppress(BlobMissedError):
            sweep = _sparing(sharing.by_space(blobs, (run for run, _ in runs)), sweep)
            _empty(sweep, {space for space in spaces for table in tables if _is_within(space, table)})


def _sparing(shared: Mapping[str, Sequence[BlobRef]], sweep: Sweep) -> Sweep:
    return lambda space, keep: sweep(space, [*keep, *shared.get(space, ())])


def _is_read(ledger: Ledger, record: RunRecord, needed: set[str], runs: Sequence[Stored]) -> bool:
    return ledger.holds.is_locked(record.space) or _is_wanted(record, needed | ledger.holds.kept(), runs)


def _give_up_caches(ledger: Ledger, fence: int) -> None:
    """Keep those of the current run, of the latest if it is held, and of any that is being continued.

    A run that borrows from a cache is queued only if that cache's record is unchanged.
    """
    current, pointer = ledger.pointer()
    runs = ledger.all_stored()
    complete = [run for run, _ in runs if run.has_vectors]
    wanted = {run.continues for run, _ in runs if run.state == "running"}
    wanted |= {run.id for run in complete[-1:] if run.state == "held"} | {current and current.record.id}
    for stored in runs:
        if stored.record.cache and stored.record.id not in wanted:
            ledger.change(stored, expect={LEADER: fence, CURRENT: pointer}, cache=None)


def free_cache(ledger: Ledger, blobs: Blobs, run_id: str, fence: int) -> None:
    """Delete a run's cache before its time. The index stays, so that a reader can tell what it misses."""
    if (stored := ledger.stored(run_id)) and (index := stored.record.cache):
        sweep = sweeper(ledger, blobs)
        if ledger.change(stored, expect={LEADER: fence}, cache=None):
            with suppress(BlobMissedError):
                sweep = _sparing(sharing.by_space(blobs, (run for run, _ in ledger.all_stored())), sweep)
                handed_on = {ref.space for ref in sharing.cached(blobs, stored.record)}
                for space in blobs.spaces():
                    if (stored.record.owns(space) or space in handed_on) and space.endswith(FOR_NEXT_RUN):
                        sweep(space, [index])


def _take_stock(ledger: Ledger, blobs: Blobs) -> tuple[set[str], list[Stored], set[str]]:
    """Our spaces on the stores, less those of stored graphs, and then what `_runs_and_holds` gives.

    A client holds a space before it writes there, and records the run before it releases the hold. So if we
    read in this order, any space that is in use shows up among the holds or among the runs.
    """
    spaces = {space for space in blobs.spaces() if space.startswith((SPACE_PREFIX, GRAPH_SPACE_PREFIX))}
    runs, needed = _runs_and_holds(ledger)
    return spaces - StoredGraphs(ledger.catalog, blobs).spaces(), runs, needed


def _runs_and_holds(ledger: Ledger) -> tuple[list[Stored], set[str]]:
    """The records, and the spaces that are needed. An unreadable one holds its own run and the one before."""
    needed = ledger.holds.kept() | Exports(ledger).spaces_in_use()
    runs, unreadable = ledger.records()
    continued = {outline.continues for outline in unreadable.values()}
    needed |= {outline.space for outline in unreadable.values()}
    return runs, needed | {run.space for run, _ in runs if run.id in continued}


def free_cancelled(ledger: Ledger, blobs: Blobs, record: RunRecord) -> None:
    """Delete a cancelled run's blobs. This needs no leader, because a cancellation is final.

    Its tasks may still write a few more, which `clean_up` deletes later.
    """
    sweep = _sweeper_of_work(ledger, blobs)
    spaces = {space for space in blobs.spaces() if record.owns(space)}
    stored = ledger.stored(record.id)
    if stored and (stored.record.space, stored.record.state) == (record.space, "cancelled"):
        _drop_scratch(ledger, blobs, sweep, stored, spaces, fence={})


def free_snapshots(ledger: Ledger, blobs: Blobs, spaces: Collection[str]) -> None:
    """Likewise for a run that was cancelled before it was queued."""
    _empty(sweeper(ledger, blobs), set(spaces))


def free_old_directions(ledger: Ledger, blobs: Blobs, fence: int = ABSENT) -> None:
    """Delete what killed drivers left for their workers. A driver calls this before it writes its own."""
    spaces = [space for space in blobs.spaces() if space.startswith(DIRECTIONS)]
    if ledger.is_leader(fence) or not ledger.catalog.get(LEADER):  # So none of them is a later driver's.
        for space in spaces:
            blobs.sweep(space)


def make_room(ledger: Ledger, blobs: Blobs) -> None:
    """Delete the scratch, snapshots and drafts of failed runs, which may have failed by filling the disks.

    This is done whenever another run is submitted or queued, without looking at the disks. The failed runs
    keep their saved partitions, and can still be resumed.
    """
    sweep = sweeper(ledger, blobs)
    for stored in ledger.all_stored():
        record = stored.record
        if record.state != "failed":
            continue
        changes = RecordChanges(made_room=True)
        if record.made_room:
            # Someone may have begun to resume it, and failed or died. That snapshot is given up in its turn.
            if record.space in ledger.holds.spaces() or record.next_snapshot_space not in blobs.spaces():
                continue
            changes["spec"] = _with_snapshot_in(record.next_snapshot_space, record.spec)
        elif has_only_a_draft(blobs, record):
            changes["drafts_given_up"] = record.drafts_given_up + 1
            sweep = _sweeper_of_work(ledger, blobs)
        if ledger.change(stored, expect={}, **changes):
            _give_up_room(ledger, sweep, record.changed(**changes), blobs.spaces())


def _with_snapshot_in(space: str, spec: RunSpec) -> RunSpec:
    snapshot = spec.snapshot.model_copy(update={"listing": spec.snapshot.listing._replace(space=space)})
    return spec.model_copy(update={"snapshot": snapshot})


def _give_up_room(ledger: Ledger, sweep: Sweep, record: RunRecord, spaces: set[str]) -> None:
    """The run may be resumed at any moment. Its snapshot and draft then have spaces that this cannot name.

    Its scratch has the same spaces as before, so we stop. A sweep that is already on its way costs only time.
    """
    _empty(sweep, spaces & record.spaces_given_up())
    for space in _remakeable(record, spaces):
        if space in record.snapshot_spaces() or ((now := ledger.stored(record.id)) and now.record.made_room):
            sweep(space, ())


def _remakeable(record: RunRecord, spaces: set[str]) -> set[str]:
    """The run's snapshot, scratch and cache. Without those, its partitions are safe even if it resumes."""
    scratch = {space for space in spaces if record.owns(space) and space.endswith((SCRATCH, FOR_NEXT_RUN))}
    return scratch | (spaces & record.snapshot_spaces())


def _empty(sweep: Sweep, spaces: set[str]) -> None:
    for space in spaces:
        sweep(space, ())


def fail_abandoned(ledger: Ledger, *, spared: Collection[str]) -> None:
    """Fail the runs that nobody holds and that are not `spared`, since nobody else will drive them."""
    running = [stored for stored in ledger.all_stored() if stored.record.state == "running"]
    needed = ledger.holds.spaces()
    for stored in running:
        if stored.record.space not in needed and stored.record.id not in spared:
            ledger.stop(stored, "failed", INTERRUPTED, expect={})


def _retire(ledger: Ledger, fence: int, *, keep_runs: int, keep_hours: float) -> None:
    current, pointer = ledger.pointer()
    runs, needed = _runs_and_holds(ledger)
    runs = [stored for stored in runs if not stored.record.retired]
    spared = _spared(ledger, [record for record, _ in runs], current, keep_runs)
    recent = ledger.current_within(keep_hours)
    for stored in reversed(runs):
        record = stored.record
        if record.id in spared or record.state == "running" or _is_wanted(record, needed, runs):
            continue
        # Either of these may be for a reader that cannot write a hold.
        if not (ledger.holds.is_locked(record.space) or record.space in recent):
            ledger.change(stored, expect={LEADER: fence, CURRENT: pointer}, retired=True)
            crash_point("after-retiring")


def _spared(ledger: Ledger, runs: Sequence[RunRecord], current: Stored | None, keep: int) -> set[str]:
    """The IDs to keep: the last `keep` of each group. Held runs never push out published ones.

    Nor do runs that came to nothing push out the saved partitions of a failed one.
    """
    current_order = current.record.order if current else 0
    half_done = {run.id for run in runs if run.state == "failed" and ledger.keeps_its_version(run)}
    groups = (
        [run.id for run in runs],
        [run.id for run in runs if run.state == "published"],
        [run.id for run in runs if run.awaits_decision and run.order > current_order],
        [run.id for run in runs if run.state == "published" or run.id in half_done],
        ledger.succession(),  # The current run, and those to which a plain rollback would go.
    )
    return {run_id for group in groups for run_id in group[-keep:]} | _backfills(ledger, runs, keep)


def _backfills(ledger: Ledger, runs: Sequence[RunRecord], keep: int) -> set[str]:
    """The last `keep`, and any number that are not exported yet, until `keep` later runs are published."""
    published = [run.order for run in runs if run.state == "published"]
    oldest = published[-keep] if len(published) >= keep else 0
    recent = [run for run in runs if run.state == "held" and run.is_deliverable and run.order > oldest]
    exports = Exports(ledger).all() if recent else []
    exported = {
        export.space
        for export in exports
        if export.state == "complete"
        and not (export.options.table or export.options.types or export.options.changed_since)
    }
    exported -= {export.space for export in exports if export.with_run and export.state != "complete"}
    return {run.id for run in recent if run in recent[-keep:] or run.space not in exported}


def _is_wanted(record: RunRecord, needed: set[str], runs: Sequence[Stored]) -> bool:
    """Whether a reader holds the run, an unfinished run continues it, or another goes by its axes."""
    return record.space in needed or any(
        (other.continues == record.id and other.is_resumable and not other.retired)
        or (other.axes_from and other.axes_from == record.manifest)
        for other, _ in runs
    )


def _drop_scratch(
    ledger: Ledger, blobs: Blobs, sweep: Sweep, stored: Stored, spaces: set[str], *, fence: Mapping[str, int]
) -> None:
    """The receipts say what to keep. If the manifest does not bear them out, only the scratch goes."""
    record = stored.record
    fence = {**fence, run_key(record.id): stored.revision}  # A restore may bring the run back meanwhile.
    kept = ledger.kept(record)
    remakeable = _remakeable(record, spaces)  # These go last, since they show that a run is not yet swept.
    named = _named_by_manifest(blobs, record)
    if named is not None and named.issubset(kept):
        ledger.delete_earlier_receipts(record, fence)
    else:
        log.warning("keeping a run whose receipts its manifest does not confirm", extra={"run": record.id})
        kept += named or ()
        spaces = remakeable
    if record.manifest:
        spaces = spaces - {completion_of(record).ref.space, record.overlay_space, record.step_input_space}
    for space in sorted(spaces - remakeable) + sorted(remakeable):
        sweep(space, [ref for ref in kept if ref.space == space])
        crash_point("while-sweeping")
    ledger.catalog.delete_prefix(scratch_prefix(record), fence)


def _named_by_manifest(blobs: Blobs, record: RunRecord) -> set[BlobRef] | None:
    """The manifest and the run's own blobs that it names, or None if it cannot be read now."""
    try:
        return {ref for ref in sharing.named_by_manifest(blobs, record) if record.owns(ref.space)}
    except (BlobLostError, UnavailableError):
        return None


def _sweep_orphans(
    ledger: Ledger, blobs: Blobs, sweep: Sweep, orphans: set[str], shared: Collection[str]
) -> None:
    """Delete those `orphans`, which no record owns and nobody holds, that the catalog has a note about.

    It is not enough that the catalog does not know a space. The catalog may be new, or may have been restored
    from a time before the space was written.
    """
    notes = ledger.holds.notes()
    unknown = {space for space in orphans if not _is_accounted_for(space, notes)}
    unknown |= StoredGraphs(ledger.catalog, blobs).confirmed_later(orphans, notes)
    _empty(sweep, (orphans - unknown).difference(shared))
    # Each night of the window may have left one of these.
    in_parallel(lambda space: sweep(space, ()), (orphans - unknown).intersection(shared))
    if unknown:
        log.warning("keeping spaces that this catalog knows nothing of", extra={"spaces": len(unknown)})


def _prune_notes(ledger: Ledger, blobs: Blobs, shared: Collection[str]) -> None:
    notes = ledger.holds.notes()
    of_runs = [space for space in notes if not space.startswith(GRAPH_SPACE_PREFIX)]
    # A deleted run's note is needed until the last blob goes that a later run shares.
    of_runs = [space for space in of_runs if not any(other.startswith(space) for other in shared)]
    of_graphs = [space for space in notes if space.startswith(GRAPH_SPACE_PREFIX)]
    kept = NOTES_KEPT
    if len(of_runs) > kept and not all(blobs.disks().values()):
        kept = NOTES_KEPT_FOR_ABSENT_STORES
    if old := (of_runs[:-kept] + of_graphs[:-GRAPH_NOTES_KEPT])[:_PRUNED_AT_ONCE]:
        ledger.catalog.commit(expect={}, delete=[space_key(space) for space in old])


def unknown_spaces(ledger: Ledger, blobs: Blobs) -> list[str]:
    """The spaces of runs and stored graphs that the catalog has no record of, and no reader needs."""
    while True:
        spaces, runs, needed = _take_stock(ledger, blobs)
        doomed = [run for run, _ in runs if run.retired and not _is_read(ledger, run, needed, runs)]
        try:
            spaces -= sharing.by_space(blobs, (run for run, _ in runs if run not in doomed)).keys()
            # A cache that is gone raises nothing, and may have handed its blobs on.
            if {run.cache for run, _ in runs if run.cache} <= {run.cache for run, _ in ledger.all_stored()}:
                break
        except BlobMissedError:  # We hold nothing, but a record changes before what it names is freed.
            if ledger.all_stored() == runs:
                raise
    spaces -= sharing.as_far_as_known(blobs, doomed)[0].keys()
    known = needed | {run.space for run, _ in runs}
    unknown = {space for space in spaces if not any(_is_within(space, other) for other in known)}
    unknown |= stray_completions(spaces, [run for run, _ in runs if run.state != "running"]).keys()
    return sorted(unknown - held_work(blobs, spaces, needed - {run.space for run, _ in runs if run.manifest}))


def _is_accounted_for(space: str, notes: dict[str, bytes]) -> bool:
    """Whether a note allows this space to be deleted.

    A note that a snapshot was begun covers only the snapshot's own space. The catalog may have been restored
    from just that moment, and the run may have been published afterwards.
    """
    return space in notes or any(note == FREED and _is_within(space, other) for other, note in notes.items())


def _is_within(space: str, run_space: str) -> bool:
    return space == run_space or space.startswith((f"{run_space}-", f"{run_space}."))
