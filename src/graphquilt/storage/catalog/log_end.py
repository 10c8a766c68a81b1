"""A log notes how far it has got, so that a plain copy of it can be seen to be whole.

The start of a log is a sound log too, and `cp -r` goes in no useful order. But a copy either has this file,
which names the last commit that changed anything lasting, or it lacks it. Once a restore has ended the log,
the file names the fence, which no replay reaches.
"""

import threading
from contextlib import suppress
from itertools import count
from typing import TYPE_CHECKING, Final, NamedTuple, Self

from graphquilt.errors import UnavailableError, UsageError
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog.commit_log import FENCE, FOLDER, Listing, NotWrittenError, path_of
from graphquilt.storage.catalog.folder_files import FolderFiles

if TYPE_CHECKING:
    from obstore import UpdateVersion

FILE: Final = f"{FOLDER}/last-commit"
_TRIES: Final = 8


class End(NamedTuple):
    revision: int
    log: str

    @classmethod
    def parse(cls, noted: memoryview | None) -> Self | None:
        revision, _, log = bytes(noted or b"").strip().partition(b" ")
        return cls(int(revision), log.decode(errors="replace")) if revision.isdigit() else None

    def encode(self) -> bytes:
        return f"{self.revision} {self.log}\n".encode()


RESTORED: Final = End(int(FENCE), "")
OUT_OF_REACH: Final = RESTORED.revision // 2
"""Noted in a copy that lacks commits, since holds and leases will take their revisions."""


class LogEnd:
    def __init__(self, files: FolderFiles | Bucket) -> None:
        self._files = files
        self._lock = threading.Lock()
        self._seen: tuple[End | None, UpdateVersion | None] | None = None
        """The bucket's object, as we last knew it."""
        self._noted: End | None = None

    def note(self, end: End) -> bool:
        """Returns whether it could. No commit fails for it, so a command must `mend` before it confirms."""
        with suppress(UnavailableError, UsageError):
            self._write(end)
            return True
        return False

    def read(self) -> End | None:
        return End.parse(self._files.get(FILE))

    def put_out_of_reach(self, cut: End) -> None:
        """Only the note of a lasting commit undoes this."""
        far = End(OUT_OF_REACH, cut.log).encode()
        try:
            if not isinstance(self._files, Bucket):
                self._files.replace(FILE, far)
                return
            version = self._files.version(FILE)
            if self.read() == cut and not self._files.replace(FILE, far, version) and self.read() == cut:
                self._files.put(FILE, far)  # This store meets no such condition.
        except UnavailableError as error:
            raise NotWrittenError(str(error)) from error

    def mend(self, end: End) -> None:
        """Bring the note up to this end, or raise. A copy that has no note of its log must not gain one."""
        if self._noted != end:
            noted = self.read()
            if noted and noted.log == end.log and noted.revision < end.revision:
                self._write(end)

    def _write(self, end: End) -> None:
        with self._lock:
            if isinstance(self._files, Bucket):
                self._note_in_bucket(self._files, end)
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
