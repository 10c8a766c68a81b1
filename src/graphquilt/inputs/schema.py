"""Matching a file's columns to the ones that a graph needs.

A *label* is a column that names a type or a relation.
"""

import re
import shlex
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Final, NamedTuple, TypeAlias
from urllib.parse import unquote

import pyarrow as pa

from graphquilt.errors import BadInputError
from graphquilt.inputs.conditions import columns_in
from graphquilt.inputs.files import FileKind, Metadata, SourceFile, failure_to_read
from graphquilt.inputs.values import nulls_in_text
from graphquilt.settings import IGNORED, InputColumn, InputSettings, Label

LABELS: Final[dict[FileKind, tuple[Label, ...]]] = {
    "edges": ("src_type", "relation", "dst_type"),
    "nodes": ("type",),
}
ENDS: Final[dict[FileKind, dict[InputColumn, Label]]] = {
    "edges": {"src": "src_type", "dst": "dst_type"},
    "nodes": {"id": "type"},
}
"""Each column of ids, and the label that gives their type."""
UNTYPED: Final[dict[Label, str]] = {
    "src_type": "node",
    "relation": "edge",
    "dst_type": "node",
    "type": "node",
}
_NULL_PARTITIONS: Final = ["__HIVE_DEFAULT_PARTITION__", "__NULL__"]


class Field(NamedTuple):
    """One column of a table, and where one of the table's files keeps it."""

    name: str
    kind: str
    """As in `Metadata.columns`."""
    is_text: bool
    """Whether the values are text that may be parsed as numbers, as in a CSV file or a folder's name."""
    stored_as: str | None = None
    """The file's name for the column. If the file does not have it, every row has the value `constant`."""
    constant: str | None = None


Binding: TypeAlias = dict[InputColumn, Field]
"""For one file, the field that supplies each value."""
Assumed: TypeAlias = dict[Label, str]
"""The labels that a reader expects. Unlike the user's defaults, they overrule no column such as `TYPE`."""


def fields_of(file: SourceFile, metadata: Metadata, settings: InputSettings) -> dict[str, Field]:
    """The file's own columns, and those whose values are in its folders' names or in its table's log."""
    fields = {}
    for name, value in (file.constants or partition_keys(file.name, settings)).items():
        if name in file.dropped:  # The file's own column would overrule it.
            continue
        text = None if value is None else str(value).lower() if isinstance(value, bool) else str(value)
        # A log knows whether "12" is a string. A folder's name does not, and is read like a field of CSV.
        is_typed = bool(file.constants) and isinstance(value, str | int)
        kind = "string" if isinstance(value, str) else "integer"
        fields[name] = Field(name, kind, is_text=not is_typed, constant=text)
    with as_bad_input(file.name):
        names = file.names.of(metadata) if file.names else {}
    for stored_as, kind in metadata.columns.items():
        if (present := names.get(stored_as, stored_as)) and stored_as not in file.dropped:
            fields[present] = Field(
                present, kind, is_text=metadata.delimiter is not None, stored_as=stored_as
            )
    if metadata.positional and len(metadata.columns) == len(ENDS[file.holds]):
        fields |= {
            ids: fields[position] for ids, position in zip(ENDS[file.holds], metadata.columns, strict=True)
        }
    return fields


def partition_keys(name: str, settings: InputSettings) -> dict[str, str | None]:
    """The columns that a file's folders give in Hive's style, as in edges/relation=bought/part-0.parquet."""
    keys = {}
    nulls = nulls_in_text(settings) + _NULL_PARTITIONS
    for folder in name.split("/")[:-1]:
        key, equals, value = folder.partition("=")
        if equals:
            keys[unquote(key)] = None if unquote(value) in nulls else unquote(value)
    return keys


class Shape(NamedTuple):
    """All that decides how a file is bound. A graph may have 100,000 files, but it has few shapes."""

    file: str
    """The name of one such file, for messages."""
    holds: FileKind
    fields: Mapping[str, Field]
    settings: InputSettings
    is_attribute: bool = False


def bind(shapes: Sequence[Shape], assumed: Assumed | None = None) -> list[Binding]:
    """Decide which field supplies each value of each shape. The kind of the ids in text is still open."""
    implied = _implied_labels(shapes) | (assumed or {})
    return [_bind(shape, implied) for shape in shapes]


def _implied_labels(shapes: Sequence[Shape]) -> dict[Label, str]:
    """Return the labels that we assume for a plain edge list, which has no columns for them.

    If only some labels are missing, the user has made a mistake. In particular, once any node is given a
    type, the same id under the type "node" would silently become a second node.
    """
    present = {
        label
        for shape in shapes
        for label in LABELS[shape.holds]
        if shape.settings.columns.get(label, label) in shape.fields
    }
    if present & set(LABELS["edges"]):
        return {}
    given = {label for shape in shapes for label in shape.settings.defaults}
    is_typed = (present | given) - {"relation"}
    return {"relation": UNTYPED["relation"]} if is_typed else UNTYPED


def _bind(shape: Shape, implied: dict[Label, str]) -> Binding:
    binding: Binding = {}
    for ids in ENDS[shape.holds]:
        if ids == "dst" and shape.is_attribute:
            binding[ids] = _attribute(shape)
            continue
        field = _find(shape, ids, kinds=("integer", "string", "decimal"))
        binding[ids] = field._replace(kind="integer") if field.kind == "decimal" else field
    defaults = implied | shape.settings.defaults
    for label in LABELS[shape.holds]:
        if not _is_given(shape, label) and label in defaults:
            binding[label] = Field(label, "string", is_text=True, constant=defaults[label])
        else:
            binding[label] = _find(shape, label, kinds=("string",))
    if shape.holds == "edges" and _is_given(shape, "weight"):
        binding["weight"] = _find(shape, "weight", kinds=("float", "integer", "decimal"))
    return binding | bind_time(shape)


def bind_time(shape: Shape) -> Binding:
    """This comes first, since the other columns of a file outside the window do not matter."""
    if shape.holds != "edges" or not _is_given(shape, "time"):
        return {}
    numbers = ("integer", "float", "decimal") if shape.settings.time_unit else ()
    return {"time": _find(shape, "time", kinds=("timestamp", "string", *numbers))}


def tested_by(condition: str, file: str, fields: Mapping[str, Field]) -> tuple[Field, ...]:
    if missing := [name for name in columns_in(condition) if name not in fields]:
        raise BadInputError(
            f"{file}: `where` needs the column '{missing[0]}', which is missing; it has {shown(fields)}"
        )
    return tuple(fields[name] for name in columns_in(condition))


def _attribute(shape: Shape) -> Field:
    name = shape.settings.columns["dst"]
    if name not in shape.fields:
        raise BadInputError(
            f"{shape.file}: the attribute '{name}' is no column; it has {shown(shape.fields)}"
        )
    return shape.fields[name]._replace(kind="string", is_text=False)


def _find(shape: Shape, column: InputColumn, kinds: Sequence[str]) -> Field:
    settings = shape.settings
    name = settings.columns.get(column) or column
    if (field := shape.fields.get(name)) is None:
        renaming = how_to_name(settings, column)
        if column in UNTYPED:
            renaming += ", or else " + settings.advice(
                flag=f"--default {column}=VALUE", key=f'{column}="VALUE"'
            )
        raise BadInputError(
            f"{shape.file}: column '{name}' is missing; it has {shown(shape.fields)}. "
            f"If it goes by another name, say {renaming}"
        )
    if field.kind == "null":  # Arrow gives a column that type if it has no value.
        return Field(name, "integer", is_text=True)
    if field.is_text or field.stored_as is None or field.kind in kinds:
        return field
    message = f"{shape.file}: column '{name}' holds {field.kind}; expected {' or '.join(kinds)}"
    if column == "time" and field.kind in ("integer", "float", "decimal"):
        unit = settings.advice(flag="--time-unit s", key='time_unit="s"')
        ignoring = how_to_name(settings, column, IGNORED)
        message += f". If it counts seconds since 1970, say {unit} (or ms, us, ns); to ignore it, {ignoring}"
    elif column in ("time", "weight"):
        message += f". To ignore it, say {how_to_name(settings, column, IGNORED)}"
    elif field.kind == "float":
        message += ". Floats round long ids, so write the column as integers (in pandas, as Int64)"
    else:
        message += ". Cast it to a string where the table is written"
    raise BadInputError(message)


def _is_given(shape: Shape, column: InputColumn) -> bool:
    """A column such as `Weight` or `srcType` is refused, because a default would silently take its place."""
    names = shape.settings.columns
    if column in names:
        return names[column] != IGNORED
    if column in shape.fields:
        return True
    for name, field in shape.fields.items():
        is_overruled = column in shape.settings.defaults and field.stored_as is not None
        if _spelling(name) == _spelling(column) and name not in names.values() and not is_overruled:
            meant = how_to_name(shape.settings, column, name)
            ignoring = how_to_name(shape.settings, column, IGNORED)
            raise BadInputError(
                f"{shape.file}: column '{column}' is missing, but there is '{name}'. "
                f"If that is meant, say {meant}; if not, {ignoring}"
            )
    return False


def how_to_name(settings: InputSettings, column: InputColumn, name: str = "NAME") -> str:
    """What the user must say to have a column of this name read as `column`."""
    key = f'{column}={{"column": "{name}"}}' if column in UNTYPED else f'{column}="{name}"'
    return settings.advice(flag="--column " + shlex.quote(f"{column}={name}"), key=key)


def shown(names: Iterable[str]) -> str:
    """For a message. Spaces around a name would not be seen without quotes."""
    return ", ".join(name if name == name.strip() else repr(name) for name in names)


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
        if isinstance(error, UnicodeDecodeError):
            reason += ". Save it as UTF-8"
        raise failure_to_read(f"{where}: {reason.strip()}", error) from error
