"""Telling the rows that a compaction or a rewrite brings again, from edges that have really been repeated.

Each is compared with the rows that the night and its steps have read. A file's repeats of those are copies if
their file has gone, if they are most of that file, or if they are nearly all of this one. So a compaction is
seen even while its originals are still there. Times only say which earlier files are worth reading.
"""

import os
import tempfile
from collections.abc import Callable, Container
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np

from graphquilt.inputs.arrivals import Arrivals
from graphquilt.inputs.roster import Entry, FileKey
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import F64, I64, Mask
from graphquilt.method.recency import UNDATED

_SAMPLED = 16
_NEARLY_ALL = 0.9
MOST_COMPARED = 30_000_000
"""So many of the night's rows take about half a minute to read."""


class Piece(NamedTuple):
    """Some rows of one file that the night or a step has dealt with."""

    file: FileKey
    span: Span
    rows: int
    sample: list[int]
    """The lowest of their hashes."""

    @classmethod
    def of(cls, file: FileKey, span: Span, hashes: I64) -> "Piece":
        return cls(file, span, len(hashes), hashes[:_SAMPLED].tolist())


Earlier: TypeAlias = list[tuple[Piece, Callable[[], I64]]]
"""Each with a function that gives the hashes of its rows, in ascending order."""


class NightRows:
    """The hashes of the rows that the night read. A file's are made when first needed, and kept on disk."""

    def __init__(
        self, arrivals: Arrivals, read: Callable[[Entry], list[I64] | None], folder: Path | None
    ) -> None:
        self._entries, self._end, self._read = (
            [each for each in arrivals.roster if each.rows],
            arrivals.end,
            read,
        )
        self._spans = np.floor([arrivals.span_read(each) for each in self._entries]).reshape(-1, 2)
        self._tables = {each.seen.table for each in self._entries}
        self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        self._pieces: dict[int, Earlier | None] = {}
        self._erased = ""

    def turn_to(self, erased: str) -> None:
        """The digest of the list of erased nodes, whose rows `read` leaves out."""
        if erased != self._erased:
            self._erased = erased
            self._pieces.clear()
            self._file.truncate(0)

    def close(self) -> None:
        self._file.close()

    def behind(
        self, table: str, times: I64, is_repeat: Mask, gone: Container[FileKey]
    ) -> tuple[Earlier, Mask]:
        """The pieces of which these rows may be copies, and the rows for which that cannot be found out."""
        ordered = np.sort(times)
        counts = ordered.searchsorted(self._spans[:, 1], "right") - ordered.searchsorted(self._spans[:, 0])
        near = np.flatnonzero(counts).tolist()
        if table in self._tables:
            near = [at for at in near if self._entries[at].seen.table == table]
        # After an erasure, only reading a file tells how many rows it still has.
        if not self._erased and np.mean(is_repeat | _within(times, self._spans[near])) < _NEARLY_ALL:
            near = [at for at in near if self._file_of(at) in gone or 2 * counts[at] > self._entries[at].rows]
        is_late = ordered[0] > UNDATED and ordered[-1] <= self._end
        if is_late and sum(self._entries[at].rows for at in near) > MOST_COMPARED:
            return [], _within(times, self._spans[near])
        pieces = [piece for at in near for piece in self._pieces_of(at) or ()]
        unread = self._spans[[at for at in near if self._pieces[at] is None]]
        if np.median(times) > self._end:  # A wrong clock in a file that is lost must not hide all new rows.
            unread[(unread[:, 1] > self._end) & (unread[:, 1] != ordered[-1]), 1] = self._end
        return pieces, _within(times, unread[unread[:, 0] <= unread[:, 1]])

    def _file_of(self, at: int) -> FileKey:
        return self._entries[at].seen[:3]

    def _pieces_of(self, at: int) -> Earlier | None:
        if at not in self._pieces:
            parts = self._read(self._entries[at])
            self._pieces[at] = None if parts is None else [self._kept(at, part) for part in parts]
        return self._pieces[at]

    def _kept(self, at: int, hashes: I64) -> tuple[Piece, Callable[[], I64]]:
        start = self._file.seek(0, os.SEEK_END)
        self._file.write(hashes.data)
        piece = Piece(self._file_of(at), self._entries[at].seen.span, len(hashes), [])
        return piece, partial(self._load, start, len(hashes))

    def _load(self, start: int, count: int) -> I64:
        self._file.seek(start)
        return np.frombuffer(self._file.read(8 * count), np.int64)


def _within(times: I64, spans: F64) -> Mask:
    starts, ends = np.sort(spans.T)
    return np.asarray(starts.searchsorted(times, "right") > ends.searchsorted(times))


class Reading:
    """One file, which may come in several parts."""

    def __init__(self, file: FileKey, gone: Container[FileKey], night: NightRows) -> None:
        self._file, self._gone, self._night = file, gone, night
        self._pieces, self._has_copies = 0, False
        self.in_doubt = 0
        """So many of its rows were left out, though they may be new."""

    def piece(self, span: Span, hashes: I64) -> Piece:
        self._pieces += 1
        return Piece.of(self._file, span, hashes)

    def copies(self, earlier: Earlier, hashes: I64, times: I64, span: Span) -> Mask:
        """Which of a part's rows are copies, or may be. Their hashes are in ascending order."""
        pieces = [
            (piece, read)
            for piece, read in earlier[: len(earlier) - self._pieces]
            if piece.span.earliest <= span.latest and span.earliest <= piece.span.latest
        ]
        repeats = np.arange(len(hashes)) - hashes.searchsorted(hashes)
        anywhere, surely = np.zeros((2, len(hashes)), np.int64)

        def compare(pieces: Earlier) -> None:
            for piece, read in pieces:
                counts = _counts(read(), hashes)
                anywhere[:] += counts
                if piece.file in self._gone or 2 * np.count_nonzero(repeats < counts) > piece.rows:
                    surely[:] += counts

        # Most files repeat nothing, which the samples show without a read.
        samples = np.array([each for piece, _ in pieces for each in piece.sample], np.int64)
        is_suspect = any(piece.file in self._gone or piece.rows > 2 * len(hashes) for piece, _ in pieces)
        if self._has_copies or is_suspect or _counts(hashes, samples).any():
            compare(pieces)
        of_the_night, in_doubt = self._night.behind(self._file[0], times, repeats < anywhere, self._gone)
        compare(of_the_night)
        is_whole = np.mean(in_doubt | (repeats < anywhere)) >= _NEARLY_ALL
        are_copies = repeats < (anywhere if self._has_copies or is_whole else surely)
        self._has_copies |= bool(are_copies.any())
        self.in_doubt += int(np.count_nonzero(in_doubt & ~are_copies))
        return are_copies | in_doubt


def _counts(ascending: I64, wanted: I64) -> I64:
    return ascending.searchsorted(wanted, side="right") - ascending.searchsorted(wanted)
