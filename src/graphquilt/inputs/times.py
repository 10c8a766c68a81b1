"""Reading times that are text: ISO 8601, and the variants of it that databases print.

A form that has two readings is never guessed at, such as 01/02/2027 or the zone CST.
"""

from typing import Final

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.inputs.casts import cast_or_null, matching

_TIMESTAMP: Final = pa.timestamp("us")
_DATE: Final = r"\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])"
_CLOCK: Final = r"[T ]([01]\d|2[0-3])(:[0-5]\d(:[0-5]\d(\.\d+)?)?)?"
_OFFSET: Final = r"[+-]\d\d(?::?\d\d)?"
_REGION: Final = r"[A-Z][A-Za-z]+/[\w/+-]+"
_TO_ISO: Final = [
    (r" ?(Etc/)?(UTC|GMT|Z|z)$", "Z"),  # BigQuery, Snowflake
    (r"^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)", r"\1-\2-\3T\4:\5"),  # ISO's basic format
    (r"(T\d\d:\d\d)(\d\d)", r"\1:\2"),
    (r"(:\d\d:\d\d),(\d)", r"\1.\2"),
    (r"(\.\d{6})\d+", r"\1"),
    (rf"(:\d\d(?:\.\d+)?) ?(?:UTC|GMT)?({_OFFSET}|Z)(?:Z| [A-Z]+|\[[^]]*\])?$", r"\1\2"),  # Go, Java
    (r"^(\d{4})/(\d\d)/(\d\d)", r"\1-\2-\3"),
    (r"^((?:19|20)\d\d)(\d\d)(\d\d)$", r"\1-\2-\3"),  # Hive's partitions
    (r"^([\d-]{10})[Tt ](\d:)", r"\1 0\2"),
    (r"^([\d-]{10})t", r"\1T"),
]
"""Replacements, in order."""


def times_in(text: pa.ChunkedArray) -> pa.ChunkedArray:
    """Timestamps in UTC, which is also the zone of a time that names none."""
    if (times := _of_one_form(text)) is not None:
        return times
    text = pc.utf8_trim_whitespace(text)
    for pattern, replacement in _TO_ISO:
        text = pc.replace_substring_regex(text, pattern=pattern, replacement=replacement)
        if (times := _of_one_form(text)) is not None:
            return times
    zoned = cast_or_null(matching(text, f"^{_DATE}{_CLOCK}(Z|{_OFFSET})$"), pa.timestamp("us", tz="UTC"))
    return pc.coalesce(_plain(text), zoned.cast(_TIMESTAMP), *_in_regions(text))


def _of_one_form(text: pa.ChunkedArray) -> pa.ChunkedArray | None:
    """Arrow parses times with a zone or times without one, but never both at once."""
    for kind in (_TIMESTAMP, pa.timestamp("us", tz="UTC")):
        try:
            text[:1].cast(kind)  # A failure takes long, since each value gets a message.
            return text.cast(kind).cast(_TIMESTAMP)
        except pa.ArrowInvalid:
            continue
    return None


def _plain(text: pa.ChunkedArray) -> pa.ChunkedArray:
    return cast_or_null(matching(text, f"^{_DATE}({_CLOCK})?$"), _TIMESTAMP)


def _in_regions(text: pa.ChunkedArray) -> list[pa.ChunkedArray]:
    """Trino and Athena end a time with a name such as Europe/Paris. Each of those gets a column.

    In the hour that comes twice, they too take the first.
    """
    parts = pc.extract_regex(text, f"^(?P<time>.+) (?P<region>{_REGION})$")
    regions = pc.struct_field(parts, "region")
    local = _plain(pc.struct_field(parts, "time"))
    columns = []
    for region in regions.drop_null().unique().to_pylist():
        there = pc.if_else(pc.equal(regions, region), local, None)
        try:
            times = pc.assume_timezone(there, region, ambiguous="earliest", nonexistent="latest")
        except pa.ArrowInvalid:  # There is no such region.
            continue
        columns.append(times.cast(_TIMESTAMP))
    return columns
