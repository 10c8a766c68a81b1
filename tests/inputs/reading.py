"""Writing small graphs, and reading back everything that a snapshot of them gives."""

from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from graphquilt.inputs.rows import read_split
from graphquilt.inputs.splits import Snapshot
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.object_stores import locate


def edges(rows: int = 3, first: int = 0, **changes: Any) -> pa.Table:
    """A sound table, but for the changes. A column set to None is left out."""
    columns = {
        "src_type": ["shopper"] * rows,
        "src": range(first, first + rows),
        "relation": ["bought"] * rows,
        "dst_type": ["product"] * rows,
        "dst": [7] * rows,
    }
    return pa.table({name: values for name, values in (columns | changes).items() if values is not None})


def write(path: Path, content: pa.Table | bytes | str, **options: Any) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, pa.Table):
        pq.write_table(content, path, **options)
    else:
        path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def upload(folder: Path, url: str) -> None:
    store, prefix = locate(url)
    for path in sorted(folder.rglob("*"), key=lambda path: path.lstat().st_mtime_ns):
        if path.is_file():
            store.put(f"{prefix}/{path.relative_to(folder)}", path)


def rows_by_split(blobs: Blobs, snapshot: Snapshot) -> list[list[tuple[Any, ...]]]:
    """Each row as (type, id), or as (src_type, src, dst_type, dst, relation) and any weight and time."""
    splits = []
    for index in range(snapshot.splits):
        found = []
        for rows in read_split(blobs, snapshot, index):
            order = ("type", "id", "src_type", "src", "dst_type", "dst", "relation", "weight", "time")
            columns = [rows.columns[name].tolist() for name in order if name in rows.columns]
            found += zip(*columns, strict=True)
        splits.append(found)
    return splits


def all_rows(blobs: Blobs, snapshot: Snapshot) -> list[tuple[Any, ...]]:
    return [row for split in rows_by_split(blobs, snapshot) for row in split]
