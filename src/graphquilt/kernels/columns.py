"""Array types, and records of named, typed columns."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from typing import (
    TYPE_CHECKING,
    Annotated,
    Any,
    NamedTuple,
    Self,
    TypeAlias,
    TypeVar,
    dataclass_transform,
    get_args,
    get_origin,
    get_type_hints,
)

import numpy as np
from numpy.typing import NDArray

F32: TypeAlias = NDArray[np.float32]
F64: TypeAlias = NDArray[np.float64]
I8: TypeAlias = NDArray[np.int8]
I32: TypeAlias = NDArray[np.int32]
I64: TypeAlias = NDArray[np.int64]
U8: TypeAlias = NDArray[np.uint8]
Mask: TypeAlias = NDArray[np.bool_]

_DTYPES: dict[object, type] = {F32: np.float32, I32: np.int32, I64: np.int64, U8: np.uint8, Mask: np.bool_}


class Width(NamedTuple):
    """Marks a column that is a matrix, as in `Annotated[F32, Width(128)]`."""

    values: int


class RaggedBy(NamedTuple):
    """Marks a column that has several values for each row. Another column of the record says how many."""

    lengths: str


_Array = TypeVar("_Array")
Ragged: TypeAlias = Annotated[_Array, RaggedBy("lengths")]
"""A column that has `lengths[i]` values for row i, where `lengths` is another column of the record."""
Weights: TypeAlias = Annotated[F32, "rounded"]
"""A column of edge weights. It is rounded to within 2% when it is stored, which saves most of its bits."""


class Column(NamedTuple):
    """What a record's annotation says about one of its columns."""

    name: str
    dtype: np.dtype[Any]
    row_shape: tuple[int, ...]
    ragged_by: str | None
    rounded: bool

    @property
    def width(self) -> int:
        return self.row_shape[0] if self.row_shape else 1


class Deferrable:
    @classmethod
    def deferred(cls, load: Callable[[], Self]) -> Self:
        """A record that calls `load` when a column is first used, so an unused input is never read."""
        record = object.__new__(cls)
        vars(record)["_load"] = load
        return record

    if not TYPE_CHECKING:  # A type checker that saw this would accept any misspelt column.

        def __getattr__(self, name):
            if "_load" not in vars(self):
                raise AttributeError(f"{type(self).__name__} has no column {name!r}")
            loaded = self._load()
            vars(self).update(vars(loaded))
            del vars(self)["_load"]
            return getattr(self, name)


@dataclass_transform(frozen_default=True)
class Columns(Deferrable):
    """A frozen record whose fields are arrays. Subclasses declare the fields, as a dataclass does."""

    def __init_subclass__(cls) -> None:
        dataclass(frozen=True, eq=False)(cls)

    @classmethod
    def empty(cls) -> Self:
        return cls(*(np.empty((0, *column.row_shape), column.dtype) for column in schema(cls)))

    @classmethod
    def drawn_from(cls, columns: Iterator[NDArray[Any]]) -> Self:
        """From its stored columns, each of which is unpacked when it is drawn."""
        return cls(*columns)

    @classmethod
    def concatenated(cls, records: Sequence["Columns"]) -> Self:
        """The columns of this kind of record, which each of these has, end to end."""
        return cls(
            *(np.concatenate([getattr(each, column.name) for each in records]) for column in schema(cls))
        )

    def take(self, rows: I32 | I64) -> Self:
        """The given rows of every column. A record with a ragged column must override this."""
        rows = np.asarray(rows, np.int64)  # Or NumPy would widen them for each column.
        return type(self)(*(getattr(self, column.name).take(rows, axis=0) for column in schema(type(self))))

    def pop(self, column: str) -> NDArray[Any]:
        """Take a column out of a record that is being used up, so that its memory can go."""
        getattr(self, column)
        return np.asarray(vars(self).pop(column))

    def where(self, chosen: Mask) -> Self:
        return self.take(np.flatnonzero(chosen))


def _read_annotations(record: type[Columns]) -> list[Column]:
    columns = []
    for name, hint in get_type_hints(record, include_extras=True).items():
        array, *marks = get_args(hint) if get_origin(hint) is Annotated else (hint,)
        if array not in _DTYPES:
            raise TypeError(
                f"{record.__name__}.{name} must be one of F32, I32, I64, U8 and Mask, not {array}"
            )
        shape = tuple(mark.values for mark in marks if isinstance(mark, Width))
        ragged_by = next((mark.lengths for mark in marks if isinstance(mark, RaggedBy)), None)
        columns.append(Column(name, np.dtype(_DTYPES[array]), shape, ragged_by, "rounded" in marks))
    return columns


schema: Callable[..., list[Column]] = cache(_read_annotations)
"""The columns of a kind of record, in order."""
