"""Adding to the list of erased nodes, and carrying it over to a catalog that replaces another.

`inputs.erased` reads it. No segment is ever deleted, so an open reader or a run may go on naming one that has
been merged, and the stores alone have the whole list.
"""

import secrets
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Final, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from graphquilt.errors import BlobLostError, BlobMissedError, UnavailableError
from graphquilt.inputs.erased import (
    ERASED,
    LAST,
    OF_0_6,
    Described,
    Erased,
    Erasure,
    Head,
    ListLostError,
    Segment,
    digest_after,
)
from graphquilt.inputs.erased_hashes import ENTRY, Entries, hashes_of, numbered
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT, Catalog
from graphquilt.storage.formats import ERASED_LIST, HEADER

_IDS_AT_ONCE: Final = 500_000
_MOST_BYTES: Final = 32 << 20
"""Of a merged segment. So one command never copies much, and a long list lies on many stores."""
_MERGED_AT_ONCE: Final = 8

Hashed: TypeAlias = tuple[Erasure, NDArray[np.void]]


def add(catalog: Catalog, blobs: Blobs, type: str, ids: pa.Array, *, is_understood: bool = False) -> Erased:
    """Returns the list with these ids. It is safe to repeat, since none is added twice."""
    texts, erased = ids.cast(pa.large_string()).unique(), moved(catalog, blobs)
    for start in range(0, len(texts), _IDS_AT_ONCE):
        some, is_added = texts[start : start + _IDS_AT_ONCE], False
        while not is_added and len(some := some.filter(~erased.among(type, some, blobs))):
            key = erased.erasures[-1].key if erased else secrets.token_hex(16)
            erasure = Erasure(
                type=type, nodes=len(some), time=time.time(), key=key, is_understood=is_understood
            )
            new = erasure, hashes_of(type, key, some)
            is_added = _replace(catalog, blobs, erased, _extended(blobs, erased, [new]))
            erased = moved(catalog, blobs, erased)
    return erased


def moved(catalog: Catalog, blobs: Blobs, known: Erased | None = None) -> Erased:
    """The list, once any hashes of 0.6 have left the catalog. As any write does, that shuts 0.6 out first."""
    while (erased := Erased.read(catalog, blobs, known)) and not erased.segments:
        if _replace(catalog, blobs, erased, _extended(blobs, Erased(), erased.with_hashes(blobs))):
            catalog.delete_prefix(OF_0_6)
    return erased


def _replace(catalog: Catalog, blobs: Blobs, before: Erased, after: Erased) -> bool:
    new = [each.blob for each in after.segments if each not in before.segments]
    return catalog.commit(expect=before.fence, put=_secured(blobs, new, after)) is not None


def _secured(blobs: Blobs, new: list[BlobRef], erased: Erased) -> dict[str, bytes]:
    """The key that names this list, once its `new` segments have their copies."""
    if blobs.secure(new):
        raise UnavailableError("a store lost the list of erased nodes as it was written: repeat this")
    return {LAST: _head_of(erased)}


def _head_of(erased: Erased) -> bytes:
    return (
        Head(digest=erased.digest, segments=tuple(each.blob for each in erased.segments))
        .model_dump_json()
        .encode()
    )


def _extended(blobs: Blobs, erased: Erased, new: Iterable[Hashed]) -> Erased:
    """Writes the segments, and changes no key."""
    erasures, segments = list(erased.erasures), list(erased.segments)
    for batch in _in_batches(new):
        first, pieces = len(erasures), []
        for erasure, hashes in batch:
            digest = digest_after(erasures[-1].digest if erasures else "", hashes.tobytes())
            pieces.append(numbered(hashes, len(erasures)))
            erasures.append(erasure.model_copy(update={"digest": digest, "hashes": b""}))
        kept = _not_merged([each.blob.size for each in segments], sum(each.nbytes for each in pieces))
        pieces[:0] = (Entries.read(blobs, each.blob).rows for each in segments[kept:])
        first = segments[kept].first if kept < len(segments) else first
        described = Described(first=first, erasures=tuple(erasures[first:])).model_dump_json().encode()
        blob = blobs.put_sections(ERASED_LIST, [described, *Entries.of(pieces).in_buckets()])
        segments[kept:] = [Segment(blob=blob, first=first, end=len(erasures))]
    return Erased(erasures=tuple(erasures), segments=tuple(segments))


def _in_batches(erasures: Iterable[Hashed]) -> Iterator[list[Hashed]]:
    batch: list[Hashed] = []
    size = 0
    for each in erasures:
        if batch and size + len(each[1]) * ENTRY.itemsize > _MOST_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(each)
        size += len(each[1]) * ENTRY.itemsize
    if batch:
        yield batch


def _not_merged(sizes: Sequence[int], new: int) -> int:
    """How many segments stay as they are. The last ones are merged once so many are of about one size."""
    kept, total = len(sizes), max(new, 1024)
    while True:
        start, merged = kept, total
        while start and sizes[start - 1] < 4 * total and merged + sizes[start - 1] <= _MOST_BYTES:
            start -= 1
            merged += sizes[start]
        if kept - start < _MERGED_AT_ONCE - 1:
            return kept
        kept, total = start, merged


class Gathered(NamedTuple):
    erased: Erased
    doubt: str
    """Why it may lack an erasure, unless the stores that answered showed all that they ever had."""


def gathered(blobs: Blobs, base: Erased, others: Iterable[Erased] = ()) -> Gathered:
    """The `base`, with every erasure that it lacks of the `others` and of the segments that can be read.

    A segment whose command was killed before its commit counts too, since somebody asked for that erasure.
    """
    listed = blobs.contents({ERASED_LIST})
    stored = list(_readable(blobs, listed))
    places = {at for part in (base, *stored) for at in range(part.first, part.first + len(part.erasures))}
    doubt = "" if listed else "the stores have no list of erased nodes, and version 0.6 left none there"
    if len(stored) < len(listed) or len(places) <= max(places, default=-1):
        doubt = "a part of the list of erased nodes is lost or damaged"
    lacking: dict[str, tuple[int, Hashed]] = {}
    for part in chain(others, stored):
        if any(not (base.count_at(each.digest) or each.digest in lacking) for each in part.erasures):
            with suppress(ListLostError):
                for at, each in enumerate(part.with_hashes(blobs), part.first):
                    if not base.count_at(each[0].digest):
                        lacking.setdefault(each[0].digest, (at, each))
    if not lacking:
        return Gathered(base, doubt)
    # In this order they get the digests that they had. Two commands may have written the same ids at once.
    ordered = [each for _, each in sorted(lacking.values(), key=lambda found: (found[0], found[1][0].time))]
    by_hashes = {hashes.tobytes(): (erasure, hashes) for erasure, hashes in ordered}
    for _, hashes in base.with_hashes(blobs):
        by_hashes.pop(hashes.tobytes(), None)
    new = list(by_hashes.values())
    if not base.segments:
        base, new = Erased(), [*base.with_hashes(blobs), *new]
    return Gathered(_extended(blobs, base, new), doubt)


def _readable(blobs: Blobs, segments: Iterable[BlobRef]) -> Iterator[Erased]:
    """Each segment that can be read, as a stretch of some list."""
    for listed in segments:
        with suppress(BlobLostError):
            _, width, count, salt = HEADER.unpack_from(blobs.read_whole(listed).data)
            blob = listed._replace(width=width, count=count, salt=salt)
            found = Described.model_validate_json(bytes(blobs.read_sections([(blob, 0)])[0]))
            segment = Segment(blob=blob, first=found.first, end=found.first + len(found.erasures))
            yield Erased(erasures=found.erasures, first=found.first, segments=(segment,))


def gather(catalog: Catalog, blobs: Blobs, others: Sequence[Erased] = ()) -> Gathered:
    """Give a catalog that has begun anew, or has gone back, the erasures that it lacks."""
    while True:
        keys = catalog.scan(ERASED)
        found, put = gathered_for(blobs, {key: entry.value for key, entry in keys.items()}, others)
        fence = {LAST: keys[LAST].revision if LAST in keys else ABSENT}
        if not put or catalog.commit(expect=fence, put=put) is not None:
            return found


def gathered_for(
    blobs: Blobs, values: Mapping[str, bytes], others: Sequence[Erased] = ()
) -> tuple[Gathered, dict[str, bytes]]:
    """The whole list for a catalog with these keys, which need not run, and what to put there."""
    head = Head.of(values.get(LAST))
    try:
        found = gathered(blobs, _in_keys(blobs, values), others)
    except ListLostError:  # It may name segments that have been merged since, and that nothing else needed.
        found = gathered(blobs, Erased(), others)
        if not found.erased.count_at(head.digest):
            raise
    new = [each.blob for each in found.erased.segments]
    return found, {} if set(new) <= set(head.segments) else _secured(blobs, new, found.erased)


def carried_over(
    blobs: Blobs, own: Mapping[str, bytes], replaced_blobs: Blobs, replaced: Mapping[str, bytes]
) -> bytes | None:
    """The value of `LAST` for a restored folder or bucket, by its keys and those of what it replaces.

    None if there is no list. Either may be damaged, and so may lack erasures that only its blobs have.
    """
    copy_segments(replaced_blobs, blobs)
    lists = [_in_keys(blobs, own)]
    with suppress(ListLostError):
        lists.insert(0, _in_keys(blobs, replaced))
    erased = gathered(blobs, max(lists, key=lambda each: len(each.erasures)), lists).erased
    if erased and not erased.segments:
        erased = _extended(blobs, Erased(), erased.with_hashes(blobs))
    return _head_of(erased) if erased else None


def copy_segments(source: Blobs, target: Blobs) -> None:
    """Those that are sound."""
    there = {ref.digest for ref in target.contents({ERASED_LIST})}
    for listed in source.contents({ERASED_LIST}):
        with suppress(BlobMissedError):
            if listed.digest not in there:
                target.put(source.read_whole(listed))


def _in_keys(blobs: Blobs, values: Mapping[str, bytes]) -> Erased:
    if refs := Head.of(values.get(LAST)).segments:
        return Erased.of_segments(blobs, refs)
    return Erased.of_records(values[key] for key in sorted(values) if key.startswith(OF_0_6))


def require_sound(blobs: Blobs, values: Mapping[str, bytes]) -> None:
    """Read all of the list that a catalog with these keys has."""
    for _ in _in_keys(blobs, values).with_hashes(blobs):
        pass
