"""Pinning the contents of files, by copying those that could change unnoticed into blobs."""

import math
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

    def copy(ranges: list[_ByteRange]) -> tuple[list[bytes], BlobRef | None]:
        chunks = [files[file].read(start, stop) for file, start, stop in ranges]
        sections = [
            chunk[at : at + SECTION_BYTES] for chunk in chunks for at in range(0, len(chunk), SECTION_BYTES)
        ]
        return [xxhash.xxh3_128_digest(chunk) for chunk in chunks], put(sections) if put else None

    hashes = [xxhash.xxh3_128() for _ in files]
    extents: list[list[Extent]] = [[] for _ in files]
    contents = _pack_into_blobs(files)
    for ranges, (digests, blob) in zip(contents, in_threads(copy, contents), strict=True):
        section = 0
        for (file, start, stop), digest in zip(ranges, digests, strict=True):
            hashes[file].update(digest)
            if blob:
                extents[file].append(Extent(start, stop, blob, first_section=section))
            section += math.ceil((stop - start) / SECTION_BYTES)
    return [
        InputFile(name=f.name, holds=f.holds, size=f.size, checksum=hash_.hexdigest(), extents=tuple(placed))
        for f, hash_, placed in zip(files, hashes, extents, strict=True)
    ]


def pin_files(files: Sequence[SourceFile], put: Put | None) -> list[InputFile]:
    copies = iter(copy_files([file for file in files if not file.pinned], put))
    return [file.pinned or next(copies) for file in files]
