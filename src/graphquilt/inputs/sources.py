"""Finding a graph's files in a folder or in S3, and copying local ones into blobs."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple, TypeAlias, TypeVar, get_args

import xxhash

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import (
    PARQUET_SUFFIXES,
    SECTION_BYTES,
    TEXT_SUFFIXES,
    Extent,
    Holds,
    InputFile,
    ReadRange,
)
from graphquilt.storage.blobs import BlobRef

BLOB_BYTES = 64 * SECTION_BYTES
THREADS = 12
"""Copying waits on disks and sockets as much as it computes, so this does not follow the cores."""

Put: TypeAlias = Callable[[Sequence[memoryview]], BlobRef]
T = TypeVar("T")
R = TypeVar("R")


@dataclass(frozen=True)
class Found:
    """A file that has been listed, and not yet read."""

    name: str
    holds: Holds
    size: int
    read: ReadRange
    in_s3: InputFile | None = None
    """An object needs no copy, so its listing says all there is to know."""


def in_threads(work: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Results in order. The first failure in that order is raised, and work not yet begun is dropped."""
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(work, items))


def find_files(source: str) -> list[Found]:
    """Edge files and then node files, each by name."""
    found = sorted(_in_s3(source) if source.startswith("s3://") else _on_disk(source), key=lambda f: f.name)
    if not found:
        raise BadInputError(f"{source}: expected a file of edges, or a folder with files in edges/ or nodes/")
    for file in found:
        if file.size == 0:
            raise BadInputError(f"{file.name}: the file is empty (0 bytes)")
    return found


def _is_data(name: str) -> bool:
    """Writers leave markers such as _SUCCESS and .crc files. Anything else is read, never skipped."""
    return not any(part.startswith((".", "_")) for part in name.split("/"))


def _on_disk(source: str) -> Iterator[Found]:
    root = Path(source)
    try:
        if root.is_file():
            yield _local(root, root.name, "edges")
            return
        if not root.is_dir():
            raise BadInputError(f"{source}: no such file or folder")
        for holds in get_args(Holds):
            for path in _walk(root / holds) if (root / holds).exists() else ():
                yield _local(path, path.relative_to(root).as_posix(), holds)
    except OSError as error:
        raise BadInputError(f"{error.filename}: {error.strerror}") from error


def _walk(folder: Path) -> Iterator[Path]:
    """Unlike a glob, this follows links and does not pass over a folder that it cannot read."""
    for path in folder.iterdir():
        if _is_data(path.name):
            yield from _walk(path) if path.is_dir() else [path]


def _local(path: Path, name: str, holds: Holds) -> Found:
    listed = path.stat()

    def read(start: int, stop: int) -> memoryview:
        try:
            with path.open("rb") as file:
                file.seek(start)
                data, now = file.read(stop - start), os.fstat(file.fileno())
        except OSError as error:
            raise BadInputError(f"{name}: {error.strerror}") from error
        if (now.st_size, now.st_mtime_ns) != (listed.st_size, listed.st_mtime_ns):
            raise BadInputError(f"{name}: it changed while the snapshot was being taken")
        return memoryview(data)

    return Found(name, holds, listed.st_size, read)


def _in_s3(source: str) -> Iterator[Found]:
    from graphquilt.inputs import s3  # most runs never need obstore

    def found(listed: s3.Listed, name: str, holds: Holds) -> Found:
        file = InputFile(name=name, holds=holds, size=listed.size, checksum=listed.etag, url=listed.url)
        return Found(name, holds, listed.size, partial(s3.read, listed.url, listed.etag), file)

    root = source.rstrip("/")
    if root.lower().endswith(PARQUET_SUFFIXES + TEXT_SUFFIXES):
        yield found(s3.describe(root), PurePosixPath(root).name, "edges")
        return
    for holds in get_args(Holds):
        for listed in s3.list_under(f"{root}/{holds}"):
            name = listed.url.removeprefix(f"{root}/")
            if name != holds and _is_data(name):
                yield found(listed, name, holds)


class _Stretch(NamedTuple):
    file: int
    start: int
    stop: int


def _fill_blobs(files: Sequence[Found]) -> list[list[_Stretch]]:
    """What goes into each blob: part of a large file, or many small ones."""
    contents: list[list[_Stretch]] = []
    room = 0
    for index, file in enumerate(files):
        for start in range(0, file.size, BLOB_BYTES):
            stop = min(start + BLOB_BYTES, file.size)
            if stop - start > room:
                contents.append([])
                room = BLOB_BYTES
            contents[-1].append(_Stretch(index, start, stop))
            room -= stop - start
    return contents


def copy_files(files: Sequence[Found], put: Put | None) -> list[InputFile]:
    """Checksum the files and put their bytes, undecoded, into blobs. With no `put`, only checksum them."""

    def copy(stretches: list[_Stretch]) -> list[tuple[int, bytes, Extent | None]]:
        sections: list[memoryview] = []
        placed = []
        for file, start, stop in stretches:
            data = files[file].read(start, stop)
            placed.append((file, xxhash.xxh3_128_digest(data), start, stop, len(sections)))
            sections += (data[at : at + SECTION_BYTES] for at in range(0, len(data), SECTION_BYTES))
        blob = put(sections) if put else None
        return [
            (file, digest, Extent(start, stop, blob, first) if blob else None)
            for file, digest, start, stop, first in placed
        ]

    hashes = [xxhash.xxh3_128() for _ in files]
    extents: list[list[Extent]] = [[] for _ in files]
    for copied in in_threads(copy, _fill_blobs(files)):
        for file, digest, extent in copied:
            hashes[file].update(digest)
            extents[file] += [extent] if extent else []
    return [
        InputFile(name=f.name, holds=f.holds, size=f.size, checksum=hash_.hexdigest(), extents=tuple(placed))
        for f, hash_, placed in zip(files, hashes, extents, strict=True)
    ]


def fix_files(files: Sequence[Found], put: Put | None) -> list[InputFile]:
    """Make the files' contents certain: objects by their ETags, and local files by a copy."""
    return [file.in_s3 for file in files if file.in_s3] or copy_files(files, put)
