"""The home's list of erased nodes. It has keyed hashes and no ids, and only ever grows.

erased/NUMBER-TOKEN  an `Erasure`
erased-last          rewritten with each, so that a reader can tell cheaply that the list is as it was

A *digest* names the list as it once was. Whatever was made under one is free of the erasures up to it.
"""

import hashlib
import secrets
import time
from contextlib import suppress
from functools import cached_property
from itertools import accumulate
from typing import Final, NamedTuple, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from pydantic import ConfigDict

from graphquilt.inputs.values import cast_or_null, matching
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs
from graphquilt.storage.catalog import ABSENT, Catalog, Entry
from graphquilt.storage.grouping import grouped

ERASED: Final = "erased"
"""A restore takes the keys that begin so from the catalog that it replaces."""
_LAST: Final = f"{ERASED}-last"
_HASH: Final = np.dtype([("tag", "<u4"), ("proof", "V12")])
"""The tag is quick to compute and rules most ids out. The proof is BLAKE2, and decides."""
_IDS_AT_ONCE: Final = 10_000
"""So that a record fits in the catalog."""


class Erasure(Frozen):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    type: str
    nodes: int
    time: float
    key: str
    hashes: bytes


class _Sieve(NamedTuple):
    """All the erased ids of one type, under one key."""

    type: str
    key: str
    slots: NDArray[np.bool_]
    """Whether any tag ends in these bits."""
    tags: NDArray[np.uint32]
    proofs: set[bytes]

    @classmethod
    def of(cls, type: str, key: str, hashes: bytes) -> Self:
        found = np.frombuffer(hashes, _HASH)
        slots = np.zeros(256 << min(len(found).bit_length(), 18), np.bool_)
        slots[found["tag"] & len(slots) - 1] = True
        return cls(type, key, slots, np.sort(found["tag"]), set(found["proof"].tolist()))

    def rows_among(self, ids: pa.Array) -> NDArray[np.intp]:
        tags = _tags(self.type, self.key, ids)
        rows = np.flatnonzero(self.slots[tags & len(self.slots) - 1])
        rows = rows[self.tags.take(np.searchsorted(self.tags, tags[rows]), mode="clip") == tags[rows]]
        suspects = ids.take(rows).dictionary_encode()
        proofs = (_proof(self.type, self.key, id) for id in suspects.dictionary.to_pylist())
        are_erased = np.array([proof in self.proofs for proof in proofs], np.bool_)
        return rows[are_erased[suspects.indices.to_numpy()]]  # type: ignore[no-any-return]


class Erased(Frozen):
    erasures: tuple[Erasure, ...] = ()
    """Oldest first."""
    _read_at: Entry | None = None

    @classmethod
    def read(cls, catalog: Catalog, known: Self | None = None) -> Self:
        """What is `known` from the same catalog is returned, if it still holds."""
        last = catalog.get(_LAST)
        if known is not None and known._read_at == last:
            return known
        entries = sorted(catalog.scan(f"{ERASED}/").items()) if last else []
        found = cls(erasures=tuple(Erasure.model_validate_json(entry.value) for _, entry in entries))
        found._read_at = last
        return found

    @property
    def fence(self) -> dict[str, int]:
        """What a commit must expect, if nothing may have been erased since this was read."""
        return {_LAST: self._read_at.revision if self._read_at else ABSENT}

    def __bool__(self) -> bool:
        return bool(self.erasures)

    @cached_property
    def digests(self) -> list[str]:
        """After none of the erasures, after one, and so on."""

        def with_next(digest: str, erasure: Erasure) -> str:
            return hashlib.sha256(digest.encode() + erasure.hashes).hexdigest()[:32]

        return list(accumulate(self.erasures, with_next, initial=""))

    @property
    def digest(self) -> str:
        return self.digests[-1]

    def count_at(self, digest: str) -> int:
        """How many of the erasures the list then had. Another home's digest vouches for none."""
        with suppress(ValueError):
            return self.digests.index(digest)
        return 0

    def until(self, digest: str) -> Self:
        return type(self)(erasures=self.erasures[: self.count_at(digest)])

    def since(self, digest: str) -> Self:
        return type(self)(erasures=self.erasures[self.count_at(digest) :])

    @cached_property
    def types(self) -> set[str]:
        return {erasure.type for erasure in self.erasures}

    def among(self, type: str, ids: pa.Array) -> NDArray[np.bool_]:
        """Which of these are erased. They are int64 or large_string, and none is null."""
        found = np.zeros(len(ids), np.bool_)
        for sieve in self._sieves:
            if sieve.type == type:
                found[sieve.rows_among(ids)] = True
        return found

    @cached_property
    def _sieves(self) -> list[_Sieve]:
        """There are several keys only if another home's backup has been restored here."""
        by_key = grouped(((each.type, each.key), each.hashes) for each in self.erasures)
        return [_Sieve.of(type, key, b"".join(hashes)) for (type, key), hashes in by_key.items()]


class Pinned(NamedTuple):
    """The list as part of a snapshot."""

    digest: str
    before: str
    """That of the run that was current. The checks are told how many rows have been erased since."""
    blob: BlobRef

    def read(self, blobs: Blobs) -> tuple[Erased, Erased]:
        """All the erasures, and the new ones. A process keeps the last that it has read."""
        if (found := _last_read.get(key := (self.digest, self.before))) is None:
            erased = Erased.model_validate_json(bytes(blobs.read_sections([(self.blob, 0)])[0]))
            _last_read.clear()
            _last_read[key] = found = erased, erased.since(self.before)
        return found


_last_read: dict[tuple[str, str], tuple[Erased, Erased]] = {}


def add(catalog: Catalog, type: str, ids: pa.Array) -> Erased:
    """Returns the list with these ids. It is safe to repeat, since none is added twice."""
    texts, erased = ids.cast(pa.large_string()).unique(), None
    while True:
        erased = Erased.read(catalog, erased)
        texts = texts.filter(~erased.among(type, texts))
        if not len(some := texts[:_IDS_AT_ONCE]):
            return erased
        key = erased.erasures[-1].key if erased else secrets.token_hex(16)
        # A type's ids may be integers on one night, and strings on another.
        integers = cast_or_null(matching(pa.chunked_array([some]), r"^(0|-?[1-9]\d*)$"), pa.int64())
        forms = some, integers.drop_null().combine_chunks()
        hashes = np.empty(sum(map(len, forms)), _HASH)
        hashes["tag"] = np.concatenate([_tags(type, key, form) for form in forms])
        hashes["proof"] = [_proof(type, key, id) for form in forms for id in form.to_pylist()]
        erasure = Erasure(
            type=type, nodes=len(some), time=time.time(), key=key, hashes=np.sort(hashes).tobytes()
        )
        name = f"{ERASED}/{len(erased.erasures):09}-{secrets.token_hex(8)}"
        catalog.commit(
            expect=erased.fence, put={name: erasure.model_dump_json().encode(), _LAST: name.encode()}
        )


def _tags(type: str, key: str, ids: pa.Array) -> NDArray[np.uint32]:
    from graphquilt.kernels.keys import Keys  # Numba must not delay a command that has no ids to test.

    hashes = Keys.of(np.zeros(len(ids), np.int32), ids).hashes([key + type])
    return (hashes >> 31).astype(np.uint32)


def _proof(type: str, key: str, id: int | str) -> bytes:
    return hashlib.blake2b(f"{type}\0{id}".encode(), key=key.encode(), digest_size=12).digest()
