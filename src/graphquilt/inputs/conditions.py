"""Keeping the rows that meet a condition in SQL. DuckDB parses and evaluates it, and may touch nothing else.

A row's fate must depend on that row alone, or the cache and a retry would disagree with the first reading.
"""

import json
import os
from collections.abc import Iterator, Mapping
from functools import cache, lru_cache
from typing import TYPE_CHECKING, Any, Final

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import UsageError, brief
from graphquilt.inputs.values import utf8_or_null

if TYPE_CHECKING:
    from duckdb import DuckDBPyConnection

_FORMS: Final = "BETWEEN CASE CAST COLUMN_REF COMPARISON CONJUNCTION CONSTANT FUNCTION OPERATOR TYPE"
_FUNCTIONS: Final = (
    "abs ceil concat contains date_diff date_part date_trunc day dayofweek ends_with epoch floor greatest "
    "hour if isnan least left len length like_escape list_contains list_value lower ltrim md5 minute month "
    "not_like_escape nullif position regexp_full_match regexp_matches replace right round rtrim split_part "
    "starts_with strftime strptime substr substring timezone to_days to_hours to_minutes to_months "
    "to_seconds to_timestamp to_weeks to_years trim trunc upper year"
)
"""Each gives the same answer on every day and every machine. DuckDB's own notes on that are too coarse."""
_CLOCKS: Final = "current_date current_time current_timestamp localtime localtimestamp"
"""These look like columns to the parser."""
_SEALED: Final[dict[str, Any]] = {
    "threads": 1,
    "async_threads": 0,
    "enable_external_access": False,
    "autoinstall_known_extensions": False,
    "autoload_known_extensions": False,
}


@lru_cache(256)
def columns_in(condition: str | None) -> tuple[str, ...]:
    """The columns that a condition reads. One that is malformed, or whose answer could change, is refused."""
    if not condition:
        return ()
    import duckdb

    database = _database(os.getpid()).cursor()
    try:
        duckdb.SQLExpression(condition)  # This takes one expression, and nothing after it.
        [(tree,)] = database.execute("select json_serialize_sql(?)", [f"select {condition}"]).fetchall()
    except duckdb.Error as error:
        raise UsageError(f"where {brief(condition)}: {_reason(error)}") from error
    columns = set()
    for part in _parts(json.loads(tree)):
        if flaw := _flaw(part):
            raise UsageError(
                f"where {brief(condition)}: {flaw} is not allowed, since the answer must depend on the row "
                f"alone. The functions are {', '.join(_FUNCTIONS.split())}"
            )
        columns.update(part.get("column_names", ())[:1])
    if not columns:
        raise UsageError(f"where {brief(condition)}: expected a condition on some column")
    return tuple(sorted(columns))


def meets(condition: str, columns: Mapping[str, pa.ChunkedArray]) -> NDArray[np.bool_]:
    """For each row. As in SQL, one whose answer is null does not. A value of the wrong type is an error."""
    import duckdb

    rows = pa.table({name: _legible(columns[name]) for name in columns_in(condition)})
    try:
        relation = _database(os.getpid()).cursor().from_arrow(rows)
        answers = relation.select(duckdb.SQLExpression(condition).cast("boolean")).to_arrow_table()
    except duckdb.Error as error:
        raise ValueError(f"where {brief(condition)}: {_reason(error)}") from error
    return np.array(answers.column(0).fill_null(False), np.bool_)


def _legible(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """The fields of text files come as bytes."""
    return utf8_or_null(column) if pa.types.is_large_binary(column.type) else column


@cache
def _database(_process: int) -> "DuckDBPyConnection":
    """A forked process gets its own."""
    import duckdb

    database = duckdb.connect(config=_SEALED)
    return database.execute("set global TimeZone = 'UTC'; set global Calendar = 'gregorian'")


def _parts(tree: object) -> Iterator[dict[str, Any]]:
    if isinstance(tree, dict) and "class" in tree:
        yield tree
    for branch in tree.values() if isinstance(tree, dict) else tree if isinstance(tree, list) else ():
        yield from _parts(branch)


def _flaw(part: dict[str, Any]) -> str | None:
    if part["class"] not in _FORMS.split():
        return f"a {part['class'].lower()}"
    if part["class"] == "FUNCTION" and not part["is_operator"]:
        name = part["function_name"].lower()
        return None if name in _FUNCTIONS.split() else f"{name}()"
    return next((name for name in part.get("column_names", ()) if name.lower() in _CLOCKS.split()), None)


def _reason(error: Exception) -> str:
    return brief(str(error).partition("\n")[0])
