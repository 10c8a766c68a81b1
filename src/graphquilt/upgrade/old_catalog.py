"""Moves a folder's catalog from `catalog.sqlite`, where it was up to version 0.3, to the log, for good.

The file is the catalog until a note replaces it, which also keeps those versions from beginning another. Each
step before that may be interrupted, raced and repeated. A process of 0.3 may still have the file open. So the
move freezes it first, and gives the catalog and its blobs a new identity: that process can change neither.
"""

import hashlib
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from graphquilt.errors import AccessDeniedError, UnavailableError, UsageError
from graphquilt.storage.catalog import ABSENT, CatalogDamagedError
from graphquilt.storage.catalog.commit_log import CHECKPOINT, FOLDER, NotWrittenError, State, path_of
from graphquilt.storage.catalog.folder_catalog import LOCKS_FILE, NOTE, OLD_FILE
from graphquilt.storage.catalog.folder_files import FolderFiles
from graphquilt.storage.catalog.ownership import IDENTITY_KEY, OF_A_HOME, Stamp

JUST_MOVED: Final = "moved"
"""The nonce of the checkpoint that a move writes."""


class OldCatalog:
    def __init__(self, home: Path) -> None:
        self._home = home
        self._file = home / OLD_FILE
        self._files = FolderFiles(home)

    def exists(self) -> bool:
        try:
            with self._file.open("rb") as file:
                return file.read(len(NOTE)) != NOTE
        except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
            return False
        except PermissionError as error:
            raise AccessDeniedError(f"{self._file}: access is denied") from error
        except OSError as error:
            raise UnavailableError(f"waiting for {self._file}: {error.strerror}") from error

    def state_unless_moved(self, log: State) -> State | None:
        """What the file holds, unless the `log`, which was read just before, has taken its place.

        Version 0.4 could leave a frozen file beside the log, and end the log to give the catalog back.
        """
        from graphquilt.upgrade import sqlite

        has_log = log.revision != ABSENT and log.nonce != JUST_MOVED and not log.is_given_back
        try:
            state, is_frozen = sqlite.read(self._file, now=time.time())
        except UnavailableError as error:
            if not self.exists() or (has_log and isinstance(error, CatalogDamagedError)):
                return None
            raise
        is_behind = state.revision <= log.revision if log.is_given_back else has_log and is_frozen
        if is_behind or not self.exists():
            return None
        if has_log or state.revision < log.revision:  # It was put back, and 0.3 may have gone on with it.
            raise UsageError(
                f"{self._home} has two catalogs, {OLD_FILE} of an earlier version and {FOLDER}/: "
                "move away the one that is out of date"
            )
        if is_frozen and not (self._home / LOCKS_FILE).exists():  # That is made before the file is frozen.
            advice = "put it back, or start over with `graphquilt adopt`"
            raise CatalogDamagedError(f"{self._home / FOLDER} is gone: {advice}")
        if identity := state.entries.get(IDENTITY_KEY):
            successor = _successor(identity.value.decode())
            state.entries[IDENTITY_KEY] = identity._replace(value=successor.encode())
        state.nonce = JUST_MOVED
        state.log = log.log or (identity.value.decode() if identity else "unnamed")
        return state

    def freeze(self, state: State) -> None:
        """`state` is what `state_unless_moved` gave."""
        from graphquilt.upgrade import sqlite

        if not all(os.access(path, os.W_OK, effective_ids=True) for path in (self._file, self._home)):
            raise AccessDeniedError(f"{self._file}: access is denied")
        if "leader" in state.entries:
            raise NotWrittenError(f"waiting for an earlier version's run in {self._home} to end")
        self._files.make_folder(FOLDER, like=self._file)
        self._files.create(LOCKS_FILE, b"")
        try:
            if self.exists():
                sqlite.freeze(self._file)
        except NotWrittenError:
            if self.exists():  # Otherwise another process has moved it.
                raise

    def move(self, state: State) -> None:
        """`state` is what `state_unless_moved` gave once the file was frozen."""
        now = self._files.now()
        state.written = now
        state.leases = {lease: term._replace(renewed=now) for lease, term in state.leases.items()}
        if not self.exists():
            return
        self._files.create(path_of(state.revision, CHECKPOINT), state.encode())
        stamp = Stamp(self._home / "blobs", OF_A_HOME)
        identity = state.entries.get(IDENTITY_KEY)
        try:
            if identity and (owner := stamp.owner()) and _successor(owner.catalog) == identity.value.decode():
                stamp.claim(identity.value.decode(), take_over=True)
        except OSError as error:
            raise NotWrittenError(f"waiting until {self._home} can be written: {error.strerror}") from error
        self.remove()

    def remove(self) -> None:
        self._files.replace(OLD_FILE, NOTE)
        self.tidy()

    def tidy(self) -> None:
        """With its write-ahead log beside it, SQLite would take the note for the catalog."""
        with suppress(UnavailableError, AccessDeniedError):
            if not self.exists():
                self._files.delete([f"{OLD_FILE}-{part}" for part in ("wal", "shm", "open", "ballast")])

    def retire(self) -> None:
        """The home was restored. Every earlier release fails at a folder of the file's name, and so begins no
        second catalog here, even if the first is deleted.
        """
        if self.exists():
            from graphquilt.upgrade import sqlite

            with suppress(NotWrittenError):  # It may be damaged.
                sqlite.freeze(self._file)
            self.set_aside("replaced")
        with suppress(IsADirectoryError):
            self._file.unlink(missing_ok=True)
        self._files.make_folder(OLD_FILE)
        self._files.create(
            f"{OLD_FILE}/README", b"This folder keeps earlier releases out of a restored home.\n"
        )

    def set_aside(self, prefix: str) -> None:
        if self.exists():
            for file in self._home.glob(f"{OLD_FILE}*"):
                file.rename(self._home / f"{prefix}-{file.name}")


def _successor(identity: str) -> str:
    """All who move the catalog must give it one identity."""
    return hashlib.sha256(identity.encode()).hexdigest()[:16]
