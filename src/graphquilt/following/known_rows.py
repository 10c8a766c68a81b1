"""The rows that the night and its steps have dealt with, by their hashes, and which file has each now."""

import mmap
import tempfile
from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np

from graphquilt.inputs.roster import FileKey
from graphquilt.inputs.spans import Span
from graphquilt.kernels.columns import F64, I32, I64
from graphquilt.kernels.grouping import ranges

_ROWS_IN_MEMORY = 8_000_000
_NOBODY: FileKey = "", "nobody", ""


class Piece(NamedTuple):
    """Some rows of one file that the night or a step has dealt with."""

    file: FileKey
    span: Span
    rows: int
    spare: tuple[int, ...] = ()
    """Nothing reads this."""
    are_copies: bool = False
    """They were not counted, since files that had gone had as many of them."""
    inherits: tuple[FileKey, ...] = ()
    """Its file has all the rows of these too, and so takes over their pieces."""


Readable: TypeAlias = tuple[Piece, Callable[[], I64 | None]]
"""With a function that gives the hashes of its rows in ascending order, unless those are not to be had."""


class _Run(NamedTuple):
    """Some pieces' hashes, in ascending order."""

    hashes: I64
    pieces: I32
    span: Span


class KnownRows:
    """A piece is known by its position. It gets into the index when a file first shares its times."""

    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self.clear()

    def clear(self, *, has_erasures: bool = False) -> None:
        self.has_erasures = has_erasures
        self.pieces: list[Piece] = []
        self.owners: list[FileKey] = []
        self.owned = defaultdict[FileKey, set[int]](set)
        self.of_the_night = 0
        """So many pieces come first."""
        self._readers: dict[int, Callable[[], I64 | None]] = {}
        self._spans, self._is_unread = array("d"), bytearray()
        self._on_disk: list[_Run] = []
        self._in_memory: list[_Run] = []
        self._recorded, self._moves = 0, list[tuple[int, FileKey]]()

    def record(self, pieces: Iterable[Readable]) -> None:
        self.undo()
        for each in pieces:
            self.add(*each)
        self._recorded, self._moves = len(self.pieces), []

    def add(self, piece: Piece, read: Callable[[], I64 | None]) -> None:
        """For the time being: a step may yet fail to record it."""
        for at in [at for file in piece.inherits for at in self.owned[file]]:
            self._moves.append((at, self.owners[at]))
            self._give(at, piece.file)
        self.owned[piece.file].add(at := len(self.pieces))
        self.pieces.append(piece)
        self.owners.append(piece.file)
        self._readers[at] = read
        self._spans.extend(piece.span)
        self._is_unread.append(piece.rows > 0)

    def confirm(self, pieces: Iterable[Readable]) -> None:
        """A step has recorded those that were added, and they can now be read from it."""
        for at, (_, read) in zip(range(self._recorded, len(self.pieces)), pieces, strict=True):
            if at in self._readers:
                self._readers[at] = read
        self._recorded, self._moves = len(self.pieces), []

    def undo(self) -> None:
        """Disown all that was only added."""
        while self._moves:
            self._give(*self._moves.pop())
        for at in range(self._recorded, len(self.pieces)):
            self._give(at, _NOBODY)
            self._readers.pop(at, None)
            self._is_unread[at] = False
        self._recorded = len(self.pieces)

    def _give(self, at: int, owner: FileKey) -> None:
        self.owned[self.owners[at]].remove(at)
        self.owned[owner].add(at)
        self.owners[at] = owner

    def rows_of(self, file: FileKey) -> int:
        return sum(self.pieces[at].rows for at in self.owned.get(file, ()))

    def spans(self, pieces: list[int]) -> F64:
        return np.frombuffer(self._spans).reshape(-1, 2)[pieces]

    def unread_among(self, times: I64) -> dict[int, int]:
        """The pieces that the index lacks, each with how many of these ascending times lie in its span."""
        spans = np.array(self._spans).reshape(-1, 2)
        near = np.flatnonzero(
            np.array(self._is_unread, np.bool_) & (spans[:, 0] <= times[-1]) & (spans[:, 1] >= times[0])
        )
        shared = times.searchsorted(spans[near, 1], "right") - times.searchsorted(spans[near, 0])
        return dict(zip(near[shared > 0].tolist(), shared[shared > 0].tolist(), strict=True))

    def read(self, at: int) -> bool:
        """Put it into the index, unless its rows are not to be had."""
        if (hashes := self._readers[at]()) is None:
            self._readers[at] = lambda: None
            return False
        del self._readers[at]
        self.pieces[at], self._is_unread[at] = self.pieces[at]._replace(rows=len(hashes)), False
        runs = self._in_memory
        runs.append(_Run(hashes, np.full(len(hashes), at, np.int32), self.pieces[at].span))
        while len(runs) > 1 and len(runs[-2].hashes) <= 2 * len(runs[-1].hashes):
            runs[-2:] = [_merged(*runs[-2:])]
        if len(runs[0].hashes) >= _ROWS_IN_MEMORY:
            self._on_disk.append(self._written(runs.pop(0)))
        return True

    def _written(self, run: _Run) -> _Run:
        with tempfile.TemporaryFile(dir=self._folder) as file:
            file.writelines([run.hashes.data, run.pieces.data])
            file.flush()
            pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        hashes = np.frombuffer(pages, np.int64, len(run.hashes))
        return _Run(hashes, np.frombuffer(pages, np.int32, offset=hashes.nbytes), run.span)

    def matches(self, distinct: I64, span: Span) -> tuple[I32, I64]:
        """For each row in the index that has one of these ascending hashes, its piece and which that is."""
        pieces, places = [np.empty(0, np.int32)], [np.empty(0, np.int64)]
        for run in self._on_disk + self._in_memory:
            if len(run.hashes) and run.span.earliest <= span.latest and span.earliest <= run.span.latest:
                starts = run.hashes.searchsorted(distinct)
                found = np.flatnonzero(run.hashes.take(starts, mode="clip") == distinct)
                counts = run.hashes.searchsorted(distinct[found], "right") - starts[found]
                pieces.append(run.pieces[ranges(starts[found], counts)])
                places.append(found.repeat(counts))
        return np.concatenate(pieces), np.concatenate(places)

    def is_void(self, at: int) -> bool:
        return self.owners[at] == _NOBODY


def _merged(one: _Run, other: _Run) -> _Run:
    order = np.argsort(hashes := np.append(one.hashes, other.hashes), kind="stable")
    span = Span.around([one.span, other.span]) or one.span
    return _Run(hashes[order], np.append(one.pieces, other.pieces)[order], span)
