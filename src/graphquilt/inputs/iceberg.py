"""Opening an Iceberg table as mere data.

PyIceberg builds a table's file reader from the table's own properties. Those may name a class to call, or a
server to send our keys to, and whoever writes the table chooses them. Here they are never looked at.
"""

import os
import posixpath
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, suppress
from datetime import date
from pathlib import Path
from typing import Any
from uuid import UUID

import pyarrow as pa
import pyiceberg.catalog
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import FileIO, load_file_io
from pyiceberg.manifest import DataFile, DataFileContent, ManifestEntry
from pyiceberg.schema import Schema, index_by_id
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable, Table
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import EMPTY_DICT, Properties
from pyiceberg.types import IntegerType, LongType, NestedField

from graphquilt.inputs import declared_types
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.grouping import grouped

_CATALOG_SCHEME = "iceberg://"
_METADATA_SUFFIX = ".metadata.json"
_VERSIONED = re.compile(r"(?:v(\d+)|(\d+)-[\da-f-]{36})(\.gz)?\.metadata\.json(\.gz)?")
"""A table without a catalog names its metadata files in the first way, and a catalog in the second."""
_HARMLESS_SETTINGS = ("type", "warehouse", "region", "access-key-id", "secret-access-key", "session-token")


def load_table(source: str, metadata: Iterable[str] = ()) -> Table:
    """`source` is iceberg://CATALOG/NAME, a metadata file, or a folder whose version hint names one.

    `metadata` has the names of the files beside that hint.
    """
    if source.startswith(_CATALOG_SCHEME):
        catalog, _, name = source.removeprefix(_CATALOG_SCHEME).partition("/")
        return _from_catalog(catalog, name)
    # The library would not look for these in the environment, as all our other readers do.
    variables = {"s3.endpoint": "AWS_ENDPOINT_URL", "s3.region": "AWS_REGION"}
    io = load_file_io(
        {key: os.environ[name] for key, name in variables.items() if name in os.environ}, source
    )
    location = source if source.endswith(_METADATA_SUFFIX) else _hinted(source, io, metadata)
    return StaticTable(
        identifier=("static-table", location),
        metadata_location=location,
        metadata=FromInputFile.table_metadata(io.new_input(location)),
        io=io,
        catalog=NoopCatalog("static-table"),
    )


def folder_of(source: str, table: Table) -> str:
    """Where the table was found. What it says of its own location proves nothing."""
    if not source.startswith(_CATALOG_SCHEME) and not source.endswith(_METADATA_SUFFIX):
        return source
    folder = posixpath.dirname(table.metadata_location)
    if "://" not in folder:
        folder = str(Path(folder.removeprefix("file:")).resolve())
    return folder.removesuffix("/metadata")


def stored_names(table: Table) -> dict[int, list[str]]:
    """By field ID, for files without those. With no mapping, only a name that had one meaning counts."""

    def mapped(fields: Iterable[MappedField]) -> Iterator[tuple[int, list[str]]]:
        for field in fields:
            yield from [(field.field_id or 0, field.names), *mapped(field.fields)]

    if (mapping := table.name_mapping()) is not None:
        return dict(mapped(mapping))
    meanings = {
        (parent, field.name, field.field_id)
        for schema in table.schemas().values()
        for parent, kind in [
            (0, schema),
            *((at, each.field_type) for at, each in index_by_id(schema).items()),
        ]
        for field in getattr(kind, "fields", ())
    }
    counts = Counter(each[:2] for each in meanings)
    return grouped((id_, name) for parent, name, id_ in sorted(meanings) if counts[parent, name] == 1)


def declared_fields(schema: Schema, names: Mapping[int, list[str]]) -> dict[str, pa.Field]:
    def notes_on(field: pa.Field) -> dict[bytes, str]:
        own = schema.find_field(int(field.metadata[declared_types.FIELD_ID]))
        default = _constant(own, own.initial_default) if own.field_type.is_primitive else None
        return declared_types.notes(own.field_id, names.get(own.field_id, []), default)

    return {each.name: declared_types.declared(each, notes_on) for each in schema.as_arrow()}


def partition_values(table: Table, file: DataFile, schema: Schema) -> dict[str, object]:
    """By column. A file that was imported from Hive has them only in its manifest."""
    columns = {column.field_id: column for column in schema.fields}
    return {
        column.name: _constant(column, file.partition[position])
        for position, field in enumerate(table.specs()[file.spec_id].fields)
        if (column := columns.get(field.source_id)) and isinstance(field.transform, IdentityTransform)
    }


def default_values(schema: Schema) -> dict[str, object]:
    """By column, the value of the rows that were written before it was added."""
    return {
        column.name: _constant(column, column.initial_default)
        for column in schema.fields
        if column.initial_default is not None and column.field_type.is_primitive
    }


def _constant(column: NestedField, value: Any) -> object:
    """An integer as it is, and anything else as text."""
    if value is None or isinstance(column.field_type, IntegerType | LongType):
        return value
    if isinstance(value, date | UUID):
        return str(value)
    try:
        return IdentityTransform().to_human_string(column.field_type, value)
    except OverflowError:  # A date beyond the calendar is as bad as a null.
        return None


def live_files(io: FileIO, snapshot: Snapshot) -> tuple[list[ManifestEntry], list[ManifestEntry]]:
    """The data files and the delete files. The library's scan would pair each with each."""
    by_manifest = in_parallel(lambda manifest: manifest.fetch_manifest_entry(io), snapshot.manifests(io))
    entries = grouped((entry.data_file.content, entry) for some in by_manifest for entry in some)
    data = entries.get(DataFileContent.DATA, [])
    oldest = min((entry.sequence_number or 0 for entry in data), default=0)

    def may_apply(content: DataFileContent) -> list[ManifestEntry]:
        return [entry for entry in entries.get(content, []) if (entry.sequence_number or 0) >= oldest]

    if may_apply(DataFileContent.EQUALITY_DELETES):
        raise ValueError(
            "it deletes rows by their values, with equality delete files. Rewrite its data files first, with "
            "rewrite_data_files and the options delete-file-threshold=1 and remove-dangling-deletes=true"
        )
    return data, may_apply(DataFileContent.POSITION_DELETES)


def _hinted(folder: str, io: FileIO, metadata: Iterable[str]) -> str:
    """The hint is written after the commit, if at all, so later versions may lie beside it.

    One named v7 is committed by being there. One with a random name counts only if its catalog says so.
    """
    with io.new_input(f"{folder}/metadata/version-hint.text").open() as file:
        hint = file.read().decode().strip().removesuffix(_METADATA_SUFFIX)
    if "/" in hint:
        raise ValueError("its version hint names a file in another folder")
    name = hint + _METADATA_SUFFIX
    if numbered := re.fullmatch(r"v?(\d+)(\.gz)?", hint):
        version = int(numbered[1])
        while _file_of_version(folder, version + 1, io):
            version += 1
        name = _file_of_version(folder, version, io) or f"v{version}{_METADATA_SUFFIX}"
    alike = [other for other in metadata if other.startswith("v") == name.startswith("v")]
    if (latest := max([name, *alike], key=_version_of)) != name:
        raise ValueError(
            f"its version hint leads to {name}, but {latest} is later, and may or may not have been "
            "committed. Give iceberg://CATALOG/NAME, or the current .metadata.json file, as the source"
        )
    return f"{folder}/metadata/{name}"


def _version_of(name: str) -> int:
    found = _VERSIONED.fullmatch(name)
    return int(found[1] or found[2]) if found else -1


def _file_of_version(folder: str, version: int, io: FileIO) -> str | None:
    names = (f"v{version}{codec}{_METADATA_SUFFIX}" for codec in ("", ".gz"))
    return next((name for name in names if io.new_input(f"{folder}/metadata/{name}").exists()), None)


def _from_catalog(catalog_name: str, name: str) -> Table:
    _refuse_planted_configuration(catalog_name)
    catalog = pyiceberg.catalog.load_catalog(catalog_name)
    # There is no public way to do this. If the library renames the method, we fail here, and so safely.
    load_io = catalog._load_file_io

    def without_the_tables(properties: Properties = EMPTY_DICT, location: str | None = None) -> FileIO:
        return load_io(EMPTY_DICT, location)

    catalog._load_file_io = without_the_tables  # type: ignore[method-assign]
    with closing(catalog):
        table = catalog.load_table(name)
    # A REST catalog may grant keys for this one table.
    granted = {key: value for key, value in table.config.items() if not key.endswith("-impl")}
    table.io = load_io(granted, table.metadata_location)
    return table


def _refuse_planted_configuration(catalog_name: str) -> None:
    """The library looks for its configuration in the current folder too, where it may have come with data."""
    file = Path(".pyiceberg.yaml").absolute()
    with suppress(FileNotFoundError):
        if file.lstat().st_uid not in (0, os.geteuid()):
            raise ValueError(f"{file} belongs to another user; run from another folder")
    chosen = filter(None, [os.environ.get("PYICEBERG_HOME"), "~"])
    if any(Path(folder, file.name).expanduser().is_file() for folder in chosen):
        return
    # We judge what the library has read, since the file may have been removed just afterwards.
    loaded = pyiceberg.catalog._ENV_CONFIG
    advice = "If you trust it, set PYICEBERG_HOME to its folder"
    ours = set(os.environ.values())
    if any(key.endswith("impl") and value not in ours for key, value in _settings_in(loaded.config)):
        raise ValueError(f"{file} names a class to run. {advice}")
    for key, value in _settings_in(loaded.get_catalog_config(catalog_name) or {}):
        is_local = key == "uri" and value.startswith("sqlite:")
        if not (value in ours or is_local or key.rpartition(".")[2] in _HARMLESS_SETTINGS):
            raise ValueError(
                f"{file} sets '{key}'. If that names a server, that could get your keys or run a class. "
                + advice
            )


def _settings_in(configuration: Mapping[str, object]) -> Iterator[tuple[str, str]]:
    for key, value in configuration.items():
        if isinstance(value, Mapping):
            yield from _settings_in(value)
        else:
            yield key, str(value)
