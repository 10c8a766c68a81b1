"""Reading an attribute of some nodes, such as a brand, as edges from them to its values.

Values are always text, so that 7, 7.0, "7" and "7.0" are one node, whichever a file has.
"""

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.inputs import values
from graphquilt.settings import InputSettings


def values_of(given: pa.ChunkedArray, settings: InputSettings) -> tuple[pa.Array, pa.ChunkedArray]:
    """The row of each value, and the values. A list gives several, and a null or a blank gives none."""
    column = values.single_chunk(given)
    rows = pa.arange(0, len(column))
    if pa.types.is_nested(column.type):
        if pa.types.is_struct(column.type) or pa.types.is_map(column.type):
            raise ValueError(f"it holds {column.type}; expected a value, or a list of them, in each row")
        rows, column = pc.list_parent_indices(column), pc.list_flatten(column)
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if pa.types.is_floating(column.type):
        is_whole = pc.and_(pc.equal(pc.floor(column), column), pc.less(pc.abs(column), 2.0**63))
        integers = pc.if_else(is_whole, column, None).cast(pa.int64())  # As floats they might get exponents.
        others = pc.if_else(column.is_nan(), None, column)
        column = pc.coalesce(integers.cast(pa.string()), others.cast(pa.string()))
    if pa.types.is_decimal(column.type):  # With many places, Arrow writes a zero as 0E-9.
        column = pc.replace_substring_regex(column.cast(pa.string()), r"^0E.*", "0")
    if column.type != pa.uuid():
        column = column.cast(pa.large_string())
    texts = pc.utf8_trim_whitespace(
        values.usable("dst", pa.chunked_array([column]), integer_ids=False, settings=settings)
    )
    texts = pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")
    is_given = values.single_chunk(pc.not_equal(texts, "").fill_null(False))
    return rows.filter(is_given), texts.filter(is_given)
