"""The blobs that a run names beyond those of its own receipts. They may lie in an earlier run's spaces.

A refresh of 0.5 published its night's blobs again. A snapshot borrows the last run's copies of unchanged
files, and a complete run's cache hands those on. A run takes over only blobs that the last one names, and
that one is kept meanwhile. So a blob that no run names will never be named again, however late it is deleted.
"""

from collections.abc import Collection, Iterable
from typing import Annotated, Any, TypeAlias

from pydantic import BaseModel, Field, ValidationError

from graphquilt.dataflow import cache
from graphquilt.errors import BlobLostError, BlobMissedError, UnavailableError
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.inputs.splits import Snapshot
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.grouping import grouped

_Value: TypeAlias = Annotated[BlobRef | Any, Field(union_mode="left_to_right")]


class _Names(BaseModel):
    """The fields of a `published.format.Manifest` that name blobs."""

    shards: list[dict[str, _Value]]
    parts: list[dict[str, _Value]] = []
    cells: list[BlobRef] = []
    cell_lists: list[BlobRef] = []
    row_sample: BlobRef | None = None
    unseen: BlobRef | None = None
    directory: BlobRef | None = None


def named_by_manifest(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    return named_by(blobs, run.manifest) if run.manifest else []


def named_by(blobs: Blobs, manifest: BlobRef) -> list[BlobRef]:
    """The manifest itself is among them. Its model would load Numba, which `rollback` has no need of."""
    try:
        refs = _Names.model_validate_json(bytes(blobs.read_sections([(manifest, 0)])[0]))
    except ValidationError:  # It is another pipeline's.
        return [manifest]
    values = [value for each in (*refs.shards, *refs.parts) for value in each.values()]
    values += refs.row_sample, refs.unseen, refs.directory, *refs.cells, *refs.cell_lists
    return [manifest, *(value for value in values if isinstance(value, BlobRef))]


def published_again(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    named = named_by_manifest(blobs, run) if run.spec.is_incremental else ()
    return [ref for ref in dict.fromkeys(named) if not run.owns(ref.space)]


def cached(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    """If the index is gone for good, there is nothing else."""
    if run.cache is None:
        return []
    try:
        return cache.all_blobs(blobs, run.cache)
    except BlobMissedError:
        if blobs.gone([run.cache], overdue=True):
            return [run.cache]
        raise


def still_there(blobs: Blobs, cached: list[BlobRef], absent: Collection[str] = ()) -> list[BlobRef]:
    """Those of which a node that answers has a copy. Once nodes have been added, that may be any of them."""
    examined = blobs.examine(cached, deep=False, quick=True, without=absent)
    unfound = {ref for ref, copies in zip(cached, examined, strict=True) if not any(copies)}
    listed = {(ref.space, ref.digest) for ref in blobs.contents({ref.space for ref in unfound})}
    return [ref for ref in cached if ref not in unfound or (ref.space, ref.digest) in listed]


def lists_of(run: RunRecord) -> list[BlobRef]:
    """A complete run keeps these of its snapshot, from which its steps learn what it has read."""
    return lists_in(run.spec.snapshot) if run.has_vectors else []


def lists_in(snapshot: Snapshot) -> list[BlobRef]:
    lists = snapshot.listing, snapshot.known_files, snapshot.erased_list
    has_roster = snapshot.known_files and snapshot.known_files.count > 1  # Without one, no list was kept.
    return list(filter(None, lists)) if has_roster else []


def by_space(blobs: Blobs, runs: Iterable[RunRecord]) -> dict[str, list[BlobRef]]:
    """All of them, for these runs. Raises `BlobMissedError` if that cannot be known now."""
    return grouped((ref.space, ref) for ref in {ref for run in runs for ref in _of_run(blobs, run)})


def as_far_as_known(
    blobs: Blobs, runs: Iterable[RunRecord]
) -> tuple[dict[str, list[BlobRef]], list[RunRecord]]:
    """Like `by_space`, but it also returns the runs for which that cannot be known now."""
    refs: set[BlobRef] = set()
    unread = []
    for run in runs:
        try:
            refs.update(_of_run(blobs, run))
        except (BlobLostError, UnavailableError):
            unread.append(run)
    return grouped((ref.space, ref) for ref in refs), unread


def _of_run(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    borrowed = snapshot_blobs(blobs, run.spec.snapshot) if run.borrows_from and run.has_snapshot else []
    return [*published_again(blobs, run), *cached(blobs, run), *borrowed, *lists_of(run)]
