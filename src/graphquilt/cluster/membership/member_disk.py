"""A catalog member's folder, and the *seal* that tells its original disk from a restored copy.

The folder has two slots, each with its own data and peer port. A member that rejoins takes a new identity in
the free slot, so it can catch up while its old identity is still there to fall back on. A slot names its
*origin*, which is an epoch and an address, and runs in no other. One that may hold what the catalog lacks is
set aside for good.
"""

import errno
import shutil
import time
from collections.abc import Collection
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.cluster.reports import DiskState
from graphquilt.home import Port
from graphquilt.storage.durable import (
    make_folder,
    overwrite_checked,
    read_checked,
    replace_file,
    sync_folder,
    write_checked,
)

SLOTS: Final = {"a": Port.CATALOG_PEER_A, "b": Port.CATALOG_PEER_B}
_SET_ASIDE: Final = "set-aside-"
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

    def __init__(self, folder: Path, address: str) -> None:
        self.folder = folder
        self._address = address
        self._seal = folder / "seal"
        self._empty_file = folder / "witness"
        self._old = folder / "old"
        self._epoch = folder / "epoch"
        self._last_written: tuple[str, int] | None = None

    def slot(self) -> str | None:
        """The sealed slot, if it has a log. Without a log, etcd would start empty under the old identity."""
        slot = self._read_seal().partition(" ")[0]
        return slot if slot in SLOTS and any((self.folder / slot).glob("member/wal/*.wal")) else None

    def state(self) -> DiskState:
        if (slot := self.slot()) is None:
            return "empty"
        try:
            epoch, address = self._origin(slot)
            if not epoch or epoch != self.epoch():
                return "outdated"
            if address != self._address:
                return "moved"
            return "sound" if self._read_seal() == self._imprint(slot) else "suspect"
        except OSError as error:
            if error.errno in _SHORTAGES:
                raise
            return "suspect"

    def epoch(self) -> str:
        """The last that the member has entered. A folder of version 0.4 or before has none."""
        return read_checked(self._epoch) or ""

    def epoch_of(self, slot: str) -> str:
        return self._origin(slot)[0]

    def enter(self, epoch: str) -> None:
        """From now on, no slot of another epoch runs."""
        make_folder(self.folder)
        write_checked(self._epoch, epoch)

    def begin(self, slot: str, epoch: str) -> None:
        """Make the slot an empty one of this epoch. What it held is deleted only if the catalog has that."""
        self._unseal(slot)
        self._set_aside_if_foreign(slot, epoch)
        if (self.folder / slot).exists():
            shutil.rmtree(self.folder / slot)
        make_folder(self.folder / slot)
        (self.folder / slot).chmod(0o700)  # As etcd wants it.
        write_checked(self.folder / slot / "origin", f"{epoch} {self._address}")

    def keep(self, slot: str) -> None:
        """Have the slot set aside, and not deleted, when it is replaced."""
        replace_file(self.folder / slot / "keep", b"")

    def has_changed(self) -> bool:
        """Whether a disk that was sound no longer is. That we are short of something says nothing of it."""
        try:
            return self.state() != "sound"
        except OSError as error:
            return error.errno not in _SHORTAGES

    def seal(self, slot: str) -> None:
        """Make this slot the one to resume from."""
        replace_file(self._empty_file, b"")
        replace_file(self._seal, self._imprint(slot).encode())
        for folder in (self.folder / slot, self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        self._old.unlink(missing_ok=True)
        for other in SLOTS.keys() - {slot}:
            self._set_aside_if_foreign(other, self.epoch())

    def condemn(self) -> None:
        """Note that the disk is old or damaged. It is suspect from now on, as if it were a copy."""
        replace_file(self._old, b"")
        self._empty_file.unlink(missing_ok=True)
        sync_folder(self.folder)

    def is_condemned(self) -> bool:
        return self.state() not in ("empty", "sound") and self._old.exists()

    def count(self, slot: str) -> Count:
        heartbeats, witnessed = (read_checked(self.folder / slot / "heartbeats") or "0 0").split()
        confirmed = read_checked(self.folder / slot / "confirmed") or 0
        return Count(max(int(heartbeats), int(confirmed)), witnessed == "1")

    def record(self, slot: str, count: Count) -> None:
        overwrite_checked(self.folder / slot / "heartbeats", f"{count.heartbeats} {count.witnessed:d}")
        self._last_written = (slot, count.heartbeats)

    def record_confirmation(self, slot: str, count: int) -> None:
        """Record a count that was asked for between two heartbeats."""
        overwrite_checked(self.folder / slot / "confirmed", str(count))
        self._last_written = (slot, count)

    def is_as_we_left_it(self, slot: str) -> bool:
        """Whether this very process wrote the slot's count, and no later one."""
        return self._last_written == (slot, self.count(slot).heartbeats)

    def listeners(self, slot: str) -> set[str]:
        """The witnesses that were listening last."""
        return set((read_checked(self.folder / slot / "listeners") or "").split())

    def record_listeners(self, slot: str, names: Collection[str]) -> None:
        write_checked(self.folder / slot / "listeners", " ".join(sorted(names)))

    def former_listeners(self, slot: str) -> set[str]:
        """Those before the last change, until they have heard a count from after it."""
        return set((read_checked(self.folder / slot / "former-listeners") or "").split())

    def record_former_listeners(self, slot: str, names: Collection[str]) -> None:
        write_checked(self.folder / slot / "former-listeners", " ".join(sorted(names)))

    def came_as_a_whole(self, slot: str) -> bool:
        """Whether etcd may have copied the leader's database, and not built its own from the log."""
        return any((self.folder / slot).glob("member/snap/*.snap"))

    def folders_set_aside(self) -> list[str]:
        return sorted(map(str, self.folder.glob(f"{_SET_ASIDE}*")))

    def _origin(self, slot: str) -> tuple[str, str]:
        epoch, _, address = (read_checked(self.folder / slot / "origin") or "").partition(" ")
        return epoch, address

    def _set_aside_if_foreign(self, slot: str, epoch: str) -> None:
        place = self.folder / slot
        is_foreign = self._origin(slot) != (epoch, self._address) or (place / "keep").exists()
        if is_foreign and (place / "member").exists():
            place.rename(self.folder / f"{_SET_ASIDE}{time.time_ns()}")
            sync_folder(self.folder)

    def _unseal(self, slot: str) -> None:
        if self._read_seal().partition(" ")[0] == slot:
            self._seal.unlink()
            sync_folder(self.folder)

    def _imprint(self, slot: str) -> str:
        return f"{slot} {self._empty_file.stat().st_ctime_ns}"

    def _read_seal(self) -> str:
        try:
            return self._seal.read_text(errors="replace")
        except FileNotFoundError:
            return ""
