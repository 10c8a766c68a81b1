"""Telling which of tonight's splits the cache has already.

A split gets a number when it is read, which is the *origin* of its edges. It keeps that while its files stay
the same, the window on time cuts it alike, and none of its nodes is erased. The edges of any other origin are
dropped from the cache.
"""

from collections.abc import Collection
from itertools import count
from typing import Final, NamedTuple, Self

from graphquilt.dataflow import cache
from graphquilt.dataflow.tasks import CacheUse, RunSpec, Task
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import Snapshot, read_identities
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs

KEPT_ARCS: Final = "collect.arcs"
_LEAST_KEPT_SHARE: Final = 0.2
"""With fewer of its splits left, the cache costs more to read than they do."""


class Origin(NamedTuple):
    number: int
    identity: str
    window: Window
    times: Span | None
    """Of all its rows, within the window or not."""

    def holds_for(self, window: Window) -> bool:
        return self.times is None or self.times.is_cut_alike(self.window, window)


class Origins(Frozen):
    by_split: list[Origin]
    by_partition: bool
    has_hashes: bool = False
    """Both are as in `CacheUse`."""

    @classmethod
    def read(cls, blobs: Blobs, index: BlobRef) -> Self:
        [section] = blobs.read_sections([(cache.find(blobs, index, "list_labels.origins"), 0)])
        return cls.model_validate_json(bytes(section))


class Matching(NamedTuple):
    kept: dict[int, int]
    """For each of tonight's splits that the cache has, its place among last night's."""
    new: list[tuple[int, int]]
    """Each of the others, with the origin that it gets."""
    last_night: int
    """How many splits that had."""


def cache_use(spec: RunSpec, blobs: Blobs, index: BlobRef, stale: Collection[int] = ()) -> CacheUse | None:
    """How a run would use this cache, if that is worthwhile without the splits of the `stale` origins."""
    parts = cache.contents(blobs, index).get(KEPT_ARCS)
    last = Origins.read(blobs, index)
    bits = format(sum(1 << origin for origin in stale), "x") if stale else ""
    found = _match(blobs, spec.snapshot, last.by_split, bits)
    if not parts or len(found.kept) < _LEAST_KEPT_SHARE * found.last_night:
        return None
    return CacheUse(
        index=index,
        new_splits=len(found.new),
        parts=len(parts),
        by_partition=last.by_partition,
        has_hashes=last.has_hashes,
        stale=bits,
    )


def matching(task: Task) -> Matching:
    snapshot = task.spec.snapshot
    if use := task.spec.cache:
        return _match(task.blobs, snapshot, Origins.read(task.blobs, use.index).by_split, use.stale)
    return Matching(kept={}, new=[(split, split) for split in range(snapshot.splits)], last_night=0)


def _match(blobs: Blobs, snapshot: Snapshot, origins: list[Origin], stale: str) -> Matching:
    bits = int(stale or "0", 16)
    place_of = {
        origin.identity: place
        for place, origin in enumerate(origins)
        if origin.identity and not bits >> origin.number & 1
    }
    kept = {
        split: place_of[identity]
        for split, (identity, window, _) in enumerate(read_identities(blobs, snapshot))
        if identity in place_of and origins[place_of[identity]].holds_for(window)
    }
    if len(kept) == snapshot.splits:
        kept.popitem()  # A step must have a task.
    taken = {origin.number for origin in origins}
    free = (number for number in count() if number not in taken)
    new = [(split, next(free)) for split in range(snapshot.splits) if split not in kept]
    return Matching(kept, new, len(origins))
