"""The blobs that a run names beyond those of its own receipts. They may lie in an earlier run's spaces.

A refresh may publish the last run's blobs again. A snapshot borrows the last run's copies of unchanged
files, and a complete run's cache hands those on. A run takes over only blobs that the last one names, and
that one is kept meanwhile. So a blob that no run names will never be named again, however late it is deleted.
"""

from collections import defaultdict
from collections.abc import Iterable

from pydantic import ValidationError

from graphquilt.dataflow import cache
from graphquilt.errors import BlobLostError
from graphquilt.inputs.snapshot import snapshot_blobs
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import BlobRef, Blobs


def named_by_manifest(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    """The manifest itself is among them."""
    if run.manifest is None:
        return []
    from graphquilt.published.format import Manifest  # `cancel` has no need of Numba.

    try:
        return [run.manifest, *Manifest.read(blobs, run.manifest).refs]
    except ValidationError:  # It is another pipeline's.
        return [run.manifest]


def published_again(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    named = named_by_manifest(blobs, run) if run.spec.is_incremental else ()
    return [ref for ref in dict.fromkeys(named) if not run.owns(ref.space)]


def cached(blobs: Blobs, run: RunRecord) -> list[BlobRef]:
    """If the index is gone for good, there is nothing else."""
    if run.cache is None:
        return []
    try:
        return cache.all_blobs(blobs, run.cache)
    except BlobLostError:
        if blobs.surely_lost([run.cache], overdue=True):
            return [run.cache]
        raise


def by_space(blobs: Blobs, runs: Iterable[RunRecord]) -> dict[str, list[BlobRef]]:
    """All of them, for these runs. Raises `BlobLostError` if that cannot be known now."""
    refs: set[BlobRef] = set()
    for run in runs:
        refs.update(published_again(blobs, run), cached(blobs, run))
        if run.borrows_from and run.has_snapshot:
            refs.update(snapshot_blobs(blobs, run.spec.snapshot))
    found = defaultdict(list)
    for ref in refs:
        found[ref.space].append(ref)
    return dict(found)
