"""Deletes a cancelled run's blobs, and finds out what is left of them.

They may tell of people who have asked to be erased, so nothing may stay behind unreported.
"""

import time
from collections.abc import Callable, Collection
from typing import Final, NamedTuple

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs import keepers, retention
from graphquilt.runs.ledger import FORGOTTEN, Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.runs.unknown import preserve, stray_completions
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.split import SplitBlobs

SETTLING_SECONDS: Final = 5.0
"""How long a slow node gets to answer."""
STOPPING_SECONDS: Final = 30.0
"""How long a driver gets to stop the run's tasks, and to clear its machines."""
_PAUSE_SECONDS: Final = 0.5
_NAMES_LISTED: Final = 5


class _Left(NamedTuple):
    what: str
    """It also says what to do about it."""
    patience: float


def give_up_work(ledger: Ledger, blobs: Blobs, record: RunRecord) -> None:
    """Take an operator's word that the run was never published, whatever its completion says."""
    sweep = retention.sweeper(ledger, blobs)
    for space in stray_completions(blobs.spaces(), [record]):
        sweep(space, ())


def free(
    ledger: Ledger, blobs: Blobs, run_id: str, record: RunRecord | None, has_driver: Callable[[], bool]
) -> None:
    """Raises unless every node has said that nothing is left. A run that was never queued has no `record`."""
    failure = f"run {run_id} is cancelled, but not all of it is deleted"
    try:
        left = _try_to_free(ledger, blobs, run_id, record, has_driver())
        began = time.monotonic()
        while any(time.monotonic() - began < each.patience for each in left):
            time.sleep(_PAUSE_SECONDS)
            left = _try_to_free(ledger, blobs, run_id, record, has_driver())
    except UnavailableError as error:
        raise GraphquiltError(f"{failure}: {error}. Repeat this command") from error
    if left:
        raise GraphquiltError(f"{failure}: {'; '.join(each.what for each in left)}. Then repeat this command")


def _try_to_free(
    ledger: Ledger, blobs: Blobs, run_id: str, record: RunRecord | None, has_driver: bool
) -> list[_Left]:
    # Earlier tries may have been killed during their snapshots, or have failed on bad input.
    forgotten = [run for run, _ in ledger.all_stored() if run.id.startswith(run_id + FORGOTTEN)]
    begun = past.spaces if (past := ledger.past().get(run_id)) else ()
    earlier = {each for each in begun if not (record and record.owns(each))} | {
        run.space for run in forgotten
    }
    own = (*earlier, record.space) if record else tuple(earlier)
    is_copying = not ledger.holds.spaces().isdisjoint(earlier)
    unreached: set[str] = set()
    if record:
        keepers.clear_here(ledger, blobs)
        unreached = keepers.of(ledger, record)
        retention.free_cancelled(ledger, blobs, record)
    if earlier:
        retention.free_snapshots(
            ledger, blobs, [each for each in blobs.spaces() if each.startswith(tuple(earlier))]
        )
    if isinstance(disk := blobs.scratch if isinstance(blobs, SplitBlobs) else blobs, FolderBlobs):
        for space in own:
            disk.drop_drafts(space)
    blobs.require_swept()
    spaces, unheard = blobs.all_spaces()
    spaces = {space for space in spaces if space.startswith(own)}
    left = []
    if unheard:
        what = (
            f"{len(unheard)} node(s) whose disks did not answer may have some, among them {_some(unheard)}, "
            "so bring them back, or replace them"
        )
        left.append(_Left(what, SETTLING_SECONDS))
    if unreached:
        what = (
            f"{len(unreached)} machine(s) that worked on it may have its scratch, among them "
            f"{_some(unreached)}, so give `cancel` on each that ran it alone, or with the run's --scheduler. "
            "If their disks have gone, add --machines-gone"
        )
        left.append(_Left(what, STOPPING_SECONDS if has_driver else 0))
    if spaces and (kept := set(filter(preserve(ledger, blobs).covers, spaces))):
        what = (
            f"its work in {len(kept)} space(s), such as {min(kept)}, is kept, because it may have been "
            "published before the catalog went back"
        )
        if record and stray_completions(spaces, [record]):
            what += ", so add --unpublished if it was not"
        elif not unheard:
            what += ", so give it up with `graphquilt adopt --delete-unknown`"
        left.append(_Left(what, SETTLING_SECONDS))
    elif spaces:
        what = f"{len(spaces)} space(s), such as {min(spaces)}, are still written, so let its tasks end"
        left.append(_Left(what, STOPPING_SECONDS))
    if is_copying:
        what = "its client may still be copying the input, so end that, and wait two minutes"
        left.append(_Left(what, SETTLING_SECONDS))
    return left


def _some(names: Collection[str]) -> str:
    return ", ".join(sorted(names)[:_NAMES_LISTED])
