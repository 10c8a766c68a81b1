"""A catalog member's folder, and the *seal* that tells its original disk from a restored copy.

The folder has two slots, each with its own data and peer port. A member that rejoins takes a new identity in
the free slot, so it can catch up while its old identity is still there to fall back on. The old slot stays
until the next rejoin needs its place. One that may hold what the catalog has lost is set aside for good.
One that probably does not, though nothing proves it, is kept until there is another such.
"""

import errno
import re
import shutil
import time
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final, Literal, NamedTuple

from graphquilt.cluster.membership import logs
from graphquilt.cluster.reports import DiskState, Log, Position
from graphquilt.home import Port
from graphquilt.storage.durable import (
    overwrite_checked,
    read_checked,
    replace_file,
    sync_folder,
    write_checked,
)

SLOTS: Final = {"a": Port.CATALOG_PEER_A, "b": Port.CATALOG_PEER_B}
_SET_ASIDE: Final = "set-aside-"
_SPARE: Final = "spare"
_SHORTAGES: Final = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_LOG_HEADING: Final = re.compile(rb"\x08\x01\x10%b\x1a.\x08(%b)\x10(%b)" % ((logs.NUMBER,) * 3), re.DOTALL)
"""The Protobuf record near the start of each file of etcd's log: a checksum, the member and its cluster."""
_ADDRESS: Final = re.compile(rb'clientURLs\\?":\[\\?"https://([\w.-]+):(\d{1,5})\\?"')
"""Each member announces it at each start. In a snapshot the quotes are escaped."""
_ANNOUNCEMENT: Final = re.compile(
    (
        rb"\x08\x02\x10%b\x1a%b"  # A record of an entry: its checksum and its size.
        rb"\x08\x00\x10%b\x18%b\x22%b"  # An ordinary entry: its term, its index and its size.
        rb"\x08%b\x12\x03PUT\x1a./0/members/\w+/attributes"  # A request that no client can make.
    )
    % ((logs.NUMBER,) * 6),
    re.DOTALL,
)


class Count(NamedTuple):
    """The count of heartbeats that is recorded on a member's disk."""

    heartbeats: int = 0
    witnessed: bool = False
    """Whether a majority of its witnesses were listening."""


Mark = Literal["later", "unproven", "restored"]
"""That a slot has what the catalog has lost, may have a few seconds of that, or was resumed as a copy."""


class MemberDisk:
    """The seal names the slot in use, and the change time of an empty file. Copying files changes that time.

    A snapshot of the whole volume keeps the time, so it is detected by its old count of heartbeats instead.
    """

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._seal = folder / "seal"
        self._empty_file = folder / "witness"
        self._old = folder / "old"
        self._doubt = folder / "doubt"
        self._last_written: tuple[str, int] | None = None
        self._last_read: tuple[object, Log] = (None, Log())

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
        """Make this slot the one to resume from."""
        replace_file(self._empty_file, b"")
        replace_file(self._seal, self._imprint(slot).encode())
        for folder in (self.folder / slot, self.folder, self.folder.parent, self.folder.parent.parent):
            sync_folder(folder)
        self._old.unlink(missing_ok=True)

    def condemn(self) -> None:
        """Note that the disk is old or damaged. It is suspect from now on, as if it were a copy."""
        replace_file(self._old, b"")
        self._empty_file.unlink(missing_ok=True)
        sync_folder(self.folder)

    def is_condemned(self) -> bool:
        return self.state() == "suspect" and self._old.exists()

    def doubt(self) -> set[str] | None:
        """The members that were passed over, if it went on in doubt and has yet to tell the catalog."""
        names = read_checked(self._doubt)
        return None if names is None else set(names.split())

    def record_doubt(self, passed_over: Collection[str]) -> None:
        write_checked(self._doubt, " ".join(sorted({*passed_over, *(self.doubt() or ())})))

    def forget_doubt(self) -> None:
        self._doubt.unlink(missing_ok=True)
        sync_folder(self.folder)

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

    def listeners(self, slot: str) -> set[str] | None:
        """The witnesses that were listening last. Version 0.3 did not record them."""
        names = read_checked(self.folder / slot / "listeners")
        return None if names is None else set(names.split())

    def record_listeners(self, slot: str, names: Collection[str]) -> None:
        write_checked(self.folder / slot / "listeners", " ".join(sorted(names)))

    def former_listeners(self, slot: str) -> set[str]:
        """Those before the last change, until they have heard a count from after it."""
        return set((read_checked(self.folder / slot / "former-listeners") or "").split())

    def record_former_listeners(self, slot: str, names: Collection[str]) -> None:
        write_checked(self.folder / slot / "former-listeners", " ".join(sorted(names)))

    def era(self, slot: str) -> str:
        """The era of the catalog that the slot was last known to follow. The first has no name."""
        return read_checked(self.folder / slot / "era") or ""

    def has_followed(self, slot: str, era: str) -> bool:
        """Version 0.3 notes no era. But an era's name is random, so only a copy from that era contains it."""
        if self.era(slot) or not era:
            return self.era(slot) == era
        as_a_value = b"\x2a%c%b" % (len(era), era.encode())  # A reader could put the bare name in a key.
        with suppress(OSError), (self.folder / slot / "member/snap/db").open("rb") as database:
            return any(as_a_value in line for line in database)
        return False

    def record_era(self, slot: str, era: str) -> None:
        if era != self.era(slot):
            write_checked(self.folder / slot / "era", era)

    def position(self, slot: str) -> Position:
        """How far the slot was last known to have followed the catalog. Version 0.3 notes nothing."""
        revision, restarted_at, restart = (read_checked(self.folder / slot / "position") or "0 0 ").split(" ")
        pairs = (each.split(":") for each in (read_checked(self.folder / slot / "restarts") or "").split())
        earlier = tuple((int(made_at), name) for made_at, name in pairs if int(made_at) < int(restarted_at))
        return Position(int(revision), int(restarted_at), restart, earlier)

    def record_position(self, slot: str, position: Position) -> None:
        noted = self.position(slot)
        if position.earlier != noted.earlier:  # They do not fit in a sector.
            pairs = (f"{made_at}:{name}" for made_at, name in position.earlier)
            write_checked(self.folder / slot / "restarts", " ".join(pairs))
        if position != noted:
            text = f"{position.revision} {position.restarted_at} {position.restart}"
            overwrite_checked(self.folder / slot / "position", text)

    def passed_over(self, slot: str) -> list[str]:
        """The members that the slot's catalog went on without, and that were still away at the last look."""
        return (read_checked(self.folder / slot / "passed-over") or "").split()

    def record_passed_over(self, slot: str, names: Collection[str]) -> None:
        if sorted(names) != self.passed_over(slot):
            write_checked(self.folder / slot / "passed-over", " ".join(sorted(names)))

    def mark(self, slot: str, mark: Mark) -> None:
        replace_file(self.folder / slot / mark, b"")

    def has_mark(self, slot: str, mark: Mark) -> bool:
        return (self.folder / slot / mark).exists()

    def catalog(self, slot: str) -> int | None:
        """etcd's ID for the catalog that the slot is a copy of. A slot may have to be judged without etcd."""
        return self._from_heading(slot, 2)

    def identity(self, slot: str) -> int | None:
        """etcd's ID for the member that the slot belongs to. Without a quorum, etcd does not tell."""
        return self._from_heading(slot, 1)

    def _from_heading(self, slot: str, field: int) -> int | None:
        for path in (self.folder / slot).glob("member/wal/*.wal"):
            with suppress(OSError), path.open("rb") as file:
                if heading := _LOG_HEADING.search(file.read(128)):
                    return logs.number(heading[field])
        return None

    def addresses(self, slot: str) -> set[tuple[str, int]]:
        """Each host and client port that a member has had. etcd may call any, while it replays its log."""
        found = set()
        for path in (self.folder / slot).glob("member/wal/*.wal"):
            with suppress(OSError):
                for announcement in _announcements(path.read_bytes()):
                    found.update(_ADDRESS.findall(announcement))
        for path in (self.folder / slot).glob("member/snap/*.snap"):  # It has the members, but no keys.
            with suppress(OSError):
                found.update(_ADDRESS.findall(path.read_bytes()))
        return {(host.decode(), int(port)) for host, port in found}

    def log(self, slot: str) -> Log:
        """It is empty if it cannot be read."""
        with suppress(OSError):
            files = {path: path.stat().st_ctime_ns for path in (self.folder / slot).glob("member/wal/*.wal")}
            if files != self._last_read[0]:
                log = logs.outline(self.folder / slot)
                self._last_read = (files, log._replace(identity=self.identity(slot)))
            return self._last_read[1]
        return Log()

    def came_as_a_whole(self, slot: str) -> bool:
        """Whether etcd may have copied the leader's database, and not built its own from the log."""
        return any((self.folder / slot).glob("member/snap/*.snap"))

    def set_aside(self, slot: str) -> None:
        if (self.folder / slot / "member").exists():
            self._unseal(slot)
            (self.folder / slot).rename(self.folder / f"{_SET_ASIDE}{time.time_ns()}")
            sync_folder(self.folder)

    def folders_set_aside(self) -> list[str]:
        return sorted(map(str, self.folder.glob(f"{_SET_ASIDE}*")))

    def wipe(self, slot: str) -> None:
        """Free the slot's place. One that may have what the catalog has lost is not deleted."""
        self._unseal(slot)
        if self.has_mark(slot, "later"):
            self.set_aside(slot)
        if self.has_mark(slot, "unproven"):
            if (self.folder / _SPARE).exists():
                shutil.rmtree(self.folder / _SPARE)
            (self.folder / slot).rename(self.folder / _SPARE)
            sync_folder(self.folder)
        if (self.folder / slot).exists():
            shutil.rmtree(self.folder / slot)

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


def _announcements(log: bytes) -> Iterator[bytes]:
    return (log[start:end] for start, end in logs.records(log) if _ANNOUNCEMENT.match(log, start))
