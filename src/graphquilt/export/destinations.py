"""Where an export goes, and how a reader can tell whether it is complete.

_WRITING-...   exists while a process writes, and says which export it is writing.
_EXPORT        says which run is exported, and lists every file that the export may come to hold.
_PART-I-OF-N   is written by each of several machines once it has written its share.
_SUCCESS       is written last.

Only files that an `_EXPORT` names are ever deleted, and a place that holds any other file is refused.

A process first makes its `_WRITING` marker and then looks for those of others, so of two that overlap, at
least one sees the other. It goes on only once no process of a different export can still change the place.
"""

import fcntl
import hashlib
import logging
import os
import shutil
import socket
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Final, Protocol

from pydantic import ValidationError

from graphquilt.errors import UsageError
from graphquilt.paths import local_path
from graphquilt.settings import Frozen
from graphquilt.storage.durable import sync_folder

log = logging.getLogger(__name__)

CLAIM: Final = "_EXPORT"
SUCCESS: Final = "_SUCCESS"
WRITING: Final = "_WRITING-"
_DRAFT: Final = ".graphquilt-draft-"
_EVICTION_TRIES: Final = 10
_IF_GONE: Final = "If its process is certainly gone, export with --take-over"


class Claim(Frozen):
    """What `_EXPORT` holds. Two exports with equal claims write exactly the same files."""

    run_id: str
    digest: str
    relation: str | None = None
    parts: int
    files: tuple[str, ...]

    @property
    def part_markers(self) -> list[str]:
        return [f"_PART-{part}-OF-{self.parts}" for part in range(self.parts) if self.parts > 1]

    @property
    def writer_prefix(self) -> str:
        """The prefix of its writers' markers. They all write the same files, so they may run together."""
        return f"{WRITING}{hashlib.sha256(self.model_dump_json().encode()).hexdigest()[:16]}-"


class Destination(Protocol):
    marker: str
    """The name of this writer's own `_WRITING` marker."""

    def announced(self) -> AbstractContextManager[None]:
        """Keep this writer's marker in place during the block. It may write and delete only then."""

    def evict(self, marker: str) -> bool:
        """Stop another writer from changing anything more here. Returns whether that was possible."""

    def names(self) -> set[str]: ...

    def read(self, name: str) -> bytes: ...

    def writing(self, name: str) -> AbstractContextManager[Path]:
        """Yield a local file to fill. It appears atomically under its name if the block succeeds."""

    def delete(self, names: set[str]) -> None: ...


class Folder:
    """A local folder as a destination.

    Each marker is itself a folder, and its writer makes every change by renaming a file out of it or into it.
    So removing the marker stops that writer for good, whether it is dead, paused or merely slow.
    """

    def __init__(self, path: Path, marker: str) -> None:
        self.path, self.marker = path, marker

    def __str__(self) -> str:
        return str(self.path)

    @contextmanager
    def announced(self) -> Iterator[None]:
        (self.path / self.marker).mkdir(parents=True)
        try:
            yield
        except OSError as error:
            if (self.path / self.marker).exists():
                raise
            raise UsageError(f"another export took over {self} while this one was being written") from error
        finally:
            self.evict(self.marker)

    def evict(self, marker: str) -> bool:
        for _ in range(_EVICTION_TRIES):  # A live writer may add a draft while the folder is being emptied.
            shutil.rmtree(self.path / marker, ignore_errors=True)
            if not os.path.lexists(self.path / marker):
                return True
        return False

    def names(self) -> set[str]:
        return {str(path.relative_to(self.path)) for path in _files_and_markers(self.path)}

    def read(self, name: str) -> bytes:
        return (self.path / name).read_bytes()

    @contextmanager
    def writing(self, name: str) -> Iterator[Path]:
        draft = self.path / self.marker / uuid.uuid4().hex
        yield draft
        with draft.open("rb") as file:  # Or a power cut could leave `_SUCCESS` over a short file.
            os.fsync(file.fileno())
        (self.path / name).parent.mkdir(exist_ok=True)
        draft.replace(self.path / name)
        for folder in {(self.path / name).parent, self.path}:
            sync_folder(folder)

    def delete(self, names: set[str]) -> None:
        discarded = self.path / self.marker / "discarded"
        for name in names:
            with suppress(FileNotFoundError):
                (self.path / name).replace(discarded)
                discarded.unlink()
        for folder in {(self.path / name).parent for name in names} - {self.path}:
            with suppress(OSError):
                folder.rmdir()
        sync_folder(self.path)


def _files_and_markers(folder: Path) -> Iterator[Path]:
    with suppress(FileNotFoundError):
        for path in folder.iterdir():
            if path.is_dir() and not path.is_symlink() and not path.name.startswith(WRITING):
                yield from _files_and_markers(path)
            else:
                yield path


class Bucket:
    """An S3 prefix as a destination.

    Nothing can stop a paused writer from uploading later, so its marker keeps other exports out instead.
    With `take_over`, the user vouches that any such writer is dead.
    """

    def __init__(self, url: str, marker: str, *, take_over: bool = False) -> None:
        from graphquilt.inputs import s3

        self._s3, self._url, self.marker = s3, url.rstrip("/"), marker
        self._take_over = take_over

    def __str__(self) -> str:
        return self._url

    @contextmanager
    def announced(self) -> Iterator[None]:
        """After a KeyboardInterrupt the marker stays, because threads may still be uploading."""
        _write(self, self.marker, f"process {os.getpid()} on {socket.gethostname()}\n")
        try:
            yield
        except Exception:
            self.delete({self.marker})
            raise
        self.delete({self.marker})

    def evict(self, marker: str) -> bool:
        if self._take_over:
            self.delete({marker})
        return self._take_over

    def names(self) -> set[str]:
        return {found.url.removeprefix(f"{self._url}/") for found in self._s3.list_under(self._url)}

    def read(self, name: str) -> bytes:
        url, size, etag = self._s3.describe(f"{self._url}/{name}")
        return bytes(self._s3.read(url, etag, 0, size)) if size else b""

    @contextmanager
    def writing(self, name: str) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="graphquilt-") as folder:
            yield Path(folder, "draft")
            self._s3.upload(f"{self._url}/{name}", Path(folder, "draft"))

    def delete(self, names: set[str]) -> None:
        for name in names:
            self._s3.delete(f"{self._url}/{name}")


@contextmanager
def exporting(out: str, claim: Claim, part: int, *, take_over: bool = False) -> Iterator[Destination]:
    """Prepare `out` for the claim's files and yield it. If the block succeeds, mark this part as done."""
    marker = claim.writer_prefix + uuid.uuid4().hex[:16]
    if out.startswith("s3://"):
        with _marked(Bucket(out, marker, take_over=take_over), claim, part) as bucket:
            yield bucket
        if claim.parts == 1 and (left := [name for name in bucket.names() if name.startswith(WRITING)]):
            log.warning("%s/%s will keep other exports out. %s", bucket, min(left), _IF_GONE)
        return
    path = local_path(out, "an export goes to a local folder or an s3:// URL").expanduser().resolve()
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.exists() and not path.is_dir():
            raise UsageError(f"{path} is a file, and an export is a folder")
        movable = os.access(path.parent, os.W_OK) and not path.is_mount() and path != Path.cwd()
        if movable and claim.parts == 1:
            with _renamed_into_place(Folder(path, marker)) as draft, _marked(draft, claim, part):
                yield draft
        else:
            with _marked(Folder(path, marker), claim, part) as folder:
                yield folder
    except OSError as error:
        raise UsageError(f"cannot export to {path}: {error}") from error


@contextmanager
def _renamed_into_place(place: Folder) -> Iterator[Folder]:
    """Write beside the destination and then rename, so an older export stays readable until the end.

    The markers of anyone who is writing to the older folder move away with it, which stops those writers.
    """
    _earlier_claim(place)
    with _draft_folder(place.path) as temporary:
        yield Folder(temporary / "new", place.marker)
        _earlier_claim(place)  # Someone may have put a file there in the meantime.
        if place.path.exists():
            place.path.rename(temporary / "old")
        try:
            (temporary / "new").rename(place.path)
        except BaseException:
            with suppress(OSError):
                (temporary / "old").rename(place.path)
            raise
        sync_folder(place.path.parent)


@contextmanager
def _draft_folder(place: Path) -> Iterator[Path]:
    """A new folder beside the place. It is locked while in use, so a later export can tell if it is dead."""
    prefix = f"{_DRAFT}{hashlib.sha256(os.fsencode(place.name)).hexdigest()[:8]}-"
    for other in list(place.parent.glob(f"{prefix}*")):
        with suppress(OSError), (other / "lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # Renaming it first stops its writer, should that be alive on a file system with no shared locks.
            shutil.rmtree(other.rename(other.with_name(prefix + uuid.uuid4().hex[:16])))
    folder = Path(tempfile.mkdtemp(prefix=prefix, dir=place.parent))
    try:
        with (folder / "lock").open("a") as lock:
            with suppress(OSError):  # Where there are no locks, no draft is ever taken for dead.
                fcntl.flock(lock, fcntl.LOCK_EX)
            yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)


@contextmanager
def _marked(place: Destination, claim: Claim, part: int) -> Iterator[Destination]:
    with place.announced():
        _exclude_other_exports(place, claim)
        earlier = _earlier_claim(place)
        if earlier and earlier != claim:
            _clear(place, earlier, claim)
        if earlier != claim:
            _write(place, CLAIM, claim.model_dump_json(indent=1))
        yield place
        if claim.parts > 1:
            _write(place, claim.part_markers[part], "")
        if place.names().issuperset(claim.part_markers):
            _write(place, SUCCESS, "")


def _exclude_other_exports(place: Destination, claim: Claim) -> None:
    """Evict the writers of other exports, or refuse to go on. Only an export in one part may evict."""
    for name in sorted(place.names()):
        is_other = name.startswith(WRITING) and not name.startswith(claim.writer_prefix)
        if is_other and not (claim.parts == 1 and place.evict(name)):
            raise UsageError(
                f"another export is being written to {place}. Wait for it, or choose a new place. "
                f"{_IF_GONE}, or delete {place}/{name}"
            )


def _clear(place: Destination, earlier: Claim, claim: Claim) -> None:
    """Remove an earlier export. Its markers are deleted first, so it stops looking complete."""
    if claim.parts > 1:  # A part cannot know whether the others have begun, so it deletes nothing.
        raise UsageError(f"{place} holds another export, of run {earlier.run_id}; parts need a new place")
    place.delete({SUCCESS})
    place.delete(set(earlier.part_markers))
    # A name that both exports use is left to be overwritten. Otherwise a slow writer could delete a file
    # that another writer of this same export has already replaced.
    place.delete(place.names() & set(earlier.files) - set(claim.files))


def _earlier_claim(place: Destination) -> Claim | None:
    """The claim of any export that is there, even an unfinished one. Any other file raises an error."""
    names, claim = {name for name in place.names() if not name.startswith(WRITING)}, None
    if CLAIM in names:
        with suppress(ValidationError):
            claim = Claim.model_validate_json(place.read(CLAIM))
            names -= {CLAIM, SUCCESS, *claim.files, *claim.part_markers}
    if names:
        raise UsageError(f"{place} holds {min(names)}, which no export wrote; choose an empty place")
    return claim


def _write(place: Destination, name: str, text: str) -> None:
    with place.writing(name) as path:
        path.write_text(text, encoding="utf-8")
