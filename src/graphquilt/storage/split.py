"""Blobs in two places: precious ones in the home, and scratch on the disks of the machines that run tasks.

Every task of an exchange reads a little of every blob, which no object store could serve. So tasks read
precious blobs from *cached* copies, which lie among the scratch and are made again from the home if lost.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage.blobs import CACHED, BlobRef, Blobs, Copies, Sealed, is_scratch
from graphquilt.storage.disk import Copy, Disk, Fill
from graphquilt.storage.folder import SingleCopyBlobs

T = TypeVar("T")
Part = TypeVar("Part")


def fill_from(home: SingleCopyBlobs, disk: Disk) -> Fill:
    def fill(refs: Sequence[BlobRef], *, deep: bool) -> None:
        def lacks(ref: BlobRef) -> bool:
            return disk.inspect(ref.space, ref.digest, ref.size, deep=deep) is not Copy.SOUND

        for ref in filter(lacks, refs):
            original = ref._replace(space=ref.space.removesuffix(CACHED))
            # Thousands of tasks may miss the same blob at once, and only the first is to fetch it.
            with disk.locked(ref.digest):
                if lacks(ref) and (data := home.read_whole(original)):
                    disk.write(ref.space, ref.digest, [data])

    return fill


class SplitBlobs(Blobs):
    """Only tasks use the cache, and for them `fill` makes the cached copies that are missing.

    A blob that is in the home counts as having all its copies.
    """

    def __init__(self, *, home: Blobs, scratch: Blobs, fill: Fill | None) -> None:
        self._home = home
        self._scratch = scratch
        self._fill = fill
        self._filled: set[BlobRef] = set()

    @property
    def copies(self) -> int:
        return self._scratch.copies

    def put(self, blob: Sealed) -> BlobRef:
        self._store_of(blob.ref.space).put(blob)
        if self._fill and not is_scratch(blob.ref.space):
            with suppress(UnavailableError):
                self._scratch.put(blob._replace(ref=_cached(blob.ref)))
        return blob.ref

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        return self._read(wanted, lambda blobs, parts: blobs.read_sections(parts))

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        return self._read(wanted, lambda blobs, parts: blobs.gather_rows(parts))

    def delete(self, refs: Sequence[BlobRef]) -> set[BlobRef]:
        self._home.delete([ref for ref in refs if not is_scratch(ref.space)])
        missed = self._scratch.delete([_cached(ref) for ref in refs])
        return {ref for ref in refs if _cached(ref) in missed}

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        if is_scratch(space):
            self._scratch.sweep(space, keep)
        else:
            self._home.sweep(space, keep, decided_by=decided_by)
            self._scratch.sweep(space + CACHED)

    def adopt(self) -> list[str]:
        return self._home.adopt()

    def spaces(self) -> set[str]:
        return self._home.spaces() | {space.removesuffix(CACHED) for space in self._scratch.spaces()}

    def unreachable(self, seconds: float) -> list[str]:
        return self._scratch.unreachable(seconds)

    def avoid(self, nodes: Collection[str]) -> None:
        self._scratch.avoid(nodes)

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        found = {}
        for store, share in self._shares(refs).items():
            worth = self.copies if store is self._home else 1
            examined = store.examine(share, deep=deep, quick=quick, without=without)
            for ref, copies in zip(share, examined, strict=True):
                found[ref] = copies._replace(sound=copies.sound * worth)
        return [found[ref] for ref in refs]

    def repair(self, refs: Sequence[BlobRef], *, deep: bool) -> list[BlobRef]:
        return [ref for store, share in self._shares(refs).items() for ref in store.repair(share, deep=deep)]

    def close(self) -> None:
        self._scratch.close()
        self._home.close()

    def _store_of(self, space: str) -> Blobs:
        return self._scratch if is_scratch(space) else self._home

    def _shares(self, refs: Sequence[BlobRef]) -> dict[Blobs, list[BlobRef]]:
        shares = defaultdict(list)
        for ref in refs:
            shares[self._store_of(ref.space)].append(ref)
        return shares

    def _read(
        self,
        wanted: Sequence[tuple[BlobRef, Part]],
        read: Callable[[Blobs, Sequence[tuple[BlobRef, Part]]], T],
    ) -> T:
        precious = {ref: _cached(ref) for ref, _ in wanted if not is_scratch(ref.space)}
        if not precious:
            return read(self._scratch, wanted)
        if self._fill is None:
            return read(self._home, wanted)
        cached = [(precious.get(ref, ref), part) for ref, part in wanted]
        missing = [ref for ref in precious.values() if ref not in self._filled]
        for deep in (False, True):
            try:
                self._fill(missing, deep=deep)
                self._filled.update(missing)
                return read(self._scratch, cached)
            except BlobLostError as error:
                lost = set(error.digests)
                missing = [ref for ref in precious.values() if ref.digest in lost]
                if len(missing) < len(lost):
                    raise  # Scratch is lost too.
            except (UnavailableError, OSError):
                break
        if any(is_scratch(ref.space) for ref, _ in wanted):
            raise UnavailableError("waiting for a disk that can take a copy of a blob in the home")
        return read(self._home, wanted)


def _cached(ref: BlobRef) -> BlobRef:
    return ref if is_scratch(ref.space) else ref._replace(space=ref.space + CACHED)
