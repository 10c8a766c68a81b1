"""A log notes how far it has got, so that we can tell a plain copy that lacks its last commits.

The start of a log is a sound log too, and `cp -r` goes in no useful order. But a copy either has this file,
which names the last commit that changed anything lasting, or it lacks it. Once a restore has ended the log,
the file names the fence, which no replay reaches.

`require_whole` is the one check for that. Whoever opens a home makes it first.
It writes nothing, and nothing is written before it. So the cut stays in sight, and the copy can be finished.

We also tell a bucket that was copied back by hand to its old names, where a late deletion may yet arrive.
Such a copy has the bytes of the home as it once was, but not the times that the store gave its objects. So
each command ends by recording the time of the note, with the URL, which a move changes. The
records of other URLs are kept, since a copy may be verified where it lies, and then come back.
A killed command records nothing. So the time of the `barrier`, which is written once, is recorded too.
"""

import re
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from typing import TYPE_CHECKING, Final, NamedTuple, Self

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.storage.bucket import LATE_SECONDS, Bucket, TooOftenError
from graphquilt.storage.catalog import ABSENT
from graphquilt.storage.catalog.commit_log import FENCE, FOLDER, Files, Listing, State, name_of, path_of
from graphquilt.storage.catalog.folder_files import FolderFiles

if TYPE_CHECKING:
    from obstore import UpdateVersion


FILE: Final = f"{FOLDER}/last-commit"
_NOTE: Final = re.compile(rb"([0-9]+) (\w*)( lasting)?\n")
_TRIES: Final = 8
PAUSE_SECONDS: Final = 1.1
"""Between two notes, once the store has said that they come too often."""
_TIMES: Final = f"{FILE}-time"


class End(NamedTuple):
    revision: int
    log: str
    is_lasting: bool = False
    """Whether that commit is known to be a lasting one. In a copy, a reader's hold may have its number."""

    @classmethod
    def parse(cls, noted: memoryview | None) -> Self | None:
        """None unless the note is there, up to its last byte."""
        found = _NOTE.fullmatch(noted or b"")
        return cls(int(found[1]), bytes(found[2]).decode(), bool(found[3])) if found else None

    def encode(self) -> bytes:
        return f"{self.revision} {self.log}{' lasting' * self.is_lasting}\n".encode()


RESTORED: Final = End(int(FENCE), "")


class LogEnd:
    def __init__(self, files: FolderFiles | Bucket) -> None:
        self._files = files
        self._lock = threading.Lock()
        self._seen: tuple[End | None, UpdateVersion | None] | None = None
        """The bucket's object, as we last knew it."""
        self._noted: End | None = None
        self._next_turn = 0.0
        """When the next note may be written, if the store has ever asked us to slow down."""
        self._trailing: list[End] = []
        self._trailer = ThreadPoolExecutor(1, "log-end")

    def follow(self, end: End) -> None:
        """Note a commit. If that means a wait, the commit returns, and one note names all that have come."""
        if self._next_turn:
            self._trailing.append(end)
            self._trailer.submit(self._note_trailing)
        else:
            self.note(end)

    def _note_trailing(self) -> None:
        if self._trailing:
            self._await_turn()
            self.note(max(self._trailing.pop() for _ in range(len(self._trailing))))

    def _await_turn(self) -> None:
        time.sleep(max(self._next_turn - time.monotonic(), 0))

    def note(self, end: End) -> bool:
        """Returns whether it could. No commit fails for it, so a command must `mend` before it confirms."""
        with suppress(UnavailableError, UsageError):
            self.write(end)
            return True
        return False

    def mend(self, end: End) -> None:
        """Bring the note up to this end, or raise. A copy that has no note of its log must not gain one."""
        if self._noted != end:
            noted = End.parse(self._files.get(FILE))
            if noted and noted.log == end.log and noted.revision < end.revision:
                self.write(end)

    def write(self, end: End) -> None:
        with self._lock:
            if isinstance(self._files, Bucket):
                self._note_in_turn(self._files, end)
            else:
                self._note_in_folder(self._files, end)
            self._noted = end

    def _note_in_folder(self, folder: FolderFiles, end: End) -> None:
        """We may replace a later writer's note, so we look afterwards."""
        folder.replace(FILE, end.encode())
        last = next(each for each in count(end.revision) if folder.get(path_of(each + 1)) is None)
        if end != RESTORED and folder.get(path_of(last)) is None:  # The log was pruned or put back meanwhile.
            log = Listing(folder)
            last = max({*log.commits, *log.checkpoints} - {RESTORED.revision}, default=last)
        if end.revision != last < RESTORED.revision:
            folder.replace(FILE, End(last, end.log).encode())
        if end != RESTORED and folder.get(path_of(RESTORED.revision)) is not None:
            folder.replace(FILE, RESTORED.encode())

    def _note_in_turn(self, bucket: Bucket, end: End) -> None:
        for tries_left in reversed(range(_TRIES)):
            self._await_turn()
            try:
                self._note_in_bucket(bucket, end)
            except TooOftenError:
                self._next_turn = time.monotonic() + PAUSE_SECONDS
                if not tries_left:
                    raise
            else:
                self._next_turn = self._next_turn and time.monotonic() + PAUSE_SECONDS
                return

    def _note_in_bucket(self, bucket: Bucket, end: End) -> None:
        """Each write is conditional, so one that arrives late takes nothing back."""
        for _ in range(_TRIES):
            if self._seen is None:
                version = bucket.version(FILE)
                self._seen = End.parse(bucket.get(FILE)), version
            (noted, version), self._seen = self._seen, None
            # If what a later note names is not there, the log was put back by hand, or has a checkpoint.
            is_later = noted and noted.revision >= end.revision and noted.log in (end.log, RESTORED.log)
            if noted and is_later and bucket.version(path_of(noted.revision)):
                return
            if written := bucket.replace(FILE, end.encode(), version):
                self._seen = end, written
                return
        bucket.put(FILE, end.encode())  # This store meets no such condition.


class CutShortError(UsageError):
    """The catalog shows that it once went further."""


def require_whole(files: Files, peek: Callable[[], State]) -> None:
    """`peek` replays the log that is in these files, and mends nothing.

    The note is read first, since the home may be in use, and a writer notes a commit after making it.
    """
    noted, state = End.parse(files.get(FILE)), peek()
    if state.notes_its_end and not noted:  # Its first writer may have come in between.
        noted, state = End.parse(files.get(FILE)), peek()
    if lack := _lack(noted, state):
        raise CutShortError(
            f"{files.url} lacks {lack}, as a copy does that was cut short. Finish the copying, with {FILE}. "
            "If there is no more to be had, `graphquilt verify --accept-cut` takes it as far as it goes"
        )


def _lack(noted: End | None, state: State) -> str | None:
    if state.revision == ABSENT:
        return None
    if noted is None:
        return f"a sound {FILE}" if state.notes_its_end else None
    if noted == RESTORED:
        return "its home's last restore, and all that came after"
    if noted.log != state.log:  # It came late, to a home that had been emptied.
        return None
    reached = state.last_to_note if noted.is_lasting else state.revision
    return "its last commits" if noted.revision > reached else None


class PutBackError(UsageError):
    """A request from before the bucket was copied back may still delete what is in it."""


class _Sighting(NamedTuple):
    url: bytes
    note: bytes
    written: bytes

    @classmethod
    def recorded(cls, bucket: Bucket) -> dict[bytes, Self]:
        """By URL."""
        lines = bytes(bucket.get(_TIMES) or b"").splitlines()
        return {each[0]: cls(*each) for each in zip(lines[::3], lines[1::3], lines[2::3], strict=False)}

    @classmethod
    def now(cls, bucket: Bucket) -> "tuple[Self, list[float]] | None":
        """With the times of the barrier's objects."""
        listing = bucket.list(FOLDER, after=name_of(int(FENCE) - 2))
        if listed := listing.get(FILE.removeprefix(f"{FOLDER}/")):
            note = bucket.get(FILE, options={"if_match": listed.etag})
            if note:
                barrier = [each.written for name, each in listing.items() if name[0].isdigit()]
                return cls(bucket.url.encode(), bytes(note).strip(), b"%f" % listed.written), barrier
        return None

    def of_barrier(self, written: float) -> Self:
        """It holds for every note of the same log."""
        log = self.note.split(b" ")[1:2]
        return type(self)(self.url + b" barrier", b"".join(log), b"%f" % written)


def record_time(bucket: Bucket, *, is_guarded: bool = False) -> None:
    """The time of a note is recorded once, and again only when no late deletion can do harm."""
    recorded, seen = _Sighting.recorded(bucket), _Sighting.now(bucket)
    if not seen:
        return
    now, barrier = seen
    is_new = now.url not in recorded or recorded[now.url].note != now.note
    if is_guarded or (is_new and not _was_put_back(recorded, now, barrier)):
        sightings = [now, now.of_barrier(max(barrier))] if barrier else [now]
        _write_times(bucket, recorded | {each.url: each for each in sightings})


def expose(bucket: Bucket, end: End) -> None:
    """Call this before noting the end of a cut log. If it was written here, it may have been copied back."""
    recorded, url = _Sighting.recorded(bucket), bucket.url.encode()
    if url in recorded:
        _write_times(bucket, recorded | {url: _Sighting(url, end.encode().strip(), b"never")})


def _write_times(bucket: Bucket, sightings: dict[bytes, _Sighting]) -> None:
    bucket.put(_TIMES, b"\n".join(line for each in sightings.values() for line in each))


def is_exposed(bucket: Bucket) -> bool:
    recorded = _Sighting.recorded(bucket)
    seen = _Sighting.now(bucket) if bucket.url.encode() in recorded else None
    return seen is not None and _was_put_back(recorded, *seen)


def _was_put_back(recorded: dict[bytes, _Sighting], now: _Sighting, barrier: list[float]) -> bool:
    """Lately, and to a URL that it has had before."""
    if (then := recorded.get(now.url)) is None or time.time() - float(now.written) >= LATE_SECONDS:
        return False
    if then.note == now.note:
        return then != now
    was_changed_elsewhere = any(each.note == now.note for each in recorded.values())
    oldest = min(barrier, default=0)
    ours = now.of_barrier(oldest)
    first = recorded.get(ours.url, ours)
    is_all_new = first.note == ours.note and float(first.written) < float(ours.written)
    return was_changed_elsewhere or (is_all_new and time.time() - oldest < LATE_SECONDS)


def require_unexposed(bucket: Bucket) -> None:
    if is_exposed(bucket):
        raise PutBackError(
            f"{bucket.url} was copied back to its old names, and a deletion from before may still arrive. "
            "Keep what you copied from until `graphquilt verify` has passed, with keys that may write"
        )
