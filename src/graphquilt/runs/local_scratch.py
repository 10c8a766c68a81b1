"""What a machine keeps in its own temporary folder for a bucket, where no other machine's retention looks."""

from contextlib import suppress

from graphquilt.errors import GraphquiltError
from graphquilt.runs.ledger import Ledger
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.blobs.split import SplitBlobs
from graphquilt.storage.formats import CACHED


def sweep_local_scratch(ledger: Ledger, blobs: Blobs) -> None:
    """Delete all that no unfinished run or table needs. A task that misses a cached copy fetches it again."""
    if not isinstance(blobs, SplitBlobs):
        return
    spaces = blobs.scratch.spaces()  # This comes first, so that the catalog knows the owner of each.
    copies = {space for space in spaces if space.endswith(CACHED)}
    for space in copies:
        blobs.scratch.sweep(space)
    if spaces == copies:
        return
    with suppress(GraphquiltError):
        held = ledger.holds.spaces()
        runs, unreadable = ledger.records()
        in_use = held | {each.space for each in unreadable.values()} | {run.space for run, _ in runs}
        in_use -= {run.space for run, _ in runs if not run.is_resumable}
        for space in spaces - copies:
            if not space.startswith(tuple(in_use)):
                blobs.scratch.sweep(space)
