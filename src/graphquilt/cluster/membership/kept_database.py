"""A second name for etcd's database, so that what a member has shown outlasts etcd's replacing that file.

etcd takes a whole database from any leader, even one that has gone back in time, and renames it over its own.
The name moves to the new file only once that is seen to have all that the member has marked.
"""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from graphquilt.errors import UnavailableError
from graphquilt.storage.durable import sync_folder

_TURN_SECONDS: Final = 2


class KeptDatabase:
    """That of one slot. Safe to share between threads."""

    def __init__(self, slot: Path) -> None:
        self.path = slot / "shown.db"
        self._candidate = slot / "unchecked.db"
        self._etcds = slot / "member" / "snap" / "db"
        self._moving = threading.Lock()
        self._naming = threading.Lock()
        self._is_closed = False
        self._moves = 0
        self._is_synced = False

    def is_etcds(self) -> bool:
        return _are_one_file(self.path, self._etcds)

    def follow_etcd(self, require_sound: Callable[[], None]) -> int:
        """Keep the file that etcd has now, unless `require_sound` raises. The result is for `has_stayed`."""
        with _as_unavailable():
            while not (self.is_etcds() and self._is_synced):
                self._move(require_sound)
        return self._moves

    def has_stayed(self, since: int) -> bool:
        """Whether etcd has had the kept file, and no other, ever since."""
        with _as_unavailable():
            return self.is_etcds() and self._is_synced and self._moves == since

    def close(self) -> None:
        """A request may outlive its etcd, and must then leave the slot alone."""
        with self._naming:
            self._is_closed = True

    @contextmanager
    def _while_open(self) -> Iterator[None]:
        with self._naming:
            if self._is_closed:
                raise UnavailableError("this member has stopped")
            yield

    def _move(self, require_sound: Callable[[], None]) -> None:
        # Without a quorum each check takes seconds to fail, and callers must not queue up for that.
        if not self._moving.acquire(timeout=_TURN_SECONDS):
            raise UnavailableError("its etcd's new database has yet to be checked")
        try:
            if not self.is_etcds():
                with self._while_open():
                    self._candidate.unlink(missing_ok=True)
                    os.link(self._etcds, self._candidate)
                require_sound()
                if not _are_one_file(self._candidate, self._etcds):
                    return
                self._moves += 1
                self._is_synced = False
                with self._while_open():
                    self._candidate.replace(self.path)
            if not self._is_synced:
                sync_folder(self.path.parent)
                self._is_synced = True
        finally:
            self._moving.release()


def _are_one_file(one: Path, other: Path) -> bool:
    try:
        return one.samefile(other)
    except FileNotFoundError:
        return False


@contextmanager
def _as_unavailable() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"its disk to take a hard link to etcd's database: {error}") from error
