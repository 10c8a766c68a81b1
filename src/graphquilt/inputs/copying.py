"""Pinning the contents of files, by copying those that could change unnoticed into blobs."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import xxhash

from graphquilt.inputs.files import SECTION_BYTES, Extent, InputFile, SourceFile
from graphquilt.inputs.sources import in_threads
from graphquilt.storage.blobs import BlobRef

BLOB_BYTES = 64 * SECTION_BYTES

Put: TypeAlias = Callable[[Sequence[memoryview]], BlobRef]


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
    copies = iter(copy_files([file for file in files if not file.pinned], put))
    return [file.pinned or next(copies) for file in files]
