"""Tells a bucket that was copied back by hand to the names that it had, where a late deletion may yet arrive.

Such a copy has the bytes of the home as it once was, but not the times that the store gave its objects. So
each command ends by recording the time of the note of `log_end`, with the URL, which a move changes. The
records of other URLs are kept, since a copy may be verified where it lies, and then come back.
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
    def recorded(cls, bucket: Bucket) -> dict[bytes, Self]:
        """By URL."""
        lines = bytes(bucket.get(_FILE) or b"").splitlines()
        return {each[0]: cls(*each) for each in zip(lines[::3], lines[1::3], lines[2::3], strict=False)}

    @classmethod
    def now(cls, bucket: Bucket) -> Self | None:
        if listed := bucket.list(FOLDER, after="l").get(log_end.FILE.removeprefix(f"{FOLDER}/")):
            note = bucket.get(log_end.FILE, options={"if_match": listed.etag})
            if note:
                return cls(bucket.url.encode(), bytes(note).strip(), b"%f" % listed.written)
        return None


def record(bucket: Bucket, *, is_guarded: bool = False) -> None:
    """The time of a note is recorded once, and again only when no late deletion can do harm."""
    recorded, now = _Sighting.recorded(bucket), _Sighting.now(bucket)
    if now and (is_guarded or now.url not in recorded or recorded[now.url].note != now.note):
        _write(bucket, recorded | {now.url: now})


def expose(bucket: Bucket, end: log_end.End) -> None:
    """Call this before noting the end of a cut log. If it was written here, it may have been copied back."""
    recorded, url = _Sighting.recorded(bucket), bucket.url.encode()
    if url in recorded:
        _write(bucket, recorded | {url: _Sighting(url, end.encode().strip(), b"never")})


def _write(bucket: Bucket, sightings: dict[bytes, _Sighting]) -> None:
    bucket.put(_FILE, b"\n".join(line for each in sightings.values() for line in each))


def is_exposed(bucket: Bucket) -> bool:
    then = _Sighting.recorded(bucket).get(bucket.url.encode())
    if not (then and (now := _Sighting.now(bucket))):
        return False
    return then.note == now.note and then != now and time.time() - float(now.written) < LATE_SECONDS


def require_unexposed(bucket: Bucket) -> None:
    if is_exposed(bucket):
        raise PutBackError(
            f"{bucket.url} was copied back to its old names, and a deletion from before may still arrive. "
            "Keep what you copied from until `graphquilt verify` has passed, with keys that may write"
        )
