"""The catalog of a folder home: the same log as in a bucket, so several machines may share it.

A catalog of version 0.3 is read where it is, and moved by the first write. See `old_catalog`.
"""

import math
import secrets
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from functools import cache
from pathlib import Path
from typing import Final, TypeVar

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.catalog import old_catalog
from graphquilt.storage.catalog.bucket_catalog import Anchor, BucketCatalog
from graphquilt.storage.catalog.commit_log import (
    FOLDER,
    Commit,
    Delete,
    Listing,
    NotWrittenError,
    State,
    Uptime,
)
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.log_end import LogEnd
from graphquilt.storage.catalog.marks import Marks
from graphquilt.storage.catalog.old_catalog import MARKS, OldCatalog
from graphquilt.storage.durable import make_folder, sync_folder

T = TypeVar("T")
Item = TypeVar("Item")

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
        self._old = OldCatalog(home)
        self._is_unmoved = False
        """Whether our state is that of the old file."""
        self._must_write = False
        self._has_probed = True
        self._is_tidy = False
        self.marks = Marks(home / MARKS, home)

    def peek(self) -> State:
        log = super().peek()
        return (self._old.exists() and self._old.state_unless_moved(log)) or log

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
        self._folder.create(MARKS, b"")
        self._folder.create(old_catalog.FILE, old_catalog.NOTE)
        self._folder.tidy()

    def close(self) -> None:
        """Leave no thread writing to the folder. The catalog stays usable, since a home shares it."""
        if self._compactor:
            self._compactor.join()

    def shut_out_older_releases(self) -> None:
        self._must_write = not self._is_reader
        super().shut_out_older_releases()

    def set_aside(self) -> None:
        aside = f"{FOLDER}-damaged-{secrets.token_hex(4)}"
        if Listing(self._files).names:
            (self._home / FOLDER).rename(self._home / aside)
        self._old.set_aside(aside)

    def _uptime(self) -> Uptime:
        return Uptime(socket.gethostname(), _boot(), time.monotonic())

    def _each(self, request: Callable[[Item], T], items: Sequence[Item]) -> list[T]:
        return list(map(request, items))

    def _deleter(self) -> AbstractContextManager[Delete]:
        return self._folder.deleter()

    def _transact(
        self, decide: Callable[[], Commit | None], *, due_in: float | None = None, compacts: bool = True
    ) -> int | None:
        self._must_write = not self._is_reader  # A reader can keep its run by a mark.
        return super()._transact(decide, due_in=due_in, compacts=compacts)

    def _refresh(self, asked: float) -> None:
        super()._refresh(math.inf if self._is_unmoved else asked)

    def _append(self, commit: Commit) -> int | None:
        if self._is_unmoved:
            raise NotWrittenError(f"a reader leaves {self._home / old_catalog.FILE} as it is")
        return super()._append(commit)

    def _catch_up(self, known: Mapping[str, bytes] | None = None) -> dict[int, Anchor]:
        began = time.monotonic()
        if not self._is_tidy:
            self._is_tidy = True
            self._folder.tidy()
            self._old.tidy()
        if self._anchor is None and self._old.exists() and (old := self._read_or_move_old_catalog()):
            self._is_unmoved = True
            self._use(old)
            self._listed_at = began
            return {}
        if self._is_unmoved:
            self._is_unmoved = False
            self._use(State())
        was_idle = began - self._listed_at > _IDLE_SECONDS
        applied = super()._catch_up(known)
        if was_idle and self._state.leases:  # Or a short command could not tell that one has run out.
            with suppress(UnavailableError, AccessDeniedError):
                self._store_time = self._folder.now()
        return applied

    def _read_or_move_old_catalog(self) -> State | None:
        """Returns its state if it stays where it is."""
        old = self._old.state_unless_moved(super().peek())
        if old and self._must_write:
            self._must_write = False  # If this fails, reads go on.
            self._old.freeze(old)
            # The earlier version may have made one more commit.
            if old := self._old.state_unless_moved(super().peek()):
                self._old.move(old)
                return None
        if not old and not self._is_reader:
            with suppress(UnavailableError, AccessDeniedError):
                self._old.remove()
        return old


@cache
def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
