"""The embedded blob store, which is a folder that holds one copy of each blob."""

import functools
import threading
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import closing, nullcontext
from pathlib import Path

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.blobs import BlobRef, Blobs, Sealed, Whereabouts, is_scratch, removal
from graphquilt.storage.blobs.disk import Condition, Copies, Disk
from graphquilt.storage.blobs.readings import Reading, Sections
from graphquilt.storage.catalog.ownership import Decision, no_catalog
from graphquilt.storage.grouping import grouped


class FolderBlobs(Blobs):
    """Many processes may share the folder."""

    def __init__(
        self,
        path: Path | str,
        catalog_identity: Callable[[], str] = no_catalog,
        *,
        has_catalog: Callable[[], bool] | None = None,
        is_private: bool = False,
    ) -> None:
        """Without `catalog_identity` it is a temporary folder, which no catalog owns.

        If it is a home's, `has_catalog` says whether this machine sees that home's catalog.
        """
        self._catalog_identity = functools.cache(catalog_identity)
        self._has_catalog = has_catalog
        self._disk = Disk(Path(path), is_private=is_private)
        self._turn = threading.Lock()
        self._has_seen_stamp = False
        self._denied: set[str] = set()
        """The spaces whose last sweep lacked the rights."""

    @property
    def folder(self) -> Path:
        return self._disk.root

    def put(self, blob: Sealed) -> BlobRef:
        ref = blob.ref
        try:
            catalog = self._catalog_identity()
            self._require_home()
            self._disk.put(blob, catalog)
            self._require_home()
            # The home may have been away for just the time of the write.
            if self._has_catalog and not is_scratch(ref.space):
                (self._disk.root / ref.space / ref.digest).stat()
        except OSError as error:
            raise UnavailableError(
                f"waiting until {self._disk.root} can be written: {error.strerror}"
            ) from error
        return ref

    def read(self, reading: Reading) -> None:
        errors = self._read(reading)
        if reading.missing and self._has_catalog:
            self._find_again(reading.refs[item] for item in reading.missing)
            errors = self._read(reading)
        if (reading.missing or not self._has_seen_stamp) and not errors:
            self._require_home(with_catalog=bool(reading.missing))
        reading.check_complete(unreached=errors)

    def _read(self, reading: Reading) -> set[str]:
        """Returns the errors that it met."""
        errors = set()
        # Threads that each read thousands of small sections would spend most of their time passing the GIL.
        with (
            self._turn if isinstance(reading, Sections) else nullcontext(),
            closing(self._disk.parts()) as parts,
        ):
            for item in sorted(reading.missing):
                try:
                    reading.offer(item, reading.stored_on(parts, item))
                except OSError as error:
                    errors.add(f"{self._disk.root} ({error.strerror})")
        return errors

    def _require_home(self, *, with_catalog: bool = True) -> None:
        """A machine that lacks the mount sees an empty folder, in which nothing is saved and nothing lost.

        Someone may once have stamped that folder, but it has no catalog.
        """
        if not self._has_catalog:
            return
        home = self._disk.root.parent
        had_seen_stamp = self._has_seen_stamp  # Another thread may make it just after we look.
        try:
            if self._disk.stamp.exists() and (not with_catalog or self._has_catalog()):
                if not self._has_seen_stamp:
                    self._disk.stamp.share()  # Version 0.3 kept it from other users.
                self._has_seen_stamp = True
            elif had_seen_stamp:
                raise UnavailableError(f"waiting for {home}, which has gone: is it still mounted?")
            elif not self._has_catalog():
                raise UsageError(f"{home} is not the home on this machine: all must mount it at that path")
        except OSError as error:
            raise UnavailableError(f"waiting until {home} can be read: {error.strerror}") from error

    def delete(self, refs: Sequence[BlobRef]) -> None:
        self._disk.stamp.check(self._catalog_identity())
        for ref in refs:
            self._disk.delete(ref.space, ref.digest)

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: Decision | None = None) -> None:
        # A sweep deletes blobs without naming them, so it checks afresh which catalog it is acting for.
        self._catalog_identity.cache_clear()
        identity = self._catalog_identity()
        if decided_by:
            decided_by.confirm(identity)
        self._disk.stamp.check(identity)
        confirm = functools.partial(decided_by.confirm, identity) if decided_by else None
        if self._disk.sweep(space, {ref.digest for ref in keep}, confirm):
            self._denied.discard(space)
        else:
            self._denied.add(space)

    def require_swept(self) -> None:
        if denied := sorted(self._denied):
            raise AccessDeniedError(
                f"blobs in {len(denied):,} folder(s), such as {self._disk.root / denied[0]}, were not "
                "deleted: access is denied. Have their owner give `chmod -R g+rwX` there"
            )

    def _find_again(self, refs: Iterable[BlobRef]) -> None:
        """Put back those of these blobs that a sweep has set aside."""
        precious = ((ref.space, ref.digest) for ref in refs if not is_scratch(ref.space))
        for space, digests in grouped(precious).items():
            removal.put_back(self._disk.root / space, set(digests))

    def adopt(self) -> list[str]:
        self._disk.stamp.claim(self._catalog_identity(), take_over=True)
        self.drop_drafts()
        return []

    def drafts(self) -> set[str]:
        """The blobs that are being written, or were when their writers died."""
        return self._disk.drafts()

    def drop_drafts(self, of: str = "") -> None:
        """Of the spaces that begin so. A live writer begins its own again."""
        self._disk.drop_drafts(older_than=0, of=of)

    def free_bytes(self) -> float:
        free, total = self._disk.room()
        return free if total else super().free_bytes()

    def room_left(self) -> float:
        return self.free_bytes()

    def spaces(self) -> set[str]:
        return self._disk.spaces()

    def contents(self, spaces: Collection[str]) -> list[BlobRef]:
        return [
            BlobRef.listed(space, digest, size)
            for space in spaces
            for digest, size in removal.sizes_in(self._disk.root / space).items()
        ]

    def examine(
        self,
        refs: Sequence[BlobRef],
        *,
        deep: bool = True,
        quick: bool = False,
        without: Collection[str] = (),
    ) -> list[Copies]:
        return [found.copies for found in self._inspect(refs, deep=deep)]

    def locate(self, refs: Sequence[BlobRef], *, overdue: bool) -> list[Whereabouts]:
        def whereabouts(found: Condition) -> Whereabouts:
            if found is Condition.SOUND:
                return Whereabouts.THERE
            return Whereabouts.GONE if found.is_hopeless(overdue=overdue) else Whereabouts.AWAY

        return list(map(whereabouts, self._inspect(refs, deep=True)))

    def _inspect(self, refs: Sequence[BlobRef], *, deep: bool) -> list[Condition]:
        def inspect(ref: BlobRef) -> Condition:
            return self._disk.inspect(ref.space, ref.digest, ref.size, deep=deep)

        found = list(map(inspect, refs))
        missing = [index for index, condition in enumerate(found) if condition is Condition.MISSING]
        if self._has_catalog:
            self._find_again(refs[index] for index in missing)
            for index in missing:
                self._require_home()
                found[index] = inspect(refs[index])  # The home may have only just come back.
                self._require_home()
        return found
