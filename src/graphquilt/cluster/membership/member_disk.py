"""A catalog member's folder, and the *seal* that tells its original disk from a restored copy.

The folder has two slots, each with its own data and peer port. A member that rejoins takes a new identity in
the free slot, so it can catch up while its old identity is still there to fall back on.
"""

import errno
import shutil
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.cluster.reports import DiskState
from graphquilt.home import Port
from graphquilt.storage.durable import overwrite_checked, read_checked, replace_file, sync_folder

SLOTS: Final = {"a": Port.CATALOG_PEER_A, "b": Port.CATALOG_PEER_B}
_SHORTAGES: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class Count(NamedTuple):
    """The count of heartbeats that is recorded on a member's disk."""

    heartbeats: int = 0
    witnessed: bool = False
    """Whether a majority of its witnesses were listening."""


class MemberDisk:
    """The seal names the slot in use, and the change time of an empty file. Copying files changes that time.

    A snapshot of the whole volume keeps the time, so it is detected by its old count of heartbeats instead.
    """

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._seal = folder / "seal"
        self._empty_file = folder / "witness"

    def slot(self) -> str | None:
        """The sealed slot, if it has a log. Without a log, etcd would start empty under the old identity."""
        slot = self._read_seal().partition(" ")[0]
        return slot if slot in SLOTS and any((self.folder / slot).glob("member/wal/*.wal")) else None

    def state(self) -> DiskState:
        if (slot := self.slot()) is None:
            return "empty"
        try:
            return "sound" if self._read_seal() == self._imprint(slot) else "suspect"
        except OSError as error:
            if error.errno in _SHORTAGES:
                raise
            return "suspect"

    def has_changed(self) -> bool:
        """Whether a disk that was sound no longer is. That we are short of something says nothing of it."""
        try:
            return self.state() != "sound"
        except OSError as error:
            return error.errno not in _SHORTAGES

    def seal(self, slot: str) -> None:
        """Make this slot the one to resume from, and drop the other."""
        replace_file(self._empty_file, b"")
        replace_file(self._seal, self._imprint(slot).encode())
        for folder in (self.folder / slot, self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        for other in SLOTS.keys() - {slot}:
            self.wipe(other)

    def break_seal(self) -> None:
        """Mark the disk as suspect from now on, as if it were a copy."""
        self._empty_file.unlink(missing_ok=True)
        sync_folder(self.folder)

    def count(self, slot: str) -> Count:
        heartbeats, witnessed = (read_checked(self.folder / slot / "heartbeats") or "0 0").split()
        return Count(int(heartbeats), witnessed == "1")

    def record(self, slot: str, count: Count) -> None:
        overwrite_checked(self.folder / slot / "heartbeats", f"{count.heartbeats} {count.witnessed:d}")

    def wipe(self, slot: str) -> None:
        if self._read_seal().partition(" ")[0] == slot:
            self._seal.unlink()
            sync_folder(self.folder)
        if (self.folder / slot).exists():
            shutil.rmtree(self.folder / slot)

    def _imprint(self, slot: str) -> str:
        return f"{slot} {self._empty_file.stat().st_ctime_ns}"

    def _read_seal(self) -> str:
        try:
            return self._seal.read_text(errors="replace")
        except FileNotFoundError:
            return ""
