"""Asking the libraries of Delta and Iceberg which Parquet files make up one version of a table.

Only the machine that takes the snapshot needs them. Workers read those files like any others, so a version
that deletes rows without rewriting their files is refused.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

import pyarrow as pa

from graphquilt.errors import BadInputError, UsageError
from graphquilt.storage.object_stores import is_object_url


class LoggedFile(NamedTuple):
    location: str
    partition: dict[str, object]
    """The values of the columns that are in the log, and not in the file."""


class LoggedTable(NamedTuple):
    root: str
    version: int
    columns: list[str]
    names_by_id: dict[int, str]
    files: list[LoggedFile]


@contextmanager
def _our_errors(source: str, table_format: str) -> Iterator[None]:
    try:
        yield
    except ImportError as error:
        extra = f"graphquilt[{table_format.lower()}]"
        raise UsageError(
            f"{source}: to read {table_format} tables, pip install '{extra}' ({error})"
        ) from error
    except Exception as error:  # The libraries' errors have no common root.
        raise BadInputError(f"{source}: cannot read this {table_format} table: {error}") from error


def read_delta(folder: str, version: int | None) -> LoggedTable:
    root = folder if is_object_url(folder) else str(Path(folder).resolve())
    with _our_errors(folder, "Delta"):
        from deltalake import DeltaTable

        table = DeltaTable(root, version=version, storage_options={"allow_http": "true"})
        if any(batch.num_rows for batch in table.deletion_vectors()):
            raise ValueError(
                f"version {table.version()} marks rows as deleted with deletion vectors. "
                "Rewrite their files first, with REORG TABLE ... APPLY (PURGE)"
            )
        actions = pa.table(table.get_add_actions())
    paths = map(unquote, actions["path"].to_pylist())
    is_partitioned = "partition" in actions.column_names
    partitions = actions["partition"].to_pylist() if is_partitioned else [{}] * len(actions)
    files = []
    for path, partition in zip(paths, partitions, strict=True):
        files.append(LoggedFile(path if ":/" in path else f"{root}/{path}", partition))
    fields = table.schema().fields
    ids = {field.name: field.metadata.get("delta.columnMapping.id") for field in fields}
    names_by_id = {number: name for name, number in ids.items() if number is not None}
    return LoggedTable(root, table.version(), list(ids), names_by_id, files)


def read_iceberg(source: str, snapshot_id: int | None) -> LoggedTable:
    """`source` is iceberg://CATALOG/NAME, a metadata file, or a folder whose version hint names one."""
    with _our_errors(source, "Iceberg"):
        from pyiceberg.catalog import load_catalog
        from pyiceberg.table import StaticTable

        if source.startswith("iceberg://"):
            catalog, _, name = source.removeprefix("iceberg://").partition("/")
            table = load_catalog(catalog).load_table(name)
        else:
            # The library would not look for these in the environment, as all our other readers do.
            variables = {"s3.endpoint": "AWS_ENDPOINT_URL", "s3.region": "AWS_REGION"}
            properties = {key: os.environ[name] for key, name in variables.items() if name in os.environ}
            table = StaticTable.from_metadata(source, properties)
        scan = table.scan(snapshot_id=snapshot_id)
        if (snapshot := scan.snapshot()) is None:
            raise ValueError(f"it has no snapshot {snapshot_id or 'yet'}")
        tasks = list(scan.plan_files())
        if any(task.delete_files for task in tasks):
            raise ValueError(
                f"snapshot {snapshot.snapshot_id} marks rows as deleted with delete files. "
                "Rewrite their data files first, with rewrite_data_files"
            )
        names_by_id = {field.field_id: field.name for field in scan.projection().fields}
    files = [LoggedFile(task.file.file_path, {}) for task in tasks]
    return LoggedTable(table.location(), snapshot.snapshot_id, list(names_by_id.values()), names_by_id, files)
