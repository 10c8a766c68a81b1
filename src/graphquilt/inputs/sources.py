"""Finding a graph's files in a folder or in S3, and copying local ones into blobs."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple, TypeAlias, TypeVar, get_args

import xxhash

from graphquilt.errors import BadInputError
from graphquilt.inputs import naming
from graphquilt.inputs.files import DATA_SUFFIXES, SECTION_BYTES, Extent, FileKind, InputFile, ReadRange
from graphquilt.paths import local_path
from graphquilt.storage.blobs import BlobRef

BLOB_BYTES = 64 * SECTION_BYTES
THREADS = 12
"""Copying mostly waits for disks and sockets, so this does not depend on the number of cores."""

Put: TypeAlias = Callable[[Sequence[memoryview]], BlobRef]
T = TypeVar("T")
R = TypeVar("R")


@dataclass(frozen=True)
class SourceFile:
    """A file that has been listed, and not yet read."""

    name: str
    holds: FileKind
    size: int
    read: ReadRange
    in_s3: InputFile | None = None
    """This is set for an object in S3, which is pinned by the ETag in its listing and needs no copy."""


def in_threads(work: Callable[[T], R], items: Sequence[T]) -> list[R]:
    """Return the results in order. The first failure is raised, and work not yet begun is dropped."""
    with ThreadPoolExecutor(THREADS) as pool:
        return list(pool.map(work, items))


def find_files(source: str) -> list[SourceFile]:
    """List the graph's edge files and then its node files, each in the order of their names."""
    try:
        found = _in_s3(source) if source.startswith("s3://") else _on_disk(source)
    except OSError as error:
        raise BadInputError(f"{error.filename}: {error.strerror}") from error
    if not found:
        raise BadInputError(f"{source}: expected a file of edges, or a folder with files in edges/ or nodes/")
    found.sort(key=lambda file: file.name)
    for file in found:
        if file.size == 0:
            raise BadInputError(f"{file.name}: the file is empty (0 bytes)")
    return found


def _choose(
    source: str, files_under: Callable[[str], Mapping[str, T]], entries: Callable[[], list[str]]
) -> Iterator[tuple[T, str, FileKind]]:
    """Yield each file that is to be read, with its name and kind. Disks and S3 share these rules.

    `files_under` lists one of the graph's folders in depth, and `entries` lists just the graph's top.
    """
    absent = []
    for holds in get_args(FileKind):
        files = files_under(holds)
        names = naming.data_files(source, files)
        yield from ((files[name], name, holds) for name in sorted(names))
        absent += [] if names else [holds]
    top = entries() if absent else []
    for holds in absent:
        naming.refuse_misnamed(source, holds, top)
    if "edges" in absent:  # Perhaps the graph's folder is itself a table, which deserves a better message.
        for log in naming.LOG_FOLDERS:
            naming.refuse_table_formats(source, files_under(log) if f"{log}/" in top else ())


def _on_disk(source: str) -> list[SourceFile]:
    root = local_path(source, "a graph must be a local file or folder, an s3:// URL or store://NAME")
    if root.is_file():
        return [_local(root, root.name, "edges")]
    if not root.is_dir():
        raise BadInputError(f"{source}: no such file or folder")

    def files_under(folder: str) -> dict[str, Path]:
        paths = _walk(root / folder, {}) if (root / folder).is_dir() else ()
        return {path.relative_to(root).as_posix(): path for path in paths}

    def entries() -> list[str]:
        return [path.name + "/" * path.is_dir() for path in root.iterdir()]

    chosen = list(_choose(source, files_under, entries))
    _check_links(source, {name: path for path, name, _ in chosen})
    return [_local(*file) for file in chosen]


def _walk(folder: Path, seen: dict[Path, Path]) -> Iterator[Path]:
    """Unlike a glob, this follows links, and fails at a folder that it cannot read."""
    if (first := seen.setdefault(folder.resolve(), folder)) != folder:
        raise BadInputError(f"{folder} and {first} are one folder, whose files would be read twice")
    for path in sorted(folder.iterdir()):
        if not path.is_dir():
            yield path
        elif not path.name.startswith(".") or path.name in naming.LOG_FOLDERS:
            yield from _walk(path, seen)


def _check_links(source: str, paths: Mapping[str, Path]) -> None:
    """A link may lead to a file that is read already, or into a table whose log lies outside the graph."""
    names: dict[Path, str] = {}
    for name, path in paths.items():
        if (first := names.setdefault(path.resolve(), name)) != name:
            raise BadInputError(f"{first} and {name} are one file, which would be read twice")
    root = Path(source).resolve()
    for folder in {folder for target in names for folder in target.parents} - {root, *root.parents}:
        for log in naming.LOG_FOLDERS:
            if os.access(folder / log, os.R_OK):
                naming.refuse_table_formats(source, map(str, (folder / log).glob("*")))


def _local(path: Path, name: str, holds: FileKind) -> SourceFile:
    if name != name.encode(errors="replace").decode():
        raise BadInputError(f"{name}: the file's name is not UTF-8; rename it")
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

    return SourceFile(name, holds, listed.st_size, read)


def _in_s3(source: str) -> list[SourceFile]:
    from graphquilt.inputs import s3  # Most runs do not use S3, and need not load its library.

    def found(listed: s3.Listed, name: str, holds: FileKind) -> SourceFile:
        file = InputFile(name=name, holds=holds, size=listed.size, checksum=listed.etag, url=listed.url)
        return SourceFile(name, holds, listed.size, partial(s3.read, listed.url, listed.etag), file)

    def files_under(folder: str) -> dict[str, s3.Listed]:
        named = {listed.url.removeprefix(f"{root}/"): listed for listed in s3.list_under(f"{root}/{folder}")}
        # Some tools make an empty object to stand for each folder.
        folders = {folder, *(str(parent) for name in named for parent in PurePosixPath(name).parents)}
        return {name: listed for name, listed in named.items() if listed.size or name not in folders}

    root = source.rstrip("/")
    if root.lower().endswith(DATA_SUFFIXES):
        return [found(s3.describe(root), PurePosixPath(root).name, "edges")]
    return [found(*file) for file in _choose(source, files_under, partial(s3.entries, root))]


class _ByteRange(NamedTuple):
    file: int
    start: int
    stop: int


def _pack_into_blobs(files: Sequence[SourceFile]) -> list[list[_ByteRange]]:
    """Decide which bytes go into each blob. A blob holds either part of a large file or many small ones."""
    contents: list[list[_ByteRange]] = []
    room = 0
    for index, file in enumerate(files):
        for start in range(0, file.size, BLOB_BYTES):
            stop = min(start + BLOB_BYTES, file.size)
            if stop - start > room:
                contents.append([])
                room = BLOB_BYTES
            contents[-1].append(_ByteRange(index, start, stop))
            room -= stop - start
    return contents


def copy_files(files: Sequence[SourceFile], put: Put | None) -> list[InputFile]:
    """Checksum the files and put their bytes, undecoded, into blobs. With no `put`, only checksum them."""

    def copy(ranges: list[_ByteRange]) -> list[tuple[int, bytes, Extent | None]]:
        sections: list[memoryview] = []
        placed = []
        for file, start, stop in ranges:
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
    for copied in in_threads(copy, _pack_into_blobs(files)):
        for file, digest, extent in copied:
            hashes[file].update(digest)
            extents[file] += [extent] if extent else []
    return [
        InputFile(name=f.name, holds=f.holds, size=f.size, checksum=hash_.hexdigest(), extents=tuple(placed))
        for f, hash_, placed in zip(files, hashes, extents, strict=True)
    ]


def pin_files(files: Sequence[SourceFile], put: Put | None) -> list[InputFile]:
    """Pin the files' contents: objects in S3 by their ETags, and local files by copying them."""
    return [file.in_s3 for file in files if file.in_s3] or copy_files(files, put)
