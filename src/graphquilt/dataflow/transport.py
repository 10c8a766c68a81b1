"""The ways in which columns travel between tasks. No other module knows how they are laid out in blobs."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice, pairwise
from typing import Any, Generic, TypeVar, dataclass_transform, get_args, get_origin, get_type_hints

import numpy as np
from numpy.typing import NDArray

from graphquilt.dataflow.tasks import Task
from graphquilt.kernels import bitpack
from graphquilt.kernels.columns import F32, I32, I64, U8, Column, Columns, Deferrable, Mask, schema
from graphquilt.kernels.compiling import kernel
from graphquilt.kernels.grouping import bounds_of, plain, scatter, spread
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.blobs.readings import Sections
from graphquilt.storage.formats import SPARE, STASHED, seal_sections, step_space

T = TypeVar("T", bound=Columns)

_BANDS = 32
_DROPPED_BITS = 18
"""How many of the 23 bits of a weight's mantissa are rounded away."""
_HALF_A_STEP = 1 << (_DROPPED_BITS - 1)
_HEAVIEST = (255 << (23 - _DROPPED_BITS)) - 1
"""The largest rounded weight that is still finite."""


@dataclass(frozen=True)
class Shuffle(Deferrable, Generic[T]):
    """Rows on their way from every task of one step to every task of another.

    For a sender, the rows bounds[i]:bounds[i + 1] are those that go to task i. For a receiver, they are
    those that came from task i. So a receiver can answer row by row, by sending with the same bounds.
    """

    rows: T
    bounds: I64

    @staticmethod
    def by(rows: T, receivers: I32, count: int) -> "Shuffle[T]":
        """Send each row to the task that `receivers` names, out of `count` tasks. No column may be ragged."""
        places, bounds = spread(receivers, count)
        columns = (scatter(getattr(rows, column.name), places) for column in schema(type(rows)))
        return Shuffle(type(rows)(*columns), bounds)


@dataclass_transform(frozen_default=True)
class Parcel(Deferrable):
    """A record of shuffles that have the same receivers. They share a blob, and a section for each."""

    def __init_subclass__(cls) -> None:
        dataclass(frozen=True, eq=False)(cls)


@dataclass(frozen=True)
class Lookup(Generic[T]):
    """Rows that stay where they were written, one *part* for each task, and that any task can gather.

    Prefer it to a shuffle when many readers want the same row, since the row is then written only once.
    """

    blobs: Blobs
    parts: Sequence[BlobRef]
    kind: type[T]

    @staticmethod
    def write(task: Task, rows: T) -> "Lookup[T]":
        """Write this task's part."""
        cells = [
            np.ascontiguousarray(array).reshape(len(array), column.width).view(np.uint8)
            for column, array in _checked(rows)
        ]
        part = task.blobs.put_table(task.space, np.hstack(cells) if len(cells) > 1 else cells[0], task.index)
        return Lookup(task.blobs, [part], type(rows))

    @property
    def lengths(self) -> I64:
        """How many rows each part has."""
        return np.array([part.count for part in self.parts], np.int64)

    def read(self) -> T:
        """Every row, part after part."""
        wanted = [(part, np.arange(part.count, dtype=np.uint32)) for part in self.parts]
        return self._columns(self.blobs.gather_rows(wanted))

    def part(self, index: int) -> "Lookup[T]":
        return Lookup(self.blobs, [self.parts[index]], self.kind)

    def gather(self, parts: I32, rows: I32) -> T:
        """Row rows[i] of part parts[i], for each i."""
        # A part's rows are read in blocks. In no order, each block would read or map the whole part again.
        bands = min(len(rows) // len(self.parts) + 1, _BANDS)
        width = np.int32(rows.max(initial=0) // bands + 1)
        places, bounds = spread(parts * np.int32(bands) + rows.clip(0) // width, len(self.parts) * bands)
        return self._columns(self._fetch(bounds[::bands], scatter(rows, places)).take(places, axis=0))

    def gather_grouped(self, bounds: I64, rows: I32) -> T:
        """The same, for rows that are in order of part: rows[bounds[p]:bounds[p + 1]] are of part p."""
        return self._columns(self._fetch(bounds, rows))

    def _fetch(self, bounds: I64, rows: I32) -> U8:
        cuts = bounds.tolist()
        wanted = rows.view(np.uint32)
        needed = np.flatnonzero(np.diff(bounds)).tolist() or [0]
        return self.blobs.gather_rows([(self.parts[p], wanted[cuts[p] : cuts[p + 1]]) for p in needed])

    def _columns(self, cells: U8) -> T:
        arrays = []
        start = 0
        for column in schema(self.kind):
            end = start + column.width * column.dtype.itemsize
            values = np.ascontiguousarray(cells[:, start:end]).view(column.dtype)
            arrays.append(values.reshape(len(cells), *column.row_shape))
            start = end
        return self.kind(*arrays)


def write_columns(task: Task, rows: Columns) -> BlobRef:
    """As one section, for readers that want all of it. The columns may differ in length."""
    return task.blobs.put_sections(task.space, _one_section(rows), task.index)


def stash_columns(task: Task, rows: Columns, remade: dict[BlobRef, memoryview] | None = None) -> BlobRef:
    [section] = _one_section(rows)
    task.blobs.stash(blob := seal_sections(step_space(task.space) + STASHED, [section], task.index))
    if remade is not None:
        remade[blob.ref] = section.view(np.uint8).data
    return blob.ref


def leave_spare(task: Task, rows: Columns) -> BlobRef:
    """Stash these for the next run. The step must return the blob as `Cached`."""
    task.blobs.stash(blob := seal_sections(step_space(task.space) + SPARE, _one_section(rows), task.index))
    return blob.ref


def unstash_columns(task: Task, kind: type[T], ref: BlobRef) -> T | None:
    """What was made again is unpacked too, since packing rounds some columns."""
    if ref in task.remade:
        return unpack_sections(kind, [task.remade[ref]]).rows
    task.blobs.unstash(reading := Sections([(ref, 0)]))
    return None if reading.missing else unpack_sections(kind, reading.sections).rows


def _one_section(rows: Columns) -> list[I64]:
    integers = [_as_integers(column, array) for column, array in _checked(rows)]
    return bitpack.pack([(values, np.array([0, len(values)])) for values in integers])


def read_columns(blobs: Blobs, kind: type[T], refs: Sequence[BlobRef]) -> T:
    """The columns of all these blobs, end to end."""
    return read_shuffle(blobs, kind, refs, receiver=0).rows


class Runs(Generic[T]):
    """Stored columns, of which the first has the lengths of the runs of all the others."""

    def __init__(self, blobs: Blobs, kind: type[T], ref: BlobRef) -> None:
        self._kind = kind
        self._packed = bitpack.Unpacker(blobs.read_sections([(ref, 0)]))
        self._lengths = self._packed.next(np.int64)
        self._bounds = bounds_of(self._lengths)

    def only(self, chosen: Mask) -> T:
        """The other runs are not unpacked, and have the length zero."""
        edges = np.flatnonzero(np.diff(chosen, prepend=False, append=False))
        return self._unpack(self._lengths * chosen, edges)

    def in_blocks(self, size: int) -> Iterator[tuple[int, T]]:
        """Whole runs with about so many values, after the number of the first."""
        firsts = np.unique(self._bounds[:-1].searchsorted(np.arange(0, self._bounds[-1] + 1, size)))
        for first, stop in pairwise([*firsts.tolist(), len(self._lengths)]):
            yield first, self._unpack(self._lengths[first:stop], np.array([first, stop]))

    def _unpack(self, lengths: I64, edges: I64) -> T:
        dtypes = [column.dtype.type for column in schema(self._kind)[1:]]
        return self._kind(*(lengths, *self._packed.runs(dtypes, self._bounds[edges])))


def write_shuffle(task: Task, sent: Shuffle[Any] | Parcel) -> BlobRef:
    shuffles = vars(sent).values() if isinstance(sent, Parcel) else [sent]
    return task.blobs.put_sections(task.space, pack_sections(*shuffles), task.index)


def pack_sections(*shuffles: Shuffle[Any]) -> list[I64]:
    """One section for each receiver."""
    return bitpack.pack([column for each in shuffles for column in _in_groups(each)])


def _in_groups(shuffle: Shuffle[Any]) -> Iterator[tuple[NDArray[Any], I64]]:
    for column, array in _checked(shuffle.rows):
        bounds = shuffle.bounds
        if column.ragged_by:
            bounds = bounds_of(getattr(shuffle.rows, column.ragged_by))[bounds]
        if bounds[-1] != len(array):
            raise ValueError(f"column {column.name} has {len(array)} rows, and its bounds say {bounds[-1]}")
        yield _as_integers(column, array), bounds * column.width


class Inbox:
    """A task's shuffles. All come once one is used, since to ask every store is dear, even for little."""

    def __init__(self, task: Task) -> None:
        self._task = task
        self._expected: list[Sequence[BlobRef]] = []
        self._arrived: dict[int, list[memoryview]] = {}

    def expect(self, kind: Any, refs: Sequence[BlobRef]) -> Any:
        """`kind` is a `Shuffle[T]`, or a kind of `Parcel`."""
        self._expected.append(refs)
        at = len(self._expected) - 1
        return (get_origin(kind) or kind).deferred(lambda: _open(kind, bitpack.Unpacker(self._take(at))))

    def _take(self, at: int) -> list[memoryview]:
        if at not in self._arrived:
            task, wanted = self._task, list(chain(*self._expected))
            read = task.read_inbox or (lambda refs: task.blobs.read_sections([(r, task.index) for r in refs]))
            sections = iter(read(wanted))
            self._arrived = {
                each: list(islice(sections, len(refs))) for each, refs in enumerate(self._expected)
            }
        return self._arrived.pop(at)


def read_shuffle(blobs: Blobs, kind: type[T], refs: Sequence[BlobRef], receiver: int) -> Shuffle[T]:
    return unpack_sections(kind, blobs.read_sections([(ref, receiver) for ref in refs]))


def unpack_sections(kind: type[T], sections: Sequence[memoryview]) -> Shuffle[T]:
    packed = bitpack.Unpacker(sections)
    del sections  # The unpacker has a copy.
    return _next_shuffle(kind, packed)


def _open(kind: Any, packed: bitpack.Unpacker) -> Any:
    if get_origin(kind) is Shuffle:
        return _next_shuffle(get_args(kind)[0], packed)
    return kind(*(_open(each, packed) for each in get_type_hints(kind).values()))


def _next_shuffle(kind: type[T], packed: bitpack.Unpacker) -> Shuffle[T]:
    columns = schema(kind)
    bounds = bounds_of(packed.counts() // columns[0].width)
    return Shuffle(kind.drawn_from(_next_column(packed, column) for column in columns), bounds)


def _checked(rows: Columns) -> Iterator[tuple[Column, NDArray[Any]]]:
    """NumPy's own annotations are too loose for a type checker to see a wrong dtype or shape."""
    for column in schema(type(rows)):
        array = getattr(rows, column.name)
        if (array.dtype, array.shape[1:]) != (column.dtype, column.row_shape):
            raise TypeError(
                f"expected {type(rows).__name__}.{column.name} to be {column.dtype} with rows of shape "
                f"{column.row_shape}, found {array.dtype} with rows of shape {array.shape[1:]}"
            )
        yield column, array


def _integer_type(column: Column) -> Any:
    return {1: np.uint8, 4: np.int32, 8: np.int64}[column.dtype.itemsize]


def _as_integers(column: Column, array: NDArray[Any]) -> NDArray[Any]:
    values = plain(array.reshape(-1))
    return _round(values) if column.rounded else values.view(_integer_type(column))


def _next_column(packed: bitpack.Unpacker, column: Column) -> NDArray[Any]:
    values = packed.next(_integer_type(column))
    if column.rounded:
        values <<= _DROPPED_BITS
    return values.view(column.dtype).reshape(-1, *column.row_shape)


@kernel("i4[::1](f4[::1])")
def _round(weights: F32) -> I32:
    """The upper bits of each weight. A positive weight stays positive and finite."""
    rounded = np.empty(len(weights), np.int32)
    bits = weights.view(np.int32)
    for at in range(len(weights)):
        upper = (bits[at] + _HALF_A_STEP) >> _DROPPED_BITS
        rounded[at] = min(max(upper, 1), _HEAVIEST) if weights[at] > 0 else 0
    return rounded
