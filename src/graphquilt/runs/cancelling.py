"""Deletes a cancelled run's blobs, and finds out what is left of them.

They may tell of people who have asked to be erased, so nothing may stay behind unreported.
"""

import time
from typing import Final

from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.runs import retention
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.runs.unknown import preserve
from graphquilt.storage.blobs import Blobs

SETTLING_SECONDS: Final = 5.0
"""How long its tasks get to stop writing, and a slow node to answer."""
_PAUSE_SECONDS: Final = 0.5
_NAMES_LISTED: Final = 5


def free(ledger: Ledger, blobs: Blobs, run_id: str, record: RunRecord | None) -> None:
    """Raises unless every node has said that nothing is left. A run that was never queued has no `record`."""
    failure = f"run {run_id} is cancelled, but not all of it is deleted"
    try:
        left = _try_to_free(ledger, blobs, run_id, record)
        give_up_at = time.monotonic() + SETTLING_SECONDS
        while left and time.monotonic() < give_up_at:
            time.sleep(_PAUSE_SECONDS)
            left = _try_to_free(ledger, blobs, run_id, record)
    except UnavailableError as error:
        raise GraphquiltError(f"{failure}: {error}. Repeat this command") from error
    if left:
        raise GraphquiltError(f"{failure}: {'; '.join(left)}. Then repeat this command")


def _try_to_free(ledger: Ledger, blobs: Blobs, run_id: str, record: RunRecord | None) -> list[str]:
    """Returns what is left, and what to do about it."""
    own = (record.space,) if record else ledger.past()[run_id].spaces
    is_copying = not (record or ledger.holds.spaces().isdisjoint(own))
    if record:
        retention.free_cancelled(ledger, blobs, record)
    else:
        retention.free_snapshots(ledger, blobs, own)
    blobs.require_swept()
    spaces, unheard = blobs.all_spaces()
    spaces = {space for space in spaces if space.startswith(own)}
    left = []
    if unheard:
        names = ", ".join(sorted(unheard)[:_NAMES_LISTED])
        left.append(
            f"{len(unheard)} node(s) whose disks did not answer may have some, among them {names}, "
            "so bring them back, or replace them"
        )
    if spaces and (kept := set(filter(preserve(ledger, blobs).covers, spaces))):
        left.append(
            f"its work in {len(kept)} space(s), such as {min(kept)}, is kept, because it may have been "
            "published before the catalog went back"
            + ("" if unheard else ", so give it up with `graphquilt adopt --delete-unknown`")
        )
    elif spaces:
        left.append(f"{len(spaces)} space(s), such as {min(spaces)}, are still written, so let its tasks end")
    if is_copying:
        left.append("its client may still be copying the input, so end that, and wait two minutes")
    return left
