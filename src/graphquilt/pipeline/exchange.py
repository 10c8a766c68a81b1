"""The two ways in which tasks hand data on: shuffles of columns, and tables from which rows are gathered."""

import json
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from graphquilt.numerics import codes
from graphquilt.numerics.arcs import Arcs
from graphquilt.numerics.bitpack import Column, Unpacker, pack
from graphquilt.numerics.grouping import bounds_of, distinct, group, inverse
from graphquilt.numerics.kernel import F32, I32, I64, U8
from graphquilt.pipeline.tasks import Task
from graphquilt.storage.blobs import BlobRef, Blobs

_DROPPED_BITS = 18
"""Of a weight's 23 bits of mantissa."""
_HEAVIEST = (255 << 23 - _DROPPED_BITS) - 1
"""The last narrowed weight before infinity."""


def send(task: Task, columns: Sequence[tuple[Column, I64]]) -> BlobRef:
    """One section for each reader. Takes (column, the bounds of the readers' pieces)."""
    return task.blobs.put_sections(task.space, pack(columns), task.index)


def scatter(task: Task, readers: I32, count: int, *columns: Column) -> BlobRef:
    """Send each row to its reader."""
    order, bounds = group(readers, count)
    return send(task, [(column.take(order), bounds) for column in columns])


def receive(task: Task, output: str) -> Unpacker:
    """What every task of a step sent to this one."""
    return Unpacker(task.blobs.read_sections([(ref, task.index) for ref in task.all_of(output)]))


def save(task: Task, *columns: Column) -> BlobRef:
    """Columns for a reader that wants them whole."""
    return send(task, [(column.reshape(-1), np.array([0, column.size])) for column in columns])


def load(task: Task, *refs: BlobRef) -> Unpacker:
    return Unpacker(task.blobs.read_sections([(ref, 0) for ref in refs]))


def save_json(task: Task, *sections: object) -> BlobRef:
    return task.blobs.put_sections(task.space, [json.dumps(section).encode() for section in sections])


def load_json(task: Task, output: str, section: int = 0) -> list[Any]:
    """One value for each task of the step."""
    texts = task.blobs.read_sections([(ref, section) for ref in task.all_of(output)])
    return [json.loads(bytes(text)) for text in texts]


def next_codes(stored: Unpacker) -> U8:
    return stored.next(np.uint8).reshape(-1, codes.WIDTH_8)


def put_rows(task: Task, rows: NDArray[Any]) -> BlobRef:
    """`rows` is (count, columns)."""
    return task.blobs.put_table(task.space, np.ascontiguousarray(rows).view(np.uint8), task.index)


def read_rows(blobs: Blobs, *tables: BlobRef) -> U8:
    return blobs.gather_rows([(table, np.arange(table.count, dtype=np.uint32)) for table in tables])


def gather_sorted(blobs: Blobs, tables: Sequence[BlobRef], bounds: I64, rows: I32) -> U8:
    """Rows bounds[t]:bounds[t + 1] are wanted from table t."""
    cuts, wanted = bounds.tolist(), rows.view(np.uint32)
    needed = np.flatnonzero(np.diff(bounds)).tolist() or [0]
    return blobs.gather_rows([(tables[t], wanted[cuts[t] : cuts[t + 1]]) for t in needed])


def gather(blobs: Blobs, tables: Sequence[BlobRef], which: I32, rows: I32) -> U8:
    order, bounds = group(which, len(tables))
    return gather_sorted(blobs, tables, bounds, rows.take(order)).take(inverse(order), axis=0)


def locate(numbers: I64, shards: int) -> tuple[I32, I32]:
    """The shard of each node, and its rank there."""
    return (numbers & shards - 1).astype(np.int32), (numbers >> shards.bit_length() - 1).astype(np.int32)


def look_up(task: Task, output: str, numbers: I64) -> U8:
    """The nodes' rows in tables that have one row a rank, and were written one a shard."""
    tables = task.all_of(output)
    return gather(task.blobs, tables, *locate(numbers, len(tables)))


def narrow(weights: F32) -> I32:
    """Weights to within 2%, as small integers. A positive weight stays positive and finite."""
    rounded = (weights.view(np.int32) + (1 << _DROPPED_BITS - 1)) >> _DROPPED_BITS
    return np.where(weights > 0, rounded.clip(1, _HEAVIEST), np.int32(0))


def widen(narrowed: I32) -> F32:
    return (narrowed << _DROPPED_BITS).view(np.float32)


class Neighbourhoods(NamedTuple):
    """The arcs of a shard's or a partition's nodes, as they are stored."""

    handles: I64
    """Of the nodes themselves, and after them of every other head."""
    arcs: Arcs

    @classmethod
    def of(cls, first: I64, heads: I64, arcs: Callable[[I32, int], Arcs]) -> Self:
        """List `first` and then the other `heads`. `arcs` is given the heads' rows and the list's length."""
        everyone = np.concatenate([first, heads])
        firsts, rows = distinct(everyone)
        return cls(everyone.take(firsts), arcs(rows[len(first) :], len(firsts)))

    def save(self, task: Task) -> BlobRef:
        return save(task, self.handles, self.arcs.counts(), self.arcs.heads, narrow(self.arcs.weights))

    @classmethod
    def load(cls, task: Task, output: str) -> Self:
        stored = load(task, task.own_of(output))
        return cls(stored.next(np.int64), Arcs(bounds_of(stored.next()), stored.next(), widen(stored.next())))
