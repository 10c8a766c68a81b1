"""Writing a pandas, Polars or Arrow table as a Parquet file in memory, to be pinned like any other."""

from typing import Any, get_args

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.errors import UsageError
from graphquilt.inputs.files import FileKind, SourceFile
from graphquilt.inputs.schema import as_bad_input
from graphquilt.settings import InputColumn, InputSettings

_ROWS_PER_GROUP = 250_000


def as_file(given: Any, name: str, holds: FileKind, settings: InputSettings) -> SourceFile:
    """Columns that are not read keep only their names, for messages. They may be large, private or odd."""
    if not hasattr(given, "__arrow_c_stream__"):
        raise UsageError(f"expected a path, or a pandas, Polars or Arrow table; found {type(given).__name__}")
    wanted = {settings.columns.get(column, column) for column in get_args(InputColumn)}
    is_pandas = hasattr(given, "convert_dtypes")
    with as_bad_input(name):
        table = given if is_pandas else pa.table(given)
    names = list(table.columns if is_pandas else table.column_names)
    if len(set(names)) < len(names):
        raise UsageError(f"{name}: a column's name is repeated in {', '.join(map(str, names))}")
    columns = dict.fromkeys(map(str, names), pa.nulls(len(table)))
    for column in names:
        if str(column) in wanted:
            with as_bad_input(name, str(column)):
                columns[str(column)] = _from_pandas(table[column]) if is_pandas else _plain(table[column])
    file = pa.BufferOutputStream()
    with as_bad_input(name):
        # The bytes, and so the fingerprint, must not depend on how the table happens to be chunked.
        pq.write_table(pa.table(columns).combine_chunks(), file, row_group_size=_ROWS_PER_GROUP)
    return SourceFile.of_bytes(name, holds, memoryview(file.getvalue()))


def _from_pandas(series: Any) -> pa.Array:
    """With one value missing, pandas holds integers as floats. We undo that, unless digits may be lost."""
    if series.dtype.kind == "f":
        exact_below = 2 ** np.finfo(f"f{series.dtype.itemsize}").nmant
        if (series.abs() >= exact_below).any():
            return pa.array(series)
    try:
        return pa.array(series.convert_dtypes())
    except (pa.ArrowTypeError, pa.ArrowInvalid) as error:
        raise ValueError(
            f'{error}. If it mixes numbers and text, convert it with .astype("string")'
        ) from error


def _plain(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow cannot write the categories of Polars, which are a dictionary of string views."""
    if pa.types.is_dictionary(values.type) and pa.types.is_string_view(values.type.value_type):
        return values.cast(pa.dictionary(pa.int32(), pa.string()))
    return values
