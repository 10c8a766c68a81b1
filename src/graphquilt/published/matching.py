"""Searching only the nodes whose attributes match, as for the page of a category.

The type's own cells are searched under a mask, so a condition needs no index of its own, and no store.
"""

import re
from bisect import bisect_left
from collections.abc import Iterable, Sequence, Set
from decimal import Decimal
from functools import reduce
from itertools import cycle
from typing import NamedTuple, Self, TypeAlias
from weakref import ref

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import UsageError
from graphquilt.inputs.schema import shown
from graphquilt.kernels.columns import F32, I32, Mask
from graphquilt.published.cell_cache import places_of
from graphquilt.published.filter_rule import as_ids_of
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Id
from graphquilt.published.rankings import Neighbour
from graphquilt.published.search import Cells, Search
from graphquilt.published.stock import Stock
from graphquilt.storage.grouping import grouped

Condition: TypeAlias = tuple[tuple[str, tuple[str, ...]], ...]
"""A node must have, in each of these columns, one of its values."""


_NUMBER = r"^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-][0-9][0-9]?)?$"
_MAY_BE_RESPELLED = r"(?i)^(true|false|-?[0-9][0-9.]*[.e][0-9e+-]*)$"


def _key(column: str, value: str, *, may_be_a_number: bool) -> str:
    """The one spelling of a table's values and of a request's.

    In a column of strings, 1.10 is not 1.1. In a text file nothing tells, and it is taken for a number.
    """
    value = re.sub(r"^(-?[0-9]+)\.0+$", r"\1", value.strip())
    if value.lower() in ("true", "false"):
        value = value.lower()
    elif may_be_a_number and re.match(_NUMBER, value):
        value = format(Decimal(value), "f")
        value = value.rstrip("0").removesuffix(".") if "." in value else value
    return f"{column}\0{may_be_a_number:d}{value}"


def _keys(column: str, values: pa.Array, *, may_be_numbers: bool) -> pa.Array:
    """Most values stay as they are, and so need not pass through Python."""
    prefix, nothing = pa.array([_key(column, "", may_be_a_number=may_be_numbers), ""], pa.large_string())
    odd = values.filter(pc.match_substring_regex(values, _MAY_BE_RESPELLED)).unique()
    keys = pa.array(
        [_key(column, each, may_be_a_number=may_be_numbers) for each in odd.to_pylist()], prefix.type
    )
    return pc.coalesce(
        keys.take(pc.index_in(values, odd)), pc.binary_join_element_wise(prefix, values, nothing)
    )


class Attributes:
    """Those of one type. They never change, and serve any run. Threads may share them."""

    def __init__(self, table: pa.Table) -> None:
        self.table = table
        """One row of lists, which another process can map."""
        self._ids, self._keys, self._having = (table[name][0].values for name in ("ids", "keys", "having"))
        self.columns: list[str] = table["columns"][0].as_py()
        self._places: dict[int, tuple[ref[object], I32]] = {}

    @classmethod
    def of(
        cls, columns: list[str], strings: Set[str], pairs: Iterable[tuple[str, pa.Array, pa.Array]]
    ) -> Self:
        """Each of the `pairs` is a column's name, some ids, and a value for each.

        The columns that are `strings` have that type in their files.
        """
        empty = pa.array([], pa.large_string())
        ids, keys = [empty], [empty]
        for column, some, values in pairs:
            ids.append(some.cast(empty.type))
            keys.append(_keys(column, values, may_be_numbers=column not in strings))
        nodes = pa.concat_arrays(ids).dictionary_encode()
        by_key = pa.table({"key": pa.concat_arrays(keys), "node": nodes.indices}).group_by("key")
        found = by_key.aggregate([("node", "list")]).sort_by("key")
        lists = {
            "columns": pa.array(columns, pa.string()),
            "ids": nodes.dictionary,
            "keys": found["key"].combine_chunks(),
            "having": found["node_list"].combine_chunks(),
        }
        return cls(
            pa.table(
                {name: pa.LargeListArray.from_arrays([0, len(each)], each) for name, each in lists.items()}
            )
        )

    def matching(self, condition: Condition) -> list[I32]:
        """For each column, the positions among our ids of those that have one of its values."""
        found = []
        for column, values in condition:
            if column not in self.columns:
                raise UsageError(
                    f"where: there is no column {column!r}; the attributes are {shown(self.columns)}"
                )
            some = [np.empty(0, np.int32)]
            for key in (
                _key(column, value, may_be_a_number=may) for value in values for may in (False, True)
            ):
                at = bisect_left(self._keys, key, key=pa.LargeStringScalar.as_py)
                if at < len(self._keys) and self._keys[at].as_py() == key:
                    some.append(self._having[at].values.to_numpy())
            found.append(np.concatenate(some))
        return found

    def places_among(self, cells: Cells, kind: NodeType) -> I32:
        """That of each of our ids, or -1 if the cells do not offer it. It is kept for as long as they are."""
        anchor = cells.bounds if cells.allowed is None else cells.allowed
        if (known := self._places.get(id(anchor))) and known[0]() is anchor:
            return known[1]
        ours = as_ids_of(kind, pa.chunked_array([self._ids]))
        ids, places, every = [pa.array([], ours.type)], [np.empty(0, np.int64)], cells.every
        for some, cached, _, _ in cells.in_blocks(every):
            block = places_of(cells.bounds, every[some])
            rows = block + (cached.starts - cells.bounds[: len(cached.starts)])[cells.holding(block)]
            is_offered = ~np.isnan(cached.targets.biases[rows])
            if cells.allowed is not None:  # A node that a step has replaced has several places.
                is_offered &= cells.allowed[block]
            ids.append(
                pa.concat_arrays([cached.ids[cell] for cell in every[some].tolist()]).filter(is_offered)
            )
            places.append(block[is_offered])
        at = pc.index_in(ours, pa.concat_arrays(ids)).fill_null(-1).to_numpy()
        found: I32 = np.concatenate([*places, [-1]]).astype(np.int32)[at]
        living = {key: each for key, each in self._places.items() if each[0]() is not None}
        self._places = living | {id(anchor): (ref(anchor), found)}
        return found


class Matches(NamedTuple):
    """A search takes this as its `only`, and is then exact."""

    stock: Stock | None
    attributes: Attributes
    conditions: Sequence[Condition]
    """One for each query, or one for all."""

    def best(
        self, search: Search, cells: Cells, kind: NodeType, queries: F32, excluded: Sequence[Set[Id]]
    ) -> list[list[Neighbour]]:
        def mask_of(nodes: I32) -> Mask:
            mask = np.zeros(cells.bounds[-1] + 1, np.bool_)  # The last is for the place -1.
            mask[places[nodes]] = True
            return mask[:-1]

        places = self.attributes.places_among(cells, kind)
        found: dict[int, list[Neighbour]] = {}
        for condition, rows in grouped(zip(cycle(self.conditions), range(len(queries)))).items():
            allowed = reduce(np.logical_and, map(mask_of, self.attributes.matching(condition)))
            lists = search._replace(exact=True).best(
                cells._replace(allowed=allowed), queries[rows], [excluded[row] for row in rows]
            )
            found.update(zip(rows, lists, strict=True))
        return [found[row] for row in range(len(queries))]
