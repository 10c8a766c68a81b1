"""Keeping the rows that meet a condition in SQL. DuckDB parses and evaluates it, and may touch nothing else.

A row's fate must depend on that row alone, or the cache and a retry would disagree with the first reading.
"""

from collections.abc import Iterator, Mapping
from functools import lru_cache
from typing import Final, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import UsageError, brief
from graphquilt.inputs import sql
from graphquilt.inputs.conversions import losses
from graphquilt.inputs.values import utf8_or_null

Path: TypeAlias = tuple[str, ...]
"""A column, and then perhaps a field of that, and so on."""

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


class Verdicts(NamedTuple):
    """For each row."""

    meets: NDArray[np.bool_]
    """As in SQL, one whose answer is null does not."""
    is_bad: NDArray[np.bool_]
    """It has a value that the condition cannot read."""
    complaint: str
    """About one of those."""


@lru_cache(256)
def paths_in(condition: str | None) -> tuple[Path, ...]:
    """What a condition reads. One that is malformed, or whose answer could change, is refused."""
    if not condition:
        return ()
    try:
        tree = sql.parsed(condition)
    except ValueError as error:
        raise UsageError(_about(condition, error)) from error
    for flaw in filter(None, map(_flaw, sql.parts(tree))):
        raise UsageError(
            f"where {brief(condition)}: {flaw} is not allowed, since the answer must depend on the row "
            f"alone. The functions are {', '.join(_FUNCTIONS.split())}"
        )
    if not (paths := set(_paths(tree))):
        raise UsageError(f"where {brief(condition)}: expected a condition on some column")
    return tuple(sorted(paths))


def columns_in(condition: str | None) -> tuple[str, ...]:
    return tuple(dict.fromkeys(path[0] for path in paths_in(condition)))


def names_fields(condition: str | None) -> bool:
    return any(path[1:] for path in paths_in(condition))


def both(one: str | None, other: str | None) -> str | None:
    """Each must be sound by itself."""
    if not (one and other):
        return one or other or None
    paths_in(one), paths_in(other)
    return f"{sql.enclosed(one)} and {sql.enclosed(other)}"


def _paths(node: sql.Node) -> Iterator[Path]:
    if path := _path(node):
        yield path
    else:
        for operand in sql.operands(node):
            yield from _paths(operand)


def _path(node: sql.Node) -> Path:
    """If it is a column, or a field such as `a.b` or `a['b']`."""
    if node["type"] in ("STRUCT_EXTRACT", "ARRAY_EXTRACT"):
        whole, key = node["children"]
        return (*above, name) if (above := _path(whole)) and (name := sql.text_of(key)) else ()
    return tuple(node.get("column_names", ()))


def _flaw(part: sql.Node) -> str | None:
    if part["class"] not in _FORMS.split():
        return f"a {part['class'].lower()}"
    if part["class"] == "FUNCTION" and not part["is_operator"]:
        name = part["function_name"].lower()
        return None if name in _FUNCTIONS.split() else f"{name}()"
    return next((name for name in part.get("column_names", ()) if name.lower() in _CLOCKS.split()), None)


def judged(
    condition: str, columns: Mapping[str, pa.ChunkedArray], *, is_text: bool, skips_bad_rows: bool
) -> Verdicts:
    """The fields of text files come as bytes. A value that cannot be cast is an error, or else a bad row."""
    import duckdb

    rows = pa.table({name: columns[name] for name in columns_in(condition)})
    is_bad, complaint = np.zeros(len(rows), np.bool_), ""
    for at, (name, given) in enumerate(zip(rows.column_names, rows.columns, strict=True)):
        if is_text and pa.types.is_large_binary(given.type):
            rows = rows.set_column(at, name, legible := utf8_or_null(given))
            if legible.null_count > given.null_count:
                is_bad |= (are_not := legible.is_null().to_numpy() & given.is_valid().to_numpy())
                found = given[are_not.argmax()].as_py()[:60].decode(errors="replace")
                complaint = f"column '{name}': found {found!r}, which is not UTF-8. Save the file as UTF-8"
    answer = f"coalesce({sql.enclosed(condition)}::boolean, false)"
    try:
        try:
            answers = _selected(rows, [answer])[0]
        except (
            duckdb.ConversionException,
            duckdb.InvalidInputException,
            duckdb.OutOfRangeException,
        ) as error:
            if not skips_bad_rows:
                raise
            answers, complaint = _selected(rows, [f"try({answer})"])[0], _about(condition, error)
            is_bad |= answers.is_null().to_numpy()
        if possible := losses(condition, rows.schema):
            for loss, examples in zip(
                possible, _selected(rows, [each.example for each in possible]), strict=True
            ):
                if len(some := examples.drop_null()):
                    raise ValueError(
                        f"where {brief(condition)}: {loss.complaint.format(some[0].as_py()[:60])}"
                    )
    except duckdb.Error as error:
        raise ValueError(_about(condition, error)) from error
    return Verdicts(np.array(answers.fill_null(False), np.bool_) & ~is_bad, is_bad, complaint)


def _selected(rows: pa.Table, expressions: list[str]) -> list[pa.ChunkedArray]:
    return list(sql.cursor().from_arrow(rows).select(", ".join(expressions)).to_arrow_table().columns)


def _about(condition: str, error: Exception) -> str:
    reason = brief(str(error).partition("\n")[0])
    return f"where {brief(condition)}: {reason}"
