"""Tables that only another library can turn into Parquet files: Delta, Iceberg, and those in memory.

Only the machine that takes the snapshot needs that library. Workers read the files like any others.
"""

import base64
import os
import posixpath
import re
import string
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sized
from contextlib import contextmanager
from dataclasses import replace
from datetime import datetime
from functools import partial
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple, get_args
from urllib.parse import unquote, urlparse
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.errors import AccessDeniedError, BadInputError, GraphquiltError, UnavailableError, UsageError
from graphquilt.inputs import declared_types, delta_log
from graphquilt.inputs.conditions import columns_in
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import (
    ColumnNames,
    FileChangedError,
    FileKind,
    SourceFile,
    failure_to_read,
    open_file,
)
from graphquilt.inputs.schema import ENDS, LABELS, as_bad_input
from graphquilt.inputs.sieve import Sieve
from graphquilt.inputs.tables import InMemory, Table, canonical
from graphquilt.inputs.values import single_chunk
from graphquilt.paths import refuse_secrets
from graphquilt.settings import InputColumn, InputSettings
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.object_stores import is_object_url, refusal, without_reply

# Lets a table be read whose files lie elsewhere; the gain was not measured. Unset, because a table's log
# could then name any file there. Set it only to folders that the table's writers may read. See
# journal/bugs/x1-iceberg-runs-code.md.
TRUSTED_VARIABLE = "GRAPHQUILT_TABLE_FOLDERS"
"""Folders or URLs, with commas between them, in which a table's files may lie besides its own folder."""
_DELTA_OPTIONS = {"allow_http": "true", "timeout": "7d", "read_timeout": "30s"}
"""A long log may take any time to arrive, while it does arrive."""
_DELTA_MAPPING = "delta.columnMapping.mode"
_DELTA_ID = "delta.columnMapping.id"
_DELTA_NAME = "delta.columnMapping.physicalName"
_Z85_UUID_LENGTH = 20
_Z85_TO_BASE85 = str.maketrans(
    string.ascii_letters + ".-:+=^!/*?&<>()[]{}@%$#",
    string.ascii_letters.swapcase() + "!#$%&()*+-;<=>?@^_`{|}~",
)
_ROWS_PER_GROUP = 250_000
_OUTAGE = re.compile(
    r"error sending request|HTTP error|body error|(status code:?|HTTP status|RESTError) (5\d\d|408|429)"
    r"|AWS Error (NETWORK_CONNECTION|SLOW_DOWN|SERVICE_UNAVAILABLE|INTERNAL_FAILURE|REQUEST_TIMEOUT)"
    r"|Max retries exceeded|Could not connect|Connection (refused|reset|aborted)|timed out|database is locked"
    r"|AWS Error THROTTLING|^(ServerError|ServiceUnavailableError):",
    re.IGNORECASE,
)
"""What the libraries, and those that they use, say of a bucket or a catalog that is away."""


@contextmanager
def _our_errors(source: str, table_format: str) -> Iterator[None]:
    try:
        yield
    except ImportError as error:
        extra = f"graphquilt[{table_format.lower()}]"
        raise UsageError(
            f"{source}: to read {table_format} tables, pip install '{extra}' ({error})"
        ) from error
    except GraphquiltError:
        raise
    except Exception as error:  # The libraries' errors have no common root.
        # Delta's library breaks its messages into lines, and colours them.
        reason = " ".join(re.sub(r"\x1b\[[\d;]*m|↳", " ", str(error)).split())
        is_outage = not isinstance(error, FileNotFoundError) and _OUTAGE.search(
            f"{type(error).__name__}: {reason}"
        )
        if not is_outage and not isinstance(error, ValueError) and (cause := refusal(OSError(reason))):
            raise AccessDeniedError(f"{source}: {cause}") from None
        if re.search("(?i)<Error>|status code", reason):
            reason = without_reply(reason)
        if is_outage:
            raise UnavailableError(f"waiting for {source}: {reason}") from None
        raise failure_to_read(f"{source}: cannot read this {table_format} table: {reason}", error) from None


class _Logged(NamedTuple):
    """One version of a table."""

    root: str
    version: int
    names: ColumnNames
    constants: Mapping[str, dict[str, Any]]
    """By each file's location, the values of the table's columns that the file may lack.

    A partition's values are in the log. A column that was added later has its default, or else is null.
    """
    deleted: Mapping[str, Deleted]


def delta_key(folder: str, version: int | None) -> Hashable:
    return "Delta", canonical(folder), version


def delta_files(
    folder: str, holds: FileKind, version: int | None, sieve: Sieve | None = None
) -> list[SourceFile]:
    sieve, key = sieve or Sieve(), delta_key(folder, version)
    root = folder if is_object_url(folder) else str(Path(folder).resolve())
    last: _Logged | None = sieve.memory.had(key)

    def end_of_log() -> object:
        with _our_errors(folder, "Delta"):
            return (
                [(name, file.edition) for name, file in delta_log.entries(root, last.version).items()]
                if last
                else None
            )

    logged = sieve.memory.once(key, partial(_read_delta, folder, root, version), end_of_log)
    return _open_logged(logged, holds, sieve)


def _read_delta(folder: str, root: str, version: int | None) -> _Logged:
    with _our_errors(folder, "Delta"):
        from deltalake import DeltaTable

        log = delta_log.entries(root)
        local = [] if is_object_url(root) else [f"{root}/_delta_log/{name}" for name in log]
        _refuse_files_outside(root, local)
        if odd := [path for path in local if Path(path).exists() and not Path(path).is_file()]:
            raise ValueError(f"{odd[0]} is no regular file")
        delta_log.refuse_foreign_sidecars(root, log, version)
        table = DeltaTable(root, version=version, storage_options=_DELTA_OPTIONS)
        actions = pa.table(table.get_add_actions())
        vectors = actions["deletion_vector"].to_pylist() if "deletion_vector" in actions.column_names else []
        _refuse_files_outside(root, _files_of_vectors(root, filter(None, vectors)))
        deleted = dict(_deletion_vectors(table, root))
        if deleted and not vectors:
            raise ValueError("it has deletion vectors, though its protocol does not list that feature")
    fields = table.schema().fields
    nulls = dict.fromkeys(field.name for field in fields)
    constants = {}
    for at, path in enumerate(map(unquote, actions["path"].to_pylist())):
        partition = actions["partition"][at] if "partition" in actions.column_names else {}
        values = {name: _partition_value(value) for name, value in partition.items()}
        constants[path if ":/" in path else f"{root}/{path}"] = nulls | values
    mapping = table.metadata().configuration.get(_DELTA_MAPPING, "none").lower()

    def notes_on(field: pa.Field) -> dict[bytes, str]:
        own = {key.decode(): value.decode() for key, value in (field.metadata or {}).items()}
        name = field.name if mapping == "none" else own[_DELTA_NAME]
        return declared_types.notes(int(own[_DELTA_ID]) if mapping == "id" else None, [name])

    names = ColumnNames(
        declared={
            each.name: declared_types.declared(each, notes_on)
            for each in pa.schema(table.schema().to_arrow())
        },
        by_id={field.metadata[_DELTA_ID]: field.name for field in fields} if mapping == "id" else {},
        by_stored_name={
            field.name if mapping == "none" else field.metadata[_DELTA_NAME]: field.name for field in fields
        },
        ignores_case=True,
    )
    _refuse_files_outside(root, constants)
    for location in deleted.keys() - set(map(_real, constants)):
        raise BadInputError(f"{folder}: it deletes rows of {location}, which is none of its files")
    by_location = {location: deleted[_real(location)] for location in constants if _real(location) in deleted}
    return _Logged(root, table.version(), names, constants, by_location)


def _partition_value(value: pa.Scalar) -> object:
    try:
        return value.as_py()
    except (OverflowError, ValueError):  # A date beyond the calendar is as bad as a null.
        return None


def _files_of_vectors(root: str, vectors: Iterable[Mapping[str, str]]) -> Iterator[str]:
    """A deletion vector is in the log, or at a URL, or in a file that is given by a folder and a UUID."""
    for vector in vectors:
        path = vector["pathOrInlineDv"]
        if vector["storageType"] == "u":
            folder, code = path[:-_Z85_UUID_LENGTH], path[-_Z85_UUID_LENGTH:]
            number = UUID(bytes=base64.b85decode(code.translate(_Z85_TO_BASE85)))
            path = posixpath.join(folder, f"deletion_vector_{number}.bin")
        if vector["storageType"] != "i":
            if re.search(r"[\\\x00-\x1f?#]|^ ", path):  # The library would drop or replace them.
                raise ValueError(f"the path of a deletion vector is no plain URL: {path!r}")
            yield unquote(path) if re.match(r"/|[^/]*:", path) else f"{root}/{unquote(path)}"


def _deletion_vectors(table: Any, root: str) -> Iterator[tuple[str, Deleted]]:
    prefix = unquote(table.table_uri).rstrip("/") + "/"
    for batch in pa.RecordBatchReader.from_stream(table.deletion_vectors()):
        for url, is_kept in zip(batch["filepath"].to_pylist(), batch["selection_vector"], strict=True):
            path = unquote(url).removeprefix(prefix)
            location = path if ":/" in path else f"{root}/{path}"
            yield _real(location), Deleted.of(~is_kept.values.to_numpy(zero_copy_only=False))


def iceberg_files(
    source: str,
    holds: FileKind,
    snapshot_id: int | None,
    metadata: Iterable[str] = (),
    sieve: Sieve | None = None,
) -> list[SourceFile]:
    """`source` and `metadata` are as for `iceberg.load_table`."""
    sieve, key = sieve or Sieve(), ("Iceberg", canonical(source))
    with _our_errors(source, "Iceberg"):
        from graphquilt.inputs import iceberg

        table = sieve.memory.once(key, partial(iceberg.load_table, source, metadata))
    read = partial(_read_iceberg, source, table, snapshot_id)
    logged = sieve.memory.once((key, snapshot_id), read, lambda: (table.metadata_location, table.metadata))
    return _open_logged(logged, holds, sieve)


def _read_iceberg(source: str, table: Any, snapshot_id: int | None) -> _Logged:
    with _our_errors(source, "Iceberg"):
        from graphquilt.inputs import iceberg, iceberg_deletes

        scan = table.scan(snapshot_id=snapshot_id)
        if (snapshot := scan.snapshot()) is None:
            raise ValueError(f"it has no snapshot {snapshot_id or 'yet'}")
        folder = iceberg.folder_of(source, table)
        _refuse_files_outside(folder, [snapshot.manifest_list])
        _refuse_files_outside(folder, [manifest.manifest_path for manifest in snapshot.manifests(table.io)])
        data, deletes = iceberg.live_files(table.io, snapshot)
        _refuse_files_outside(folder, {entry.data_file.file_path for entry in deletes})
        deleted = iceberg_deletes.deleted_rows(table.io, snapshot, data, deletes)
        schema = scan.projection()
        by_id = {field.field_id: field.name for field in schema.fields}
        stored_names = iceberg.stored_names(table)
        stored = {name: by_id[id_] for id_ in by_id for name in stored_names.get(id_, ())}
        declared = iceberg.declared_fields(schema, stored_names)
        names = ColumnNames(by_id, stored, declared, tuple(iceberg.default_values(schema).items()))
        lacking = dict.fromkeys(by_id.values()) | dict(names.defaults)
        constants = {
            file.file_path: lacking | iceberg.partition_values(table, file, schema)
            for file in (entry.data_file for entry in data)
        }
    _refuse_files_outside(folder, constants)
    return _Logged(table.location(), snapshot.snapshot_id, names, constants, deleted)


def _refuse_files_outside(folder: str, locations: Iterable[str]) -> None:
    """Otherwise whoever writes a table's log could have us publish any file that we may read."""
    trusted = filter(None, os.environ.get(TRUSTED_VARIABLE, "").split(","))
    allowed = tuple(f"{_real(each).rstrip('/')}/" for each in [folder, *trusted])
    for location in locations:
        refuse_secrets(location)
        if not all(_real(each).startswith(allowed) for each in (location, _as_libraries_read(location))):
            raise BadInputError(
                f"{folder}: its log names {location}, which is outside the table. If that is meant, list the "
                f"folder of such files in the environment variable {TRUSTED_VARIABLE}"
            )


def _as_libraries_read(location: str) -> str:
    """They drop a URL's fragment and tabs, and resolve .. before links. Other schemes lie in no folder."""
    url = urlparse(location)
    if not url.scheme:
        return os.path.normpath(location)
    if url.scheme == "file":
        return url.netloc + url.path
    return f"{url.scheme}://{url.netloc}{url.path}" if is_object_url(location) else "/"


def _real(location: str) -> str:
    if not is_object_url(location):
        return os.path.realpath(location.removeprefix("file:"))
    scheme, _, path = location.partition("://")
    return f"{scheme.replace('s3a', 's3')}://{posixpath.normpath(path)}"


def _open_logged(logged: _Logged, holds: FileKind, sieve: Sieve) -> list[SourceFile]:
    """A table never changes one of its files, so the store is asked about each object only once."""
    root = logged.root

    def open_logged(location: str) -> SourceFile:
        name = f"{PurePosixPath(root).name}/{location.removeprefix(root).lstrip('/')}"
        state = (lambda: "as it was") if is_object_url(location) else None
        try:
            file = sieve.memory.once(
                (location, name, holds), partial(open_file, location, name, holds), state
            )
        except (OSError, BadInputError, AccessDeniedError) as error:
            if sieve.forgives:
                return SourceFile.unreadable(name, holds, str(error))
            # A file that the log names is never deleted in a sound table.
            raise BadInputError(str(error)) if isinstance(error, FileChangedError) else error from None
        constants, deleted = logged.constants[location], logged.deleted.get(location)
        return replace(file, names=logged.names, version=logged.version, constants=constants, deleted=deleted)

    return in_parallel(open_logged, logged.constants)


class _KeptStream:
    """A stream gives its rows only once, and a snapshot may have to be taken again."""

    def __init__(self, stream: InMemory) -> None:
        self._rows = stream

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        self._rows = pa.table(self._rows)
        return self._rows.__arrow_c_stream__(requested_schema)


def rereadable(given: Any) -> Any:
    """The same graph, with each of its streams kept once it is read. A table, unlike those, has a length."""
    if isinstance(given, list | tuple):
        return [rereadable(each) for each in given]
    if isinstance(given, Table):
        return replace(given, source=rereadable(given.source))
    is_stream = hasattr(given, "__arrow_c_stream__") and not isinstance(given, Sized)
    return _KeptStream(given) if is_stream else given


def memory_file(given: Any, name: str, holds: FileKind, settings: InputSettings) -> SourceFile:
    """Columns that are not read keep only their names, for messages. They may be large, private or odd."""
    if not hasattr(given, "__arrow_c_stream__"):
        raise UsageError(f"expected a path, or a pandas, Polars or Arrow table; found {type(given).__name__}")
    wanted = {settings.columns.get(column, column) for column in get_args(InputColumn)}
    wanted.update(columns_in(settings.where))
    is_pandas = hasattr(given, "convert_dtypes")
    is_frame = is_pandas or hasattr(given, "get_column_index")  # Polars too has types that Arrow lacks.
    with as_bad_input(name):
        table = given if is_frame else pa.table(given)
    names = list(table.columns if is_frame else table.column_names)
    if len(set(names)) < len(names):
        raise UsageError(f"{name}: a column's name is repeated in {', '.join(map(str, names))}")
    used = [*ENDS[holds], *LABELS[holds], *(("weight", "time") if holds == "edges" else ())]
    for level in given.index.names if is_pandas else ():
        if level and level not in names and any(level == settings.columns.get(each, each) for each in used):
            raise UsageError(
                f"{name}: '{level}' is its index, which is not read. Make it a column with .reset_index(), "
                "or drop it with .reset_index(drop=True)"
            )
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
    if series.dtype == object and isinstance(next(iter(series.dropna()), None), np.datetime64):
        series = series.infer_objects()  # Arrow knows only some of NumPy's units.
    if str(series.cat.categories.dtype if series.dtype == "category" else series.dtype).startswith(
        "interval"
    ):
        series = series.astype(object).astype("string")  # The bands of pandas.cut
    try:
        values = pa.array(series, from_pandas=True)
    except (pa.ArrowTypeError, pa.ArrowInvalid, OverflowError) as error:
        raise ValueError(
            f'{error}. If such values stand for nulls, use pandas.to_numeric(errors="coerce", dtype_backend='
            '"numpy_nullable"). If they are ids, or are beyond int64, convert it with .astype("string")'
        ) from error
    has_date_objects = pa.types.is_date(values.type) and series.dtype == object
    if has_date_objects and any(isinstance(one, datetime) for one in series.dropna()):
        raise ValueError("it mixes dates and times, which would lose their hours. Use pandas.to_datetime")
    if series.dtype == object and (pa.types.is_temporal(values.type) or values.type == pa.uuid()):
        # Arrow would take a number for a time since 1970, and any 16 bytes for a UUID.
        for one in series.dropna():
            if isinstance(one, int | np.integer | str | bytes):
                raise ValueError(f"it has {one!r} among times or UUIDs. Give the column one type")
    if pa.types.is_string(values.type):
        return values.cast(pa.large_string())
    if pa.types.is_floating(values.type):
        numbers = values.drop_null().to_numpy(zero_copy_only=False)
        is_exact = np.abs(numbers) < 2 ** np.finfo(numbers.dtype).nmant
        if (is_exact & (numbers == np.floor(numbers))).all():
            return values.cast(pa.int64())
    return values


def _plain(column: Any) -> pa.Array | pa.ChunkedArray:
    values = column if isinstance(column, pa.ChunkedArray) else pa.chunked_array(column)
    if (writable := _writable(values.type)) != values.type:
        return values.cast(writable)
    return single_chunk(values) if pa.types.is_dictionary(values.type) else values


def _writable(kind: pa.DataType) -> pa.DataType:
    """Arrow cannot write the categories of Polars, which are a dictionary of string views."""
    if pa.types.is_dictionary(kind) and pa.types.is_string_view(kind.value_type):
        return pa.dictionary(pa.int32(), pa.string())
    is_list = isinstance(kind, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
    if is_list and (item := _writable(kind.value_type)) != kind.value_type:
        return pa.large_list(item)
    return kind
