"""Which storage nodes a blob prefers. Everyone works it out alike, so nobody has to be asked."""

import hashlib
import itertools
from bisect import bisect
from collections.abc import Iterable, Iterator

import numpy as np

COPIES = 2
LIKELY_HOLDERS = 4
"""Both copies are on this many of a blob's favourite nodes, unless three of those were down at once."""
_POINTS_PER_NODE = 256
_REMEMBERED = 100_000


class Ring:
    """Consistent hashing: adding or removing a node leaves the others in the same order for every blob."""

    def __init__(self, names: Iterable[str]) -> None:
        self._names = sorted(names)
        stream = b"".join(
            hashlib.shake_128(name.encode()).digest(8 * _POINTS_PER_NODE) for name in self._names
        )
        points = np.frombuffer(stream, "<u8").astype(np.uint64)
        ranks = np.argsort(points, kind="stable")
        self._points = points[ranks].data
        self._owners = (ranks // _POINTS_PER_NODE).data
        self._known: dict[str, tuple[str, ...]] = {}

    def likely_holders(self, digest: str) -> tuple[str, ...]:
        """Remembered, because every task of a shuffle reads the same blobs."""
        holders = self._known.get(digest)
        if holders is None:
            if len(self._known) >= _REMEMBERED:
                self._known.clear()
            holders = self._known[digest] = tuple(itertools.islice(self.order(digest), LIKELY_HOLDERS))
        return holders

    def order(self, digest: str) -> Iterator[str]:
        """Every node once, the blob's favourite first. Only what is taken is worked out."""
        start = bisect(self._points, int(digest[:16], 16))
        seen = set()
        for owner in itertools.chain(self._owners[start:], self._owners[:start]):
            if owner not in seen:
                seen.add(owner)
                yield self._names[owner]
                if len(seen) == len(self._names):
                    return
