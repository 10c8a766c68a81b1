"""Keeps one copy of each blob as a file. Both a storage node and the embedded store are built on this."""

import errno
import mmap
import os
import re
import shutil
import stat
import tempfile
import time
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from enum import Enum
from itertools import count, filterfalse
from pathlib import Path
from typing import Final, NamedTuple, Protocol

from graphquilt.crashpoints import crash_point
from graphquilt.errors import UsageError
from graphquilt.hangs import lock_within
from graphquilt.paths import close_to_others, opened, own_like
from graphquilt.storage.blobs import removal
from graphquilt.storage.blobs.notice import Notice
from graphquilt.storage.blobs.parts import PartReader
from graphquilt.storage.catalog.ownership import OF_A_HOME, Stamp
from graphquilt.storage.durable import make_folder, sync_folder
from graphquilt.storage.formats import CHECKPOINT, SPARE, BlobRef, Sealed, hash_of, is_for_readers, is_scratch
from graphquilt.storage.volume import Volume

SPACE: Final = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}")
DIGEST: Final = re.compile(r"[0-9a-f]{64}")
TURN_SECONDS = 10.0
_LOCK = re.compile(r"[0-9a-f]{64}\.[0-9]+")
ABANDONED_SECONDS = 600
"""Other processes write to the folder too, so a draft must be this old to count as abandoned."""
_RESERVE_BYTES = 256 << 20
"""Blobs leave this much free, or a fifth of a tiny disk. A catalog that shares the disk must be able to
record a failure, a cancellation or a reader's hold.
"""
OVERLOADED: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""These errors are the process's, and say nothing about any file."""
DAMAGED: Final = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.EISDIR)
_ABSENT: Final = (FileNotFoundError, NotADirectoryError)
_DIRECT_ALIGNMENT: Final = 256 << 10
_HASHED_AT_ONCE: Final = 4 << 20
_SLOTS: Final = 1 << 20


class FailedCopies:
    """What a store remembers of the copies that have failed it. Their sizes alone would have them counted.

    A set of files, in memory that stays shared after a fork. The disk may be in no state to keep it.

    A file that is written again is no longer in it. Two files rarely have the same slot, and a restart
    forgets them all: such a copy is counted until it fails again.
    """

    def __init__(self) -> None:
        self._slots = memoryview(mmap.mmap(-1, 8 * _SLOTS)).cast("q")

    def __contains__(self, file: os.stat_result) -> bool:
        key = _key(file)
        return self._slots[key % _SLOTS] == key

    def add(self, file: os.stat_result) -> None:
        key = _key(file)
        self._slots[key % _SLOTS] = key

    def discard(self, file: os.stat_result) -> None:
        if file in self:
            self._slots[_key(file) % _SLOTS] = 0


def _key(file: os.stat_result) -> int:
    return hash((file.st_ino, file.st_size, file.st_mtime_ns)) or 1


class Copies(NamedTuple):
    """How many copies of a blob were found."""

    sound: int
    corrupt: int


MISSING = Copies(sound=0, corrupt=0)
SOUND = Copies(sound=1, corrupt=0)
CORRUPT = Copies(sound=0, corrupt=1)


class Condition(Enum):
    """What a disk says of one copy, as the bytes of an audit's answer."""

    MISSING = b"\0"
    SOUND = b"\1"
    CORRUPT = b"\2"
    UNREADABLE = b"\2\1"
    """The disk fails to read this file, though it can read another. That may pass."""
    UNKNOWN = b"\2\2"
    """The store or its whole disk is in trouble, so it cannot tell."""

    @property
    def copies(self) -> Copies:
        is_corrupt = self in (Condition.CORRUPT, Condition.UNREADABLE)
        return Copies(sound=int(self is Condition.SOUND), corrupt=int(is_corrupt))

    def is_hopeless(self, *, overdue: bool) -> bool:
        """Whether a deep inspection that found this shows that the disk will never give a sound copy."""
        return self in (Condition.MISSING, Condition.CORRUPT) or (overdue and self is Condition.UNREADABLE)


class Fill(Protocol):
    def __call__(self, refs: Sequence[BlobRef], *, deep: bool) -> None:
        """Fetch from the home those of these cached copies that are missing or, if `deep`, corrupt."""


def check_space(space: str) -> None:
    if not SPACE.fullmatch(space):
        raise UsageError(f"a space's name must match {SPACE.pattern}, and {space[:200]!r} does not")


def _check_digest(digest: str) -> None:
    if not DIGEST.fullmatch(digest):
        raise UsageError(f"{digest[:200]!r} is not a SHA-256 digest")


class Disk:
    """Files at `root/space/digest`. Safe to share between threads and between processes."""

    def __init__(
        self,
        root: Path,
        name: str = OF_A_HOME,
        *,
        cache_tables: bool = False,
        volume: Volume | None = None,
        is_private: bool = False,
    ) -> None:
        """`name` is that of the store whose disk it is. That is always private, and a home may be shared."""
        self._is_private = is_private or name != OF_A_HOME
        self.root = root.absolute()
        self.name = name
        self.stamp = Stamp(self.root, name, is_private=self._is_private)
        self.notice = Notice(self.root)
        self._volume = volume
        self._prefix = f"{self.root}/"
        """Paths are mostly strings, because joining others would take longer than reading a small section."""
        self._incoming = self.root / ".incoming"
        self._failed = FailedCopies()
        self._cache_tables = cache_tables

    def put(self, blob: Sealed, catalog: str, *, counts: bool = True) -> None:
        self.stamp.claim(catalog)
        self.write(blob.ref.space, blob.ref.digest, [blob.data], counts=counts)

    def write(self, space: str, digest: str, chunks: Iterable[memoryview], *, counts: bool = True) -> None:
        """Store a blob over any copy that is there. If `chunks` raises, nothing is stored.

        Scratch is not synced. Much of it is deleted before the kernel has written it out, and a file that a
        power cut has torn fails its checksums, as a corrupt one does. But a store syncs a checkpoint.
        A spare, and a copy that never `counts`, are written like scratch.
        """
        durable = counts and not (is_scratch(space) or space.endswith(SPARE))
        is_synced = durable or (space.endswith(CHECKPOINT) and self.name != OF_A_HOME)
        if not durable and self.notice.is_given():
            raise OSError(errno.ESHUTDOWN, "this worker is leaving")
        target = Path(self._path(space, digest))
        self._make_folders()
        draft = self._incoming / f"{space}~{uuid.uuid4().hex}"
        # If a temporary folder was emptied, another user may have made ours again.
        mode = 0o600 if self._is_private and not durable else 0o666
        try:
            with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
                if not (self._is_private or is_for_readers(space)):
                    keep_for_writers(file.fileno(), self.root)
                for chunk in chunks:
                    self._check_room(chunk.nbytes)
                    file.write(chunk)
                file.flush()
                self._check_room(0)  # Others may have been writing too.
                crash_point("blob-before-fsync")
                if is_synced:
                    os.fsync(file.fileno())
                written = os.fstat(file.fileno())
            crash_point("blob-after-fsync")
            # A copy on a bare mount point would be hidden when the volume returns.
            if durable and self._volume and not self.id():
                raise OSError(errno.ENODEV, "the catalog does not list this disk yet")
            while not _move(draft, target, is_shared=not self._is_private):
                pass
        except BaseException:
            draft.unlink(missing_ok=True)
            raise
        try:
            if is_synced:
                self._sync_folders(target)
        except OSError:
            # No audit may count this copy. But it stays, since another put may just have confirmed that name.
            self._failed.add(written)
            raise

    def _make_folders(self) -> None:
        if not self._incoming.is_dir():
            make_folder(self._incoming)
            if self._is_private:
                close_to_others(self.root)

    def _sync_folders(self, file: Path) -> None:
        sync_folder(file.parent)
        # The root is always synced, because whoever made the space's folder may not have done so yet.
        sync_folder(self.root)

    def parts(self) -> PartReader:
        return PartReader(self._path, cache_tables=self._cache_tables)

    def inspect(self, space: str, digest: str, size: int | None = None, *, deep: bool) -> Condition:
        """Only a `deep` inspection reads the copy. If that fails, so does every other until it is mended."""
        path = Path(self._path(space, digest))
        file = None
        try:
            file = path.stat()
            if size not in (None, file.st_size):
                return Condition.CORRUPT
            if not deep:
                return Condition.CORRUPT if file in self._failed else Condition.SOUND
            if _digest(path, from_disk=not is_scratch(space)) != digest:
                self._failed.add(file)
                return Condition.CORRUPT
            if file in self._failed:
                self._sync_folders(path)  # That may be what failed.
                self._failed.discard(file)
        except _ABSENT:
            return Condition.MISSING
        except OSError as error:
            if file and error.errno not in OVERLOADED:
                self._failed.add(file)
            is_this_file = error.errno in DAMAGED and self.stamp.is_readable()
            return Condition.UNREADABLE if is_this_file else Condition.UNKNOWN
        return Condition.SOUND

    def id(self) -> str:
        """It is empty until the catalog lists the disk."""
        return self._volume.disk() if self._volume else ""

    def precious(self, written_before: float) -> list[tuple[str, str]]:
        """The space and the digest of each such copy."""
        found = []
        for space in filterfalse(is_scratch, self.spaces()):
            for path in (self.root / space).glob("*"):
                with suppress(OSError):
                    if DIGEST.fullmatch(path.name) and path.stat().st_mtime < written_before:
                        found.append((space, path.name))
        return found

    def delete(self, space: str, digest: str) -> None:
        with suppress(OSError):
            Path(self._path(space, digest)).unlink()

    def remove(self, blobs: Iterable[tuple[str, str]], confirm: Callable[[], None]) -> None:
        """Delete these, by space and digest. The precious ones stay if `confirm` raises: see `removal`."""
        precious = []
        for space, digest in blobs:
            if is_scratch(space):
                self.delete(space, digest)
            else:
                precious.append(Path(self._path(space, digest)))
        removal.remove(precious, confirm)

    def sweep(self, space: str, keep: Collection[str], confirm: Callable[[], None] | None = None) -> bool:
        """Returns whether we had the right to."""
        check_space(space)
        folder = self.root / space
        is_allowed = True
        if confirm and not is_scratch(space):
            is_allowed = removal.remove_all_but(folder, keep, confirm)
        else:
            try:
                for path in folder.iterdir():
                    if path.name not in keep:
                        path.unlink(missing_ok=True)
            except OSError as error:
                is_allowed = not isinstance(error, PermissionError)
        with suppress(OSError):
            folder.rmdir()
        self.drop_drafts(older_than=ABANDONED_SECONDS)
        return is_allowed

    def spaces(self) -> set[str]:
        return {path.name for path in self.root.glob("*/") if SPACE.fullmatch(path.name)}

    @contextmanager
    def locked(self, digest: str) -> Iterator[None]:
        """Take turns at a blob with other threads and processes. The locks' files go with the drafts.

        The turns only spare work. So if one lasts too long, those who wait form a new queue beside it.
        """
        _check_digest(digest)
        self._make_folders()
        for queue in count():
            with (self._incoming / f"{digest}.{queue}").open("a") as lock:
                if lock_within(lock.fileno(), TURN_SECONDS):
                    yield
                    return

    def drafts(self) -> set[str]:
        names = (each.name for each in self._incoming.glob("*"))
        return {f"{self._incoming.name}/{name}" for name in names if not _LOCK.fullmatch(name)}

    def drop_drafts(self, *, older_than: float, of: str = "") -> None:
        """Remove what writers that crashed have left behind, of the spaces that begin so."""
        for draft in self._incoming.glob(f"{of}*"):
            with suppress(OSError):
                if not older_than or self._now() - draft.stat().st_mtime >= older_than:
                    draft.unlink()

    def _now(self) -> float:
        """The earlier of our clock and the files', since other machines may share the folder."""
        with suppress(OSError), tempfile.TemporaryFile(dir=self._incoming) as probe:
            return min(time.time(), os.fstat(probe.fileno()).st_mtime)
        return time.time()

    def room(self) -> tuple[int, int]:
        """How many more bytes of blobs it would take, and its file system's size without reserved blocks."""
        usage = shutil.disk_usage(self.root)
        total = usage.used + usage.free
        return usage.free - min(_RESERVE_BYTES, total // 5), total

    def _check_room(self, size: int) -> None:
        free, total = self.room()
        if total and free < size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _path(self, space: str, digest: str) -> str:
        if not (SPACE.fullmatch(space) and DIGEST.fullmatch(digest)):
            check_space(space)
            _check_digest(digest)
        return f"{self._prefix}{space}/{digest}"


def _digest(path: Path, *, from_disk: bool) -> str:
    """The page cache would hide a bad sector, so `from_disk` goes around it where the file system can."""
    if from_disk:
        try:
            return hash_of(_pieces(path, os.O_DIRECT), like=path.name)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
    return hash_of(_pieces(path, 0), like=path.name)


def _pieces(path: Path, flags: int) -> Iterator[memoryview]:
    with opened(path, os.O_RDONLY | flags) as descriptor:
        left = os.fstat(descriptor).st_size
        aligned = memoryview(mmap.mmap(-1, _HASHED_AT_ONCE, flags=mmap.MAP_PRIVATE))
        while left > 0 and (got := os.readv(descriptor, [aligned[: left + -left % _DIRECT_ALIGNMENT]])):
            yield aligned[:got]
            left -= got


def _move(draft: Path, target: Path, *, is_shared: bool) -> bool:
    """Rename the draft, or make its folder and return False. Sweeps remove empty folders at any time."""
    try:
        draft.replace(target)
    except FileNotFoundError:
        if not draft.exists():
            raise
        with suppress(FileExistsError):
            target.parent.mkdir()
            if is_shared:
                _give_to_the_homes_users(target.parent)
        return False
    return True


def keep_for_writers(file: int, root: Path) -> None:
    """Close a blob to those who may only read the home."""
    with suppress(OSError):  # Some file systems have no modes.
        model = root.stat()
        own_like(file, model)
        may_write = model.st_mode & 0o022
        os.fchmod(file, os.fstat(file).st_mode & (0o600 | may_write | may_write << 1))


def _give_to_the_homes_users(space: Path) -> None:
    """Any of them may be the one whose retention must delete our blobs, whatever our umask."""
    with suppress(OSError):  # Some file systems have no modes, and a sweep may have removed the folder.
        if (model := space.parent.stat()).st_mode & stat.S_ISVTX:  # There, each deletes only their own.
            return
        with opened(space, os.O_DIRECTORY | os.O_NOFOLLOW) as made:  # The home's owner could swap it.
            own_like(made, model)
            os.fchmod(made, stat.S_IMODE(model.st_mode) | stat.S_IRWXU)
