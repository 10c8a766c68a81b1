"""Where an export goes. A *place* is a folder or an S3 prefix.

Every file is first written as a *draft*, which no reader takes for part of the export, and is later
*revealed* under its name. A writer can do both only while its *marker* is in the place. So removing a marker
stops its writer for good, whether that is dead, paused or merely slow, and deletes its drafts too.
"""

import errno
import os
import shutil
import uuid
from collections.abc import Collection, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Final, NamedTuple, Protocol

import pyarrow as pa

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.storage.durable import sync_folder

SUCCESS: Final = "_SUCCESS"
MARKER_PREFIX: Final = "_WRITING-"
_REMOVAL_TRIES: Final = 10
_LASTING_ERRORS: Final = {errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOTDIR, errno.EEXIST, errno.ENOENT}


class OutOfReachError(UsageError):
    """This machine cannot write to the place, and waiting will not help. Another machine may be able to."""


class TakenOverError(UsageError):
    """The writer's marker or one of its drafts is gone."""

    def __init__(self, place: object) -> None:
        super().__init__(f"another export took over {place} while this one was being written")


class Draft(NamedTuple):
    name: str
    size: int
    handle: str
    """Tells this draft from others of the same name: a file's name, or the ID of an upload."""
    parts: tuple[str, ...] = ()
    """The ETags of an upload's parts."""


class Place(Protocol):
    """One writer's view of a destination. Threads may share it."""

    marker: str
    drafts: list[Draft]
    """The drafts that were written through this object."""

    def create(self) -> None:
        """Make the place if it is not there. Only a client does this, and never the fleet."""

    def sizes(self) -> dict[str, int]:
        """The size of everything in the place but drafts, by name."""

    def has(self, name: str) -> bool: ...

    def read(self, name: str) -> bytes: ...

    def touch(self, name: str) -> None:
        """Make an empty file, which needs no marker."""

    def unlink(self, name: str) -> None:
        """Delete such a file, if it is there."""

    def announce(self) -> None:
        """Make our marker."""

    def evict(self, markers: Collection[str]) -> None:
        """Remove other writers' markers and drafts. This is called before we have drafts of our own."""

    def withdraw(self) -> None:
        """Remove our marker and our drafts."""

    def drafting(self, name: str) -> AbstractContextManager[pa.NativeFile]:
        """Yield a file to fill. If the block succeeds, the file is durable and is added to `drafts`."""

    def has_drafts(self, drafts: Sequence[Draft]) -> bool:
        """Whether each of these is still there, or has been revealed."""

    def reveal(self, drafts: Sequence[Draft]) -> None:
        """Put each draft under its name, atomically. One that is already there is skipped."""

    def delete(self, names: Collection[str]) -> None:
        """Delete `_SUCCESS`, and then these files."""


def new_marker() -> str:
    return MARKER_PREFIX + uuid.uuid4().hex


def open_place(place: str, marker: str | None = None) -> Place:
    if place.startswith("s3://"):
        from graphquilt.export.bucket import Bucket  # Its library is slow to import.

        return Bucket(place, marker or new_marker())
    return Folder(Path(place), marker or new_marker())


class Folder:
    """A marker is a subfolder that holds the drafts, and every change is a rename into it or out of it."""

    def __init__(self, path: Path, marker: str) -> None:
        self._path, self.marker = path, marker
        self.drafts: list[Draft] = []

    def __str__(self) -> str:
        return str(self._path)

    def create(self) -> None:
        if self._path.is_file():
            raise UsageError(f"{self} is a file, and an export is a folder")
        with self._our_errors():
            self._path.mkdir(parents=True, exist_ok=True)

    def sizes(self) -> dict[str, int]:
        with self._our_errors():
            return dict(_sizes_under(self._path))

    def has(self, name: str) -> bool:
        with self._our_errors():
            return (self._path / name).exists()

    def read(self, name: str) -> bytes:
        with self._our_errors():
            return (self._path / name).read_bytes()

    def touch(self, name: str) -> None:
        with self._our_errors():
            (self._path / name).touch()
            sync_folder(self._path)

    def unlink(self, name: str) -> None:
        with self._our_errors():
            (self._path / name).unlink(missing_ok=True)

    def announce(self) -> None:
        with self._our_errors():
            (self._path / self.marker).mkdir(exist_ok=True)

    def evict(self, markers: Collection[str]) -> None:
        for marker in markers:
            for _ in range(_REMOVAL_TRIES):  # A live writer may add a draft while the others are deleted.
                shutil.rmtree(self._path / marker, ignore_errors=True)
                if not os.path.lexists(self._path / marker):
                    break
            else:
                raise UnavailableError(f"cannot remove the drafts in {self._path / marker}")

    def withdraw(self) -> None:
        self.evict([self.marker])

    @contextmanager
    def drafting(self, name: str) -> Iterator[pa.NativeFile]:
        handle = uuid.uuid4().hex  # It has no suffix, so that a search for *.parquet cannot find it.
        path = self._path / self.marker / handle
        try:
            with self._while_announced(), pa.OSFile(str(path), "wb") as file:
                yield file
                os.fsync(file.fileno())  # Or a power cut could leave `_SUCCESS` over a short file.
                size = file.tell()
        except BaseException:
            with suppress(OSError):  # The disk may be full, and then every retry would leave a piece.
                path.unlink()
            raise
        self.drafts.append(Draft(name, size, handle))

    def has_drafts(self, drafts: Sequence[Draft]) -> bool:
        with self._while_announced():
            hidden, shown = dict(_sizes_under(self._path / self.marker)), self.sizes()
        return all(hidden.get(draft.handle, shown.get(draft.name)) == draft.size for draft in drafts)

    def reveal(self, drafts: Sequence[Draft]) -> None:
        folders = {(self._path / draft.name).parent for draft in drafts} - {self._path}
        with self._while_announced():
            for folder in folders:
                folder.mkdir(exist_ok=True)
            for draft in drafts:
                try:
                    (self._path / self.marker / draft.handle).replace(self._path / draft.name)
                except FileNotFoundError:
                    if not (self.has(self.marker) and self.has(draft.name)):
                        raise TakenOverError(self) from None
            for folder in (*folders, self._path):
                sync_folder(folder)

    def delete(self, names: Collection[str]) -> None:
        discarded = self._path / self.marker / "discarded"
        with self._while_announced():
            for name in (SUCCESS, *names):
                with suppress(FileNotFoundError):
                    (self._path / name).replace(discarded)
                    discarded.unlink()
            for folder in {(self._path / name).parent for name in names} - {self._path}:
                with suppress(OSError):
                    folder.rmdir()
            sync_folder(self._path)

    @contextmanager
    def _our_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = OutOfReachError if error.errno in _LASTING_ERRORS else UnavailableError
            raise kind(f"cannot export to {self}: {error}") from error

    @contextmanager
    def _while_announced(self) -> Iterator[None]:
        with self._our_errors():
            try:
                yield
            except OSError as error:
                if self.has(self.marker):
                    raise
                raise TakenOverError(self) from error


def _sizes_under(folder: Path, prefix: str = "") -> Iterator[tuple[str, int]]:
    """Links are never followed, so nothing outside the place can pass for one of its files."""
    with suppress(FileNotFoundError), os.scandir(folder) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False) and not entry.name.startswith(MARKER_PREFIX):
                yield from _sizes_under(Path(entry), f"{prefix}{entry.name}/")
            else:
                with suppress(FileNotFoundError):
                    yield prefix + entry.name, entry.stat(follow_symlinks=False).st_size
