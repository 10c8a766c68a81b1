"""Finds out whether the steps that the next one builds on must be made again."""

import time
from collections.abc import Collection
from contextlib import suppress
from enum import Enum, auto
from itertools import accumulate

from graphquilt.errors import BlobMissedError, UnavailableError
from graphquilt.published.overlay import Overlay
from graphquilt.runs.records import Step
from graphquilt.runs.steps import blobs_up_to
from graphquilt.storage.blobs import BlobRef, Blobs, Whereabouts
from graphquilt.storage.formats import fewest_copies
from graphquilt.storage.kinds import can_be_remade

UNREADABLE_SECONDS = 900.0
"""A file that has failed to read at every look for so long counts as gone."""
_unreadable: dict[BlobRef, tuple[float, float]] = {}
"""The first and the last of those looks. They outlast the follower, which each outage replaces."""


class Damage(Enum):
    EARLIER = auto()
    """The last step can be read, but it has lost rows, or something of an earlier step."""
    LAST = auto()


class StepAudits:
    def __init__(self, blobs: Blobs, *, bytes_read: float) -> None:
        """Storage nodes are scrubbed. In another home each audit reads about so many bytes of the vectors."""
        self._blobs = blobs
        self._bytes_read = bytes_read
        self._read: dict[BlobRef, int] = {}
        self._audits = 0

    def damage(self, last: Step, missed: Collection[str] = ()) -> Damage | None:
        """Raises `UnavailableError` if a read has `missed` a digest of theirs, and nothing is gone."""
        blobs = self._blobs
        refs, needed = blobs_up_to(blobs, last), [last.contents]
        with suppress(BlobMissedError):
            needed += Overlay.read(blobs, last.contents).refs
        counted = zip(refs, blobs.audit(refs, deep=False), strict=True)
        suspects = [ref for ref, sound in counted if not sound or ref.digest in missed]
        suspects = list({*suspects, *self._due(needed), *(_unreadable.keys() & refs)})
        found = dict(zip(suspects, blobs.locate(suspects, overdue=False) if suspects else (), strict=True))
        away = [ref for ref, where in found.items() if where is Whereabouts.AWAY]
        gone = {ref for ref, where in found.items() if where is Whereabouts.GONE} | self._overdue(away)
        if not gone.isdisjoint(needed):
            return Damage.LAST
        if gone or self._are_rows_freed(refs, set(away)):
            return Damage.EARLIER
        if any(ref.digest in missed for ref in refs):
            raise UnavailableError(f"a blob of the steps on run {last.night} failed to read")
        return None

    def _overdue(self, away: list[BlobRef]) -> set[BlobRef]:
        failing, now = self._blobs.gone(away, overdue=True), time.monotonic()
        lately = {ref: first for ref, (first, last) in _unreadable.items() if now - last < UNREADABLE_SECONDS}
        _unreadable.clear()
        _unreadable.update({ref: (lately.get(ref, now), now) for ref in failing})
        return {ref for ref in failing if now - lately.get(ref, now) >= UNREADABLE_SECONDS}

    def _due(self, refs: list[BlobRef]) -> list[BlobRef]:
        """Those that have gone unread the longest."""
        if self._blobs.nodes:
            return []
        self._audits += 1
        self._read = {ref: self._read.get(ref, self._audits - 1) for ref in refs}
        refs = sorted(self._read, key=self._read.__getitem__)
        starts = accumulate((ref.size for ref in refs), initial=0)
        due = [ref for ref, start in zip(refs, starts, strict=False) if start < self._bytes_read]
        self._read |= dict.fromkeys(due, self._audits)
        return due

    def _are_rows_freed(self, refs: list[BlobRef], away: set[BlobRef]) -> bool:
        """Retention deletes all those of a night that is left. Too few stores are away to hide saved ones."""
        rows = {ref for ref in refs if can_be_remade(ref.space)}
        if not rows or not rows <= away:
            return False
        return 0 < sum(not disk for disk in self._blobs.disks().values()) < fewest_copies(self._blobs.copies)
