"""The home's list of erased nodes. It has keyed hashes and no ids, and only ever grows.

erased-last          its `Head`, which names its segments: see `erased_hashes`
erased/NUMBER-TOKEN  an `Erasure` of 0.6, with its hashes, until `runs.erasures` has moved them

A *digest* names the list as it once was. Whatever was made under one is free of the erasures up to it.
"""

import hashlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from itertools import accumulate, takewhile
from typing import Final, NamedTuple, Self
from weakref import WeakValueDictionary

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pydantic import ConfigDict

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.inputs.erased_hashes import (
    BUCKET_ENTRIES,
    HASH,
    Entries,
    numbered,
    proof_of,
    slots_of,
    tags_of,
)
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT, Catalog, Entry, value_of

ERASED: Final = "erased"
"""A restore takes the keys that begin so from the catalog that it replaces."""
LAST: Final = f"{ERASED}-last"
OF_0_6: Final = f"{ERASED}/"
_READ_WHOLE_BYTES: Final = 1 << 20


class Erasure(Frozen):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    type: str
    nodes: int
    time: float
    key: str
    is_understood: bool = False
    """Whether none of its ids could have been meant for another node that was served."""
    digest: str = ""
    """That of the list up to it."""
    hashes: bytes = b""
    """Version 0.6 had these in place of a digest and a segment."""


class Segment(Frozen):
    blob: BlobRef
    first: int
    end: int
    """It has the erasures from the first place of the list up to this one."""


class Described(Frozen):
    """Section 0 of a segment."""

    first: int
    erasures: tuple[Erasure, ...]


def digest_after(digest: str, hashes: bytes) -> str:
    return hashlib.sha256(digest.encode() + hashes).hexdigest()[:32]


class Head(Frozen):
    digest: str = ""
    segments: tuple[BlobRef, ...] = ()
    """Oldest first."""

    @classmethod
    def of(cls, last: bytes | None) -> Self:
        """By the value of `LAST`. Version 0.6 had the name of a key there."""
        return cls.model_validate_json(last) if last and not last.startswith(OF_0_6.encode()) else cls()


def digest_now(catalog: Catalog) -> str:
    return Head.of(value_of(catalog, LAST)).digest or _in_the_catalog(catalog).digest


def _in_the_catalog(catalog: Catalog) -> "Erased":
    return Erased.of_records(entry.value for _, entry in sorted(catalog.scan(OF_0_6).items()))


class Erased(Frozen):
    """The list, or a stretch of it. Its hashes stay on the stores until they are needed."""

    erasures: tuple[Erasure, ...] = ()
    """Oldest first."""
    first: int = 0
    """The place of the oldest in the whole list."""
    segments: tuple[Segment, ...] = ()
    _read_at: Entry | None = None
    _whole: tuple[list[Entries], NDArray[np.bool_]] | None = None
    _buckets_read: int = 0

    @classmethod
    def read(cls, catalog: Catalog, blobs: Blobs, known: "Erased | None" = None) -> "Erased":
        """What is `known` from the same catalog is returned if it still holds, or else is not read again."""
        while True:
            last = catalog.get(LAST)
            if known is not None and known._read_at == last:
                return known
            if not last or (refs := Head.of(last.value).segments):
                found = cls.of_segments(blobs, refs, known) if last else cls()
            else:
                found = _in_the_catalog(catalog)
                if catalog.get(LAST) != last:  # They may have been moved meanwhile.
                    continue
            found._read_at = last
            return found

    @classmethod
    def of_segments(cls, blobs: Blobs, refs: Sequence[BlobRef], known: "Erased | None" = None) -> Self:
        pairs = zip(known.segments if known else (), refs, strict=False)
        segments = [segment for segment, _ in takewhile(lambda pair: pair[0].blob == pair[1], pairs)]
        erasures = list(known.erasures[: segments[-1].end]) if known and segments else []
        with _refusing_without_it():
            sections = blobs.read_sections([(ref, 0) for ref in refs[len(segments) :]])
        for ref, section in zip(refs[len(segments) :], sections, strict=True):
            described = Described.model_validate_json(bytes(section))
            erasures += described.erasures
            segments.append(Segment(blob=ref, first=described.first, end=len(erasures)))
        return cls(erasures=tuple(erasures), segments=tuple(segments))

    @classmethod
    def of_records(cls, records: Iterable[bytes]) -> Self:
        erasures = list(map(Erasure.model_validate_json, records))
        digests = list(accumulate((each.hashes for each in erasures), digest_after, initial=""))[1:]
        named = (
            each.model_copy(update={"digest": name}) for each, name in zip(erasures, digests, strict=True)
        )
        return cls(erasures=tuple(named))

    @property
    def fence(self) -> dict[str, int]:
        """What a commit must expect, if nothing may have been erased since this was read."""
        return {LAST: self._read_at.revision if self._read_at else ABSENT}

    def __bool__(self) -> bool:
        return bool(self.erasures)

    @property
    def digest(self) -> str:
        return self.erasures[-1].digest if self else ""

    @cached_property
    def _counts(self) -> dict[str, int]:
        return {each.digest: at + 1 for at, each in enumerate(self.erasures)}

    def count_at(self, digest: str) -> int:
        """How many of the erasures the list then had. Another home's digest vouches for none."""
        return self._counts.get(digest, 0)

    def until(self, digest: str) -> Self:
        return self._between(0, self.count_at(digest))

    def since(self, digest: str) -> Self:
        return self._between(self.count_at(digest), len(self.erasures))

    def _between(self, start: int, stop: int) -> Self:
        first, end = self.first + start, self.first + stop
        segments = tuple(each for each in self.segments if max(each.first, first) < min(each.end, end))
        part = type(self)(erasures=self.erasures[start:stop], first=first, segments=segments)
        part._whole = self._whole
        return part

    @cached_property
    def _keys(self) -> dict[str, set[str]]:
        """A type has several only if another home's backup has been restored here."""
        keys: dict[str, set[str]] = {}
        for each in self.erasures:
            keys.setdefault(each.type, set()).add(each.key)
        return keys

    @property
    def types(self) -> set[str]:
        return set(self._keys)

    def among(self, type: str, ids: pa.Array, blobs: Blobs | None = None) -> NDArray[np.bool_]:
        """Which of these are erased. They are int64 or large_string, and none is null.

        Without `blobs`, the list must have been `loaded`.
        """
        found = np.zeros(len(ids), np.bool_)
        for key in self._keys.get(type, ()):
            tags = tags_of(type, key, ids)
            rows, entries = self._with_tags(tags, blobs)
            entries = entries[entries["erasure"] - np.uint32(self.first) < len(self.erasures)]
            rows = rows[np.isin(tags[rows], entries["tag"])]
            suspects, proofs = ids.take(rows).dictionary_encode(), set(entries["proof"].tolist())
            are_erased = [proof_of(type, key, id) in proofs for id in suspects.dictionary.to_pylist()]
            found[rows[np.array(are_erased, np.bool_)[suspects.indices.to_numpy()]]] = True
        return found

    def _with_tags(
        self, tags: NDArray[np.uint32], blobs: Blobs | None
    ) -> tuple[NDArray[np.intp], NDArray[np.void]]:
        """The places of the tags that any entry may have, and the entries that have one."""
        if not self._whole:
            assert blobs, "the list is loaded where there are no blobs"
            self._buckets_read += len(tags) * len(self.segments)
            size = sum(each.blob.size for each in self.segments)
            if size > max(_READ_WHOLE_BYTES, 2 * self._buckets_read * BUCKET_ENTRIES * HASH.itemsize):
                with _refusing_without_it():
                    read = [Entries.read(blobs, each.blob, tags) for each in self.segments]
                return np.arange(len(tags)), _having(read, tags)
            self.loaded(blobs)
        assert self._whole
        all_entries, slots = self._whole
        rows = np.flatnonzero(slots[tags & len(slots) - 1])
        return rows, _having(all_entries, tags[rows])

    def loaded(self, blobs: Blobs) -> Self:
        """With all its hashes in memory, at 24 bytes each. A segment that is there already is not read."""
        if not self._whole:
            with _refusing_without_it():
                all_entries = [_whole_segment(blobs, each.blob) for each in self.segments]
            if not self.segments:
                hashes = (np.frombuffer(each.hashes, HASH) for each in self.erasures)
                all_entries = [Entries.of(numbered(some, at) for at, some in enumerate(hashes, self.first))]
            self._whole = all_entries, slots_of(all_entries)
            _last_loaded[:] = all_entries
        return self

    def with_hashes(self, blobs: Blobs) -> Iterator[tuple[Erasure, NDArray[np.void]]]:
        """Each erasure, with its hashes as they went into its digest."""
        if not self.segments:
            yield from ((each, np.frombuffer(each.hashes, HASH)) for each in self.erasures)
        for segment in self.segments:
            with _refusing_without_it():
                rows = Entries.read(blobs, segment.blob).rows
            rows = rows[np.argsort(rows["erasure"], stable=True)]
            for at in range(
                max(segment.first, self.first), min(segment.end, self.first + len(self.erasures))
            ):
                start, stop = np.searchsorted(rows["erasure"], [at, at + 1])
                yield self.erasures[at - self.first], rows[start:stop][["tag", "proof"]].astype(HASH)


_in_memory = WeakValueDictionary[BlobRef, Entries]()
_last_loaded: list[Entries] = []
"""These stay, since each task of an export brings the same list anew."""


def _whole_segment(blobs: Blobs, segment: BlobRef) -> Entries:
    return _in_memory.get(segment) or _in_memory.setdefault(segment, Entries.read(blobs, segment))


def _having(all_entries: Sequence[Entries], tags: NDArray[np.uint32]) -> NDArray[np.void]:
    tags = np.unique(tags)
    return np.concatenate([each.having(tags) for each in all_entries or [Entries.of([])]])


class ListLostError(UnavailableError):
    """It is no `BlobLostError`, so that nobody does without the list."""


@contextmanager
def _refusing_without_it() -> Iterator[None]:
    try:
        yield
    except BlobLostError as error:
        raise ListLostError(
            f"the list of erased nodes cannot be read, and nothing is served or made without it: {error}"
        ) from error


def segments_of(blobs: Blobs, pinned: BlobRef) -> list[BlobRef]:
    """Those that a snapshot's list names. The home's own list may have merged them since."""
    return [each.blob for each in _read_pinned(blobs, pinned).segments]


def _read_pinned(blobs: Blobs, pinned: BlobRef) -> Erased:
    return Erased.model_validate_json(bytes(blobs.read_sections([(pinned, 0)])[0]))


class Pinned(NamedTuple):
    """The list as part of a snapshot."""

    digest: str
    before: str
    """That of the run that was current. The checks are told how many rows have been erased since."""
    blob: BlobRef

    def read(self, blobs: Blobs) -> tuple[Erased, Erased]:
        """All the erasures, and the new ones. A process keeps the last that it has read."""
        if (found := _last_read.get(key := (self.digest, self.before))) is None:
            erased = _read_pinned(blobs, self.blob)
            if not erased.segments:
                erased = Erased.of_records(each.model_dump_json().encode() for each in erased.erasures)
            _last_read.clear()
            _last_read[key] = found = erased.loaded(blobs), erased.since(self.before)
        return found


_last_read: dict[tuple[str, str], tuple[Erased, Erased]] = {}
