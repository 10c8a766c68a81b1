"""Names blobs, encodes them and checks their parts. docs/formats.md describes the layout of the bytes."""

import hashlib
import re
import struct
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest, xxh3_128

from graphquilt.errors import UsageError

Bytes: TypeAlias = bytes | bytearray | memoryview | NDArray[Any]

MAGIC = b"GQB1"
HEADER = struct.Struct("<4sIQQ")
"""Magic, width, count and salt."""
OFFSET = struct.Struct("<Q")
SECTION_CHECKSUM = struct.Struct("<Q")
ROW_CHECKSUM_BYTES = 4

_SMALL_BYTES = 4 << 20
_GOLDEN = 0x9E3779B97F4A7C15
_OF_A_STASH = "0" * 32
"""How the digest of a stash ends."""

SCRATCH = ".scratch"
"""The end of the name of every space that holds scratch."""
CACHED = f"-cached{SCRATCH}"
"""Added to the name of a precious space, this names the scratch space that holds copies of its blobs."""
STASHED = f"-stashed{SCRATCH}"
"""The end of the name of a space whose blobs nobody misses: see `Blobs.stash`."""
CHECKPOINT = f"-checkpoint{SCRATCH}"
"""The end of the name of a space whose scratch must outlast the loss of all the workers."""
FOR_NEXT_RUN = ".cache"
"""The end of the name of a precious space whose blobs only spare the next run some work."""
SPARE = f"-spare{FOR_NEXT_RUN}"
"""Likewise, if each is a stash, which the next run can do without."""
OVERLAY = "-overlay"
"""The end of the name of the precious space that holds a night's steps."""
STEP_INPUT = "-stepped"
"""Likewise for the rows that they took."""
SIGNATURES = "-signatures"
"""Added to the name of the directory's space. They tell a node's neighbours, so they are not for readers."""
ERASED_LIST = "erased"
"""The precious space of the list of erased nodes."""


def is_scratch(space: str) -> bool:
    return space.endswith(SCRATCH)


def is_for_readers(space: str) -> bool:
    """Whether it may have a blob that a reader of a run needs. Any other may give rows of the input away."""
    steps = "publish|write_directory|write_manifest|divide"  # Up to 0.4 the last of them wrote the cells.
    return bool(re.fullmatch(rf"run-[0-9a-f]+((-\d+)?-({steps})(-\d+)?|{OVERLAY})|{ERASED_LIST}", space))


def fewest_copies(wanted: int) -> int:
    """So many make a blob saved. Any further ones are *extra*, and nothing waits for them."""
    return min(wanted, 2)


def step_space(space: str) -> str:
    """The name that a step's precious, cached and scratch spaces have in common."""
    for suffix in (CACHED, STASHED, CHECKPOINT, SCRATCH, SPARE, FOR_NEXT_RUN):
        space = space.removesuffix(suffix)
    return space


class BlobRef(NamedTuple):
    """Names a blob. It does not say where the copies are, so it stays valid when a repair moves them."""

    space: str
    """The group that it belongs to, like a folder. Spaces share nothing, so each can be freed alone."""
    digest: str
    size: int
    salt: int
    """A hash of the content, which seeds the checksums of its sections or rows."""
    count: int  # type: ignore[assignment]  # Hides tuple.count, which a ref has no use for.
    """How many sections or rows it has."""
    width: int
    """The bytes in each row of a table, or 0 for a blob of sections."""
    affinity: int | None = None
    """The number of the task that wrote it, which decides the machine that holds its first copy."""

    @classmethod
    def listed(cls, space: str, digest: str, size: int) -> "BlobRef":
        """As much as a file's name and size tell: enough to check and copy it, but not to read parts."""
        return cls(space, digest, size, salt=0, count=0, width=0)


class Sealed(NamedTuple):
    """A blob that is ready to be stored."""

    ref: BlobRef
    data: memoryview


def seal_sections(space: str, sections: Sequence[Bytes], affinity: int | None = None) -> Sealed:
    views = [_flat(section) for section in sections]
    hashes = [xxh3_64_intdigest(view) for view in views]
    salt = _salt(np.array(hashes, "<u8").data, affinity)
    first = HEADER.size + OFFSET.size * (len(views) + 1)
    offsets = np.cumsum([first, *(len(view) + SECTION_CHECKSUM.size for view in views)], dtype="<u8")
    pieces: list[bytes | memoryview] = [HEADER.pack(MAGIC, 0, len(views), salt), offsets.tobytes()]
    for index, view in enumerate(views):
        pieces += view, SECTION_CHECKSUM.pack(_bind(hashes[index], salt, index))
    if offsets[-1] < _SMALL_BYTES:
        return _name(space, memoryview(bytearray().join(pieces)), affinity)
    # Unlike `bytes.join`, NumPy lets other threads run meanwhile, and asks for huge pages.
    return _name(space, np.concatenate([np.frombuffer(piece, np.uint8) for piece in pieces]).data, affinity)


def seal_table(space: str, rows: NDArray[np.uint8], affinity: int | None = None) -> Sealed:
    from graphquilt.storage import row_checksums  # Numba is slow to load, and storage nodes never need it.

    if rows.dtype != np.uint8 or rows.ndim != 2 or rows.shape[1] == 0 or rows.shape[1] % 4:
        raise UsageError(f"a table's rows must be a multiple of 4 bytes, not {rows.dtype} {rows.shape}")
    count, width = rows.shape
    words = np.require(np.ascontiguousarray(rows).view(np.uint32), requirements=["C", "A"])
    salt = _salt(_flat(words), affinity)
    data = np.empty(HEADER.size + count * (width + ROW_CHECKSUM_BYTES), np.uint8)
    HEADER.pack_into(data.data, 0, MAGIC, width, count, salt)
    records = data[HEADER.size :].view(np.uint32).reshape(count, width // 4 + 1)
    row_checksums.seal(words, salt, records)
    return _name(space, data.data, affinity)


def open_section(ref: BlobRef, index: int, stored: memoryview) -> memoryview | None:
    """The section without its checksum, or None if it is not sound."""
    end = len(stored) - SECTION_CHECKSUM.size
    if end < 0:
        return None
    section = stored[:end]
    (checksum,) = SECTION_CHECKSUM.unpack_from(stored, end)
    return section if checksum == _bind(xxh3_64_intdigest(section), ref.salt, index) else None


def hash_of(pieces: Iterable[memoryview], like: str) -> str:
    """Their SHA-256. But a stash is only ever compared with itself, and has a hash that costs a tenth."""
    running = xxh3_128() if like.endswith(_OF_A_STASH) else hashlib.sha256()
    for piece in pieces:
        running.update(piece)
    return (running.hexdigest() + _OF_A_STASH)[:64]


def _flat(section: Bytes) -> memoryview:
    if isinstance(section, np.ndarray):
        if section.ndim == 1 and section.size and section.dtype == np.int64 and section.flags.c_contiguous:
            return section.data.cast("B")
        return np.ascontiguousarray(section).reshape(-1).view(np.uint8).data
    view = memoryview(section)
    return view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())


def _salt(content: memoryview, affinity: int | None) -> int:
    # Equal content from two tasks must give two blobs, or freeing one could delete a copy of the other. We
    # keep 53 bits, because those pass unchanged through any JSON reader and any signed column.
    return xxh3_64_intdigest(content, seed=0 if affinity is None else affinity + 1) >> 11


def _bind(content_hash: int, salt: int, index: int) -> int:
    return content_hash ^ ((salt + (index + 1) * _GOLDEN) & 0xFFFF_FFFF_FFFF_FFFF)


def _name(space: str, data: memoryview, affinity: int | None) -> Sealed:
    _, width, count, salt = HEADER.unpack_from(data)
    is_stash = space.endswith((STASHED, SPARE))
    digest = hash_of([data], like=_OF_A_STASH if is_stash else "")
    ref = BlobRef(space, digest, size=len(data), salt=salt, count=count, width=width, affinity=affinity)
    return Sealed(ref, data)
