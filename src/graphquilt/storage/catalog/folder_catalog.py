"""The catalog of a folder home: the same log as in a bucket, so several machines may share it."""

import secrets
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from functools import cache
from pathlib import Path
from typing import Final, TypeVar

from graphquilt import children
from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.catalog.bucket_catalog import BucketCatalog
from graphquilt.storage.catalog.commit_log import FOLDER, Delete, Listing, Uptime
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.holds import ReaderLocks
from graphquilt.storage.catalog.log_catalog import Anchor
from graphquilt.storage.catalog.log_end import LogEnd
from graphquilt.storage.durable import make_folder, sync_folder

T = TypeVar("T")
Item = TypeVar("Item")

LOCKS_FILE: Final = f"{FOLDER}/readers"
OLD_FILE: Final = "catalog.sqlite"
boot_id = cache(children.boot_id)
"""It is asked for each lease at each read, under the catalog's lock."""
NOTE: Final = b"The catalog is in catalog/. This file keeps graphquilt 0.3, and earlier, out of this home.\n"
_IDLE_SECONDS: Final = 1.0


class FolderCatalog(BucketCatalog):
    _pause_seconds = 0.0

    def __init__(
        self, home: Path, *, is_reader: bool = False, before_writing: Callable[[], None] | None = None
    ) -> None:
        self._folder = FolderFiles(home)
        super().__init__(
            self._folder, is_reader=is_reader, end=LogEnd(self._folder), before_writing=before_writing
        )
        self._home = home
        self._has_probed = True
        self._is_tidy = False
        self.reader_locks = ReaderLocks(home / LOCKS_FILE, home)

    def prepare(self) -> None:
        """Make the folders of a new catalog."""
        home = self._home
        try:
            make_folder(home)
        except OSError as error:
            raise UsageError(f"{home} cannot be made: {error.strerror}") from error
        with suppress(OSError):  # Whoever made the home may not have synced it.
            sync_folder(home.parent)
        self._folder.make_folder(FOLDER)
        self._folder.create(LOCKS_FILE, b"")
        self._folder.create(OLD_FILE, NOTE)
        self._folder.tidy()

    def close(self) -> None:
        """Leave no thread writing to the folder. The catalog stays usable, since a home shares it."""
        if self._compactor:
            self._compactor.join()

    def set_aside(self) -> None:
        if Listing(self._files).names:
            (self._home / FOLDER).rename(self._home / f"{FOLDER}-damaged-{secrets.token_hex(4)}")

    def _uptime(self) -> Uptime:
        return Uptime(socket.gethostname(), boot_id(), time.monotonic())

    def _each(self, request: Callable[[Item], T], items: Sequence[Item]) -> list[T]:
        return list(map(request, items))

    def _deleter(self) -> AbstractContextManager[Delete]:
        return self._folder.deleter()

    def _catch_up(self, known: Mapping[str, bytes] | None = None) -> dict[int, Anchor]:
        began = time.monotonic()
        if not self._is_tidy:
            self._is_tidy = True
            self._folder.tidy()
        was_idle = began - self._listed_at > _IDLE_SECONDS
        applied = super()._catch_up(known)
        if was_idle and self._state.leases:  # Or a short command could not tell that one has run out.
            with suppress(UnavailableError, AccessDeniedError):
                self._store_time = self._folder.now()
        return applied
