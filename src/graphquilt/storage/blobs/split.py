"""Blobs in two places: precious ones in the home, and scratch on the disks of the machines that run tasks.

Every task of an exchange reads a little of every blob, which no object store could serve. So tasks read
precious blobs from *cached* copies, which lie among the scratch and are made again from the home if lost.
"""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from graphquilt.errors import BlobMissedError, UnavailableError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed, Whereabouts, is_scratch
from graphquilt.storage.blobs.disk import Condition, Copies, Disk, Fill
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.readings import Reading
from graphquilt.storage.catalog.ownership import Decision
from graphquilt.storage.formats import CACHED, CHECKPOINT
from graphquilt.storage.grouping import grouped
from graphquilt.storage.laggards import Wait
from graphquilt.storage.shares import Shares


def fill_from(home: Blobs, disk: Disk) -> Fill:
    def fill(refs: Sequence[BlobRef], *, deep: bool) -> None:
        def lacks(ref: BlobRef) -> bool:
            return disk.inspect(ref.space, ref.digest, ref.size, deep=deep) is not Condition.SOUND

        for ref in filter(lacks, refs):
            original = ref._replace(space=ref.space.removesuffix(CACHED))
            # Thousands of tasks may miss the same blob at once, and only the first is to fetch it.
            with disk.locked(ref.digest), suppress(BlobMissedError):
                if lacks(ref):
                    disk.write(ref.space, ref.digest, [home.read_whole(original).data])

    return fill


class SplitBlobs(Blobs):
    """Only tasks use the cache, and for them `fill` makes the cached copies that are missing.

    A blob that is in the home counts as having all its copies.
    """

    def __init__(self, *, home: Blobs, scratch: Blobs, fill: Fill | None, checkpoints: bool = False) -> None:
        """With `checkpoints`, the home takes those too, since the other disks may all be lost."""
        self._checkpoints = checkpoints
        self._home = home
        self._scratch = scratch
        self._fill = fill
        self._filled: set[BlobRef] = set()

    @property
    def copies(self) -> int:
        return self._scratch.copies

    @property
    def scratch(self) -> Blobs:
        return self._scratch

    def is_in_home(self, space: str) -> bool:
        return not is_scratch(space) or (self._checkpoints and space.endswith(CHECKPOINT))

    def put(self, blob: Sealed) -> BlobRef:
        self._store_of(blob.ref.space).put(blob)
        if self._fill and self.is_in_home(blob.ref.space):
            with suppress(UnavailableError):
                self._scratch.put(blob._replace(ref=self._cached(blob.ref)))
        return blob.ref

    def read(self, reading: Reading) -> None:
        originals = reading.refs
        precious = {item for item, ref in enumerate(originals) if self.is_in_home(ref.space)}
        if not precious:
            self._scratch.read(reading)
            return
        if self._fill:
            reading.refs = [self._cached(ref) for ref in originals]
            self._read_cached(reading, precious, self._fill)
            reading.refs = originals
        self._home.read(reading)

    def stash(self, blob: Sealed) -> None:
        self._scratch.stash(blob)

    def unstash(self, reading: Reading) -> None:
        self._scratch.unstash(reading)

    def delete(self, refs: Sequence[BlobRef]) -> None:
        self._scratch.delete([self._cached(ref) for ref in refs])
        self._home.delete([ref for ref in refs if self.is_in_home(ref.space)])

    def require_swept(self) -> None:
        self._home.require_swept()

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: Decision | None = None) -> None:
        if is_scratch(space):
            self._scratch.sweep(space, keep)
        if not is_scratch(space) or space.endswith(CHECKPOINT):  # Another driver may have put it there.
            self._home.sweep(space, keep, decided_by=decided_by)
            self._scratch.sweep(space + CACHED)
        elif isinstance(self._home, FolderBlobs):  # An embedded run keeps all its scratch there.
            self._home.sweep(space, keep)

    def free_bytes(self) -> float:
        return self._home.free_bytes()

    def adopt(self) -> list[str]:
        return self._home.adopt()

    def spaces(self) -> set[str]:
        return self._home.spaces() | {space.removesuffix(CACHED) for space in self._scratch.spaces()}

    def contents(self, spaces: Collection[str]) -> list[BlobRef]:
        return self._home.contents(spaces)

    def unreachable(self, seconds: float) -> list[str]:
        return self._scratch.unreachable(seconds)

    def few_silent(self, seconds: float) -> list[str]:
        return self._scratch.few_silent(seconds)

    def quiet(self, nodes: Collection[str]) -> Collection[str]:
        return self._scratch.quiet(nodes)

    def avoid(self, nodes: Collection[str]) -> None:
        self._scratch.avoid(nodes)

    def weigh(self, speeds: Mapping[str, float]) -> None:
        self._scratch.weigh(speeds)

    def take_waits(self) -> dict[str, Wait]:
        return self._scratch.take_waits()

    def shares_of(self, space: str, speeds: Mapping[str, float]) -> Shares:
        return self._scratch.shares_of(space, speeds)

    def probe(self, suspects: Mapping[str, float], without: Collection[str]) -> dict[str, Wait]:
        return self._scratch.probe(suspects, without)

    def leaving(self, workers: Collection[str]) -> set[str]:
        return self._scratch.leaving(workers)

    def release(self, workers: Collection[str]) -> None:
        self._scratch.release(workers)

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

    def repair(
        self, refs: Sequence[BlobRef], *, deep: bool, without: Collection[str] = (), patient: bool = True
    ) -> list[BlobRef]:
        shares = self._shares(refs).items()
        lost = (store.repair(share, deep=deep, without=without, patient=patient) for store, share in shares)
        return [ref for some in lost for ref in some]

    def locate(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[Whereabouts]:
        found: dict[BlobRef, Whereabouts] = {}
        for store, share in self._shares(refs).items():
            found.update(zip(share, store.locate(share, overdue=overdue), strict=True))
        return [found[ref] for ref in refs]

    def close(self) -> None:
        self._scratch.close()
        self._home.close()

    def _store_of(self, space: str) -> Blobs:
        return self._home if self.is_in_home(space) else self._scratch

    def _shares(self, refs: Sequence[BlobRef]) -> dict[Blobs, list[BlobRef]]:
        return grouped((self._store_of(ref.space), ref) for ref in refs)

    def _read_cached(self, reading: Reading, precious: set[int], fill: Fill) -> None:
        """Read all the scratch, and as many of the `precious` items as can be cached."""
        refs = {reading.refs[item] for item in precious} - self._filled
        # A checkpoint was cached by its writer a moment ago.
        unfilled = {ref for ref in refs if not ref.space.endswith(CHECKPOINT + CACHED)}
        for deep in (False, True):
            try:
                fill(list(unfilled), deep=deep)
                self._filled |= unfilled
                self._scratch.read(reading)
            except BlobMissedError:
                if not reading.missing <= precious:
                    raise
                unfilled = {reading.refs[item] for item in reading.missing}
                continue
            except (UnavailableError, OSError) as error:
                if not reading.missing <= precious:
                    raise UnavailableError(f"waiting for the workers' disks: {error}") from error
            return

    def _cached(self, ref: BlobRef) -> BlobRef:
        return ref._replace(space=ref.space + CACHED) if self.is_in_home(ref.space) else ref
