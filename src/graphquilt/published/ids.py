"""Checking the ids that callers pass. Text is not coerced: 17 never matches "17"."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from decimal import Decimal
from itertools import islice
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np
import pyarrow as pa

from graphquilt.errors import UnknownNodeError, UsageError
from graphquilt.published.format import NodeType

Id: TypeAlias = int | str
Ids: TypeAlias = Iterable[Any]
"""A list, a NumPy or Arrow array, or any other iterable of ids."""


def is_single(given: object) -> bool:
    """Whether this is one id, and no list of them."""
    return isinstance(given, str | bytes) or not isinstance(given, Iterable) or getattr(given, "ndim", 1) == 0


def listed(ids: Any) -> list[Any]:
    """The ids as Python's own values."""
    if hasattr(ids, "columns"):  # Iterating over it would give the columns, or their names.
        raise UsageError("expected one column, found a table")
    if is_single(ids):
        raise UsageError(f"expected a list of ids, found {ids!r}; for a single node, pass [{ids!r}]")
    if hasattr(ids, "nnz"):  # Iterating over it would give its cells, which are counts.
        raise UsageError("expected ids, found a sparse matrix; for each of its rows, pass the `indices`")
    if isinstance(ids, pa.ChunkedArray):
        ids = ids.combine_chunks()
    return list(ids.tolist() if hasattr(ids, "tolist") else map(_unwrapped, ids))


def _unwrapped(one: Any) -> Any:
    if isinstance(one, pa.Scalar):
        return one.as_py()
    return one.tolist() if isinstance(one, np.ndarray) else one


def check_counts(**counts: object) -> None:
    """Refuse any of these arguments that is not a whole number of at least 1."""
    for name, count in counts.items():
        if not isinstance(count, int | np.integer):
            raise UsageError(f"{name} must be an integer, found {count!r}")
        if count < 1:
            raise UsageError(f"{name} must be at least 1, found {count}")


def id_type(kind: NodeType) -> pa.DataType:
    """As users get the ids in a table."""
    return pa.string() if kind.textual else pa.int64()


def id_array(kind: NodeType, ids: list[Any]) -> pa.Array:
    """An id that no node of this type could have becomes a null."""
    if kind.textual:
        return pa.array(map(_text, ids), pa.large_string())
    return pa.array(map(_integer, ids), pa.int64())


def plain_ids(kind: NodeType, ids: Ids) -> list[Id]:
    """The ids without the missing ones, which are None, NaN or pandas' NA.

    One of the wrong kind is refused, since it would match nothing.
    """
    given = [one for one in listed(ids) if not _is_missing(one)]
    plain: list[Any] = id_array(kind, given).to_pylist()
    if None in plain:
        raise UsageError(
            f"the ids of {kind.name} are {_kind_of_id(kind)}, found {given[plain.index(None)]!r}"
        )
    return plain


def id_column(kind: NodeType, ids: Ids) -> pa.Array:
    """`plain_ids` as an array. Millions that are in an array already never become Python's values."""
    if isinstance(ids, np.ndarray) and ids.dtype.kind == "i" and ids.ndim == 1:
        ids = pa.array(ids.astype(np.int64, copy=False))
    usual = (pa.large_string(), pa.string()) if kind.textual else (pa.int64(), pa.int32())
    if isinstance(ids, pa.Array | pa.ChunkedArray) and ids.type in usual:
        return pa.chunked_array(ids).cast(usual[0]).drop_null().combine_chunks()
    return id_array(kind, plain_ids(kind, ids))


def id_from_text(kind: NodeType, text: str) -> Id:
    """Text that spells no id of this type stays text, and matches nothing."""
    is_integer = not kind.textual and re.fullmatch(r"-?[0-9]{1,19}", text) and _integer(int(text)) is not None
    return int(text) if is_integer else text


def lists_for(kind: NodeType, sources: Sequence[Id], lists: Any, name: str) -> list[Ids]:
    """A list for each source, from any of the forms that `recommend` takes under this name."""
    if lists is None:
        return [()] * len(sources)
    if hasattr(lists, "columns"):
        raise UsageError(f'{name} takes no table; pass a dict, or table.groupby("src")["dst"].agg(list)')
    if hasattr(lists, "iloc") and not (kind.textual and _counts_rows(lists.index)):
        lists = _by_index(kind, sources, lists, name)
    if isinstance(lists, Mapping) and not hasattr(lists, "nnz"):
        lists = _by_key(kind, sources, lists)
    if isinstance(lists, Set) and len(lists) > 1:
        raise UsageError(f"{name} needs a list for each source, in their order, and a set has no order")
    in_order = [() if _is_missing(some) else some for some in listed(lists)]
    if len(in_order) != len(sources):
        raise UsageError(
            f"{name} needs a list for each of the {len(sources)} source(s), found {len(in_order)}"
        )
    return in_order


def _by_key(kind: NodeType, sources: Sequence[Id], lists: Mapping[Any, Any]) -> list[Any]:
    """A key of the wrong kind would exclude nothing. There may be millions, so few of them are checked."""

    def spellings(source: Id) -> Iterator[object]:
        yield source
        for parse in str, int, UUID:
            with suppress(ValueError):
                if str(other := parse(str(source))) == str(source):
                    yield other

    keys = [next(filter(lists.__contains__, spellings(source)), source) for source in sources]
    plain_ids(kind, [*islice(lists, 1), *keys])
    return [lists.get(key) for key in keys]


def _by_index(kind: NodeType, sources: Sequence[Id], series: Any, name: str) -> dict[Id, list[Any]]:
    """A pandas Series goes by its index, unless it might as well be meant to go by position."""
    index = [str(key) if isinstance(key, UUID) else key for key in series.index.tolist()]
    if len(index) == len(sources):
        # Unless the index is just the sources in another order, any that it has may be there by chance.
        is_doubtful = Counter(index) != Counter(sources) or _counts_rows(series.index)
    else:
        is_doubtful = bool(index) and series.index.name is None and _counts_rows(series.index)
    if is_doubtful and index != list(sources) and series.index.name != kind.name:
        raise UsageError(
            f"{name} is a Series whose index may or may not be the sources. Pass .to_dict() if it is, "
            "or .tolist() if the lists are in the order of the sources"
        )
    plain_ids(kind, index[:1])
    joined: dict[Id, list[Any]] = {source: [] for source in sources}
    for source, some in zip(index, series, strict=True):
        if source in joined and not _is_missing(some):
            joined[source] += listed(some)
    return joined


def _counts_rows(index: Any) -> bool:
    """Whether this is the index that pandas gives by default, or what sorting the rows makes of it."""
    may_be_default = index.name is None or hasattr(index, "step")
    return may_be_default and set(index.tolist()) == set(range(len(index)))


def unknown(run_id: str, kind: NodeType, ids: list[Any]) -> UnknownNodeError:
    """The error names the first of these ids, and says if that is the wrong kind of id."""
    message = f"run {run_id} has no {kind.name} with id {ids[0]!r}"
    if len(ids) > 1:
        message += f", nor {len(ids) - 1:,} more of those asked for"
    if id_array(kind, ids[:1]).null_count:
        message += f"; its ids are {_kind_of_id(kind)}"
    return UnknownNodeError(message)


def _is_missing(one: object) -> bool:
    return one is None or type(one).__name__ == "NAType" or (isinstance(one, float) and math.isnan(one))


def _kind_of_id(kind: NodeType) -> str:
    return "strings" if kind.textual else "int64"


def _integer(one: object) -> int | None:
    if type(one) is int:
        return one if -(2**63) <= one < 2**63 else None
    # With one value missing, pandas holds integers as floats. A large one may have lost digits.
    if isinstance(one, np.integer) or (isinstance(one, float) and one.is_integer() and abs(one) < 2**53):
        return _integer(int(one))
    if isinstance(one, Decimal) and one.is_finite() and one == int(one):
        return _integer(int(one))
    return None


def _text(one: object) -> bytes | None:
    if isinstance(one, UUID):
        one = str(one)
    try:
        return one.encode() if isinstance(one, str) else None
    except UnicodeEncodeError:
        return None
