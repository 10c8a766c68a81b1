"""Turning the columns of a file into ids, labels, weights and times.

A value that cannot be used becomes null, and the caller either refuses its row or skips it. Damage to the
file itself raises a `ValueError`.
"""

from contextlib import suppress
from typing import Final, get_args

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphquilt.inputs.spans import Window
from graphquilt.settings import InputColumn, InputSettings, Label, TimeUnit, checked_name

_NULLS: Final = ["", r"\N", r"\\N"]
"""PostgreSQL, MySQL, Hive and Snowflake write the last two, which are nobody's id."""
NULL_WORDS: Final = ["NULL", "null", "Null", "(null)", "[NULL]", "<null>", "NaN", "<NA>", "#N/A"]
"""Programs write these for a null too, but a search term may be the same bytes."""
_INTEGER: Final = r"^-?\d+$"
_NUMBER: Final = r"^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"
_WITH_EXPONENT: Final = r"^-?\d\.(?P<digits>\d+)[eE](?P<plus>\+?)(?P<exponent>\d\d?)$"
_EXACT_IN_A_FLOAT: Final = 2**53
_TICKS_PER_SECOND: Final[dict[TimeUnit, float]] = {"s": 1, "ms": 1e3, "us": 1e6, "ns": 1e9}
_YEAR_1: Final = -62_135_596_800
_YEAR_10000: Final = 253_402_300_800
HOW_TO_SKIP: Final = "To skip such rows, set a limit with --max-bad-rows or max_bad_rows"
_RULE_OF_IDS: Final = "among integers, an id must be a plain integer of 64 bits"
_RULES: Final[dict[InputColumn, str]] = {
    "weight": "a weight must be from 0 to 3.4e38",
    "time": "a time must be like 2027-01-05 or 2027-01-05T09:30:00Z, or a number of the time_unit since 1970",
}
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


def nulls_in_text(settings: InputSettings) -> list[str]:
    """What stands for no value, in an unquoted field or in a folder's name."""
    return _NULLS if settings.csv_ids == "string" else _NULLS + NULL_WORDS


def as_tested(settings: InputSettings) -> InputSettings:
    """`csv_ids` is about ids. The other columns of a condition have the same nulls, whoever reads them."""
    return settings.model_copy(update={"csv_ids": "auto"}) if settings.csv_ids == "string" else settings


def usable(
    column: InputColumn, given: pa.ChunkedArray, integer_ids: bool, settings: InputSettings
) -> pa.ChunkedArray:
    """Return labels with a dictionary, ids as int64 or large_string, and weights and times as float64."""
    if given.type == pa.uuid():
        given = _uuids(given)
    if pa.types.is_decimal32(given.type):  # Arrow can do little with this type.
        given = given.cast(pa.decimal128(given.type.precision, given.type.scale))
    is_encoded = pa.types.is_dictionary(given.type)
    if column in get_args(Label):
        return given if is_encoded else pc.dictionary_encode(given.cast(pa.string()))
    if is_encoded:
        encoded = single_chunk(given)
        return usable(column, pa.chunked_array([encoded.dictionary]), integer_ids, settings).take(
            encoded.indices
        )
    if pa.types.is_large_binary(given.type) and (integer_ids or column in ("weight", "time")):
        given = utf8_or_null(given)  # A field of text that is not UTF-8 is no number.
    if not pa.types.is_primitive(given.type) and not pa.types.is_decimal(given.type):
        given = given.cast(pa.large_string())
        given.validate(full=True)  # Arrow does not check that the strings in a Parquet file are UTF-8.
    if column == "weight":
        return _within(_numbers(given), least=0, most=float(np.finfo(np.float32).max))
    if column == "time":
        return _within(_seconds(given, settings.time_unit), least=_YEAR_1, most=_YEAR_10000)
    if pa.types.is_large_string(given.type):
        return integers_in(given, padded=settings.csv_ids == "int") if integer_ids else given
    return cast_or_null(given, pa.int64())


def outside_window(seconds: pa.ChunkedArray, settings: InputSettings) -> NDArray[np.bool_]:
    """A null is not known to be outside."""
    times: NDArray[np.float64] = seconds.to_numpy()
    since, until = Window.of(settings).bounds
    return (times < since) | (times >= until)


def complaint(column: InputColumn, given: pa.ChunkedArray, bad_rows: NDArray[np.intp], rows: int) -> str:
    """Say what is wrong with the values at these positions, of which there is at least one."""
    try:
        found = given[bad_rows[0]].as_py()
    except (OverflowError, ValueError):  # Python has no such date.
        return "found a time outside the years 1 to 9999"
    if found is None:
        return f"{min(given.null_count, len(bad_rows))} of {rows} values are null"
    found = found.decode(errors="replace") if isinstance(found, bytes) else found
    if found in NULL_WORDS and column not in _RULES:
        return f"found {found!r}; that stands for a null"
    shown = repr(found) if isinstance(found, str) else str(found)
    return f"found {shown[:60]}; {_RULES.get(column, _RULE_OF_IDS)}"


def utf8_or_null(fields: pa.ChunkedArray) -> pa.ChunkedArray:
    return cast_or_null(fields, pa.large_string())


def integers_in(text: pa.ChunkedArray, *, padded: bool) -> pa.ChunkedArray:
    """pandas writes `12.0` in a column that had a gap. That was a float, so a long one was rounded.

    `padded` says whether `007` is 7.
    """
    integer = r"-?\d+" if padded else r"-?(?:0|[1-9]\d*)"
    plain = matching(text, f"^{integer}$")
    if plain.null_count == text.null_count:
        return cast_or_null(plain, pa.int64())
    whole = pc.ascii_trim_whitespace(matching(text, rf"^\s*{integer}(\.0*)?\s*$"))
    digits = pc.list_element(pc.split_pattern(whole, "."), 0)
    integers = cast_or_null(digits, pa.int64())
    is_long = pc.greater_equal(pc.abs(integers), _EXACT_IN_A_FLOAT)
    integers = pc.if_else(pc.and_(is_long, pc.match_substring(text, ".")), None, integers)
    if integers.null_count == text.null_count:
        return integers
    return pc.coalesce(integers, _integers_with_exponents(text))


def _integers_with_exponents(text: pa.ChunkedArray) -> pa.ChunkedArray:
    """NumPy writes every digit, and Java drops only zeros. Excel and awk round, and write a plus sign."""
    text = matching(text, _WITH_EXPONENT)
    parts = pc.extract_regex(text, _WITH_EXPONENT)
    digits, plus, exponent = (pc.struct_field(parts, name) for name in ("digits", "plus", "exponent"))
    has_all_digits = pc.greater_equal(pc.binary_length(digits), exponent.cast(pa.int64()))
    numbers = text.cast(pa.float64())
    is_exact = pc.and_(
        pc.or_(has_all_digits, pc.equal(plus, "")), pc.less(pc.abs(numbers), _EXACT_IN_A_FLOAT)
    )
    return pc.if_else(pc.and_(is_exact, pc.equal(pc.floor(numbers), numbers)), numbers, None).cast(pa.int64())


def _uuids(given: pa.ChunkedArray) -> pa.ChunkedArray:
    """In the form in which every database prints them."""
    ids = single_chunk(given).storage
    octets = np.frombuffer(ids.buffers()[1] or b"", np.uint8)[16 * ids.offset :][: 16 * len(ids)]
    digits = np.frombuffer(octets.tobytes().hex().encode(), np.uint8).reshape(-1, 32)
    text = np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1)
    strings = pa.Array.from_buffers(pa.binary(36), len(ids), [None, pa.py_buffer(text.ravel())])
    return pa.chunked_array([pc.if_else(ids.is_valid(), strings.cast(pa.large_string()), None)])


def _numbers(given: pa.ChunkedArray) -> pa.ChunkedArray:
    if pa.types.is_large_string(given.type):
        with suppress(pa.ArrowInvalid):
            return given.cast(pa.float64())
        return cast_or_null(matching(pc.utf8_trim_whitespace(given), _NUMBER), pa.float64())
    return given.cast(pa.float64(), safe=False)


def _within(numbers: pa.ChunkedArray, least: float, most: float) -> pa.ChunkedArray:
    is_within = pc.and_(pc.greater_equal(numbers, least), pc.less_equal(numbers, most))
    return numbers if pc.all(is_within).as_py() else pc.if_else(is_within, numbers, None)


def _seconds(given: pa.ChunkedArray, unit: TimeUnit | None) -> pa.ChunkedArray:
    """Seconds since the epoch. A window's bound may have microseconds, so they are kept.

    A time with no zone is taken to be in UTC.
    """
    if pa.types.is_timestamp(given.type):
        times = given
    elif pa.types.is_temporal(given.type):
        times = given.cast(pa.timestamp("s"), safe=False)
    elif unit == "ns" and pa.types.is_integer(given.type):  # A float would round them.
        micros = pc.divide(given, 1000)
        was_rounded_up = pc.greater(pc.multiply(micros, 1000), given)
        return _seconds(pc.subtract(micros, was_rounded_up.cast(pa.int64())), "us")
    elif unit == "ns" and pa.types.is_decimal(given.type):
        return _seconds(given.cast(pa.large_string()), unit)
    elif unit == "ns" and pa.types.is_large_string(given.type):
        exact = _seconds(cast_or_null(matching(given, _INTEGER), pa.int64()), unit)
        return pc.coalesce(exact, _seconds(_numbers(given), unit))
    elif unit:
        return pc.divide(_numbers(given), float(_TICKS_PER_SECOND[unit]))
    else:
        times = times_in(given)
    return _seconds(times.cast(pa.int64()), times.type.unit)


def single_chunk(values: pa.ChunkedArray) -> pa.Array:
    if values.num_chunks == 1:
        return values.chunk(0)
    try:
        return values.combine_chunks()
    except pa.ArrowInvalid:
        if not pa.types.is_dictionary(values.type):
            raise
        # Each chunk has a dictionary of its own, and pandas gives it the narrowest indices that will do.
        return values.cast(pa.dictionary(pa.int32(), values.type.value_type)).combine_chunks()


def finished(values: pa.ChunkedArray) -> pa.Array:
    """Join the chunks of usable values. Labels get int32 indices into only the names that occur."""
    array = single_chunk(values)
    if not pa.types.is_dictionary(array.type):
        return array
    names = array.dictionary.cast(pa.string())
    names.validate(full=True)
    indices = array.indices.cast(pa.int32())
    codes = indices.to_numpy()
    if len(codes) and not 0 <= codes.min() <= codes.max() < len(names):  # Arrow would read out of bounds.
        raise ValueError("its dictionary is damaged")
    # Most names turn up soon.
    used = np.flatnonzero(np.bincount(codes[:: len(codes) // 1024 + 1]))
    used = used if len(used) == len(names) else np.flatnonzero(np.bincount(codes))
    if len(used) < len(names):
        names = names.take(used)
        indices = pc.index_in(indices, pa.array(used))
    if len(names):
        checked_name(names[pc.binary_length(names).to_numpy().argmax()].as_py())
    return pa.DictionaryArray.from_arrays(indices, names, safe=False)


def repeated(text: str | None, rows: int) -> pa.DictionaryArray:
    """A column in which every row has the same value."""
    indices = pa.nulls(rows, pa.int32()) if text is None else np.zeros(rows, np.int32)
    return pa.DictionaryArray.from_arrays(indices, pa.array([text or ""]), safe=False)


def cast_or_null(given: pa.ChunkedArray, to: pa.DataType) -> pa.ChunkedArray:
    """Convert a column in which some values may have no conversion. Those become null.

    Some text has the right form and still no value, such as the 30th of February.
    """

    def cast(some: pa.Array) -> list[pa.Array]:
        try:
            return [some.cast(to)]
        except pa.ArrowInvalid:
            half = len(some) // 2
            return cast(some[:half]) + cast(some[half:]) if half else [pa.nulls(1, to)]

    try:
        return given.cast(to)
    except pa.ArrowInvalid:
        distinct = given.unique()
        return pa.chunked_array(cast(distinct)).take(pc.index_in(given, distinct))


def matching(text: pa.ChunkedArray, pattern: str) -> pa.ChunkedArray:
    return pc.if_else(pc.match_substring_regex(text, pattern), text, None)


def times_in(text: pa.ChunkedArray) -> pa.ChunkedArray:
    """Read times that are text: ISO 8601, and the variants of it that databases print.

    A form that has two readings is never guessed at, such as 01/02/2027 or the zone CST.

    Timestamps in UTC, which is also the zone of a time that names none.
    """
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


def of_attribute(given: pa.ChunkedArray, settings: InputSettings) -> tuple[pa.Array, pa.ChunkedArray]:
    """The row of each value of an attribute, such as a brand, and the values, which become nodes.

    A list gives several, and a null or a blank none. All are text, so 7, 7.0, "7" and "7.0" are one node.
    """
    column = single_chunk(given)
    rows = pa.arange(0, len(column))
    if pa.types.is_nested(column.type):
        if pa.types.is_struct(column.type) or pa.types.is_map(column.type):
            raise ValueError(f"it holds {column.type}; expected a value, or a list of them, in each row")
        rows, column = pc.list_parent_indices(column), pc.list_flatten(column)
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_floating(column.type):
        column = column.cast(pa.float32()) if pa.types.is_float16(column.type) else column
        is_whole = pc.and_(pc.equal(pc.floor(column), column), pc.less(pc.abs(column), 2.0**63))
        integers = pc.if_else(is_whole, column, None).cast(pa.int64())  # As floats they might get exponents.
        others = pc.if_else(column.is_nan(), None, column)
        column = pc.coalesce(integers.cast(pa.string()), others.cast(pa.string()))
    if pa.types.is_decimal(column.type):  # With many places, Arrow writes a zero as 0E-9.
        column = pc.replace_substring_regex(column.cast(pa.string()), r"^0E.*", "0")
    if column.type != pa.uuid():
        column = column.cast(pa.large_string())
    texts = pc.utf8_trim_whitespace(
        usable("dst", pa.chunked_array([column]), integer_ids=False, settings=settings)
    )
    texts = pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")
    is_given = single_chunk(pc.not_equal(texts, "").fill_null(False))
    return rows.filter(is_given), texts.filter(is_given)
