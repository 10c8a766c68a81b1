"""A run's *completion* is a blob which shows, with no catalog, that one of its starts may be published.

The driver writes it just before that commit. So a catalog that has gone back to the middle of the run can
tell the run's vectors from the remains of one that failed. See `unknown`.
"""

from collections.abc import Collection, Iterable
from typing import Final

from graphquilt.runs.ledger import Ledger
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.formats import seal_sections

_STEP: Final = "completion"


def of(run: RunRecord) -> Sealed:
    return seal_sections(run.space_of(_STEP), [b"complete"])


def store(blobs: Blobs, run: RunRecord) -> bool:
    """Returns whether it is new. If not, the run may have been published before the catalog went back."""
    is_new = not found(blobs, [run])
    blobs.put(of(run))
    return is_new


def withdraw(ledger: Ledger, blobs: Blobs, run: RunRecord) -> None:
    """Delete a new one, if the run was stopped just before its commit."""
    now = ledger.stored(run.id)
    if now and now.record.space == run.space and now.record.state != "running" and not now.record.manifest:
        blobs.sweep(run.space_of(_STEP))


def is_space_of_one(space: str) -> bool:
    return space.endswith(f"-{_STEP}")


def found(blobs: Blobs, runs: Iterable[RunRecord], absent: Collection[str] = ()) -> list[BlobRef]:
    """Those of complete runs that are there to be repaired. Earlier releases wrote none."""
    refs = [of(run).ref for run in runs if run.manifest]
    examined = blobs.examine(refs, deep=False, quick=True, without=absent)
    return [ref for ref, copies in zip(refs, examined, strict=True) if any(copies)]
