"""Reading a stock list, though someone may be writing it."""

import logging
import os
import stat
import time
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from graphquilt.errors import BadInputError, BlobLostError, UnavailableError, UnknownNodeError
from graphquilt.inputs.files import SourceFile
from graphquilt.published.filter_rule import as_ids_of
from graphquilt.published.filters import given_ids, read_ids
from graphquilt.reader import Run
from graphquilt.serving.watcher import RunWatcher, Version, Watcher
from graphquilt.settings import InputSettings

log = logging.getLogger(__name__)

_SETTLING_SECONDS: Final = 2
DOUBT_SECONDS: Final = 45
_MOST_CHANGES: Final = 30
"""A file that has been written to between so many looks in a row will hardly settle."""
_FEWEST_LOST: Final = 10
_BY_CHANCE: Final = 1e-4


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

    def __init__(self, type: str, path: Path, runs: RunWatcher, max_bad_rows: float = 0) -> None:
        super().__init__(f"the stock list {path}")
        self._type = type
        self._path = path
        self._runs = runs
        self._reading = InputSettings.model_construct(max_bad_rows=max_bad_rows)
        self._is_rewritten = False
        """Whether the file that is being judged was written over the last, and not renamed over it."""
        self._is_doubted = False
        """Whether the last list that was read looked cut."""
        self._doubted_since = 0.0
        """When the first did, of those since the last sound one."""
        self._settling: _Settling | None = None
        self._changes = 0
        self._judged: tuple[_Stamp, str] | tuple[()] = ()
        self._judged_night: object = None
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
        if self._judged and not self._mistake and self._judged_night == run.chosen.night:
            self._judged = self._judged[0], run.digest  # A step only adds nodes.
        if stamp in self._judged and self._settling and self._settling.stamp != stamp:
            self.close()  # A link was pointed elsewhere, and back.
        if self._is_doubted and self._has_doubted_enough:
            self._judged, self._is_doubted = (), False
        if (stamp, run.digest) != self._judged or (self._mistake and coming.digest != self._judged_ahead):
            if not (settled := self._settled(now, stamp)):
                return
            self._judge(settled, run, coming)
        self.tried_for = coming.digest
        if self.latest and not self._mistake and (stamp, run.digest) == self._judged:
            self.latest.current_at = now

    @property
    def _has_doubted_enough(self) -> bool:
        """To offer what has sold out is the worse error."""
        return bool(self._doubted_since) and time.monotonic() - self._doubted_since >= DOUBT_SECONDS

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
        if is_open_for_writing(Path(f"/proc/self/fd/{self._settling.file.fileno()}").readlink()):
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
        if self._judged and self._judged[0] != settled.stamp:
            self._is_rewritten = self._judged[0].inode == settled.stamp.inode
        if (settled.stamp, run.digest) != self._judged:
            self._take(content, run, settled.current_at)
        self._judged, self._judged_ahead = (settled.stamp, run.digest), run.digest
        self._judged_night = run.chosen.night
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
            self.latest.current_at, self._ahead, self._doubted_since, self._is_doubted = (
                current_at,
                {},
                0,
                False,
            )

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
        file = SourceFile.of_bytes(self._path.name, "nodes", memoryview(content))
        try:
            given = given_ids(run, file, self._reading, run.kind(self._type), presumed)
            texts = read_ids(given, log.warning, as_written=True)
        except BadInputError as error:
            advice = f"The server takes no option for it but --max-bad-rows, so change {self._path} itself"
            raise BadInputError(f"{error}. {advice}") from error
        lists = texts, self.latest.value if self.latest else texts
        new, old = (as_ids_of(given.kinds[0], pa.chunked_array([each])) for each in lists)
        if given.may_be_cut and not self._has_doubted_enough and _looks_cut(new, old, self._is_rewritten):
            self._doubted_since, self._is_doubted = self._doubted_since or time.monotonic(), True
            raise BadInputError(
                f"{self._path} has {len(texts):,} rows, and looks like a longer list that was cut short: the "
                f"last had {len(old):,}. It is taken within a minute. To have it taken at once, give it "
                "the first line "
                f"'# {len(texts)} rows', or write it as Parquet"
            )
        return texts

    def close(self) -> None:
        settling, self._settling = self._settling, None
        if settling:
            settling.file.close()


def _looks_cut(new: pa.ChunkedArray, old: pa.ChunkedArray, is_rewritten: bool) -> bool:
    """Whether it lacks the end of the old one, which what sells out here and there would not explain.

    A query may give another order each time. So a file that halves where it lies counts too.
    """
    if len(old) - len(new) < _FEWEST_LOST:
        return False
    kept = np.flatnonzero(pc.is_in(old, new.combine_chunks()).to_numpy())
    if not len(kept):  # These are other ids, as for a coming run.
        return False
    lost_end = len(old) - 1 - kept[-1]
    lacks_the_end = lost_end >= max(_FEWEST_LOST, len(old) / 100)
    by_chance = min((1 - lost_end / len(old)) ** len(kept), (1 - len(kept) / len(old)) ** lost_end)
    return bool(lacks_the_end and by_chance < _BY_CHANCE) or (is_rewritten and 2 * len(new) < len(old))


def is_open_for_writing(name: Path) -> bool:
    """By a process that we may inspect, such as `query > file` while the query is slow.

    psutil would touch every open file of every process, and so wait for any mount that hangs.
    """
    for process in Path("/proc").iterdir():
        with suppress(OSError):
            for link in (process / "fd").iterdir():
                with suppress(OSError):
                    if link.readlink() == name and link.lstat().st_mode & stat.S_IWUSR:
                        return True
    return False
