"""The embedded blob store, which is a folder that holds one copy of each blob."""

import functools
import threading
from collections.abc import Callable, Collection, Sequence
from contextlib import nullcontext
from pathlib import Path

from graphquilt.errors import UnavailableError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed
from graphquilt.storage.disk import Copies, Disk
from graphquilt.storage.ownership import check_same_catalog, no_catalog
from graphquilt.storage.readings import Reading, Sections


class FolderBlobs(Blobs):
    """Many processes may share the folder."""

    def __init__(self, path: Path | str, catalog_identity: Callable[[], str] = no_catalog) -> None:
        """Without `catalog_identity` it is a temporary folder, which no catalog owns."""
        self._catalog_identity = functools.cache(catalog_identity)
        self._disk = Disk(Path(path))
        self._turn = threading.Lock()

    def put(self, blob: Sealed) -> BlobRef:
        try:
            self._disk.put(blob, self._catalog_identity())
        except OSError as error:
            raise UnavailableError(
                f"waiting until {self._disk.root} can be written: {error.strerror}"
            ) from error
        return blob.ref

    def read(self, reading: Reading) -> None:
        # Threads that each read thousands of small sections would spend most of their time passing the GIL.
        with self._turn if isinstance(reading, Sections) else nullcontext():
            for item in sorted(reading.missing):
                reading.offer(item, reading.stored_on(self._disk, item))
        reading.check_complete()

    def delete(self, refs: Sequence[BlobRef]) -> None:
        self._disk.stamp.check(self._catalog_identity())
        for ref in refs:
            self._disk.delete(ref.space, ref.digest)

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        # A sweep deletes blobs without naming them, so it checks afresh which catalog it is acting for.
        self._catalog_identity.cache_clear()
        check_same_catalog(decided_by, self._catalog_identity())
        self._disk.stamp.check(self._catalog_identity())
        self._disk.sweep(space, {ref.digest for ref in keep})

    def adopt(self) -> list[str]:
        self._disk.stamp.claim(self._catalog_identity(), take_over=True)
        return []

    def spaces(self) -> set[str]:
        return self._disk.spaces()

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        return [self._disk.inspect(ref.space, ref.digest, ref.size, deep=deep) for ref in refs]
