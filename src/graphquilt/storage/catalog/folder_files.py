"""A folder as the place of a log. It takes no lock, so machines may share it and processes be paused."""

import ctypes
import errno
import os
import random
import secrets
import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Final

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.paths import opened, own_like
from graphquilt.storage.bucket import Listed
from graphquilt.storage.catalog.commit_log import (
    CHECKPOINT,
    FOLDER,
    Delete,
    NotWrittenError,
    is_reserved,
    name_of,
)
from graphquilt.storage.durable import sync_folder

if TYPE_CHECKING:
    from obstore import GetOptions

_DRAFT: Final = ".draft-"
_TRASH: Final = "trash-"
"""It is not hidden, so that `rm *` takes it."""
_DRAFT_SECONDS: Final = 86_400
_BALLAST_BYTES: Final = 1 << 20
_DENIALS: Final = (errno.EACCES, errno.EPERM, errno.EROFS)
_FULL: Final = (errno.ENOSPC, errno.EDQUOT)
_NO_LINKS: Final = (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS)
_AT_FDCWD: Final = -100
_RENAME_NOREPLACE: Final = 1


class FolderFiles:
    """Implements `Files`. It never makes the home's folder, which may be a mount that has gone away."""

    def __init__(self, root: Path) -> None:
        self.url = str(root)
        self._root = root
        self._ballasts = (root / FOLDER / "ballast", root / FOLDER / "last-ballast")
        """Whatever fills the disk may take what a write frees. So the last is left for the next command."""

    def get(self, name: str, size: int = 0, options: "GetOptions | None" = None) -> memoryview | None:
        with self._errors(), suppress(FileNotFoundError), (self._root / name).open("rb") as file:
            if (options or {}).get("if_match") in (None, _listed(os.fstat(file.fileno())).etag):
                return memoryview(file.read())
        return None

    def create(self, name: str, data: bytes, *, through: str = "") -> bool:
        """A file that goes `through` a folder is made only while that is there, however long we pause.

        Its own folder is made if need be, for the users of that one.
        """
        path = self._root / name
        with self._draft(self._root / through if through else path.parent, data) as draft, self._errors():
            if through and not path.parent.is_dir():
                self.make_folder(str(path.parent.relative_to(self._root)), like=draft.parent)
            is_new = _name_unless_taken(draft, path)
            sync_folder(path.parent)  # Whoever was first may not have done so yet.
        return is_new

    def replace(self, name: str, data: bytes) -> None:
        path = self._root / name
        with self._draft(path.parent, data) as draft, self._errors():
            draft.replace(path)
            sync_folder(path.parent)

    def list(self, folder: str, *, after: str = "") -> dict[str, Listed]:
        path = self._root / folder
        with self._errors():
            while True:
                with suppress(FileNotFoundError):
                    listing = {name: _listed((path / name).stat()) for name in _names(path, after)}
                    # Meanwhile a checkpoint may have let these files be deleted, and even be made again.
                    later = _names(path, after)
                    is_pruned = any(name.endswith(CHECKPOINT) for name in later - listing.keys())
                    if listing.keys() <= later and not is_pruned:
                        break
            # A writer may not have synced its file yet. The revision that follows `after` is known.
            newest = max((name for name in listing if not is_reserved(name)), default="")
            if newest >= (name_of(int(after) + 2) if after else "0"):
                with suppress(OSError):
                    sync_folder(path)
        return listing

    def delete(self, names: Sequence[str]) -> None:
        with self._errors():
            for name in names:
                (self._root / name).unlink(missing_ok=True)

    @contextmanager
    def deleter(self) -> Iterator[Delete]:
        """Deletes by way of a new folder inside the log's, which a copy that takes the log's place lacks."""

        def delete(names: Sequence[str]) -> None:
            with self._errors():
                for name in names:
                    with suppress(FileNotFoundError):
                        (self._root / name).rename(trash / Path(name).name)

        trash = self._root / FOLDER / f"{_TRASH}{secrets.token_hex(8)}"
        with self._errors():
            trash.mkdir()
        try:
            yield delete
        finally:
            shutil.rmtree(trash, ignore_errors=True)

    def now(self) -> float:
        """The time by the clock that stamps the files, which on a shared folder is its server's."""
        with self._draft(self._root / FOLDER, b"") as draft, self._errors():
            return draft.stat().st_mtime

    def make_folder(self, name: str, *, like: Path | None = None) -> None:
        """Make a folder for the users of the file that it is `like`, or else by our umask."""
        folder = self._root / name
        with self._errors(), suppress(FileExistsError):
            model = (like or self._root).stat()
            folder.mkdir()
            with opened(folder, os.O_DIRECTORY | os.O_NOFOLLOW) as made:  # The home's owner could swap it.
                own_like(made, model)
                with suppress(OSError):
                    if like:
                        may_enter = (model.st_mode & 0o444) >> 2
                        os.fchmod(made, model.st_mode & 0o666 | may_enter)
            sync_folder(self._root)

    def tidy(self) -> None:
        """Remove what dead writers have left, and keep files whose space we give up when the disk is full."""
        with suppress(OSError, UnavailableError, AccessDeniedError):
            for draft in (self._root / FOLDER).glob(f"{_DRAFT}*"):
                if self.now() - draft.stat().st_mtime > _DRAFT_SECONDS:
                    draft.unlink()
            for trash in (self._root / FOLDER).glob(f"{_TRASH}*"):
                if self.now() - trash.stat().st_mtime > _DRAFT_SECONDS:
                    shutil.rmtree(trash, ignore_errors=True)
            free = shutil.disk_usage(self._root).free
            if free < _BALLAST_BYTES:
                for ballast in (*self._ballasts, self._root / "catalog.sqlite-ballast"):
                    ballast.unlink(missing_ok=True)
            for ballast in self._ballasts:
                if free > 4 * _BALLAST_BYTES and not os.path.lexists(ballast):
                    # A disk that compresses would not store zeros.
                    ballast.write_bytes(random.Random().randbytes(_BALLAST_BYTES // 2))

    @contextmanager
    def _draft(self, folder: Path, data: bytes) -> Iterator[Path]:
        draft = folder / f"{_DRAFT}{secrets.token_hex(8)}"
        try:
            with self._errors(NotWrittenError):
                try:
                    _write(draft, data, is_at_top=folder == self._root)
                except OSError as error:
                    if error.errno not in _FULL:
                        raise
                    self._ballasts[0].unlink(missing_ok=True)
                    _write(draft, data, is_at_top=folder == self._root)
            yield draft
        finally:
            with suppress(OSError):
                draft.unlink()

    @contextmanager
    def _errors(self, kind: type[UnavailableError] = UnavailableError) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno in _DENIALS:
                raise AccessDeniedError(f"{self.url}: access is denied: {error.strerror}") from error
            raise kind(f"waiting for the catalog at {self.url}: {error.strerror}") from error


def _names(folder: Path, after: str) -> set[str]:
    """Those that begin with a digit, as all of a log's do."""
    try:
        with os.scandir(folder) as entries:
            return {
                each.name
                for each in entries
                if each.name > after and each.name[0].isdigit() and each.is_file()
            }
    except (FileNotFoundError, NotADirectoryError):
        return set()


def _listed(found: os.stat_result) -> Listed:
    etag = f"{found.st_ino}-{found.st_mtime_ns}-{found.st_size}"
    return Listed(size=found.st_size, etag=etag, written=found.st_mtime)


def _write(path: Path, data: bytes, *, is_at_top: bool) -> None:
    """Whoever may read the folder may read the file, whatever our umask. A closed top may yet be opened."""
    with path.open("wb") as file:
        with suppress(OSError):  # Some file systems have no modes.
            folder = path.parent.stat()
            is_closed_top = is_at_top and not folder.st_mode & 0o077
            later_readers = os.fstat(file.fileno()).st_mode & 0o044 if is_closed_top else 0
            os.fchmod(file.fileno(), folder.st_mode & 0o666 | later_readers)
            own_like(file.fileno(), folder)
        if data:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())


def _name_unless_taken(draft: Path, path: Path) -> bool:
    """A link is atomic on NFS too. File systems that have no links can rename without replacing."""
    try:
        os.link(draft, path)
    except FileExistsError:
        return False
    except OSError as error:
        if error.errno not in _NO_LINKS:
            raise
        rename = ctypes.CDLL(None, use_errno=True).renameat2
        if rename(_AT_FDCWD, bytes(draft), _AT_FDCWD, bytes(path), _RENAME_NOREPLACE) == 0:
            return True
        if (number := ctypes.get_errno()) == errno.EEXIST:
            return False
        if number in (errno.EINVAL, *_NO_LINKS):
            raise UsageError(f"{path.parent} cannot hold a catalog: its file system has no links") from error
        raise OSError(number, os.strerror(number)) from error
    return True
