"""A catalog member's folder, and the *seal* that tells its original disk from a restored copy.

The folder has two slots, each with its own data and peer port. A new copy of the catalog is made in the free
one, so the last stays until the new one is whole. A slot names its *origin*, which is an epoch and an
address, and runs in no other. One that may hold what the catalog lacks is set aside for good.
"""

import errno
import json
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from pydantic import TypeAdapter

from graphquilt.cluster.marks import Mark
from graphquilt.cluster.reports import DiskState
from graphquilt.errors import UnavailableError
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
_LOG_FILE_BYTES: Final = 64_000_000
_SHORTAGES: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_MARK: Final = TypeAdapter(Mark)
_TURN_SECONDS: Final = 2


class MemberDisk:
    """The seal names the slot in use, and the change time of an empty file. Copying files changes that time.

    A snapshot of the whole volume keeps the time, so it is detected by its old mark instead.
    """

    def __init__(self, folder: Path, address: str) -> None:
        self.folder = folder
        self._address = address
        self._seal = folder / "seal"
        self._empty_file = folder / "witness"
        self._epoch = folder / "epoch"
        self._marking = threading.Lock()
        """The mark is overwritten in place, and a read at that moment may see half of each."""
        self._last_written: Mark | None = None
        self._in_use: dict[str, Path] = {}
        """The slot that etcd has open, by a path that leads to it even beneath a later mount."""

    @contextmanager
    def using(self, slot: str) -> Iterator[None]:
        """Meanwhile the slot's marks go where its data does, and another folder in its place is a change."""
        descriptor = os.open(self.folder / slot, os.O_RDONLY | os.O_DIRECTORY)
        self._in_use = {slot: Path(f"/proc/self/fd/{descriptor}")}
        try:
            yield
        finally:
            with self._marking:
                self._in_use = {}
                os.close(descriptor)

    def slot(self) -> str | None:
        """The sealed slot, if it has a log. Without a log, etcd would start empty under the old identity."""
        slot = self._read_seal().partition(" ")[0]
        return slot if slot in SLOTS and any((self.folder / slot).glob("member/wal/*.wal")) else None

    def free_slot(self) -> str:
        return min(SLOTS, key=lambda slot: slot == self.slot())

    def has_room_for_a_copy(self) -> bool:
        """A copy takes the database and two files of etcd's log."""
        database = sum(file.stat().st_size for file in self.folder.glob(f"{self.slot()}/member/snap/db"))
        return shutil.disk_usage(self.folder).free >= database + 2 * _LOG_FILE_BYTES

    def state(self) -> DiskState:
        if (slot := self.slot()) is None:
            return "empty"
        try:
            epoch, address = self._origin(slot)
            if not epoch or epoch != self.epoch():
                return "outdated"
            if address != self._address:
                return "moved"
            return "sound" if self._read_seal() == self._imprint(slot) and self.own_mark() else "suspect"
        except OSError as error:
            if error.errno in _SHORTAGES:
                raise
            return "suspect"

    def epoch(self) -> str:
        """The last that the member has entered. A folder of version 0.4 or before has none."""
        return read_checked(self._epoch) or ""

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
            return self._is_hidden() or self.state() != "sound"
        except OSError as error:
            return error.errno not in _SHORTAGES

    def seal(self, slot: str, own: Mark) -> None:
        """Make this slot the one to resume from."""
        write_checked(self._mark_file(slot), _as_text(own))
        self._require_in_view()
        replace_file(self._empty_file, b"")
        replace_file(self._seal, self._imprint(slot).encode())
        for folder in (self.folder / slot, self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        for other in SLOTS.keys() - {slot}:
            self._set_aside_if_foreign(other, self.epoch())

    def condemn(self, *, is_off_the_chain: bool = False) -> None:
        """Note that the disk is old or damaged. It is suspect from now on, as if it were a copy.

        One that `is_off_the_chain` is kept, since it may be the catalog that has gone back.
        """
        if is_off_the_chain and (slot := self.slot()):
            with suppress(OSError):  # A disk that takes no write must still lose its vote.
                self.keep(slot)
        self._empty_file.unlink(missing_ok=True)
        sync_folder(self.folder)

    def own_mark(self) -> Mark | None:
        with self._marking:
            text = (slot := self.slot()) and read_checked(self.folder / slot / "mark")
        return _MARK.validate_python(json.loads(text)[0]) if text else None

    def record(self, own: Mark) -> None:
        if (slot := self.slot()) is None:
            raise FileNotFoundError(f"{self.folder} has lost its data")
        with self._marking:
            self._require_in_view()  # Otherwise `slot` is another disk's.
            overwrite_checked(self._mark_file(slot), _as_text(own))
            self._require_in_view()
            self._last_written = own

    def is_as_we_left_it(self) -> bool:
        """Whether this very process wrote the mark that is there."""
        return self._last_written is not None and self._last_written == self.own_mark()

    def came_as_a_whole(self, slot: str) -> bool:
        """Whether etcd may have copied the leader's database, and not built its own from the log."""
        return any((self.folder / slot).glob("member/snap/*.snap"))

    def folders_set_aside(self) -> list[str]:
        return sorted(map(str, self.folder.glob(f"{_SET_ASIDE}*")))

    def place_of(self, slot: str) -> Path:
        return self._in_use.get(slot, self.folder / slot)

    def _mark_file(self, slot: str) -> Path:
        return self.place_of(slot) / "mark"

    def _is_hidden(self) -> bool:
        return not all(held.samefile(self.folder / slot) for slot, held in self._in_use.items())

    def _require_in_view(self) -> None:
        if self._is_hidden():
            raise OSError(errno.ENODEV, f"{self.folder} is now on another disk")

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


def _as_text(own: Mark) -> str:
    """The file has a list, of which only the first item is used."""
    return json.dumps([own, []])


class KeptDatabase:
    """A second name for etcd's database, so that what a member has shown outlasts etcd's replacing that file.

    etcd takes a whole database from any leader, even one that has gone back in time, and renames it over its
    own. The name moves to the new file only once that is seen to have all that the member has marked.

    Safe to share between threads.
    """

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
