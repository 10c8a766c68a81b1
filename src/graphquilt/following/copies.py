"""Telling the rows that a compaction or a rewrite brings again, from edges that have really been repeated.

A file's repeats of earlier rows are copies if those rows' file has gone, if they are most of that file, or if
they are most of this one. So a compaction is seen even while its originals are still there.
"""

from collections.abc import Callable, Container
from typing import NamedTuple, TypeAlias

import numpy as np

from graphquilt.inputs.roster import FileKey
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import I64, Mask

_SAMPLED = 16


class Piece(NamedTuple):
    """Some rows of one file that a step has dealt with."""

    file: FileKey
    span: Span
    rows: int
    sample: list[int]
    """The lowest of their hashes."""


Earlier: TypeAlias = list[tuple[Piece, Callable[[], I64]]]
"""Each with a function that gives the hashes of its rows, in ascending order."""


class Reading:
    """One file, which may come in several parts."""

    def __init__(self, file: FileKey, gone: Container[FileKey]) -> None:
        self._file, self._gone = file, gone
        self._pieces, self._has_copies = 0, False

    def piece(self, span: Span, hashes: I64) -> Piece:
        self._pieces += 1
        return Piece(self._file, span, len(hashes), hashes[:_SAMPLED].tolist())

    def copies(self, earlier: Earlier, hashes: I64, span: Span) -> Mask:
        """Which of a part's rows are copies. Their hashes are in ascending order."""
        pieces = [
            (piece, read)
            for piece, read in earlier[: len(earlier) - self._pieces]
            if piece.span.earliest <= span.latest and span.earliest <= piece.span.latest
        ]
        # Most files repeat nothing, which the samples show without a read.
        samples = np.array([each for piece, _ in pieces for each in piece.sample], np.int64)
        is_suspect = any(piece.file in self._gone or piece.rows > 2 * len(hashes) for piece, _ in pieces)
        if not (self._has_copies or is_suspect or _counts(hashes, samples).any()):
            return np.zeros(len(hashes), np.bool_)
        repeats = np.arange(len(hashes)) - hashes.searchsorted(hashes)
        anywhere, surely = np.zeros((2, len(hashes)), np.int64)
        for piece, read in pieces:
            counts = _counts(read(), hashes)
            anywhere += counts
            if piece.file in self._gone or 2 * np.count_nonzero(repeats < counts) > piece.rows:
                surely += counts
        is_mostly = 2 * np.count_nonzero(repeats < anywhere) > len(hashes)
        are_copies = repeats < (anywhere if self._has_copies or is_mostly else surely)
        self._has_copies |= bool(are_copies.any())
        return are_copies


def _counts(ascending: I64, wanted: I64) -> I64:
    return ascending.searchsorted(wanted, side="right") - ascending.searchsorted(wanted)
