"""A place that is a prefix in a bucket, where a file gets its name by a copy, if the store will make one."""

import math
import re
import secrets
import tempfile
import time
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from obstore import exceptions, open_writer

from graphquilt.errors import GraphquiltError, UnavailableError, UsageError
from graphquilt.published.export.places.base import (
    CLAIM,
    PART_BYTES,
    PARTIAL,
    SUCCESS,
    UNSTOPPABLE,
    BasePlace,
    Content,
    OutOfReachError,
    TakenError,
    TooLargeError,
)
from graphquilt.storage.object_stores import (
    create_object,
    is_relayed,
    locate,
    longer_timeout,
    refusal,
    without_reply,
)

_TAG: Final = "graphquilt"
"""A file that is not copied has its claim's tag in this attribute."""
_FRACTION: Final = "graphquiltfraction"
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


class _UploadLostError(UnavailableError):
    """The store no longer knows our upload in parts. It may have completed it, and lost its answer."""


class Bucket(BasePlace):
    """Each machine takes its credentials from its own environment. They never pass to another."""

    def __init__(self, url: str) -> None:
        self.name = url
        self._store, key = locate(url)
        self._prefix = f"{key}/" if key else ""

    def create(self) -> None:
        """A prefix needs no making."""

    def partials(self) -> list[str]:
        return [name for name in self._listed() if name.startswith(PARTIAL)]

    def marks_under_way(self) -> list[str]:
        return [name for name, size in self._listed().items() if name.startswith(UNSTOPPABLE) and not size]

    def time_of(self, name: str) -> int:
        """When the claim was made, in nanoseconds, or 0 if it is not there.

        A store tells only the second. The rest is random, so that two servers' claims never look alike.
        """
        with self._our_errors(), suppress(FileNotFoundError):
            second = round(self._store.head(self._prefix + name)["last_modified"].timestamp())
            return max(second * 10**9 + int(self._attribute(name, _FRACTION) or 0), 1)
        return 0

    def remove(self, name: str) -> None:
        with self._our_errors(), suppress(FileNotFoundError):
            self._store.delete(self._prefix + name)

    def sizes(self) -> dict[str, int]:
        return {name: size for name, size in self._listed().items() if not name.startswith(PARTIAL)}

    def _listed(self) -> dict[str, int]:
        with self._our_errors():
            found = self._store.list(self._prefix).collect()
        # Some tools make an empty object that stands for the folder itself. Its path has no closing slash.
        inside = (item for item in found if item["path"].startswith(self._prefix))
        return {item["path"].removeprefix(self._prefix): item["size"] for item in inside}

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

    def refuse_late_file(self, name: str, tag: str) -> None:
        """Even if it has our bytes, its writer may yet take it back."""
        if self._attribute(name, _TAG) not in (None, tag):
            raise UsageError(
                f"{self.name} holds an earlier export's {name}: delete it, and repeat the command"
            )

    def _attribute(self, name: str, attribute: str) -> str | None:
        with self._our_errors(), suppress(FileNotFoundError):
            return self._store.get(self._prefix + name, options={"head": True}).attributes.get(attribute)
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
            for start in range(0, size, PART_BYTES):
                end = min(start + PART_BYTES, size)
                yield bytes(self._store.get_range(self._prefix + name, start=start, end=end))

    def parents(self) -> list[str]:
        parts = self.name.split("/")
        return ["/".join(parts[:count]) for count in range(3, len(parts))]

    def write_if_absent(self, name: str, content: bytes) -> None:
        with self._our_errors():
            create_object(
                self._store, self._prefix + name, content, {_FRACTION: str(secrets.randbelow(10**9))}
            )

    def add(self, name: str, content: Content) -> None:
        if content.may_upload:
            self._add_directly(name, content, None)
            return
        partial, is_in_use = f"{PARTIAL}{uuid.uuid4().hex}", False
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
            return self._copy(CLAIM, trial := f"{PARTIAL}{uuid.uuid4().hex}")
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
            store, _ = locate(self.name, timeout=_UPLOAD_SECONDS << (size // PART_BYTES).bit_length())
            whole = b"".join(content)
            with self._our_errors():
                is_new = create_object(store, self._prefix + name, whole, {_TAG: content.tag})
            if not is_new:
                content.check()
                self.refuse_late_file(name, content.tag)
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
        except TakenError:
            if self._attribute(name, _TAG) == content.tag:  # Otherwise ours came in time, and was deleted.
                for each in spoilt:
                    self.remove(each)
            raise

    def write(self, name: str, chunks: Iterable[bytes], most_bytes: int = 0, tag: str = "") -> None:
        """If the link is slow, `chunks` is gone through again. `most_bytes` decides how large parts are."""
        part_bytes = max(PART_BYTES, math.ceil(most_bytes / _MOST_PARTS))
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
        """Of two that mark directly, the later sees the other's mark, or the earlier the other's note."""
        if self._copy(draft, SUCCESS):
            return
        self.write(note := f"{UNSTOPPABLE}-{uuid.uuid4().hex}", [])
        if not self.has(SUCCESS) and self.has(draft) and self.has(CLAIM):
            self.write(SUCCESS, [])
        self.write(note, [b"ended"])  # We may have no right to delete it.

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
