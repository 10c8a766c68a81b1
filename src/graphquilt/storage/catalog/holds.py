"""Holds and notes, which tell retention what it may do with a space that no record in the catalog owns.

A writer holds its space and notes that it has begun. If it dies, its hold ends in time, and the note
proves that the space is a leftover and not something that the catalog has merely never heard of.

A hold has two leases. The short one shows that its holder is alive. Without that the hold has *lapsed*, which
proves nothing: the holder may be paused or cut off, and etcd may end a short lease by mistake. So it is the
long one that keeps the space. These are the keys.

holds/SPACE/SHORT          under the short lease
lasting/SPACE/SHORT/LONG   under the long one
lapsed/SPACE               when retention last found a lapsed hold on this run. `timers` says how long ago
"""

import fcntl
import hashlib
import os
import re
import struct
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path
from typing import Final, NamedTuple

from graphquilt.errors import AccessDeniedError, OutcomeUnknownError
from graphquilt.paths import opened
from graphquilt.storage.catalog import ABSENT, Catalog, Lease, timers
from graphquilt.storage.grouping import batched

BEGUN: Final = b"begun"
FREED: Final = b"freed"
HOLD_SECONDS: Final = 120
LASTING_SECONDS: Final = 25 * 3600
_LASTING_RENEWALS: Final = 100
"""So a whole day is left of it when its holder falls silent, even if some renewals have failed."""
HOLD_HOURS: Final = 24
HOLD_TRIES: Final = 3
LIVE: Final = "holds/"
LASTING: Final = "lasting/"
LAPSED: Final = "lapsed/"
_LASTING_KEY: Final = re.compile(rf"{LASTING}([^/]+)/([0-9]+)/([0-9]+)")
_NOTES_AT_ONCE: Final = 100
_FLOCK: Final = struct.Struct("hhqqi4x")
"""C's `struct flock`: the kind of lock, where offsets count from, its start and length, and a process."""


class ReaderLocks:
    """A reader *locks* its run in a folder, by sharing a lock on one byte, in case it is paused or may not
    write.

    That needs only the right to read the file. Nobody waits for such a lock, and retention only asks if there
    is one. It lasts until the reader and all its forked children have closed the file, or have ended.

    The file may be missing from a copied home, or be replaced by a restore. So the home is locked too.

    That alone would not do, because NFS keeps the locks of a folder to one machine.
    """

    def __init__(self, file: Path, home: Path) -> None:
        self._file = file
        self._places = (file, home)

    def take(self, space: str) -> ExitStack:
        """Returns what to close in order to release it. Some filesystems have no locks."""
        locks = ExitStack()
        for place in self._places:
            with suppress(OSError):
                descriptor = locks.enter_context(opened(place))
                fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _lock(fcntl.F_RDLCK, space))
        return locks

    def has(self, space: str) -> bool:
        with suppress(OSError):
            self._file.touch(exist_ok=False)  # Such a reader cannot make it.
        for place in self._places:
            with suppress(OSError), opened(place) as descriptor:
                in_the_way = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _lock(fcntl.F_WRLCK, space))
                if _FLOCK.unpack(in_the_way)[0] != fcntl.F_UNLCK:
                    return True
        return False


def _lock(kind: int, space: str) -> bytes:
    """Old servers know only 31 bits of offset. If two spaces share a byte, one is merely kept for longer."""
    offset = int.from_bytes(hashlib.sha256(space.encode()).digest()[:4]) >> 2
    return _FLOCK.pack(kind, os.SEEK_SET, offset, 1, 0)


def space_key(space: str) -> str:
    return f"spaces/{space}"


class Hold(Lease):
    """The short lease, which takes the long one along."""

    def __init__(self, catalog: Catalog, space: str) -> None:
        self.lasting = Lease(catalog, LASTING_SECONDS, _LASTING_RENEWALS)
        try:
            super().__init__(catalog, HOLD_SECONDS)
        except BaseException:
            self.lasting.release()
            raise
        self.live_key = f"{LIVE}{space}/{self.id}"
        self.key = f"{LASTING}{space}/{self.id}/{self.lasting.id}"
        """While this is there, nothing in the space has been freed."""

    @property
    def alive(self) -> bool:
        return super().alive and self.lasting.alive

    def let_lapse(self) -> None:
        self.lasting.let_lapse()
        super().let_lapse()

    def release(self) -> None:
        self.let_lapse()
        with suppress(AccessDeniedError):  # A newer release may have shut this one out.
            self.lasting.release()  # It goes first, or the hold would seem to have lapsed.
            super().release()


class _Lapsed(NamedTuple):
    space: str
    lease: int
    key: str
    revision: int


class Holds:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._locks: ReaderLocks | None = getattr(catalog, "reader_locks", None)
        """Only a folder has them."""

    def take(self, space: str, expect: Mapping[str, int]) -> Hold | None:
        """Hold a space until that is released, or has lapsed for a day. Returns None if `expect` fails."""
        hold = Hold(self._catalog, space)
        held = None
        try:
            if self._commit(expect, {hold.live_key: b"1"}, hold.id):
                held = self._commit(expect, {hold.key: b"1"}, hold.lasting.id)
        finally:
            if held is None:
                hold.release()
        return None if held is None else hold

    def _commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], lease: int | None = None
    ) -> int | None:
        """Writing a hold or a note twice does no harm, so a commit that gets no answer is simply repeated."""
        for _ in range(HOLD_TRIES - 1):
            with suppress(OutcomeUnknownError):
                return self._catalog.commit(expect=expect, put=put, lease=lease)
        return self._catalog.commit(expect=expect, put=put, lease=lease)

    def spaces(self) -> set[str]:
        """The spaces whose holders are seen to be alive."""
        return self._spaces_under(LIVE)

    def kept(self) -> set[str]:
        """The spaces that must not be freed. A hold only moves on through these, so none is missed."""
        return self.spaces() | self._spaces_under(LASTING) | self._spaces_under(LAPSED)

    def _spaces_under(self, prefix: str) -> set[str]:
        """Readers write these keys, so their form is not trusted."""
        return {key.removeprefix(prefix).partition("/")[0] for key in self._catalog.scan(prefix)}

    def _lapsed(self, prefix: str = "") -> list[_Lapsed]:
        lasting = self._catalog.scan(LASTING + prefix)
        live = self._catalog.scan(LIVE + prefix) if lasting else {}
        return [
            _Lapsed(match[1], int(match[3]), key, entry.revision)
            for key, entry in lasting.items()
            if (match := _LASTING_KEY.fullmatch(key)) and f"{LIVE}{match[1]}/{match[2]}" not in live
        ]

    def time_lapsed(self, is_of_a_run: Callable[[str], bool], hours: float) -> None:
        """Replace the lapsed holds on each run by one note, which keeps it for so many hours.

        Dead readers' leases would pile up, and might never end: etcd renews them all at each election.
        """
        for hold in self._lapsed():
            note = {LAPSED + hold.space: b"%f" % datetime.now().timestamp()}
            if is_of_a_run(hold.space) and self._commit({hold.key: hold.revision}, note):
                self._catalog.revoke(hold.lease)
        notes = self._catalog.scan(LAPSED)
        for key in timers.overdue(self._catalog, "lapsed", notes, hours):
            self._catalog.commit(expect={key: notes[key].revision}, delete=[key])

    def end_lapsed(self, prefix: str = "", *, among: Collection[str] | None = None) -> set[str]:
        """End the lapsed holds on some writers' spaces, and return those. If one wakes, it cannot commit."""
        ended = [hold for hold in self._lapsed(prefix) if among is None or hold.space in among]
        for hold in ended:
            self._catalog.revoke(hold.lease)
        return {hold.space for hold in ended}

    def lock(self, space: str) -> ExitStack | None:
        """Keep a space without writing, until the result is closed. Returns None if that cannot be done."""
        return self._locks.take(space) if self._locks else None

    def is_locked(self, space: str) -> bool:
        return bool(self._locks and self._locks.has(space))

    def note_begun(self, space: str) -> None:
        """Note that this space is about to be written, so that it can be deleted if no record follows."""
        self._commit({space_key(space): ABSENT}, {space_key(space): BEGUN})

    def note_freed(self, spaces: Sequence[str]) -> None:
        """Note that these spaces can be deleted as soon as no record owns them."""
        for some in batched(spaces, _NOTES_AT_ONCE):
            self._catalog.commit(expect={}, put=dict.fromkeys(map(space_key, some), FREED))

    def notes(self) -> dict[str, bytes]:
        """The note for each space, which is BEGUN or FREED, oldest first."""
        notes = sorted(self._catalog.scan(space_key("")).items(), key=lambda note: note[1].revision)
        return {key.removeprefix(space_key("")): entry.value for key, entry in notes}
