"""Giving a column the type and the names that its Delta or Iceberg table has for it now.

A file has those of the day on which it was written, and a partition's value is only in the log. A *declared*
field is one of the table's schema, whose notes say how to find it in a file.
"""

import base64
import json
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Final
from uuid import UUID

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.inputs.conditions import Path
from graphquilt.inputs.values import single_chunk

FIELD_ID: Final = b"PARQUET:field_id"
_NAMES: Final = b"stored as"
_DEFAULT: Final = b"default"
_LISTS: Final = pa.ListType | pa.LargeListType | pa.FixedSizeListType


def notes(field_id: int | None, names: Sequence[str], default: object = None) -> dict[bytes, str]:
    """A field goes by its ID if both the table and the file have one, and otherwise by these names."""
    given = {FIELD_ID: field_id, _NAMES: json.dumps(names), _DEFAULT: default}
    return {key: str(value) for key, value in given.items() if value is not None}


def declared(field: pa.Field, notes_on: Callable[[pa.Field], dict[bytes, str]]) -> pa.Field:
    """With those notes on the fields of its structs. Any value may be null."""

    def inner(each: pa.Field) -> pa.DataType:
        return declared(each, notes_on).type

    kind = field.type
    if pa.types.is_struct(kind):
        kind = pa.struct([declared(each, notes_on).with_metadata(notes_on(each)) for each in kind])
    elif pa.types.is_map(kind):
        kind = pa.map_(inner(kind.key_field), inner(kind.item_field))
    elif isinstance(kind, _LISTS):
        kind = pa.large_list(inner(kind.value_field))
    elif kind in (pa.string(), pa.string_view()):
        kind = pa.large_string()
    return pa.field(field.name, kind)


def packed(fields: Iterable[pa.Field]) -> str:
    return base64.b64encode(pa.schema(fields).serialize()).decode()


@lru_cache(64)
def unpacked(text: str) -> dict[str, pa.Field]:
    return (
        {each.name: each for each in pa.ipc.read_schema(pa.py_buffer(base64.b64decode(text)))} if text else {}
    )


def constant(text: str | None, kind: pa.DataType, rows: int) -> pa.Array:
    """From a value's text, as in `Field.constant`."""
    if text is None:
        return pa.nulls(rows, kind)
    if kind == pa.uuid():
        return pa.ExtensionArray.from_storage(
            kind, pa.repeat(pa.scalar(UUID(text).bytes, pa.binary(16)), rows)
        )
    if kind in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(kind):
        raise ValueError("it has bytes in its table's log, which are not read")
    return pa.repeat(pa.scalar(text).cast(kind), rows)


def narrowed(field: pa.Field, paths: Collection[Path]) -> pa.Field:
    """Without the fields of its structs that none of the paths leads to."""
    below = [path[1:] for path in paths if path[0].lower() == field.name.lower()]
    if not (pa.types.is_struct(field.type) and below and all(below)):
        return field
    named = {path[0].lower() for path in below}
    if not (kept := [narrowed(each, below) for each in field.type if each.name.lower() in named]):
        names = ", ".join(each.name for each in field.type)
        raise ValueError(f"`where` needs the field '{below[0][0]}' of '{field.name}', which has {names}")
    return field.with_type(pa.struct(kept))


def parts_to_read(stored: pa.Field, wanted: pa.Field) -> Iterator[Path]:
    """What a file must give of one of its columns, for that to be `conformed` to the wanted field."""
    if not (pa.types.is_struct(stored.type) and pa.types.is_struct(wanted.type)):
        yield (stored.name,)
        return
    pairs = [(stored.type[at], each) for each in wanted.type if (at := _place(each, stored.type)) is not None]
    paths = [path for pair in pairs for path in parts_to_read(*pair)]
    if not paths and _has_default(wanted):  # It takes some field to tell where the struct is null.
        yield (stored.name,)
    yield from ((stored.name, *path) for path in paths)


def _has_default(field: pa.Field) -> bool:
    inner = field.type if pa.types.is_struct(field.type) else ()
    return _DEFAULT in (field.metadata or {}) or any(map(_has_default, inner))


def _place(wanted: pa.Field, stored: pa.StructType) -> int | None:
    own, ids = wanted.metadata or {}, [(each.metadata or {}).get(FIELD_ID) for each in stored]
    if FIELD_ID in own and any(ids):
        return ids.index(own[FIELD_ID]) if own[FIELD_ID] in ids else None
    names = json.loads(own[_NAMES]) if _NAMES in own else [wanted.name]
    for spelled in str, str.lower:
        for at, each in enumerate(stored):
            if spelled(each.name) in map(spelled, names):
                return at
    return None


def conformed(given: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    return pa.chunked_array([_conformed(single_chunk(given), kind)])


def _conformed(given: pa.Array, kind: pa.DataType) -> pa.Array:
    if pa.types.is_null(given.type):
        return pa.nulls(len(given), kind)
    if pa.types.is_struct(kind) and pa.types.is_struct(given.type):
        fields = []
        for each in kind:
            if (at := _place(each, given.type)) is not None:
                fields.append(_conformed(given.field(at), each.type))
            else:
                default = (each.metadata or {}).get(_DEFAULT)
                fields.append(constant(None if default is None else default.decode(), each.type, len(given)))
        return pa.StructArray.from_arrays(fields, fields=list(kind), mask=given.is_null())
    if pa.types.is_map(kind) and pa.types.is_map(given.type):
        whole = pa.concat_arrays([given])  # Arrow takes no mask beside the offsets of a slice.
        keys, items = _conformed(whole.keys, kind.key_type), _conformed(whole.items, kind.item_type)
        return pa.MapArray.from_arrays(whole.offsets, keys, items, mask=whole.is_null())
    if pa.types.is_large_list(kind) and isinstance(given.type, _LISTS):
        whole = pa.concat_arrays([given]).cast(pa.large_list(given.type.value_field))
        items = _conformed(whole.values, kind.value_type)
        return pa.LargeListArray.from_arrays(whole.offsets, items, mask=whole.is_null())
    return given.cast(options=pc.CastOptions(kind, allow_time_truncate=True))
