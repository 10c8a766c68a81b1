"""Finding the rows for which a condition would round a number or drop a time's zone.

DuckDB converts text to the type of whatever it is compared with, and says nothing of what that loses:
'0.40' equals 0, and '06:00-05:00' becomes six o'clock. So each such conversion gets a test beside it.
"""

import copy
import re
from collections.abc import Iterator
from functools import lru_cache
from typing import Final, NamedTuple

import pyarrow as pa

from graphquilt.inputs import sql

_EXACT_NUMBER: Final = re.compile(r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL\(\d+,\d+\)")
_ZONELESS: Final = re.compile(r"DATE|TIME(STAMP)?(_M?N?S)?")
_WITH_A_CLOCK: Final = re.compile(r"\s*\d{4}\D\d\d?\D\d\d?[T ]\s*\d")
_WITH_A_DATE: Final = re.compile(r"\s*\d{4}\D\d\d?\D\d")
_NUMERAL: Final = re.compile(r"\s*[+-]?[\d.]+\s*$")
_SORTS: Final = "it would compare the number {!r} as text. Cast it, as in price::double > 5"
_ROUNDS: Final = "it would round {!r} to compare it. Cast the text, as in price::double != 0"
_MISREADS: Final = (
    "it would misread the zone or the hour of {!r}. Make the text a timestamptz first, as in "
    "time::timestamptz >= '2027-01-05T09:30:00Z', or write the time in UTC"
)


class Loss(NamedTuple):
    example: str
    """In SQL, the text if the row has this loss, or else null."""
    complaint: str
    """With a place for that text."""


@lru_cache(64)
def losses(condition: str, columns: pa.Schema) -> list[Loss]:
    nodes = [each for each in sql.parts(sql.parsed(condition)) if each["class"] != "TYPE"]
    is_judged = {id(each) for node in nodes if not _is_logic(node) for each in (node, *sql.operands(node))}
    nodes = [each for each in nodes if id(each) in is_judged]
    if not nodes:
        return []
    described = sql.cursor().from_arrow(columns.empty_table()).select(sql.written(nodes)).types
    types = {id(node): str(kind) for node, kind in zip(nodes, described, strict=True)}
    return [loss for node in nodes if not _is_logic(node) for loss in _losses_of(node, types)]


def _is_logic(node: sql.Node) -> bool:
    return node["type"] in ("CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_NOT")


def _losses_of(node: sql.Node, types: dict[int, str]) -> Iterator[Loss]:
    operands = [each for each in sql.operands(node) if id(each) in types]
    texts = [each for each in operands if types[id(each)] == "VARCHAR"]
    others = {types[id(each)] for each in operands} - {"VARCHAR"}
    compares = node["type"].startswith("COMPARE_") or node.get("function_name", "").lower() == "nullif"
    is_cast = node["class"] == "CAST"
    columns = [each for each in texts if sql.text_of(each) is None]
    clocks = [each for each in texts if _WITH_A_CLOCK.match(sql.text_of(each) or "")]

    decimals = [
        each for each in texts if re.fullmatch(r"\s*[+-]?\d*(\.|e-)[\de.+-]*\s*", sql.text_of(each) or "")
    ]
    for kind in sorted(filter(_EXACT_NUMBER.fullmatch, others)) if not is_cast else ():
        for text in (sql.written([each]) for each in decimals + columns * compares):
            yield _loss(f"try_cast({text} as {kind}) != try_cast({text} as double)", text, _ROUNDS)

    def all_text_like(form: re.Pattern[str]) -> bool:
        """Text is compared letter by letter, whatever it stands for. Two columns may still be equal."""
        literals = [text for each in texts if (text := sql.text_of(each)) is not None]
        is_telling = any(map(form.match, literals)) if literals else orders
        return bool(compares and columns and not others and is_telling)

    orders = bool(re.search("GREATER|LESS|BETWEEN", node["type"]))
    if orders and all_text_like(_NUMERAL):
        yield _differing(node, texts, "try_cast(text as double)::double", columns[0], _SORTS)

    is_zoneless = any(map(_ZONELESS.fullmatch, [types[id(node)]] if is_cast else others))
    if compares or is_cast:
        times = texts if (is_zoneless and columns + clocks) or all_text_like(_WITH_A_DATE) else []
    else:
        times = clocks if is_zoneless else []
    if times:
        shown = columns[0] if columns and (compares or is_cast) else clocks[0]
        yield _differing(node, times, "try_cast(text as timestamptz)::timestamp", shown, _MISREADS)


def _differing(node: sql.Node, texts: list[sql.Node], casts: str, shown: sql.Node, complaint: str) -> Loss:
    """Where the expression has another value if these of its operands pass through those two casts."""
    cast = sql.parsed(casts)
    twin = copy.deepcopy(
        node, {id(each): cast | {"child": cast["child"] | {"child": each}} for each in texts}
    )
    return _loss(f"({sql.written([node])}) != ({sql.written([twin])})", sql.written([shown]), complaint)


def _loss(test: str, text: str, complaint: str) -> Loss:
    return Loss(f"try(case when {test} then {text} end)", complaint)
