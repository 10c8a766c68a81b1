"""A list of the targets that are allowed, prepared for many searches."""

from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import UsageError
from graphquilt.kernels.columns import I64, Mask
from graphquilt.kernels.keys import Keys
from graphquilt.published.format import NodeType
from graphquilt.published.ids import Ids, id_column


class Stock:
    """Some ids of one type, as `Run.stock` prepares them. It never changes, and later runs take it too."""

    def __init__(self, kind: NodeType, ids: Ids) -> None:
        self.type = kind.name
        self.textual = kind.textual
        distinct = id_column(kind, ids).unique()
        words = _words(distinct)
        order = np.argsort(words)
        self._words = words[order]
        self.ids = distinct.take(order) if kind.textual else pa.array(self._words)

    def __len__(self) -> int:
        return len(self._words)

    def __repr__(self) -> str:
        return f"<stock of {len(self):,} {self.type}>"

    def of(self, kind: NodeType) -> Self:
        """Itself, if it is a stock of this type."""
        if self.type != kind.name:
            raise UsageError(f"expected a stock of {kind.name}, found one of {self.type}")
        if self.textual != kind.textual:
            raise UsageError(
                f"the ids of {kind.name} have changed between integers and strings since the stock was made"
            )
        return self

    def contains(self, ids: pa.Array) -> Mask:
        return self.positions(ids) >= 0

    def positions(self, ids: pa.Array) -> I64:
        """Of each among our `ids`, or -1."""
        words = _words(ids)
        found = np.full(len(words), -1)
        rows = np.argsort(words)
        at = np.searchsorted(self._words, words[rows])
        while len(rows):  # Several strings may have one hash.
            is_same = at < len(self)
            is_same[is_same] = self._words[at[is_same]] == words[rows[is_same]]
            rows, at = rows[is_same], at[is_same]
            is_equal = np.array(pc.equal(ids.take(rows), self.ids.take(at)), np.bool_)
            found[rows[is_equal]] = at[is_equal]
            at += 1
        return found


def _words(ids: pa.Array) -> I64:
    return Keys.of(np.zeros(len(ids), np.int32), ids).words
