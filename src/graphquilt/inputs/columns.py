"""Which of a file's columns mean what, and the checks on their values."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import Holds, Survey
from graphquilt.settings import Column, Frozen, InputSettings, Label

LABELS: Final[dict[Holds, tuple[Label, ...]]] = {
    "edges": ("src_type", "relation", "dst_type"),
    "nodes": ("type",),
}
IDS: Final[dict[Holds, tuple[Column, ...]]] = {"edges": ("src", "dst"), "nodes": ("id",)}
UNTYPED: Final[dict[Label, str]] = {
    "src_type": "node",
    "relation": "edge",
    "dst_type": "node",
    "type": "node",
}


class Binding(Frozen):
    """Where one file's values come from."""

    columns: dict[Column, str]
    constants: dict[Label, str]


def is_untyped(edges: Sequence[Survey], settings: InputSettings) -> bool:
    """Whether this is a plain edge list. If only some of the labels are missing, that is a mistake."""
    names = {settings.columns.get(label, label) for label in LABELS["edges"]}
    return not any(names & survey.columns.keys() for survey in edges)


def bind(file: str, holds: Holds, survey: Survey, settings: InputSettings, *, untyped: bool) -> Binding:
    defaults = UNTYPED | settings.defaults if untyped else settings.defaults
    names = dict(settings.columns)
    if survey.positional and len(survey.columns) == len(IDS[holds]):
        names = dict(zip(IDS[holds], survey.columns, strict=True)) | names

    def find(column: Column, *kinds: str) -> str:
        name = names.get(column, column)
        if name not in survey.columns:
            raise BadInputError(
                f"{file}: column '{name}' is missing; it has {', '.join(survey.columns)}. "
                f"If it goes by another name, say --column {column}=NAME"
            )
        if survey.delimiter is None and survey.columns[name] not in kinds:
            raise BadInputError(
                f"{file}: column '{name}' holds {survey.columns[name]}; expected {' or '.join(kinds)}"
            )
        return name

    columns = {column: find(column, "integer", "string") for column in IDS[holds]}
    constants = {}
    for label in LABELS[holds]:
        if label in defaults and label not in names and label not in survey.columns:
            constants[label] = defaults[label]
        else:
            columns[label] = find(label, "string")
    if holds == "edges" and ("weight" in names or "weight" in survey.columns):
        columns["weight"] = find("weight", "float", "integer")
    return Binding(columns=columns, constants=constants)


@contextmanager
def blaming(file: str, column: str | None = None) -> Iterator[None]:
    """Turn what Arrow and the checks below raise into an error that says where to look."""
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


def _whole(values: pa.ChunkedArray) -> pa.Array:
    return values.chunk(0) if values.num_chunks == 1 else values.combine_chunks()


def _decoded(values: pa.ChunkedArray) -> pa.ChunkedArray:
    return values.cast(values.type.value_type) if pa.types.is_dictionary(values.type) else values


def checked_ids(values: pa.ChunkedArray) -> pa.Array:
    values = _without_nulls(_decoded(values))
    if pa.types.is_integer(values.type):
        return _whole(values.cast(pa.int64()))
    ids = _whole(values.cast(pa.large_string()))
    ids.validate(full=True)  # nothing before this has checked that Parquet's strings are UTF-8
    return ids


def checked_labels(values: pa.ChunkedArray) -> pa.DictionaryArray:
    """With int32 indices, and a dictionary of just the names that occur."""
    if not pa.types.is_dictionary(values.type):
        values = pc.dictionary_encode(values.cast(pa.string()))
    labels = _whole(_without_nulls(values))
    names = labels.dictionary.cast(pa.string())
    names.validate(full=True)
    indices = labels.indices.cast(pa.int32())
    used = np.sort(pc.unique(indices).to_numpy())
    if used[0] < 0 or used[-1] >= len(names):  # Arrow does not check, and would read out of bounds
        raise ValueError("its dictionary is damaged")
    if len(used) < len(names):
        names, indices = names.take(used), pc.index_in(indices, pa.array(used))
    return pa.DictionaryArray.from_arrays(indices, names, safe=False)


def constant_label(name: str, rows: int) -> pa.DictionaryArray:
    return pa.DictionaryArray.from_arrays(np.zeros(rows, np.int32), pa.array([name]), safe=False)


def checked_weights(values: pa.ChunkedArray) -> NDArray[np.float32]:
    given: NDArray[np.float64] = _without_nulls(_decoded(values)).cast(pa.float64(), safe=False).to_numpy()
    usable = (given >= 0) & (given <= np.finfo(np.float32).max)
    if not usable.all():
        raise ValueError(f"found {given[usable.argmin()]}; a weight must be from 0 to 3.4e38")
    return given.astype(np.float32)
