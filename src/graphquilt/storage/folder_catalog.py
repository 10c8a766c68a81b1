"""The catalog of a folder home: the same log as in a bucket, so several machines may share it.

Up to version 0.3 it was `catalog.sqlite`. The first process that may write freezes that file, makes it the
log's first checkpoint, and leaves a note in its place, which keeps earlier versions from beginning a second
catalog. Each step may be interrupted or raced. Until the move, the old file is only read.

Only the earlier version can finish a run that it began. So while there is one, nobody moves the catalog
merely to read it, and whoever must write leaves the frozen file in place. The catalog can then be
*given back*: a commit ends the log, the file is thawed with that state, and the next move continues the log.
"""

import math
import os
import secrets
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from functools import cache
from pathlib import Path
from typing import Final, TypeVar

from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.storage.bucket_catalog import Anchor, BucketCatalog
from graphquilt.storage.catalog import ABSENT, CatalogDamagedError
from graphquilt.storage.commit_log import (
    CHECKPOINT,
    FOLDER,
    Commit,
    Delete,
    Listing,
    NotWrittenError,
    State,
    Uptime,
    path_of,
)
from graphquilt.storage.durable import make_folder, sync_folder
from graphquilt.storage.folder_files import FolderFiles
from graphquilt.storage.marks import Marks

T = TypeVar("T")
Item = TypeVar("Item")

OLD_FILE: Final = "catalog.sqlite"
_NOTE: Final = b"The catalog is in catalog/. This file keeps graphquilt 0.3, and earlier, out of this home.\n"
_MARKS: Final = f"{FOLDER}/readers"
_IDLE_SECONDS: Final = 1.0
_MOST_MOVES: Final = 5


class FolderCatalog(BucketCatalog):
    _pause_seconds = 0.0

    def __init__(self, home: Path, *, is_reader: bool = False) -> None:
        self._folder = FolderFiles(home)
        super().__init__(self._folder)
        self._old_file = home / OLD_FILE
        self._why_unmoved: UnavailableError | AccessDeniedError | None = None
        """Set while our state is that of the old file."""
        self._is_reader = is_reader
        self._must_write = False
        self._has_probed = True
        self.marks = Marks(home / _MARKS, home)
        self._folder.tidy()

    @property
    def is_unmoved(self) -> bool:
        """Whether an earlier version could still use the home when we last read it."""
        return self._why_unmoved is not None

    def give_back(self, space: str) -> bool:
        """Let the earlier version finish the run that has this space. Returns whether it now can."""

        def decide() -> Commit | None:
            is_idle = all(key.startswith("holds/") for key in self._state.lease_of)
            may_go = is_idle and not self.is_unmoved and self._is_old()
            return Commit(gives_back=True) if may_go and space in self.old_runs() else None

        try:
            if self._is_old():
                self._read_old_file()  # Once the log has ended, all depends on that file.
        except CatalogDamagedError as error:
            raise GraphquiltError(
                f"only an earlier version could finish this run, and its {self._old_file} is damaged: "
                "give the run up with `graphquilt cancel`"
            ) from error
        self._must_write = False
        super()._transact(decide)
        return self.is_unmoved

    def old_runs(self) -> set[str]:
        """The spaces of the old file's runs that could still be resumed when we last read the catalog."""
        return _old_runs(self._state)

    def prepare(self) -> None:
        """Make the folders of a new catalog."""
        home = self._old_file.parent
        try:
            make_folder(home)
        except OSError as error:
            raise UsageError(f"{home} cannot be made: {error.strerror}") from error
        with suppress(OSError):  # Whoever made the home may not have synced it.
            sync_folder(home.parent)
        self._folder.make_folder(FOLDER)
        self._folder.create(_MARKS, b"")
        self._folder.create(OLD_FILE, _NOTE)
        self._folder.tidy()

    def close(self) -> None:
        """Leave no thread writing to the folder. The catalog stays usable, since a home shares it."""
        if self._compactor:
            self._compactor.join()

    def set_aside(self) -> None:
        aside = f"{FOLDER}-damaged-{secrets.token_hex(4)}"
        home = self._old_file.parent
        if Listing(self._files).names:
            (home / FOLDER).rename(home / aside)
        if self._is_old():
            for file in home.glob(f"{OLD_FILE}*"):
                file.rename(home / f"{aside}-{file.name}")

    def _uptime(self) -> Uptime:
        return Uptime(socket.gethostname(), _boot(), time.monotonic())

    def _each(self, request: Callable[[Item], T], items: Sequence[Item]) -> list[T]:
        return list(map(request, items))

    def _deleter(self) -> AbstractContextManager[Delete]:
        return self._folder.deleter()

    def _transact(self, decide: Callable[[], Commit | None], *, due_in: float | None = None) -> int | None:
        self._must_write = not self._is_reader  # A reader can keep its run by a mark.
        return super()._transact(decide, due_in=due_in)

    def _refresh(self, asked: float) -> None:
        super()._refresh(math.inf if self._why_unmoved else asked)

    def _append(self, commit: Commit) -> int | None:
        if self._why_unmoved:
            raise self._why_unmoved.with_traceback(None)
        return super()._append(commit)

    def _catch_up(self, known: Mapping[str, bytes] | None = None) -> dict[int, Anchor]:
        applied: dict[int, Anchor] = {}
        for _ in range(_MOST_MOVES):
            began = time.monotonic()
            if self._anchor is None and self._is_old() and (old := self._move()):
                self._use(old)
                self._listed_at = began
                return applied
            if self._why_unmoved:
                self._why_unmoved = None
                self._use(State())
            was_idle = began - self._listed_at > _IDLE_SECONDS
            applied |= super()._catch_up(known)
            if not self._state.is_given_back:
                if was_idle and self._state.leases:  # Or a short command could not tell that one has run out.
                    with suppress(UnavailableError, AccessDeniedError):
                        self._store_time = self._folder.now()
                return applied
            self._use(State())
            self._why_unmoved = NotWrittenError(f"waiting for {self._old_file}")
        advice = "put it back, or start over with `graphquilt adopt`"
        raise CatalogDamagedError(
            f"the catalog was given back to {self._old_file}, which has lost it: {advice}"
        )

    def _is_old(self) -> bool:
        try:
            with self._old_file.open("rb") as file:
                return file.read(len(_NOTE)) != _NOTE
        except (FileNotFoundError, NotADirectoryError):
            return False
        except PermissionError as error:
            raise AccessDeniedError(f"{self._old_file}: access is denied") from error
        except OSError as error:
            raise UnavailableError(f"waiting for {self._old_file}: {error.strerror}") from error

    def _end_of_log(self) -> State:
        return BucketCatalog(self._files).latest()

    def _move(self) -> State | None:
        """Move the old file's catalog to the log. If that cannot be done now, return what it holds."""

        log = self._end_of_log()
        if log.revision == ABSENT or log.is_given_back:
            old = None
            try:
                old = self._read_old_file()
                self._write_checkpoint(old, log)
            except (UnavailableError, UsageError) as error:
                if self._end_of_log().revision == log.revision:  # Otherwise another process has moved it.
                    if old is None:
                        raise
                    kind = AccessDeniedError if isinstance(error, UsageError) else NotWrittenError
                    self._why_unmoved = kind(str(error))
                    return old if old.revision > log.revision else log
            log = self._end_of_log()
        if log.revision != ABSENT and not log.is_given_back:
            with suppress(UnavailableError, AccessDeniedError):
                self._retire_old_file(log)
        return None

    def _read_old_file(self) -> State:
        """A move makes the marks before it freezes the file. So without them, a later log has been lost."""
        from graphquilt.storage import sqlite

        old = sqlite.read(self._old_file, now=time.time())
        marks = self._old_file.parent / _MARKS
        if old.entries and not marks.exists() and sqlite.is_frozen(self._old_file) and not marks.exists():
            advice = "put it back, or start over with `graphquilt adopt`"
            raise CatalogDamagedError(f"{marks.parent} is gone: {advice}")
        return old

    def _write_checkpoint(self, old: State, log: State) -> None:
        from graphquilt.storage import sqlite

        if not all(
            os.access(path, os.W_OK, effective_ids=True) for path in (self._old_file, self._files.url)
        ):
            raise AccessDeniedError(f"{self._old_file}: access is denied")
        self._folder.make_folder(FOLDER, like=self._old_file)
        self._folder.create(_MARKS, b"")
        now = self._folder.now()
        if old.revision <= log.revision:
            sqlite.thaw(self._old_file, log)
            old = log
        can_wait = not self._must_write and (old.old_runs or sqlite.is_taking_a_snapshot(old))
        must_wait = (can_wait or "leader" in old.entries) and not sqlite.is_frozen(self._old_file)
        if must_wait or not (state := sqlite.freeze(self._old_file, now)):
            raise NotWrittenError(f"waiting for an earlier version's run in {self._files.url} to end")
        state.log = log.log or state.log
        if state.revision > log.revision == self._end_of_log().revision:
            self._files.create(path_of(state.revision, CHECKPOINT), state.encode())

    def _retire_old_file(self, log: State) -> None:
        """Once none of its runs can be resumed, nobody will give it the catalog back."""
        from graphquilt.storage import sqlite

        if sqlite.is_frozen(self._old_file):
            if not _old_runs(log):
                self._folder.replace(OLD_FILE, _NOTE)
                self._folder.delete([f"{OLD_FILE}-{part}" for part in ("wal", "shm", "open", "ballast")])
        elif self._is_old() and self._end_of_log().revision == log.revision:
            # Someone has put it back, and an earlier version may have gone on with it.
            raise UsageError(
                f"{self._files.url} has two catalogs, {OLD_FILE} of an earlier version and {FOLDER}/: "
                "move away the one that is out of date"
            )


def _old_runs(state: State) -> set[str]:
    if not state.old_runs:
        return set()
    from graphquilt.storage import sqlite

    return sqlite.unfinished_runs(state).intersection(state.old_runs)


@cache
def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
