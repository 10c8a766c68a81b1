"""Matching a file's columns to the ones that a graph needs, and checking their values.

A *label* is a column that names a type or a relation.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.inputs import naming
from graphquilt.inputs.files import FileKind, Metadata
from graphquilt.settings import Column, Frozen, InputSettings, Label, checked_name

LABELS: Final[dict[FileKind, tuple[Label, ...]]] = {
    "edges": ("src_type", "relation", "dst_type"),
    "nodes": ("type",),
}
IDS: Final[dict[FileKind, tuple[Column, ...]]] = {"edges": ("src", "dst"), "nodes": ("id",)}
UNTYPED: Final[dict[Label, str]] = {
    "src_type": "node",
    "relation": "edge",
    "dst_type": "node",
    "type": "node",
}


class Binding(Frozen):
    """For one file, the name of the column that supplies each value, or the constant that replaces it."""

    columns: dict[Column, str]
    constants: dict[Label, str]


def implied_labels(files: Sequence[tuple[FileKind, Metadata]], settings: InputSettings) -> dict[Label, str]:
    """Return the labels that we assume for a plain edge list, which has no columns for them.

    If only some labels are missing, the user has made a mistake. In particular, once any node is given a
    type, the same id under the type "node" would silently become a second node.
    """
    present = {
        label
        for holds, metadata in files
        for label in LABELS[holds]
        if settings.columns.get(label, label) in metadata.columns
    }
    if present & set(LABELS["edges"]):
        return {}
    is_typed = (present | settings.defaults.keys()) - {"relation"}
    return {"relation": UNTYPED["relation"]} if is_typed else UNTYPED


def bind(
    file: str, holds: FileKind, metadata: Metadata, settings: InputSettings, implied: dict[Label, str]
) -> Binding:
    """Decide which column or constant supplies each of a file's values."""
    refuse_partition_columns(file, holds, metadata, settings)
    defaults = implied | settings.defaults
    names = dict(settings.columns)
    if metadata.positional and len(metadata.columns) == len(IDS[holds]):
        names = dict(zip(IDS[holds], metadata.columns, strict=True)) | names

    def find(column: Column, *kinds: str) -> str:
        name = names.get(column, column)
        if name not in metadata.columns:
            otherwise = f", or else --default {column}=VALUE" if column in LABELS[holds] else ""
            raise BadInputError(
                f"{file}: column '{name}' is missing; it has {', '.join(metadata.columns)}. "
                f"If it goes by another name, say --column {column}=NAME{otherwise}"
            )
        if metadata.delimiter is None and metadata.columns[name] not in kinds:
            raise BadInputError(
                f"{file}: column '{name}' holds {metadata.columns[name]}; expected {' or '.join(kinds)}"
            )
        return name

    def is_given(column: Column) -> bool:
        if column in names or column in metadata.columns:
            return True
        if column not in settings.defaults:
            _refuse_misspelling(file, column, metadata.columns.keys() - names.values())
        return False

    columns = {column: find(column, "integer", "string") for column in IDS[holds]}
    constants = {}
    for label in LABELS[holds]:
        if not is_given(label) and label in defaults:
            constants[label] = defaults[label]
        else:
            columns[label] = find(label, "string")
    if holds == "edges" and is_given("weight"):
        columns["weight"] = find("weight", "float", "integer")
    if holds == "edges" and is_given("time"):
        columns["time"] = find("time", "timestamp", "string")
    return Binding(columns=columns, constants=constants)


def refuse_partition_columns(file: str, holds: FileKind, metadata: Metadata, settings: InputSettings) -> None:
    """Spark and Hive move a partition's columns out of the files and into the names of their folders."""
    keys = {_spelling(key): (key, value) for key, value in naming.partition_keys(file).items()}
    optional: tuple[Column, ...] = ("weight", "time") if holds == "edges" else ()
    for column in (*LABELS[holds], *IDS[holds], *optional):
        name = settings.columns.get(column, column)
        if name not in metadata.columns and _spelling(name) in keys:
            key, value = keys[_spelling(name)]
            raise BadInputError(
                f"{file}: column '{name}' is only in the name of the Hive partition {key}={value}/, which "
                "cannot be read yet. Write the files without partitioning by it, or keep it in the files too"
            )


def _refuse_misspelling(file: str, column: Column, unused: Iterable[str]) -> None:
    """A column such as `Weight` or `srcType` would be ignored, and a default would take its place."""
    for name in sorted(unused):
        if _spelling(name) == _spelling(column):
            raise BadInputError(
                f"{file}: column '{column}' is missing, but there is '{name}'. "
                f"If that is meant, say --column '{column}={name}'"
            )


def _spelling(name: str) -> str:
    return re.sub(r"[\s_-]", "", name).lower()


@contextmanager
def as_bad_input(file: str, column: str | None = None) -> Iterator[None]:
    """Turn an error from Arrow or from a check into a `BadInputError` that names the file and column."""
    try:
        yield
    except MemoryError:
        raise
    except (pa.ArrowException, OSError, ValueError) as error:
        where = f"{file}: column '{column}'" if column else file
        reason = "".join(c if c.isprintable() else " " for c in str(error))
        raise BadInputError(f"{where}: {reason.strip()}") from error


def _without_nulls(values: pa.ChunkedArray) -> pa.ChunkedArray:
    if values.null_count:
        raise ValueError(f"{values.null_count} of {len(values)} values are null")
    return values


def _single_chunk(values: pa.ChunkedArray) -> pa.Array:
    return values.chunk(0) if values.num_chunks == 1 else values.combine_chunks()


def _decoded(values: pa.ChunkedArray) -> pa.ChunkedArray:
    return values.cast(values.type.value_type) if pa.types.is_dictionary(values.type) else values


def checked_ids(values: pa.ChunkedArray) -> pa.Array:
    """Return the ids as int64 or as large strings."""
    values = _without_nulls(_decoded(values))
    if pa.types.is_integer(values.type):
        return _single_chunk(values.cast(pa.int64()))
    ids = _single_chunk(values.cast(pa.large_string()))
    ids.validate(full=True)  # Arrow does not check that the strings in a Parquet file are UTF-8.
    return ids


def checked_labels(values: pa.ChunkedArray) -> pa.DictionaryArray:
    """Return the labels with int32 indices into a dictionary that holds only the names that occur."""
    if not pa.types.is_dictionary(values.type):
        values = pc.dictionary_encode(values.cast(pa.string()))
    labels = _single_chunk(_without_nulls(values))
    names = labels.dictionary.cast(pa.string())
    names.validate(full=True)
    indices = labels.indices.cast(pa.int32())
    codes = indices.to_numpy()
    if codes.min() < 0 or codes.max() >= len(names):  # Arrow would read out of bounds.
        raise ValueError("its dictionary is damaged")
    last_of_runs = np.append(codes[:-1][codes[:-1] != codes[1:]], codes[-1])  # Labels tend to come in runs.
    used = np.flatnonzero(np.bincount(last_of_runs))
    if len(used) < len(names):
        names, indices = names.take(used), pc.index_in(indices, pa.array(used))
    checked_name(names[pc.binary_length(names).to_numpy().argmax()].as_py())
    return pa.DictionaryArray.from_arrays(indices, names, safe=False)


def constant_label(name: str, rows: int) -> pa.DictionaryArray:
    return pa.DictionaryArray.from_arrays(np.zeros(rows, np.int32), pa.array([name]), safe=False)


def checked_weights(values: pa.ChunkedArray) -> NDArray[np.float32]:
    given: NDArray[np.float64] = _without_nulls(_decoded(values)).cast(pa.float64(), safe=False).to_numpy()
    usable = (given >= 0) & (given <= np.finfo(np.float32).max)
    if not usable.all():
        raise ValueError(f"found {given[usable.argmin()]}; a weight must be from 0 to 3.4e38")
    return given.astype(np.float32)


def checked_times(values: pa.ChunkedArray) -> NDArray[np.int64]:
    """Return whole seconds since the epoch. Text must be ISO 8601, and a time with no zone is in UTC."""
    values = _without_nulls(_decoded(values))
    if not pa.types.is_temporal(values.type):
        values = _parsed_times(values.cast(pa.large_string()))
    seconds: NDArray[np.int64] = values.to_numpy().astype("datetime64[s]").view(np.int64)
    return seconds


def _parsed_times(text: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow parses times with a zone or times without one, but never both at once."""
    text = pc.replace_substring_regex(text, pattern=r"(:\d\d)\.\d+", replacement=r"\1")
    has_zone = pc.match_substring_regex(text, pattern=r"[T ]\d.*[Z+-]")
    zoned = pc.if_else(has_zone, text, None).cast(pa.timestamp("s", tz="UTC"))
    plain = pc.if_else(has_zone, None, text).cast(pa.timestamp("s"))
    return pc.coalesce(zoned.cast(plain.type), plain)
