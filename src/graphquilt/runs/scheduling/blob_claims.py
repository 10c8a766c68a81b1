"""Counts the results that name each of a run's blobs, so that a blob is freed only when none needs it."""

from collections import Counter, defaultdict
from collections.abc import Collection

from graphquilt.storage.blobs import BlobRef


class BlobClaims:
    """A run has up to a million blobs, and nearly all have one claim. Those cost a single entry here."""

    def __init__(self) -> None:
        self._by_space: defaultdict[str, dict[str, BlobRef]] = defaultdict(dict)
        self._further_claims: Counter[BlobRef] = Counter()

    def __contains__(self, ref: BlobRef) -> bool:
        return ref.digest in self._by_space.get(ref.space, ())

    def all(self) -> list[BlobRef]:
        # Each dict is copied in one step, because a background job calls this from another thread.
        return [ref for space in list(self._by_space.values()) for ref in list(space.values())]

    def with_digests(self, digests: Collection[str]) -> list[BlobRef]:
        return [space[digest] for space in self._by_space.values() for digest in digests if digest in space]

    def add(self, ref: BlobRef) -> None:
        space = self._by_space[ref.space]
        if ref.digest in space:
            self._further_claims[ref] += 1
        else:
            space[ref.digest] = ref

    def drop(self, ref: BlobRef) -> bool:
        """Drop one claim, and return whether it was the last."""
        if self._further_claims.get(ref):
            self._further_claims[ref] -= 1
            return False
        del self._by_space[ref.space][ref.digest]
        return True
