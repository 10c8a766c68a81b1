"""A copy of the night's nodes on this machine, in which a lookup is a few reads of a disk.

The directory decodes 256 nodes for each, and a bucket charges for every request. So once a follower has
read a good part of the directory, it copies the night in the background. That changes no bit.
"""

import logging
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from graphquilt.errors import GraphquiltError
from graphquilt.following.table import KEYED, MOST_NODES, NodeTable
from graphquilt.kernels.quantization import WIDTH_8
from graphquilt.method.spring import Nodes, counts_of
from graphquilt.published.directory import KEYS_PER_BUCKET
from graphquilt.published.format import Manifest
from graphquilt.published.parts import read_part
from graphquilt.storage.blobs import Blobs

log = logging.getLogger(__name__)

PLACED = [("partition", "i4"), ("table", "i4"), ("row", "i4")]
PUBLISHED = np.dtype(
    [*KEYED, *PLACED, ("vector", "u1", WIDTH_8), ("query", "u1", WIDTH_8), ("base_bias", "f4")]
)
_BYTES_OF_A_NODE = 2 * 500
"""With as much again for the day's nodes."""


class Pages:
    def __init__(self, folder: Path | None, *, is_named: bool, patience: float) -> None:
        """It copies once lookups have read so many times as many buckets as the directory has."""
        self._patience, self._read = patience, 0.0
        self.table = NodeTable(folder, "night", PUBLISHED, is_named=is_named)
        self._pool = ThreadPoolExecutor(1)
        self._copying: Future[None] | None = None
        self._stop = threading.Event()
        self._night = ""

    def close(self) -> None:
        self._halt()
        self._pool.shutdown()
        self.table.close()

    def _halt(self) -> None:
        self._stop.set()
        if self._copying:
            self._copying.result()
        self._copying = None
        self._stop.clear()

    def turn_to(self, night: str) -> None:
        """Forget any other night."""
        self._halt()
        self._night, self._read = night, 0
        if self.table.name.rpartition(" ")[0] != night:
            self.table.clear()

    def are_whole(self, manifest: Manifest) -> bool:
        is_idle = self._copying is None or self._copying.done()
        return is_idle and self.table.name == f"{self._night} {len(manifest.parts)}"

    def note_lookups(self, count: int, blobs: Blobs, manifest: Manifest) -> None:
        """A copy that was broken off goes on where it ended."""
        nodes = sum(kind.nodes for kind in manifest.types)
        is_due = self._read > self._patience and (self._copying is None or self._copying.done())
        if (
            is_due
            and nodes < MOST_NODES
            and (nodes - len(self.table)) * _BYTES_OF_A_NODE < self.table.free_bytes()
        ):
            self._copying = self._pool.submit(self._copy, blobs, manifest, nodes)
        self._read += min(count * KEYS_PER_BUCKET / max(nodes, 1), 1)

    def _copy(self, blobs: Blobs, manifest: Manifest, nodes: int) -> None:
        try:
            self.table.reserve(nodes)
            for number in range(int(self.table.name.rpartition(" ")[2] or 0), len(manifest.parts)):
                if not self._stop.is_set():
                    self._add(blobs, manifest, number)
        except (GraphquiltError, OSError) as error:
            if isinstance(error, OSError):
                self.table.clear()
            log.warning("the night is not yet copied, so lookups are slower: %s", error)

    def _add(self, blobs: Blobs, manifest: Manifest, number: int) -> None:
        part = manifest.parts[number]
        found = read_part(blobs, part)
        keys, records = found.keys.with_hashes(), np.zeros(len(found.rows), PUBLISHED)
        records["partition"], records["table"], records["row"] = part.partition, number, found.rows
        records["base_bias"] = found.base_bias
        records["vector"] = records["query"] = blobs.gather_rows([(part.vectors, found.rows.view(np.uint32))])
        if part.queries:
            records["query"] = blobs.gather_rows([(part.queries, found.rows.view(np.uint32))])
        nodes = Nodes(records, counts_of(found.degrees, found.popularity), found.relation_counts)
        slots = self.table.allot(np.full(len(keys), -1))
        self.table.apply(f"{self._night} {number + 1}", keys, keys.hashes(manifest.type_names), slots, nodes)
