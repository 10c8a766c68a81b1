"""The embedded blob store, which is a folder, and what it shares with a bucket: both keep one copy."""

import functools
from abc import abstractmethod
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.storage import formats
from graphquilt.storage.blobs import BlobRef, Blobs, Copies, Sealed
from graphquilt.storage.disk import Copy, Disk
from graphquilt.storage.gather import Gather
from graphquilt.storage.ownership import Stamp, check_same_catalog

_MANY_SECTIONS = 16


class SingleCopyBlobs(Blobs):
    """A subclass fetches the stored bytes, and this class checks them."""

    def read_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        formats.check_sections(wanted)
        sections = []
        lost = set()
        for (ref, index), stored in zip(wanted, self._stored_sections(wanted), strict=True):
            section = formats.open_section(ref, int(index), stored)
            if section is None:
                lost.add(ref.digest)
            else:
                sections.append(section)
        if lost:
            raise BlobLostError(sorted(lost))
        return sections

    def gather_rows(self, wanted: Sequence[tuple[BlobRef, NDArray[np.uint32]]]) -> NDArray[np.uint8]:
        gather = Gather(wanted)
        blocks = enumerate(self._stored_rows(gather))
        if lost := {
            gather.refs[block].digest for block, stored in blocks if not gather.accept(block, stored)
        }:
            raise BlobLostError(sorted(lost))
        return gather.rows

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        found = self._inspect(refs, deep=deep)
        return [Copies(sound=int(copy is Copy.SOUND), corrupt=int(copy is Copy.CORRUPT)) for copy in found]

    def repair(self, refs: Sequence[BlobRef], *, deep: bool) -> list[BlobRef]:
        return [ref for ref, sound in zip(refs, self.audit(refs, deep=deep), strict=True) if not sound]

    @abstractmethod
    def read_whole(self, ref: BlobRef) -> memoryview:
        """The stored bytes, unchecked. They are empty if the blob is missing."""

    @abstractmethod
    def _stored_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]: ...

    @abstractmethod
    def _stored_rows(self, gather: Gather) -> Iterable[memoryview]:
        """The stored bytes of each of the gather's blocks."""

    @abstractmethod
    def _inspect(self, refs: Sequence[BlobRef], *, deep: bool) -> list[Copy]: ...


class FolderBlobs(SingleCopyBlobs):
    """Many processes may share the folder."""

    def __init__(self, path: Path | str, catalog_identity: Callable[[], str] = str) -> None:
        """Without `catalog_identity` it is a temporary folder, which no catalog owns."""
        self._catalog_identity = functools.cache(catalog_identity)
        self._path = Path(path)
        self._disk = Disk(self._path)
        self._stamp = Stamp(self._path, "embedded")

    def put(self, blob: Sealed) -> BlobRef:
        try:
            self._stamp.claim(self._catalog_identity())
            self._disk.write(blob.ref.space, blob.ref.digest, [blob.data])
        except OSError as error:
            raise UnavailableError(f"waiting until {self._path} can be written: {error.strerror}") from error
        return blob.ref

    def read_whole(self, ref: BlobRef) -> memoryview:
        return self._disk.whole(ref.space, ref.digest)

    def delete(self, refs: Sequence[BlobRef]) -> set[BlobRef]:
        self._stamp.check(self._catalog_identity())
        for ref in refs:
            self._disk.delete(ref.space, ref.digest)
        return set()

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        # A sweep deletes blobs without naming them, so it checks afresh which catalog it is acting for.
        self._catalog_identity.cache_clear()
        check_same_catalog(decided_by, self._catalog_identity())
        self._stamp.check(self._catalog_identity())
        self._disk.sweep(space, {ref.digest for ref in keep})

    def adopt(self) -> list[str]:
        self._stamp.claim(self._catalog_identity(), take_over=True)
        return []

    def spaces(self) -> set[str]:
        return self._disk.spaces()

    def _stored_sections(self, wanted: Sequence[tuple[BlobRef, int]]) -> list[memoryview]:
        if len(wanted) >= _MANY_SECTIONS:
            ref, _ = wanted[0]
            if len(wanted) == ref.count and all(other == ref for other, _ in wanted):
                every = self._disk.all_sections(ref.space, ref.digest, count=ref.count, size=ref.size)
                return [every[index] for _, index in wanted]
        return [self._disk.section(ref.space, ref.digest, index) for ref, index in wanted]

    def _stored_rows(self, gather: Gather) -> Iterable[memoryview]:
        return (gather.read(self._disk, block) for block in range(len(gather.refs)))

    def _inspect(self, refs: Sequence[BlobRef], *, deep: bool) -> list[Copy]:
        return [self._disk.inspect(ref.space, ref.digest, ref.size, deep=deep) for ref in refs]
