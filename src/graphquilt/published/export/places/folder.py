"""A place that is a folder, where a file gets its name by a hard link."""

import errno
import os
import stat
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.published.export.places.base import (
    CLAIM,
    DRAFT,
    PART_BYTES,
    PARTIAL,
    PARTIAL_CLAIM,
    SUCCESS,
    BasePlace,
    Content,
    OutOfReachError,
)
from graphquilt.storage.durable import make_folder, sync_folder

_WHOLE_CLAIM: Final = f"{PARTIAL_CLAIM}-"
"""Without hard links, a claim is written in place. A copy has such a name until that has been done."""
_LASTING_ERRORS: Final = {
    errno.EACCES,
    errno.EPERM,
    errno.EROFS,
    errno.ENOTDIR,
    errno.EEXIST,
    errno.ENOENT,
    errno.ENAMETOOLONG,
}
_NO_LINKS: Final = {errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS, errno.EMLINK}
"""How s3fs, gcsfuse and many SMB shares refuse a hard link."""


class Folder(BasePlace):
    """The object store library has a store for folders, but it neither syncs files nor hides partial ones."""

    def __init__(self, path: str) -> None:
        self.name = path
        self._path = Path(path)

    def create(self) -> None:
        """Only a client makes the folder. Workers that each made their own would scatter the export."""
        with self._our_errors():
            if self._path.is_file():
                raise UsageError(f"{self.name} is a file, and an export is a folder")
            make_folder(self._path)
            if not os.access(self._path, os.W_OK):
                raise OutOfReachError(f"cannot export to {self.name}: it is not writable")

    def partials(self) -> list[str]:
        with self._our_errors():
            return [path.name for path in self._path.glob(f"{PARTIAL}*")]

    def time_of(self, name: str) -> int:
        with self._our_errors(), suppress(FileNotFoundError):
            return max((self._path / name).stat().st_mtime_ns, 1)
        return 0

    def remove(self, name: str) -> None:
        with self._our_errors():
            (self._path / name).unlink(missing_ok=True)

    def sizes(self) -> dict[str, int]:
        with self._our_errors():
            paths = (path for path in self._path.rglob("*") if not path.name.startswith(PARTIAL))
            files = (path for path in paths if path.is_symlink() or not path.is_dir())
            return {str(path.relative_to(self._path)): path.lstat().st_size for path in files}

    def has(self, name: str) -> bool:
        with self._our_errors():
            return (self._path / name).exists()

    def size_of(self, name: str) -> int | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return (self._path / name).stat().st_size
        return None

    def is_claimed(self) -> bool:
        """In a folder like /tmp, a stranger's file must not keep everyone from exporting."""
        with self._our_errors():
            if not (claim := self._path / CLAIM).is_file():
                return False
            folder = self._path.stat()
            return not folder.st_mode & stat.S_ISVTX or claim.lstat().st_uid in (folder.st_uid, os.geteuid())

    def read(self, name: str) -> bytes | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return (self._path / name).read_bytes()
        return None

    def stream(self, name: str) -> Iterator[bytes]:
        with self._our_errors(), (self._path / name).open("rb") as file:
            while chunk := file.read(PART_BYTES):
                yield chunk

    def parents(self) -> list[str]:
        return [str(parent) for parent in self._path.parents]

    def write_if_absent(self, name: str, content: bytes) -> None:
        self.write(name, [content])

    def add(self, name: str, content: Content) -> None:
        self.write(name, content)

    def write(self, name: str, chunks: Iterable[bytes], most_bytes: int = 0) -> None:
        """Write a file durably. A link never replaces a file, so the first writer to finish wins."""
        path = self._path / name
        partial = self._path / f"{PARTIAL_CLAIM if name == CLAIM else PARTIAL}_{uuid.uuid4().hex}"
        with self._our_errors():
            try:
                with partial.open("wb") as file:
                    file.writelines(chunks)
                    file.flush()
                    os.fsync(file.fileno())
                make_folder(path.parent)
                _put_in_place(partial, path)
            except (FileExistsError, FileNotFoundError):
                # Another writer of the same export was first, and may have tidied our file away.
                if not (path.exists() or name.startswith(DRAFT)):
                    raise
            finally:
                partial.unlink(missing_ok=True)
            sync_folder(path.parent)

    def mark(self, draft: str) -> None:
        with self._our_errors():
            with suppress(FileNotFoundError):
                if not self.has(SUCCESS):
                    (self._path / draft).rename(self._path / SUCCESS)
            sync_folder(self._path)

    def finish_claim(self) -> None:
        """Finish a claim that is half written, if the copies beside it leave no doubt whose it is."""
        with self._our_errors(), suppress(FileNotFoundError):
            copies = {self.read(copy.name): copy for copy in self._path.glob(f"{_WHOLE_CLAIM}*")}
            copies.pop(None, None)
            begun = (self._path / CLAIM).read_bytes()  # If it is still unfinished, we saw its writer's copy.
            for content, copy in copies.items() if len(copies) == 1 else ():
                if content and content != begun and content.startswith(begun.rstrip(b"\0")):
                    copy.rename(self._path / CLAIM)
                    sync_folder(self._path)

    @contextmanager
    def _our_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            kind = OutOfReachError if error.errno in _LASTING_ERRORS else UnavailableError
            raise kind(f"cannot export to {self.name}: {error}") from error


def _put_in_place(partial: Path, path: Path) -> None:
    try:
        path.hardlink_to(partial)
    except OSError as error:
        if error.errno not in _NO_LINKS:
            raise
        if path.name == CLAIM:
            _write_in_place(partial, path)
        elif not path.exists():  # If another writer slips in, the file that we replace has the same bytes.
            partial.rename(path)


def _write_in_place(partial: Path, claim: Path) -> None:
    """Rivals write other claims, so this must not replace one. If we are stopped halfway, our copy stays."""
    content = partial.read_bytes()
    copy = partial.rename(partial.with_name(f"{_WHOLE_CLAIM}{uuid.uuid4().hex}"))
    sync_folder(claim.parent)
    with suppress(FileExistsError), claim.open("xb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    copy.unlink(missing_ok=True)
