"""Blobs in an object store, with one object for each. The store sees to their copies."""

from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Final

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import AccessDeniedError, UnavailableError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed, late_deletions
from graphquilt.storage.blobs.disk import CORRUPT, MISSING, SOUND, Copies, check_space
from graphquilt.storage.blobs.late_deletions import digest_of
from graphquilt.storage.blobs.parts import NOTHING
from graphquilt.storage.blobs.readings import Reading, Sections, TableRows
from graphquilt.storage.bucket import Bucket, in_parallel
from graphquilt.storage.catalog.ownership import Decision, no_catalog
from graphquilt.storage.formats import HEADER, OFFSET, hash_of, is_scratch
from graphquilt.storage.grouping import grouped

if TYPE_CHECKING:
    from obstore import GetOptions

FOLDER: Final = "blobs"
_GAP_BYTES: Final = 512 << 10
"""Fetching this many bytes that nobody wants takes about as long as making another request."""


class BucketBlobs(Blobs):
    def __init__(self, bucket: Bucket, catalog_identity: Callable[[], str]) -> None:
        self._bucket = bucket
        self._catalog_identity = catalog_identity

    def put(self, blob: Sealed) -> BlobRef:
        check_space(blob.ref.space)
        self._bucket.put(_name(blob.ref), blob.data)
        return blob.ref

    def read(self, reading: Reading) -> None:
        def read_blob(share: tuple[BlobRef, list[int]]) -> None:
            ref, items = share
            if isinstance(reading, Sections):
                self._read_sections(reading, ref, items)
            elif isinstance(reading, TableRows):
                self._read_rows(reading, ref, items)
            else:
                reading.offer(0, self._get(ref, ref.size) or NOTHING)

        in_parallel(read_blob, grouped((reading.refs[item], item) for item in reading.missing).items())
        reading.check_complete()

    def delete(self, refs: Sequence[BlobRef]) -> None:
        self._bucket.delete([_name(ref) for ref in set(refs)])

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: Decision | None = None) -> None:
        check_space(space)
        folder = f"{FOLDER}/{space}"
        kept = {ref.digest for ref in keep}
        unwanted = [name for name in self._bucket.list(folder) if digest_of(name) not in kept]
        with suppress(AccessDeniedError, UnavailableError):  # A full bucket must still be emptied.
            self._guard(keep)
            if decided_by and unwanted and not is_scratch(space):
                late_deletions.announce(self._bucket, space, unwanted)
        if decided_by:
            decided_by.confirm(self._catalog_identity())
        self._bucket.delete([f"{folder}/{name}" for name in unwanted])

    def spaces(self) -> set[str]:
        return self._bucket.folders(FOLDER)

    def contents(self, spaces: Collection[str]) -> list[BlobRef]:
        return [
            BlobRef.listed(space, digest, size)
            for space in spaces
            for digest, size in self._sizes(space).items()
        ]

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        self._guard(refs)
        if deep:
            return in_parallel(self._scrub, refs)
        # One request lists a thousand blobs.
        listings = {space: self._sizes(space) for space in {ref.space for ref in refs}}

        def inspect(ref: BlobRef) -> Copies:
            if (size := listings[ref.space].get(ref.digest)) is None:
                return MISSING
            return SOUND if size == ref.size else CORRUPT

        return [inspect(ref) for ref in refs]

    def _guard(self, needed: Sequence[BlobRef]) -> None:
        if self._catalog_identity is no_catalog:  # The source of a copy is never changed.
            return
        with suppress(AccessDeniedError):  # A reader's keys may not write.
            late_deletions.guard(self._bucket, FOLDER, [ref for ref in needed if not is_scratch(ref.space)])

    def _sizes(self, space: str) -> dict[str, int]:
        return {digest_of(name): each.size for name, each in self._bucket.list(f"{FOLDER}/{space}").items()}

    def _get(self, ref: BlobRef, size: int, options: "GetOptions | None" = None) -> memoryview | None:
        """From the blob, or else from a spare."""
        data = self._bucket.get(_name(ref), size, options)
        if data is not None or is_scratch(ref.space):
            return data
        folder = f"{FOLDER}/{ref.space}"
        spares = [name for name in self._bucket.list(folder) if name.startswith(f"{ref.digest}.")]
        return self._bucket.get(f"{folder}/{spares[0]}", size, options) if spares else None

    def _scrub(self, ref: BlobRef) -> Copies:
        if (data := self._get(ref, ref.size)) is None:
            return MISSING
        return SOUND if hash_of([data], like=ref.digest) == ref.digest else CORRUPT

    def _read_sections(self, reading: Sections, ref: BlobRef, items: list[int]) -> None:
        """The first request fetches the offsets, and with them all of a small blob."""
        image = np.zeros(ref.size, np.uint8)
        head_size = max(HEADER.size + OFFSET.size * (ref.count + 1), min(ref.size, _GAP_BYTES))
        self._fetch_range(ref, image, 0, head_size)
        offsets = np.frombuffer(image, "<u8", ref.count + 1, HEADER.size).astype(np.int64)
        if offsets[0] < 0 or offsets[-1] != ref.size or (np.diff(offsets) <= 0).any():
            return
        wanted = np.unique([reading.indices[item] for item in items])
        unfetched = wanted[offsets[wanted + 1] > head_size]
        self._fetch_ranges(ref, image, starts=offsets[unfetched], ends=offsets[unfetched + 1])
        for item in items:
            index = reading.indices[item]
            # A view would keep the whole image, and a reader may want one section from each of thousands.
            reading.offer(item, image[offsets[index] : offsets[index + 1]].copy().data)

    def _read_rows(self, reading: TableRows, ref: BlobRef, items: list[int]) -> None:
        image = np.zeros(ref.size, np.uint8)
        wanted = np.unique(np.concatenate([reading.indices(item) for item in items])).astype(np.int64)
        starts = HEADER.size + reading.stride * wanted
        self._fetch_ranges(ref, image, starts=starts, ends=starts + reading.stride)
        table = image[HEADER.size :].reshape(-1, reading.stride)
        for item in items:
            reading.offer(item, table.take(reading.indices(item), axis=0).reshape(-1).data)

    def _fetch_ranges(
        self, ref: BlobRef, image: NDArray[np.uint8], *, starts: NDArray[np.int64], ends: NDArray[np.int64]
    ) -> None:
        """The ranges are in order, and those that lie close together share a request."""
        firsts = np.flatnonzero(starts - np.append(-np.inf, ends[:-1]) > _GAP_BYTES)
        merged = zip(starts[firsts].tolist(), np.maximum.reduceat(ends, firsts).tolist(), strict=True)
        in_parallel(lambda span: self._fetch_range(ref, image, start=span[0], end=span[1]), list(merged))

    def _fetch_range(self, ref: BlobRef, image: NDArray[np.uint8], start: int, end: int) -> None:
        """An `image` has the size of its blob, but only the parts that are fetched into it take any memory.

        What the object lacks stays zero, and fails its checksum.
        """
        data = self._get(ref, end - start, {"range": (start, end)}) or NOTHING
        image[start : start + len(data)] = np.frombuffer(data, np.uint8)


def _name(ref: BlobRef) -> str:
    return f"{FOLDER}/{ref.space}/{ref.digest}"
