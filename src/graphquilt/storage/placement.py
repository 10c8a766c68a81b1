"""Decides which storage nodes a blob prefers. Every client computes the same answer, so no directory is
needed.
"""

import hashlib
import itertools
import zlib
from bisect import bisect
from collections.abc import Iterable, Iterator

import numpy as np

from graphquilt.storage.blobs import BlobRef

COPIES = 2
LIKELY_HOLDERS = 4
"""Both copies are among this many of a blob's preferred nodes, unless three of those were down at once."""
_POINTS_PER_NODE = 256
_REMEMBERED = 100_000


class Ring:
    """Consistent hashing: adding or removing a node leaves the others in the same order for every blob.

    A blob that has a *place* first prefers two nodes that are assigned round-robin. With hashing alone, some
    node would get three times its share of a step's few hundred blobs, and every reader would wait for it.
    """

    def __init__(self, names: Iterable[str]) -> None:
        self.names = sorted(names)
        stream = b"".join(
            hashlib.shake_128(name.encode()).digest(8 * _POINTS_PER_NODE) for name in self.names
        )
        points = np.frombuffer(stream, "<u8").astype(np.uint64)
        ranks = np.argsort(points, kind="stable")
        self._points = points[ranks].data
        self._owners = (ranks // _POINTS_PER_NODE).data
        self._known: dict[BlobRef, tuple[str, ...]] = {}

    def likely_holders(self, ref: BlobRef) -> tuple[str, ...]:
        """The first few nodes of `order`. They are cached, since every task of a shuffle reads the same
        blobs.
        """
        holders = self._known.get(ref)
        if holders is None:
            if len(self._known) >= _REMEMBERED:
                self._known.clear()
            holders = self._known[ref] = tuple(itertools.islice(self.order(ref), LIKELY_HOLDERS))
        return holders

    def order(self, ref: BlobRef) -> Iterator[str]:
        """Yield every node once, starting with the one that the blob prefers most."""
        start = bisect(self._points, int(ref.digest[:16], 16))
        seen = set()
        for owner in itertools.chain(self._round_robin(ref), self._owners[start:], self._owners[:start]):
            if owner not in seen:
                seen.add(owner)
                yield self.names[owner]
                if len(seen) == len(self.names):
                    return

    def _round_robin(self, ref: BlobRef) -> tuple[int, ...]:
        count = len(self.names)
        if ref.place is None or count < COPIES:
            return ()
        # Each lap pairs the nodes differently, so that a lost node's load falls on many others.
        lap, first = divmod(ref.place, count)
        return first, (first + 1 + zlib.crc32(f"{ref.space}/{lap}".encode()) % (count - 1)) % count
