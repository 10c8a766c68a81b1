"""A member's folder, and the seal that tells its own disk from a restored copy.

Each identity that the member takes lives in one of two slots, with a folder and a peer port of its own, so
that a new identity can catch up while the old one is still there to fall back on.
"""

import os
import shutil
from pathlib import Path
from typing import Final

from graphquilt.cluster.reports import DiskState
from graphquilt.home import Port
from graphquilt.home.authority import write_private

SLOTS: Final = {"a": Port.CATALOG_PEER_A, "b": Port.CATALOG_PEER_B}


class MemberDisk:
    """The seal names the slot in use and the change time of a witness file, which no copy can preserve."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._seal = folder / "seal"
        self._witness = folder / "witness"

    def slot(self) -> str | None:
        """The sealed slot, if it has a log. Without one, etcd would start blank under the old identity."""
        slot = self._read_seal().partition(" ")[0]
        return slot if slot in SLOTS and any((self.folder / slot).glob("member/wal/*.wal")) else None

    def state(self) -> DiskState:
        if (slot := self.slot()) is None:
            return "empty"
        try:
            return "sound" if self._read_seal() == self._imprint(slot) else "suspect"
        except OSError:
            return "suspect"

    def seal(self, slot: str) -> None:
        """Make this slot the one to resume from, and drop the other."""
        write_private(self._witness, b"")
        draft = self._seal.with_suffix(".new")
        write_private(draft, self._imprint(slot).encode())
        draft.replace(self._seal)
        for folder in (self.folder / slot, self.folder, self.folder.parent, self.folder.parent.parent):
            _sync(folder)
        for other in SLOTS.keys() - {slot}:
            self.wipe(other)

    def wipe(self, slot: str) -> None:
        if self._read_seal().partition(" ")[0] == slot:
            self._seal.unlink()
            _sync(self.folder)
        if (self.folder / slot).exists():
            shutil.rmtree(self.folder / slot)

    def _imprint(self, slot: str) -> str:
        return f"{slot} {self._witness.stat().st_ctime_ns}"

    def _read_seal(self) -> str:
        try:
            return self._seal.read_text(errors="replace")
        except FileNotFoundError:
            return ""


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
