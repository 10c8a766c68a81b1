"""A prefix in an object store, reached by requests that may be slow, throttled or never answered."""

import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import compress, islice
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, Final, NamedTuple, TypeVar

from obstore import exceptions

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.object_stores import create_object, locate, longer_timeout, refusal, without_reply

if TYPE_CHECKING:
    from obstore import GetOptions, UpdateVersion
    from obstore.store import ObjectStore

T = TypeVar("T")
Item = TypeVar("Item")

FIRST_TIMEOUT_SECONDS: Final = 2
"""A request that hangs is best sent again soon. Each further try waits twice as long as the one before."""
LATE_SECONDS: Final = 2 * 3600
"""By then a store refuses a request: its signature lasts for 15 minutes, or its token for an hour."""
_TRIES: Final = 5
_ANSWERS_REMEMBERED: Final = 3
_MOST_SHARES: Final = 1024
_REQUESTS_AT_ONCE: Final = 16
_SLOW_BYTES_PER_SECOND: Final = 4 << 20
_LARGEST_SINGLE_PUT: Final = 1 << 30


class TooOftenError(UnavailableError):
    """The store takes only about one write a second to a name, as GCS and R2 do."""


class Listed(NamedTuple):
    size: int
    etag: str | None
    written: float
    """In seconds, by the object store's own clock."""


class Bucket:
    """Safe to share between threads. Any call may raise `UnavailableError` or `AccessDeniedError`."""

    def __init__(self, url: str) -> None:
        self.url = url.rstrip("/")
        _, _, root = self.url.partition("://")[2].partition("/")
        self._root = f"{root}/" if root else ""
        self._answer_seconds = deque([0.0], maxlen=_ANSWERS_REMEMBERED)

    def get(self, name: str, size: int = 0, options: "GetOptions | None" = None) -> memoryview | None:
        """The object, or None if there is none that meets the `options`. Its `size` sets the timeout."""
        try:
            found = self._request(lambda store: store.get(self._root + name, options=options).bytes(), size)
        except FileNotFoundError:
            return None
        return memoryview(found)

    def put(self, name: str, data: bytes | memoryview) -> None:
        in_parts = len(data) > _LARGEST_SINGLE_PUT
        self._upload(lambda store: store.put(self._root + name, data, use_multipart=in_parts), len(data))

    def create(self, name: str, data: bytes, *, through: str = "") -> bool:
        """Write the object unless it exists. Even then, an unanswered try of ours may have written it.

        An object store has no folders to go `through`.
        """
        return self._upload(lambda store: create_object(store, self._root + name, data), len(data))

    def version(self, name: str) -> "UpdateVersion | None":
        """What `replace` knows the object by, if there is one."""
        try:
            found = self._request(lambda store: store.head(self._root + name))
        except FileNotFoundError:
            return None
        return _version(found["e_tag"], found["version"])

    def replace(self, name: str, data: bytes, version: "UpdateVersion | None") -> "UpdateVersion | None":
        """Write the object if it still has this version, or none. Returns the new one if so."""

        def send(store: "ObjectStore") -> "UpdateVersion | None":
            try:
                written = store.put(self._root + name, data, mode=version or "create")
            except (exceptions.PreconditionError, exceptions.AlreadyExistsError, FileNotFoundError):
                return None
            except exceptions.BaseError as error:
                if "501 Not Impl" in str(error):
                    return None
                if "429 Too Many Requests" in str(error):
                    raise TooOftenError(str(self._translate(error))) from None
                raise
            return _version(written["e_tag"], written["version"])

        return self._request(send, len(data), is_upload=True, repeats=False)

    def list(self, folder: str, *, after: str = "") -> dict[str, Listed]:
        """The objects directly in a folder whose names sort after the given one."""
        depth = len(PurePosixPath(folder).parts)
        found = self.walk(folder, after=after).items()
        return {name.rpartition("/")[2]: listed for name, listed in found if name.count("/") == depth}

    def walk(self, folder: str, *, after: str = "") -> dict[str, Listed]:
        """All the objects below a folder, by their whole names."""
        prefix = self._root + folder
        offset = f"{prefix}/{after}" if after else None
        found = self._request(lambda store: store.list(prefix, offset=offset).collect())
        depth = len(PurePosixPath(self._root).parts)
        return {
            "/".join(each["path"].split("/")[depth:]): Listed(
                size=each["size"], etag=each["e_tag"], written=each["last_modified"].timestamp()
            )
            for each in found
        }

    def folders(self, folder: str) -> set[str]:
        """The folders in this one that hold an object. Some stores go on listing those that were emptied."""

        def is_used(prefix: str) -> bool:
            return self._request(lambda store: any(store.list(prefix, chunk_size=1)))

        found = self._request(lambda store: store.list_with_delimiter(self._root + folder))["common_prefixes"]
        return {PurePosixPath(prefix).name for prefix in compress(found, in_parallel(is_used, found))}

    def delete(self, names: Sequence[str]) -> None:
        """S3 deletes a thousand objects in a request. Other stores stop at an object that is already gone."""
        try:
            self._request(lambda store: store.delete([self._root + name for name in names]))
        except FileNotFoundError:
            for name in names if len(names) > 1 else ():
                self.delete([name])

    def make_folder(self, name: str) -> None:
        """An object store needs none."""

    def _upload(self, send: Callable[["ObjectStore"], T], size: int) -> T:
        return self._request(send, size, is_upload=True)

    def _request(
        self,
        send: Callable[["ObjectStore"], T],
        size: int = 0,
        *,
        is_upload: bool = False,
        repeats: bool = True,
    ) -> T:
        """Unless the library `repeats` the first try, `send` sees its answer."""
        # Each timeout needs a client of its own, so timeouts are few: powers of two.
        seconds = FIRST_TIMEOUT_SECONDS * 2 ** (size // _SLOW_BYTES_PER_SECOND).bit_length()
        # If even the quickest of the last answers was slow, the shortest timeouts would only waste time.
        too_short = min(int(2 * min(self._answer_seconds.copy()) / seconds).bit_length(), _TRIES - 2)
        timeout: int | None = seconds * 2**too_short
        while timeout:
            store, _ = locate(self.url, timeout=timeout, repeats=repeats)
            began, repeats = time.monotonic(), True
            try:
                answer = send(store)
                self._answer_seconds.append(time.monotonic() - began)
                return answer
            except (exceptions.BaseError, NotImplementedError) as error:
                failure = self._translate(error)
                if not isinstance(failure, UnavailableError):
                    raise failure from None
            if timeout < seconds * 2 ** (_TRIES - 1):
                timeout *= 2
            elif is_upload:
                timeout = longer_timeout(
                    self.url, size=size, timeout=timeout, waited=time.monotonic() - began
                )
            else:
                break
        raise failure

    def _translate(self, error: Exception) -> Exception:
        """The library has no class for some answers, so we also look at its message."""
        reason = without_reply(str(error))
        if isinstance(error, exceptions.PreconditionError) or "416 Range Not Satisfiable" in reason:
            return FileNotFoundError(reason)
        if cause := refusal(error):
            return AccessDeniedError(f"{self.url}: {cause}")
        if "404 Not Found" in reason:
            return UsageError(f"{self.url}: there is no such bucket")
        if isinstance(error, exceptions.NotSupportedError | NotImplementedError) or "501 Not Impl" in reason:
            return UsageError(f"{self.url} cannot be a home, which needs conditional writes: {reason}")
        return UnavailableError(f"waiting for {self.url}: {reason}")


def _version(etag: str | None, version: str | None) -> "UpdateVersion":
    """The library takes no None for either."""
    return {"e_tag": etag or "", "version": version or ""}


def in_parallel(request: Callable[[Item], T], items: Collection[Item]) -> list[T]:
    """Python starts no thread while it exits, which is when a reader that was left open gives up its hold."""
    if len(items) < 2 or not threading.main_thread().is_alive():
        return [request(item) for item in items]
    with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as pool:
        size = len(items) // _MOST_SHARES + 1  # A future for each of a million items would take gigabytes.
        each = iter(items)
        shares = iter(lambda: list(islice(each, size)), [])
        return [
            result for some in pool.map(lambda share: list(map(request, share)), shares) for result in some
        ]
