"""Guards a bucket that was copied back by hand against deletions that may still be on their way.

Nobody can recall a request, so a sweep first notes what it will ask for, in `deleting/HASH.NONCE`. Whoever
finds that a needed blob is in such a note gives it a *spare*, `DIGEST.NONCE`, which that request cannot name.
A reader that misses a blob looks for a spare. The hash is of the blobs' space.

The copying may have deleted the notes. So where it shows, every blob gets a spare: see `log_end`.
"""

import hashlib
import math
import secrets
from collections.abc import Collection, Sequence
from typing import Final

from graphquilt.storage.bucket import LATE_SECONDS, Bucket, in_parallel
from graphquilt.storage.formats import BlobRef, is_scratch
from graphquilt.storage.grouping import grouped

_NOTES: Final = "deleting"


def digest_of(name: str) -> str:
    return name.partition(".")[0]


def announce(bucket: Bucket, space: str, names: Collection[str]) -> None:
    """Call this before deleting these objects of a space. It also deletes the notes that have run out."""
    note = f"{_hashed(space)}.{secrets.token_hex(8)}"
    bucket.put(f"{_NOTES}/{note}", " ".join(map(digest_of, names)).encode())
    notes = bucket.list(_NOTES)
    now = notes[note].written if note in notes else 0
    if old := [f"{_NOTES}/{name}" for name, each in notes.items() if now - each.written > LATE_SECONDS]:
        bucket.delete(old)


def guard(bucket: Bucket, folder: str, needed: Sequence[BlobRef]) -> None:
    """Give spares to those that a deletion may yet take. Their spaces lie in this folder."""
    by_hash = grouped((_hashed(ref.space), ref) for ref in needed)
    for note, announced in bucket.list(_NOTES).items() if needed else ():
        hashed, _, nonce = note.partition(".")
        if not (refs := by_hash.get(hashed)):
            continue
        named = bytes(bucket.get(f"{_NOTES}/{note}", announced.size) or b"").decode(errors="replace")
        if digests := {ref.digest for ref in refs}.intersection(named.split()):
            _add_spares(bucket, f"{folder}/{refs[0].space}", digests, nonce, announced.written + LATE_SECONDS)


def guard_all(bucket: Bucket, folder: str) -> None:
    """Give each precious blob a spare that no earlier request can name."""
    nonce = secrets.token_hex(8)
    for space in (f"{folder}/{space}" for space in bucket.folders(folder) if not is_scratch(space)):
        _add_spares(bucket, space, set(map(digest_of, bucket.list(space))), nonce, math.inf)


def _hashed(space: str) -> str:
    return hashlib.sha256(space.encode()).hexdigest()[:16]


def _add_spares(bucket: Bucket, space: str, digests: set[str], nonce: str, until: float) -> None:
    listing = bucket.list(space)
    sources = {digest_of(name): name for name, each in listing.items() if each.written <= until}

    def add(digest: str) -> None:
        source = sources[digest]
        if (data := bucket.get(f"{space}/{source}", listing[source].size)) is not None:
            bucket.put(f"{space}/{digest}.{nonce}", data)

    in_parallel(add, [digest for digest in digests & sources.keys() if f"{digest}.{nonce}" not in listing])
