"""Spaces on the stores that belong to no run's record, and which of them may be deleted.

That the catalog does not know a space is no reason to delete it: the catalog may be new, or restored from
before the space was written. So a space goes only if the catalog has a note that accounts for it.
"""

import logging
from collections.abc import Collection
from typing import Final

from graphquilt.inputs import stored
from graphquilt.runs.ledger import FREED, Ledger, space_key
from graphquilt.runs.records import SPACE_PREFIX
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)

NOTES_KEPT: Final = 200
"""A store that stays away for more runs than this keeps its leftovers until `adopt --delete-unknown`."""
_PRUNED_AT_ONCE: Final = 100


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
    spaces = blobs.spaces()  # Read first, for the reason that `retention.tidy` gives.
    known = ledger.held_spaces()
    known |= {run.space for run, _ in ledger.all_stored()}
    spaces -= stored.StoredGraphs(ledger.catalog, blobs).spaces()
    ours = (space for space in spaces if space.startswith((SPACE_PREFIX, stored.SPACE_PREFIX)))
    return sorted(space for space in ours if not any(_is_within(space, other) for other in known))


def _is_accounted_for(space: str, notes: dict[str, bytes]) -> bool:
    """A note that a snapshot was begun covers the snapshot alone.

    The catalog may have been restored from just that moment, and the run have been published afterwards.
    """
    return space in notes or any(note == FREED and _is_within(space, other) for other, note in notes.items())


def _is_within(space: str, run_space: str) -> bool:
    return space == run_space or space.startswith(f"{run_space}-")
