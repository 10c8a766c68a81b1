"""Converting a column in which some values may have no conversion. Those become null."""

import pyarrow as pa
import pyarrow.compute as pc


def cast_or_null(given: pa.ChunkedArray, to: pa.DataType) -> pa.ChunkedArray:
    """Some text has the right form and still no value, such as the 30th of February."""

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
