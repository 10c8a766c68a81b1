"""Reading an Iceberg table's delete files. Damage would bring rows back, and PyIceberg looks for none."""

import zlib
from collections.abc import Iterator, Mapping, Sequence, Set
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.avro.file import AvroFile
from pyiceberg.io import FileIO
from pyiceberg.manifest import (
    DATA_FILE_TYPE,
    MANIFEST_ENTRY_SCHEMAS,
    DataFile,
    FileFormat,
    ManifestEntry,
    ManifestEntryStatus,
)
from pyiceberg.table.deletion_vector import deletion_vectors_from_puffin_file
from pyiceberg.table.puffin import PuffinFile
from pyiceberg.table.snapshots import Snapshot
from pyiceberg.typedef import Record

from graphquilt.inputs.deletions import Deleted
from graphquilt.kernels.columns import I64
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.grouping import grouped


def deleted_rows(
    io: FileIO, snapshot: Snapshot, data: Sequence[ManifestEntry], deletes: Sequence[ManifestEntry]
) -> dict[str, Deleted]:
    """By the location of each data file that has any."""
    files = {entry.data_file.file_path: entry.data_file for entry in deletes}
    positions = dict(zip(files, in_parallel(partial(_positions, io), files.values()), strict=True))
    if vectors := {path: positions[path] for path in files if files[path].file_format == FileFormat.PUFFIN}:
        _require_listed(io, snapshot, vectors, {entry.data_file.file_path for entry in data})
    added = {entry.data_file.file_path: entry.sequence_number or 0 for entry in deletes}
    by_data_file = grouped((named, path) for path in files for named in positions[path])
    deleted = {}
    for entry in data:
        file = entry.data_file
        since = entry.sequence_number or 0  # An earlier delete is of another file that had this name.
        if paths := [path for path in by_data_file.get(file.file_path, ()) if added[path] >= since]:
            is_deleted = np.zeros(file.record_count, bool)
            for path in paths:
                rows = positions[path][file.file_path]
                if ((rows < 0) | (rows >= len(is_deleted))).any():
                    raise ValueError(f"{path} is damaged: it deletes rows that a file does not have")
                is_deleted[rows] = True
            deleted[file.file_path] = Deleted.of(is_deleted)
    return deleted


def _positions(io: FileIO, deletes: DataFile) -> dict[str, I64]:
    """The rows that a delete file names, by their data file."""
    if deletes.file_format not in (FileFormat.PUFFIN, FileFormat.PARQUET):
        raise ValueError(f"{deletes.file_path} is {deletes.file_format.name}. Write the table as Parquet")
    with io.new_input(deletes.file_path).open() as file:
        content = file.read()
    try:
        return _in_puffin(content) if deletes.file_format == FileFormat.PUFFIN else _in_parquet(content)
    except (ValueError, KeyError, OSError) as error:
        raise ValueError(f"{deletes.file_path} is damaged: {error}") from error


def _in_puffin(content: bytes) -> dict[str, I64]:
    puffin = PuffinFile(content)
    for blob in map(puffin.get_blob_payload, puffin.footer.blobs):
        length, checksum = int.from_bytes(blob[:4]), int.from_bytes(blob[-4:])
        if length != len(blob) - 8 or checksum != zlib.crc32(blob[4:-4]):
            raise ValueError("a deletion vector does not fit its length or its checksum")
    vectors = deletion_vectors_from_puffin_file(puffin)
    return {vector.referenced_data_file: vector.to_vector().to_numpy() for vector in vectors}


def _in_parquet(content: bytes) -> dict[str, I64]:
    file = pq.ParquetFile(pa.BufferReader(content), page_checksum_verification=True)
    lists = file.read(["file_path", "pos"]).group_by("file_path").aggregate([("pos", "list")])
    paths = lists["file_path"].to_pylist()
    return {path: each.values.to_numpy() for path, each in zip(paths, lists["pos_list"], strict=True)}


def _require_listed(
    io: FileIO, snapshot: Snapshot, vectors: Mapping[str, Mapping[str, I64]], data_files: Set[str]
) -> None:
    """A Puffin file's footer has no checksum, so each vector that the manifests list must be found there."""
    for entry in _live_files(io, snapshot):
        if (found := vectors.get(entry["file_path"])) is not None:
            named = entry["referenced_data_file"]
            paths = found.keys() & ({named} if named else data_files)
            if entry["record_count"] not in (len(found[path]) for path in paths):
                raise ValueError(f"{entry['file_path']} is damaged: it lacks a vector that the table lists")


def _live_files(io: FileIO, snapshot: Snapshot) -> Iterator[dict[str, Any]]:
    """The library reads manifests as of format 2, which does not say whose rows a vector deletes."""
    schema = MANIFEST_ENTRY_SCHEMAS[3]
    names = [field.name for field in DATA_FILE_TYPE[3].fields]
    for manifest in snapshot.manifests(io):
        with AvroFile[Record](io.new_input(manifest.manifest_path), schema) as entries:
            for entry in entries:
                if entry[0] != ManifestEntryStatus.DELETED:
                    yield {name: entry[-1][at] for at, name in enumerate(names)}
