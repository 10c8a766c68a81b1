"""Reading a stock list, though someone may be writing it."""

import logging
import os
import stat
import time
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError, BlobLostError, UnavailableError, UnknownNodeError
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.values import NULL_WORDS, integers_in
from graphquilt.published.filters import read_ids
from graphquilt.published.format import NodeType
from graphquilt.published.lines import ends_in_zeros, header_of, lines_of, lines_without_fields
from graphquilt.reader import Run
from graphquilt.serving.watcher import RunWatcher, Version, Watcher
from graphquilt.settings import InputSettings

log = logging.getLogger(__name__)

_SETTLING_SECONDS: Final = 2
_MOST_CHANGES: Final = 30
"""A file that has been written to between so many looks in a row will hardly settle."""
_NO_COMPLAINT: Final = r"^\s*(#|\(?\d+ rows?\b|\\+N$)|^[\s\x1a=+-]*$"
"""A comment, the count with which a query ends, a null, a rule, or a blank line."""


class _Stamp(NamedTuple):
    inode: int
    size: int
    modified: int
    changed: int

    @classmethod
    def of(cls, found: os.stat_result) -> "_Stamp":
        return cls(found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns)


class _Settling(NamedTuple):
    """We keep it open, so that we can read it even if another file has taken its name by then."""

    file: BinaryIO
    stamp: _Stamp
    since: float
    """By the monotonic clock."""
    current_at: float


class StockWatcher(Watcher[pa.Array]):
    """Its `latest` is the last list that was sound for the served run."""

    def __init__(self, type: str, path: Path, runs: RunWatcher) -> None:
        super().__init__(f"the stock list {path}")
        self._type = type
        self._path = path
        self._runs = runs
        self._settling: _Settling | None = None
        self._changes = 0
        self._judged: tuple[object, ...] = ()
        self._mistake: str | None = None
        self._judged_ahead = ""
        """The digest of the coming run, as it was at the last judgement."""
        self._ahead: dict[str, Version[pa.Array]] = {}
        """A list that is newer than `latest` and suits only the coming run, by the digest of that."""
        self.tried_for = ""
        """The digest of the coming run, once a look has come to a verdict or has failed."""
        self._stamp()  # A mistyped name is refused even if there is no run yet.

    def look(self) -> None:
        if not (run := self._runs.run):
            return
        if run.digest in self._ahead:
            self.latest, self._ahead = self._ahead[run.digest], {}
        coming = newest.value if (newest := self._runs.latest) else run
        try:
            self._follow(run, coming)
        except Exception:
            self.tried_for = coming.digest
            raise
        if self._mistake:
            raise BadInputError(self._mistake)

    def list_for(self, run: Version[Run] | None) -> Version[pa.Array] | None:
        return (self._ahead.get(run.value.digest) if run else None) or self.latest

    def _follow(self, run: Run, coming: Run) -> None:
        now, stamp = time.time(), self._stamp()
        if stamp in self._judged and self._settling and self._settling.stamp != stamp:
            self.close()  # A link was pointed elsewhere, and back.
        if (stamp, run.digest) != self._judged or (self._mistake and coming.digest != self._judged_ahead):
            if not (settled := self._settled(now, stamp)):
                return
            self._judge(settled, run, coming)
        self.tried_for = coming.digest
        if self.latest and not self._mistake and (stamp, run.digest) == self._judged:
            self.latest.current_at = now

    def _settled(self, now: float, stamp: _Stamp) -> _Settling | None:
        if self._settling and self._has_changed(self._settling, stamp):
            self.close()
            self._changes += 1
        if not self._settling:
            file = self._path.open("rb")
            self._settling = _Settling(file, _Stamp.of(os.fstat(file.fileno())), time.monotonic(), now)
        # Only a server that is starting goes by the file's own time, which may be another machine's.
        is_old = not self.latest and now - self._settling.stamp.changed / 1e9 > _SETTLING_SECONDS
        if not is_old and time.monotonic() - self._settling.since < _SETTLING_SECONDS:
            if self._changes >= _MOST_CHANGES:
                raise UnavailableError(
                    f"{self.name} keeps changing. Write a new file beside it, and rename it"
                )
            return None
        if _is_open_for_writing(self._settling.file):
            if stamp.inode != self._settling.stamp.inode:
                self.close()
            raise UnavailableError(f"waiting for the program that is writing {self._path}")
        return self._settling

    def _has_changed(self, settling: _Settling, named: _Stamp) -> bool:
        """A file that only lost its name has not."""
        if named.inode == settling.stamp.inode:
            return named != settling.stamp
        with suppress(OSError):  # A file server may have forgotten it.
            own = _Stamp.of(os.fstat(settling.file.fileno()))
            return own._replace(changed=settling.stamp.changed) != settling.stamp
        return True

    def _judge(self, settled: _Settling, run: Run, coming: Run) -> None:
        try:
            content = settled.file.read()
            if self._has_changed(settled, self._stamp()):
                return
        finally:
            self.close()
        self._changes = 0
        if (settled.stamp, run.digest) != self._judged:
            self._take(content, run, settled.current_at)
        self._judged, self._judged_ahead = (settled.stamp, run.digest), run.digest
        if self._mistake and coming.digest != run.digest:
            with suppress(BadInputError, UnknownNodeError):
                self._ahead = {coming.digest: Version(self._read(content, coming), settled.current_at)}
            self._judged_ahead = coming.digest

    def _take(self, content: bytes, run: Run, current_at: float) -> None:
        try:
            ids, self._mistake = self._read_despite_outage(content, run), None
        except BadInputError as error:
            self._mistake = str(error)
        except UnknownNodeError as error:
            if not self.latest:
                raise
            self._mistake = str(error)  # The coming run may have the type again.
        else:
            if not (self.latest and self.latest.value == ids):
                self.latest = Version(ids, current_at)
            self.latest.current_at, self._ahead = current_at, {}

    def _stamp(self) -> _Stamp:
        if not self._path.is_file():
            raise BadInputError(f"{self.name} is not a file")
        return _Stamp.of(self._path.stat())

    def _read_despite_outage(self, content: bytes, run: Run) -> pa.Array:
        """Without the stores, a list is sound if it shares an id with the last sound one."""
        try:
            return self._read(content, run)
        except (UnavailableError, BlobLostError):
            if self.latest:
                with suppress(BadInputError):  # The run may judge otherwise, once it answers.
                    return self._read(content, run, presumed=self._vouched_for)
            raise

    @property
    def _vouched_for(self) -> pa.Array:
        """The last sound list, without a first line that may be its header."""
        assert self.latest
        return self.latest.value[1:] if len(self.latest.value) > 1 else self.latest.value

    def _read(self, content: bytes, run: Run, presumed: pa.Array | None = None) -> pa.Array:
        kind = run.kind(self._type)
        file = SourceFile.of_bytes(self._path.name, "nodes", memoryview(content))
        as_text = kind.model_copy(update={"textual": True})
        try:
            texts = read_ids(run, file, InputSettings.model_construct(), as_text, log.warning, presumed)
        except BadInputError as error:
            advice = f"The server takes no options for its stock lists, so change {self._path} itself"
            raise BadInputError(f"{error}. {advice}") from error
        texts = texts.filter(pc.not_equal(texts, ""))
        if not len(texts):
            raise BadInputError(f"{self.name} is empty")
        if ends_in_zeros(file):
            raise BadInputError(f"{self._path} ends in zeros, as if it were only half written")
        if header_of(file) != ["id"] and lines_of(file, "id") is None:
            if len(odd := _complaints(pa.array(lines_without_fields(file), pa.large_string()))):
                raise BadInputError(f"{self._path}: expected a row of the table, found {odd[0].as_py()!r}")
        elif len(odd := _of_a_failed_writer(kind, _without_header(file, texts))):
            raise BadInputError(f"{self._path}: the ids of {self._type} are int64, found {odd[0].as_py()!r}")
        return texts

    def close(self) -> None:
        settling, self._settling = self._settling, None
        if settling:
            settling.file.close()


def as_ids(kind: NodeType, texts: pa.Array) -> pa.Array:
    """A list is kept as text, since the next run may have another kind of id. What is no id becomes null."""
    return texts if kind.textual else integers_in(texts, padded=True)


def _without_header(file: SourceFile, lines: pa.Array) -> pa.Array:
    """One that is called `id` has gone already. No column's name is like `ERROR: why`."""
    header = header_of(file)
    return lines if "id" in header or ": " in header[0] else lines[1:]


def _of_a_failed_writer(kind: NodeType, lines: pa.Array) -> pa.Array:
    """Among integers, a sentence or markup anywhere, or a word at the end."""
    is_odd = as_ids(kind, lines).is_null()
    if len(last := _complaints(lines[-1:].filter(is_odd[-1:]))):
        return last
    odd = _complaints(lines.filter(is_odd))
    return odd.filter(pc.match_substring_regex(odd, r"[\s<>{}]"))


def _complaints(lines: pa.Array) -> pa.Array:
    """Of lines that are no rows, those which a writer that succeeds does not leave."""
    is_null = pc.is_in(lines, pa.array(NULL_WORDS, lines.type))
    return lines.filter(pc.invert(pc.or_(is_null, pc.match_substring_regex(lines, _NO_COMPLAINT))))


def _is_open_for_writing(file: BinaryIO) -> bool:
    """By a process that we may inspect, such as `query > file` while the query is slow.

    psutil would touch every open file of every process, and so wait for any mount that hangs.
    """
    name = Path(f"/proc/self/fd/{file.fileno()}").readlink()
    for process in Path("/proc").iterdir():
        with suppress(OSError):
            for link in (process / "fd").iterdir():
                with suppress(OSError):
                    if link.readlink() == name and link.lstat().st_mode & stat.S_IWUSR:
                        return True
    return False
