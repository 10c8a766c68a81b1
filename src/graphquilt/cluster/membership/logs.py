"""Reads the outline of a Raft log from etcd's files, while no etcd may be started to tell it.

A restored catalog uses terms and indexes again, so those do not tell two histories apart. But the first
request in a term has an ID that no other has, and whatever follows it in that term is one leader's.
"""

import re
import struct
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from graphquilt.cluster.reports import Entry, Log

NUMBER: Final = rb"[\x80-\xff]*[\x00-\x7f]"
_RECORD: Final = re.compile(
    (
        rb"\x08\x02\x10%b\x1a%b\x08.\x10(%b)\x18(%b)"  # An entry: its term and its index.
        rb"|\x08\x03\x10%b\x1a.\x08%b\x10%b\x18(%b)"  # Raft's state: what is committed.
        rb"|\x08\x05\x10%b\x1a.\x08(%b)\x10(%b)"  # A snapshot: its index and its term.
    )
    % ((NUMBER,) * 11),
    re.DOTALL,
)
_FRAME_BYTES: Final = 8
"""Each record of the log is padded to a multiple of this. So is its size, of seven bytes, before it."""
_CHECKED: Final = re.compile(rb"\x08.\x10(%b)(?:\x1a%b)?" % (NUMBER, NUMBER), re.DOTALL)
"""Each record begins with a checksum of its data, which goes on from that of the record before."""
_SECTOR_BYTES: Final = 512
_CASTAGNOLI: Final = 0x82F63B78
_MOST_ENTRIES: Final = 2000
_HEAD: Final = struct.Struct("=24xI4xQ24xQ")
"""Each of the database's first two pages has the size of a page, the root page, and its transaction."""
_REMOVAL: Final = re.compile(
    (
        rb"\x08\x02\x10%b\x1a%b\x08\x01\x10%b\x18%b"  # An entry that changes the members,
        rb"\x22.\x08%b\x10\x01\x18(%b)"  # by removing the one with this ID.
    )
    % ((NUMBER,) * 6),
    re.DOTALL,
)
_REMOVED: Final = re.compile(rb"/0/removed_members/([0-9a-f]+)")
_APPLIED: Final = re.compile(rb"consistent_index(.{8})", re.DOTALL)


def outline(slot: Path) -> Log:
    entries: list[Entry] = []
    removals: list[tuple[int, int]] = []
    last = committed = 0
    for path in sorted(slot.glob("member/wal/*.wal")):
        file = path.read_bytes()
        for start, end in _before_any_tear(file):
            if not (record := _RECORD.match(file, start, end)):
                continue
            if record[1]:
                term, index = number(record[1]), number(record[2])
                while entries and (entries[-1].place >= index or index > last + 1):  # Overwritten, or a gap.
                    entries.pop()
                if len(entries) < 2 or entries[-2].term != term:  # A term begins with an empty entry.
                    entries.append(Entry(index, term, zlib.crc32(file[record.end() : end])))
                while removals and removals[-1][0] >= index:
                    removals.pop()
                if removal := _REMOVAL.match(file, start, end):
                    removals.append((index, number(removal[1])))
                last = index
            elif record[3]:
                committed = number(record[3])
            else:
                index, term = number(record[4]), number(record[5])
                if index > last or Log(tuple(entries)).term_at(index) not in (None, term):  # The leader's.
                    entries = [Entry(index, term, None)]
                    last = index
    committed = max(committed, _applied(slot / "member/snap/db"))
    removed = _removed_by_snapshots(slot) | {member for index, member in removals if index <= committed}
    return Log(tuple(entries[-_MOST_ENTRIES:]), min(committed, last), last, frozenset(removed))


def _removed_by_snapshots(slot: Path) -> set[int]:
    """A snapshot has the members, but no keys."""
    files = (path.read_bytes() for path in slot.glob("member/snap/*.snap"))
    return {int(member, 16) for file in files for member in _REMOVED.findall(file)}


def _before_any_tear(file: bytes) -> Iterator[tuple[int, int]]:
    """As for etcd, a record is torn if it fails its checksum and a sector of it is still blank."""
    checksum = 0
    for start, end in records(file):
        if not (head := _CHECKED.match(file, start, end)):
            return
        earlier, checksum = checksum, number(head[1])
        sectors = range(start + -start % _SECTOR_BYTES, end, _SECTOR_BYTES)
        has_blank = any(not file[at : min(at + _SECTOR_BYTES, end)].strip(b"\0") for at in sectors)
        if has_blank and _crc32c(file[head.end() : end], earlier) != checksum:
            return
        yield start, end


def _crc32c(data: bytes, earlier: int) -> int:
    crc = earlier ^ 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ _CASTAGNOLI * (crc & 1)
    return crc ^ 0xFFFFFFFF


def _applied(database: Path) -> int:
    """The log says that an entry was committed only with the next one, but the database may have it."""
    with database.open("rb") as file:
        try:
            first = _HEAD.unpack(file.read(_HEAD.size))
            page_bytes = first[0]
            file.seek(page_bytes)
            _, root, _ = max(first, _HEAD.unpack(file.read(_HEAD.size)), key=lambda head: head[2])
            file.seek(root * page_bytes)
        except (struct.error, ValueError):
            return 0
        found = _APPLIED.findall(file.read(page_bytes))
    return int.from_bytes(found[-1]) if found else 0


def records(file: bytes) -> Iterator[tuple[int, int]]:
    """A client's request may contain what looks like a record, so we go from each true one to the next."""
    start = _FRAME_BYTES
    while size := int.from_bytes(file[start - _FRAME_BYTES : start - 1], "little"):
        yield start, start + size
        start += size + -size % _FRAME_BYTES + _FRAME_BYTES


def number(encoded: bytes) -> int:
    value = 0
    for byte in reversed(encoded):
        value = value << 7 | byte & 0x7F
    return value
