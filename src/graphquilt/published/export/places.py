"""Where an export goes. A *place* is a folder or a prefix in a bucket, and takes one export for good.

The file `_EXPORT` holds the *claim*, which says whose place it is. It is made only if it does not exist and
is never changed, so of two exports that race for a place exactly one may write there. Every file appears
whole or not at all, and has the same contents whoever writes it, so any write may be repeated or run late.

A writer may be paused for days, and someone may meanwhile empty the place and use it again. So a file is
written under a hidden name, the claim is checked, and it gets its own name in one step that fails if the
hidden file is gone. Whoever claims a place first deletes the hidden files that are left there.
A file that is too large to copy is uploaded in parts instead, which nothing can stop. That takes a place that
is named for its run, and a record in the catalog which keeps every other export from it.

`_SUCCESS` must not appear after a rollback either. Its hidden file is a *draft*, which a rollback deletes.
"""

import errno
import hashlib
import math
import os
import re
import stat
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Final, Self

from obstore import exceptions, open_writer
from pydantic import Field, ValidationError

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export.options import (
    ChangedSince,
    Dimensions,
    ExportOptions,
    Format,
    OfATable,
    Precision,
    TableOptions,
)
from graphquilt.settings import DIMENSION, Frozen
from graphquilt.storage.durable import make_folder, sync_folder
from graphquilt.storage.object_stores import (
    create_object,
    is_object_url,
    is_relayed,
    locate,
    longer_timeout,
    refusal,
    without_reply,
)

CLAIM: Final = "_EXPORT"
SUCCESS: Final = "_SUCCESS"
_PARTIAL: Final = ".graphquilt-partial-"
"""A file has such a name until it is whole. Spark and PyArrow skip names that begin with a dot."""
_DRAFT: Final = f"{_PARTIAL}mark-"
_UNSTOPPABLE: Final = f"{_PARTIAL}unstoppable"
"""In a store that will not copy, a writer leaves this before it last looks at its draft."""
_PARTIAL_CLAIM: Final = f"{_PARTIAL}claim"
_WHOLE_CLAIM: Final = f"{_PARTIAL_CLAIM}-"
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
_TAG: Final = "graphquilt"
"""A file that is not copied has its claim's tag in this attribute."""
_PART_BYTES: Final = 16 << 20
_MOST_PARTS: Final = 10_000
"""S3 takes no more for one object."""
_LARGEST_CREATE: Final = 1 << 29
"""An upload on the condition that it replaces nothing must be held in memory."""
_UPLOAD_SECONDS: Final = 60
"""What a part is given at first."""
_UPLOADS: Final = 3
_COPIES_SLOWLY: Final = ("az://", "abfs://", "abfss://")
"""Azure may answer a copy at once. The new file is then empty until it has all its bytes."""
_COPY_SECONDS: Final = 300
_WILL_NOT_COPY: Final = re.compile(r"status(?: code)?: (?!408|409|429)(4\d\d|501)")
"""The three that are left out may pass, like an error of the server's."""


class OutOfReachError(UsageError):
    """This machine cannot write to the place, and waiting will not help. Another machine may be able to."""


class _UploadLostError(UnavailableError):
    """The store no longer knows our upload in parts. It may have completed it, and lost its answer."""


class TooLargeError(UsageError):
    """The store will not copy a file, and only an upload in parts can write it."""


class _TakenError(UsageError):
    """The place holds something else."""


class Claim(Frozen):
    """What `_EXPORT` holds. Two exports with equal claims have the same files."""

    run_id: str
    digest: str
    format: Format
    precision: Precision
    types: tuple[str, ...]
    relation: str | None
    changed_since: ChangedSince = None
    table: OfATable[TableOptions] = None
    groups: OfATable[str] = None
    dimensions: Dimensions = DIMENSION
    axes: str = Field(default="", exclude_if=lambda digest: not digest)
    """The digest of another run's manifest, if an upgrade has since had its vectors reduced by that."""
    has_run_column: bool = False
    """An export that version 0.4 or an earlier one began is finished without that column."""
    forgot: Annotated[bool, Field(exclude_if=lambda forgot: not forgot)] = False
    """Whether the run was trained from nothing, so that every vector has moved."""

    @classmethod
    def of(
        cls, options: ExportOptions, *, run_id: str, digest: str, forgot: bool = False, axes: str = ""
    ) -> Self:
        asked = options.model_dump(exclude={"place"})
        axes = axes if options.dimensions < DIMENSION else ""
        return cls(run_id=run_id, digest=digest, has_run_column=True, forgot=forgot, axes=axes, **asked)

    @property
    def tag(self) -> str:
        """Part of each file's name. If a place is emptied and used again, no late file of ours will pass."""
        return hashlib.sha256(self.model_dump_json(exclude={"has_run_column"}).encode()).hexdigest()[:12]


@dataclass(frozen=True)
class Content:
    """A file's bytes, as often as they are asked for. `check` raises if the place is no longer ours."""

    chunks: Callable[[], Iterator[bytes]]
    check: Callable[[], object] = lambda: None
    most_bytes: int = 0
    run_id: str = ""
    tag: str = ""
    may_upload: bool = False
    """Whether the file has proved too large to copy, and the catalog has recorded that."""

    def __iter__(self) -> Iterator[bytes]:
        yield from self.chunks()
        self.check()


class Folder:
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
            return [path.name for path in self._path.glob(f"{_PARTIAL}*")]

    def time_of(self, name: str) -> int:
        with self._our_errors(), suppress(FileNotFoundError):
            return max((self._path / name).stat().st_mtime_ns, 1)
        return 0

    def tag_of(self, name: str) -> str | None:
        return None

    def will_copy(self) -> bool:
        return True

    def remove(self, name: str) -> None:
        with self._our_errors():
            (self._path / name).unlink(missing_ok=True)

    def sizes(self) -> dict[str, int]:
        with self._our_errors():
            paths = (path for path in self._path.rglob("*") if not path.name.startswith(_PARTIAL))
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
            while chunk := file.read(_PART_BYTES):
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
        partial = self._path / f"{_PARTIAL_CLAIM if name == CLAIM else _PARTIAL}_{uuid.uuid4().hex}"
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
                if not (path.exists() or name.startswith(_DRAFT)):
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

    def tidy(self, prefix: str = _PARTIAL) -> None:
        """Delete the partial files that killed writers have left."""
        _remove_partials(self, prefix)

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


class Bucket:
    """Each machine takes its credentials from its own environment. They never pass to another."""

    def __init__(self, url: str) -> None:
        self.name = url
        self._store, key = locate(url)
        self._prefix = f"{key}/" if key else ""

    def create(self) -> None:
        """A prefix needs no making."""

    def partials(self) -> list[str]:
        with self._our_errors():
            found = self._store.list(self._prefix).collect()
        names = (item["path"].removeprefix(self._prefix) for item in found)
        return [name for name in names if name.startswith(_PARTIAL)]

    def time_of(self, name: str) -> int:
        """When the file was written, in nanoseconds, or 0 if it is not there."""
        with self._our_errors(), suppress(FileNotFoundError):
            return max(round(self._store.head(self._prefix + name)["last_modified"].timestamp()) * 10**9, 1)
        return 0

    def remove(self, name: str) -> None:
        with self._our_errors(), suppress(FileNotFoundError):
            self._store.delete(self._prefix + name)

    def sizes(self) -> dict[str, int]:
        with self._our_errors():
            found = self._store.list(self._prefix).collect()
        # Some tools make an empty object that stands for the folder itself. Its path has no closing slash.
        inside = (item for item in found if item["path"].startswith(self._prefix))
        sizes = {item["path"].removeprefix(self._prefix): item["size"] for item in inside}
        return {name: size for name, size in sizes.items() if not name.startswith(_PARTIAL)}

    def has(self, name: str) -> bool:
        return self._size_now(name) is not None

    def size_of(self, name: str) -> int | None:
        """That of one of an export's files, none of which is empty, once no copy to it is under way."""
        give_up = time.monotonic() + _COPY_SECONDS
        while (size := self._size_now(name)) == 0 and self.name.startswith(_COPIES_SLOWLY):
            if time.monotonic() > give_up:
                raise UnavailableError(
                    f"waiting to export to {self.name}: the store has yet to fill {name}. "
                    "If its copy has failed, delete it"
                )
            time.sleep(0.2)
        return size

    def _size_now(self, name: str) -> int | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return self._store.head(self._prefix + name)["size"]
        return None

    def tag_of(self, name: str) -> str | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return self._store.get(self._prefix + name, options={"head": True}).attributes.get(_TAG)
        return None

    def is_claimed(self) -> bool:
        return self.has(CLAIM)

    def read(self, name: str) -> bytes | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return bytes(self._store.get(self._prefix + name).bytes())
        return None

    def stream(self, name: str) -> Iterator[bytes]:
        """A request for each part, since the library's relay passes on only whole answers."""
        with self._our_errors():
            size = self._store.head(self._prefix + name)["size"]
            for start in range(0, size, _PART_BYTES):
                end = min(start + _PART_BYTES, size)
                yield bytes(self._store.get_range(self._prefix + name, start=start, end=end))

    def parents(self) -> list[str]:
        parts = self.name.split("/")
        return ["/".join(parts[:count]) for count in range(3, len(parts))]

    def write_if_absent(self, name: str, content: bytes) -> None:
        with self._our_errors():
            create_object(self._store, self._prefix + name, content)

    def add(self, name: str, content: Content) -> None:
        if content.may_upload:
            self._add_directly(name, content, None)
            return
        partial, is_in_use = f"{_PARTIAL}{uuid.uuid4().hex}", False
        self.write(partial, Content(content.chunks), content.most_bytes)
        try:
            size = self._size_now(partial) or 0
            content.check()
            if not self._copy(partial, name, size):
                if size > _LARGEST_CREATE:
                    self._require_own_place(name, content.run_id)
                    raise TooLargeError(
                        f"cannot export to {self.name}: it will not copy a file as large as {name}"
                    )
                self._add_directly(name, content, size)
            is_in_use = True  # A copy that is under way fails without its source.
            self.size_of(name)
            is_in_use = False
        finally:
            with suppress(OutOfReachError, UnavailableError):  # An export needs no right to delete.
                if not is_in_use:
                    self.remove(partial)

    def will_copy(self) -> bool:
        """Whether a file can get its name from a hidden one. This needs a claim."""
        try:
            return self._copy(CLAIM, trial := f"{_PARTIAL}{uuid.uuid4().hex}")
        finally:
            with suppress(OutOfReachError, UnavailableError):
                self.remove(trial)

    def _require_own_place(self, name: str, run_id: str) -> None:
        """A late upload could spoil the next export there, if that is another home's."""
        if not re.search(rf"(?<![^\W_]){re.escape(run_id)}(?![^\W_])", self._prefix):
            raise OutOfReachError(
                f"cannot export to {self.name}: the store will not copy a file as large as {name}, so a "
                "late upload could spoil the next export there. Put {run} in the place's name, "
                "with no letter or digit beside it"
            )

    def _copy(self, partial: str, name: str, size: int = 0) -> bool:
        """Returns False if the store will not copy. If the partial file is gone, nothing is copied."""
        store, _ = locate(self.name, timeout=30 << (size >> 27).bit_length())
        may_replace = not self.name.startswith(_COPIES_SLOWLY)  # A twin's copy would empty a whole file.
        harmless = () if may_replace else (exceptions.AlreadyExistsError, exceptions.PreconditionError)
        try:
            with self._our_errors(), suppress(*harmless):
                store.copy(self._prefix + partial, self._prefix + name, overwrite=may_replace)
        except GraphquiltError as error:
            if not self.has(partial):  # Stores differ in how they say that it is gone.
                return True
            has_timed_out = "RequestTimeout" in str(error.__context__)  # S3 gives that the status 400.
            if isinstance(error, UnavailableError) and (
                has_timed_out or not _WILL_NOT_COPY.search(str(error))
            ):
                raise
            return False
        return True

    def _add_directly(self, name: str, content: Content, size: int | None) -> None:
        """If this is late, it is taken back. A file with no `size` is too large to hold in memory."""
        if size is not None:
            store, _ = locate(self.name, timeout=_UPLOAD_SECONDS << (size // _PART_BYTES).bit_length())
            whole = b"".join(content)
            with self._our_errors():
                is_new = create_object(store, self._prefix + name, whole, {_TAG: content.tag})
            if not is_new:
                content.check()
                refuse_late_file(self, name, content.tag)
            spoilt = [name]
        else:
            try:
                self.write(name, content, content.most_bytes, content.tag)
            except (OutOfReachError, UnavailableError):
                content.check()
                raise
            spoilt = [SUCCESS, name]
        try:
            content.check()
        except _TakenError:
            if self.tag_of(name) == content.tag:  # Otherwise ours came in time, and has been deleted since.
                for each in spoilt:
                    self.remove(each)
            raise

    def write(self, name: str, chunks: Iterable[bytes], most_bytes: int = 0, tag: str = "") -> None:
        """If the link is slow, `chunks` is gone through again. `most_bytes` decides how large parts are."""
        part_bytes = max(_PART_BYTES, math.ceil(most_bytes / _MOST_PARTS))
        size = 0

        def counted() -> Iterator[bytes]:
            nonlocal size
            for chunk in chunks:
                size = min(size + len(chunk), part_bytes)
                yield chunk

        timeout, uploads = _UPLOAD_SECONDS, 0
        while True:
            size, began = 0, time.monotonic()
            try:
                with self._our_errors():
                    return self._upload(name, counted(), part_bytes, timeout, tag)
            except _UploadLostError:
                if (uploads := uploads + 1) == _UPLOADS:
                    raise
            except UnavailableError:
                longer = longer_timeout(
                    self.name, size=size, timeout=timeout, waited=time.monotonic() - began
                )
                if not longer:
                    raise
                timeout = longer

    def _upload(self, name: str, chunks: Iterator[bytes], part_bytes: int, timeout: int, tag: str) -> None:
        attributes = {_TAG: tag} if tag else None
        store, _ = locate(self.name, timeout=timeout)
        if is_relayed():  # The library's writer needs one of its own stores.
            with tempfile.NamedTemporaryFile() as spool:
                spool.writelines(chunks)
                spool.flush()
                store.put(
                    self._prefix + name,
                    Path(spool.name),
                    attributes=attributes,
                    chunk_size=part_bytes,
                    max_concurrency=2,
                )
            return
        writer = open_writer(
            store, self._prefix + name, attributes=attributes, buffer_size=part_bytes, max_concurrency=2
        )
        for chunk in chunks:
            writer.write(chunk)
        writer.close()  # This makes the object appear, so it must not happen after an error.

    def mark(self, draft: str) -> None:
        if not self._copy(draft, SUCCESS):
            self.write(_UNSTOPPABLE, [])
            if self.has(draft):
                self.write(SUCCESS, [])

    def finish_claim(self) -> None:
        """An object is never half written."""

    def tidy(self, prefix: str = _PARTIAL) -> None:
        """An unfinished upload is invisible, and is left to the bucket's lifecycle rule."""
        _remove_partials(self, prefix)

    @contextmanager
    def _our_errors(self) -> Iterator[None]:
        """A refusal's text is not passed on, because some servers quote the access key in it."""
        try:
            yield
        except (exceptions.BaseError, OSError) as error:  # The library's writer raises only the latter.
            reason = without_reply(str(error))
            if cause := refusal(error):
                raise OutOfReachError(f"cannot export to {self.name}: it was refused: {cause}") from None
            if "NoSuchUpload" in reason:
                raise _UploadLostError(f"waiting to export to {self.name}: {reason}") from None
            if "404 Not Found" in reason:
                raise OutOfReachError(
                    f"cannot export to {self.name}: it was refused; check the URL"
                ) from None
            raise UnavailableError(f"waiting to export to {self.name}: {reason}") from None


Place = Folder | Bucket


def open_place(name: str) -> Place:
    return Bucket(name) if is_object_url(name) else Folder(name)


def _remove_partials(place: Place, prefix: str) -> None:
    names = place.partials()
    if names and prefix != _DRAFT and not place.has(SUCCESS):
        return  # The place was emptied after its mark, so these may be the next export's.
    for name in names:
        if name.startswith(prefix):
            place.remove(name)


def prepare(options: ExportOptions, run_id: str) -> Claim | None:
    """Make the place if it is new, and refuse it unless it is empty or has this export. Returns its claim."""
    place = open_place(options.place)
    refuse_nesting(place)
    place.create()
    if found := find_claim(place):
        # The run may not have a digest yet. It is compared when the place is claimed.
        wanted = Claim.of(options, run_id=run_id, digest=found.digest, forgot=found.forgot, axes=found.axes)
        require_same(place, found, wanted)
    return found


def require_digest(place: Place, found: Claim, digest: str | None) -> None:
    """A run that has no vectors yet has made no claim."""
    if found.digest != digest:
        raise _taken(place, f"the export of another run {found.run_id}, with digest {found.digest[:16]}")


def take(place: Place, claim: Claim) -> None:
    """Claim the place, or see that it is claimed for the same export."""
    if read_claim(place) is None:
        _stop_earlier_writers(place)
    if find_claim(place) is None:
        refuse_nesting(place)
        _refuse_if_reserved(place, claim)
        place.write_if_absent(CLAIM, claim.model_dump_json(indent=1).encode())
    require_claim(place, claim)
    refuse_nesting(place)  # An export around this one that is claimed any later will see our claim.
    _refuse_if_reserved(place, claim)


def reserve(place: Place, claim: Claim) -> None:
    """Before a direct upload that no catalog records. The note is beside the place, to outlast its files."""
    above, note = _reservation(place)
    try:
        above.write_if_absent(note, claim.tag.encode())
    except OutOfReachError as error:
        raise OutOfReachError(
            f"{error}. A file is too large for the store to copy, so we must keep other exports from "
            f"{place.name}. That takes the right to write {note} beside it, or to change the catalog"
        ) from None
    _refuse_if_reserved(place, claim)


def _reservation(place: Place) -> tuple[Place, str]:
    above, _, name = place.name.rpartition("/")
    return open_place(above), f".graphquilt-upload-to-{name}"


def _refuse_if_reserved(place: Place, claim: Claim) -> None:
    if isinstance(place, Bucket) and place.parents():
        above, note = _reservation(place)
        with suppress(OutOfReachError):  # We may have no rights outside our own place.
            if above.read(note) not in (None, claim.tag.encode()):
                raise UsageError(
                    f"{place.name} has had another export, whose upload may yet arrive. Choose a new place "
                    f"beside it. Or, once that writer has surely ended, delete {above.name}/{note}"
                )


def _stop_earlier_writers(place: Place) -> None:
    """`rm place/*` spares hidden files. If there is still no claim, those that we saw are no rival's."""
    left = [name for name in place.partials() if not name.startswith(_PARTIAL_CLAIM)]
    if left and find_claim(place) is None:
        for name in left:
            try:
                place.remove(name)
            except OutOfReachError as error:
                raise OutOfReachError(f"{error}. Delete {name}, which an earlier export left there") from None


def draft_mark(place: Place) -> str:
    """Write a draft, and return its name. No other has it, so no late writer brings a deleted one back."""
    name = f"{_DRAFT}{uuid.uuid4().hex}"
    place.write(name, [])
    return name


def stop_marking(place: Place) -> bool:
    """Returns whether `_SUCCESS` is there already. If it is not, it now needs a new draft."""
    if not place.has(SUCCESS):
        place.tidy(_DRAFT)
    if place.has(SUCCESS):
        return True
    if place.has(_UNSTOPPABLE):
        raise OutOfReachError("a writer has begun its mark, and that store will not copy")
    return False


def refuse_nesting(place: Place) -> None:
    """Whoever loads the outer export would read the inner one's files too."""
    for parent in place.parents():
        try:
            is_export = open_place(parent).is_claimed()
        except OutOfReachError:  # We may have no rights outside our own place.
            continue
        if is_export:
            raise UsageError(f"{place.name} is inside the export {parent}: choose a place outside it")


def require_claim(place: Place, claim: Claim) -> Claim:
    """A machine that does not see the claim has some other folder under the same path."""
    found = read_claim(place)
    if found is None:
        raise OutOfReachError(f"this machine does not see the file {CLAIM} in {place.name}")
    require_same(place, found, claim)
    return found


def find_claim(place: Place) -> Claim | None:
    """The place's claim, or None if it is empty. A place that has files and no claim is refused."""
    names = place.sizes()  # This comes first, so that a racing export's files are not seen without its claim.
    found = read_claim(place)
    if found is None:
        refuse_strangers(place, names)
    return found


def read_claim(place: Place) -> Claim | None:
    def parsed() -> Claim | None:
        content = place.read(CLAIM)
        return None if content is None else Claim.model_validate_json(content)

    with suppress(ValidationError):
        return parsed()
    place.finish_claim()
    try:
        return parsed()
    except ValidationError:
        raise _taken(place, f"an {CLAIM} that this version did not write") from None


def require_same(place: Place, found: Claim, wanted: Claim) -> None:
    if found.run_id != wanted.run_id:
        raise _taken(place, f"the export of run {found.run_id}")
    for field in Claim.model_fields:
        if (value := getattr(found, field)) != getattr(wanted, field) and field != "has_run_column":
            raise _taken(place, f"an export of run {found.run_id} with {field}={value!r}")


def refuse_late_file(place: Place, name: str, tag: str) -> None:
    """Even if it has our bytes, its writer may yet take it back."""
    if place.tag_of(name) not in (None, tag):
        raise UsageError(f"{place.name} holds an earlier export's {name}: delete it, and repeat the command")


def refuse_strangers(place: Place, names: Iterable[str]) -> None:
    if stranger := min(names, default=None):
        raise _taken(place, f"{stranger}, which no export wrote")


def _taken(place: Place, by: str) -> UsageError:
    advice = "An export replaces nothing: choose a new place beside it, such as one with {run} in its name"
    return _TakenError(f"{place.name} holds {by}. {advice}")
