"""Tells a bucket that was copied back by hand to the names that it had, where a late deletion may yet arrive.

Such a copy has the bytes of the home as it once was, but not the times that the store gave its objects. So
each command ends by recording the time of the note of `log_end`, with the URL, which a move changes.
"""

import time
from typing import Final, NamedTuple, Self

from graphquilt.errors import UsageError
from graphquilt.storage.bucket import LATE_SECONDS, Bucket
from graphquilt.storage.catalog import log_end
from graphquilt.storage.catalog.commit_log import FOLDER

_FILE: Final = f"{log_end.FILE}-time"


class PutBackError(UsageError):
    """A request from before the bucket was copied back may still delete what is in it."""


class _Sighting(NamedTuple):
    url: bytes
    note: bytes
    written: bytes

    @classmethod
    def recorded(cls, bucket: Bucket) -> Self | None:
        lines = bytes(bucket.get(_FILE) or b"").splitlines()
        return cls(*lines) if len(lines) == len(cls._fields) and lines[0] == bucket.url.encode() else None

    @classmethod
    def now(cls, bucket: Bucket) -> Self | None:
        if listed := bucket.list(FOLDER, after="l").get(log_end.FILE.removeprefix(f"{FOLDER}/")):
            note = bucket.get(log_end.FILE, options={"if_match": listed.etag})
            if note:
                return cls(bucket.url.encode(), bytes(note).strip(), b"%f" % listed.written)
        return None


def record(bucket: Bucket, *, is_guarded: bool = False) -> None:
    """The time of a note is recorded once, and again only when no late deletion can do harm."""
    then, now = _Sighting.recorded(bucket), _Sighting.now(bucket)
    if now and (is_guarded or not then or then.note != now.note):
        bucket.put(_FILE, b"\n".join(now))


def was_here(bucket: Bucket) -> bool:
    """Whether the log was written under these very names, and not copied to them from others."""
    return _Sighting.recorded(bucket) is not None


def is_exposed(bucket: Bucket) -> bool:
    if not ((then := _Sighting.recorded(bucket)) and (now := _Sighting.now(bucket))):
        return False
    return then.note == now.note and then != now and time.time() - float(now.written) < LATE_SECONDS


def require_unexposed(bucket: Bucket) -> None:
    if is_exposed(bucket):
        raise PutBackError(
            f"{bucket.url} was copied back to its old names, and a deletion from before may still arrive. "
            "Keep what you copied from until `graphquilt verify` has passed, with keys that may write"
        )
