"""Blobs in an object store, with one object for each. The store sees to their copies."""

import hashlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from graphquilt.storage.blobs import BlobRef, Sealed
from graphquilt.storage.bucket import Bucket, in_parallel
from graphquilt.storage.disk import NOTHING, Copy, check_space
from graphquilt.storage.folder import SingleCopyBlobs
from graphquilt.storage.formats import HEADER, OFFSET, ROW_CHECKSUM_BYTES
from graphquilt.storage.gather import Gather
from graphquilt.storage.ownership import check_same_catalog

FOLDER: Final = "blobs"
_GAP_BYTES: Final = 512 << 10
"""Fetching this many bytes that nobody wants takes about as long as making another request."""


class BucketBlobs(SingleCopyBlobs):
    def __init__(self, bucket: Bucket, catalog_identity: Callable[[], str]) -> None:
        self._bucket = bucket
        self._catalog_identity = catalog_identity

    def put(self, blob: Sealed) -> BlobRef:
        check_space(blob.ref.space)
        self._bucket.put(_name(blob.ref), blob.data)
        return blob.ref

    def read_whole(self, ref: BlobRef) -> memoryview:
        return self._bucket.get(_name(ref), ref.size) or NOTHING

    def delete(self, refs: Sequence[BlobRef]) -> set[BlobRef]:
        self._bucket.delete([_name(ref) for ref in set(refs)])
        return set()

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        check_space(space)
        folder = f"{FOLDER}/{space}"
        unwanted = self._bucket.list(folder).keys() - {ref.digest for ref in keep}
        if decided_by is not None:
            check_same_catalog(decided_by, self._catalog_identity())
        self._bucket.delete([f"{folder}/{digest}" for digest in unwanted])

    def adopt(self) -> list[str]:
        """The blobs belong to whichever catalog lies beside them."""
        return []

    def spaces(self) -> set[str]:
        return self._bucket.folders(FOLDER)

    def _inspect(self, refs: Sequence[BlobRef], *, deep: bool) -> list[Copy]:
        if deep:
            return in_parallel(self._scrub, refs)
        # One request lists a thousand blobs.
        listings = {space: self._bucket.list(f"{FOLDER}/{space}") for space in {ref.space for ref in refs}}

        def inspect(ref: BlobRef) -> Copy:
            if (listed := listings[ref.space].get(ref.digest)) is None:
                return Copy.MISSING
            return Copy.SOUND if listed.size == ref.size else Copy.CORRUPT

        return [inspect(ref) for ref in refs]

    def _scrub(self, ref: BlobRef) -> Copy:
        if (data := self._bucket.get(_name(ref), ref.size)) is None:
            return Copy.MISSING
        return Copy.SOUND if hashlib.sha256(data).hexdigest() == ref.digest else Copy.CORRUPT

    def _stored_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        indices = defaultdict(list)
        for ref, index in wanted:
            indices[ref].append(index)
        found = in_parallel(lambda ref: self._sections_of(ref, indices[ref]), indices)
        sections = dict(zip(indices, found, strict=True))
        return [sections[ref][index] for ref, index in wanted]

    def _sections_of(self, ref: BlobRef, indices: list[int]) -> dict[int, memoryview]:
        """The first request fetches the offsets, and with them all of a small blob."""
        head_size = max(HEADER.size + OFFSET.size * (ref.count + 1), min(ref.size, _GAP_BYTES))
        head = self._bucket.get_range(_name(ref), 0, head_size)
        if len(head) < head_size:
            return dict.fromkeys(indices, NOTHING)
        offsets = np.frombuffer(head, "<u8", ref.count + 1, HEADER.size).astype(np.int64)
        if offsets[0] < 0 or offsets[-1] != ref.size or (np.diff(offsets) <= 0).any():
            return dict.fromkeys(indices, NOTHING)
        wanted = np.unique(indices)
        sections = {}
        for group in _neighbours(wanted, starts=offsets[wanted], ends=offsets[wanted + 1]):
            start = int(offsets[group[0]])
            end = int(offsets[group[-1] + 1])
            data = head[start:end] if end <= head_size else self._bucket.get_range(_name(ref), start, end)
            for index in group.tolist():
                sections[index] = data[offsets[index] - start : offsets[index + 1] - start]
        return sections

    def _stored_rows(self, gather: Gather) -> Iterable[memoryview]:
        blocks = defaultdict(list)
        for block, ref in enumerate(gather.refs):
            blocks[ref].append(gather.indices(block))
        found = in_parallel(lambda ref: iter(self._rows_of(ref, blocks[ref])), blocks)
        parts = dict(zip(blocks, found, strict=True))
        return [next(parts[ref]) for ref in gather.refs]

    def _rows_of(self, ref: BlobRef, blocks: list[NDArray[np.uint32]]) -> list[memoryview]:
        stride = ref.width + ROW_CHECKSUM_BYTES
        wanted = np.unique(np.concatenate(blocks)).astype(np.int64)

        def fetch(group: NDArray[np.int64]) -> NDArray[np.uint8]:
            start = HEADER.size + stride * int(group[0])
            end = HEADER.size + stride * int(group[-1] + 1)
            data = self._bucket.get_range(_name(ref), start, end)
            if len(data) < end - start:
                return np.empty((0, stride), np.uint8)
            rows: NDArray[np.uint8] = np.frombuffer(data, np.uint8).reshape(-1, stride)[group - group[0]]
            return rows

        groups = _neighbours(wanted, starts=wanted * stride, ends=(wanted + 1) * stride)
        rows = np.concatenate(in_parallel(fetch, groups))
        if len(rows) < len(wanted):
            return [NOTHING] * len(blocks)
        return [rows.take(np.searchsorted(wanted, block), axis=0).reshape(-1).data for block in blocks]


def _name(ref: BlobRef) -> str:
    return f"{FOLDER}/{ref.space}/{ref.digest}"


def _neighbours(
    parts: NDArray[np.int64], *, starts: NDArray[np.int64], ends: NDArray[np.int64]
) -> list[NDArray[np.int64]]:
    """Divide a blob's parts, which are in order, into groups that lie close enough to share a request."""
    return np.split(parts, 1 + np.flatnonzero(starts[1:] - ends[:-1] > _GAP_BYTES))
