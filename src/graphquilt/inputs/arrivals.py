"""Finding the files that have rows which neither the night nor a step has dealt with, and reading those.

A new file may repeat rows of the others. `following.copies` sees to that.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple, TypeVar

from graphquilt.errors import (
    AccessDeniedError,
    BadInputError,
    BlobLostError,
    BlobUnreachedError,
)
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.files import CODECS, PARQUET_SUFFIXES, ArchivedError, SourceFile, whole_lines
from graphquilt.inputs.folders import Folders
from graphquilt.inputs.found import BoundFile, FoundTable
from graphquilt.inputs.inspection import bound, list_tables, opened_file, with_kinds_of_ids
from graphquilt.inputs.known import KnownFiles
from graphquilt.inputs.naming import period_in
from graphquilt.inputs.roster import (
    ANY_TIME,
    Entry,
    FileKey,
    Seen,
    key_of,
    read_roster,
    reading_of,
    span_of,
    table_keys,
)
from graphquilt.inputs.rows import CheckedRows, checked_rows
from graphquilt.inputs.sieve import Memory, any_name
from graphquilt.inputs.snapshot import rows_of
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import Snapshot, listed_split
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.tables import Graph
from graphquilt.inputs.windowing import is_named_long_before, within_window
from graphquilt.settings import IGNORED, InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog

T = TypeVar("T")
INSTANT = 1e-6
MOST_LISTED = 10_000
"""To list more of the night's files again would hold up the fresh rows."""
_QUIET_SECONDS = 2
"""Text that is still being written has no flaw to show it, and its last line may be cut short."""
_GROWING_SECONDS = 5
"""A file that has not been quiet for so long is taken up to its last line break."""
_SO_FAR = " so far"


class ForNowError(BadInputError):
    """A file cannot be taken, for a reason that may pass without any change to it."""


class Arrival(NamedTuple):
    seen: Seen
    """As it will be once the file has been read."""
    file: BoundFile | None
    """Its table's window has just the rows that are new. It is None if there are none."""

    def rows(self, strings: set[str], most: int, erased: Erased | None = None) -> Iterator[CheckedRows]:
        """At most so many at a time. `strings` are the types whose ids are such."""
        if not (self.file and self.file.metadata.rows):
            return
        try:
            for rows in rows_of(with_kinds_of_ids(bound([self.file], None), strings.copy)[0], erased=erased):
                for start in range(0, max(len(rows.columns["src"]), 1), most):
                    yield rows._replace(
                        columns={name: each[start : start + most] for name, each in rows.columns.items()}
                    )
        except AccessDeniedError as error:
            raise ForNowError(str(error)) from error


class Found(NamedTuple):
    arrivals: list[Arrival]
    """In the order in which they were written, so that a compaction comes after all its originals."""
    gone: set[FileKey]
    """The files that were rewritten or removed, or have expired."""
    faults: list[str]
    """Why some files cannot be read, at least for now."""
    tables: dict[str, FoundTable]
    finished: Set[FileKey]
    """The files all of whose rows have been dealt with."""

    def may_share_rows(self, one: str, other: str) -> bool:
        """Rows move from table to table. But two readings of one source are meant to count twice."""
        if one == other or not (one in self.tables and other in self.tables):
            return True
        a, b = self.tables[one], self.tables[other]
        if a.declared.is_state or b.declared.is_state:
            return False
        ours, theirs = (
            {
                label: name
                for label, name in each.settings.defaults.items()
                if each.settings.columns.get(label) == IGNORED
            }
            for each in (a, b)
        )
        return a.asked != b.asked and all(theirs.get(label, name) == name for label, name in ours.items())


class Times(NamedTuple):
    """Those of a night."""

    since: float
    end: float
    """Of its newest edge. Like the next, it is infinite if the edges had no times."""
    last: float
    """Of its latest, even if it did not believe that date."""
    by_split: Sequence[Span]

    def bounding(self, entry: Entry) -> Entry:
        """Only the night's tasks have seen the times of a file whose footer does not tell them."""
        if not (entry.seen.span == ANY_TIME and entry.is_dated and self.by_split):
            return entry
        span = Span.around(self.by_split[at] for at, _ in entry.excerpts) or ANY_TIME
        return entry._replace(seen=entry.seen._replace(span=span))


class Arrivals:
    def __init__(self, snapshot: Snapshot, blobs: Blobs, times: Times, *, is_following: bool) -> None:
        self._snapshot, self._blobs, self._is_following = snapshot, blobs, is_following
        self._times, self.end = times, times.end
        roster = list(map(times.bounding, read_roster(blobs, snapshot.known_files) or ()))
        self.has_roster = bool(roster)
        self.roster = roster or [Entry(Seen("", "", "", ANY_TIME, math.inf), times.since, 1, [])]
        """If it is lost, all that the night read stands there as one file that cannot be read again."""
        self.seen = {each.seen[:3]: each.seen for each in roster}
        self._since = {each.seen.table: each.since for each in self.roster}
        self._readings = {each.seen.table: each.reading for each in roster}
        self.present: dict[FileKey, tuple[FoundTable, SourceFile]] = {}
        self._begun: set[FileKey] = set()
        """The files of which steps have taken rows, though perhaps not yet all."""
        self._gone: set[FileKey] = set()
        self._growing: dict[tuple[str, str], float] = {}
        """Since when each has been passed over."""
        self._memory = Memory()
        self._lists_all = self.has_roster and len(self.roster) <= MOST_LISTED
        self._folders = Folders(
            times.since if self._lists_all else self.end, self.end, lists_all=self._lists_all
        )
        for each in roster:
            self._folders.note(each.seen.name, self.span_read(each).latest)

    @property
    def blind_spot(self) -> str | None:
        """Which late rows one that is following will not even see."""
        if not self.has_roster:
            return "it has no list of its files, so rows from before its end"
        if self._lists_all or not any(period_in(each.seen.name) for each in self.roster):
            return None
        return f"it has over {MOST_LISTED:,} files, so new ones in folders from over a day before its end"

    def span_read(self, entry: Entry) -> Span:
        """That of the rows that the night took from this file."""
        span, until = entry.seen.span, entry.seen.until
        return Span(max(span.earliest, entry.since), min(span.latest, until - INSTANT, self._times.last))

    def read_again(
        self, entry: Entry, strings: set[str], erased: Erased, digest: Callable[[CheckedRows], T]
    ) -> list[T] | None:
        """Those rows: from the input, or else as the snapshot pinned them. None if neither has them now."""
        seen = entry.seen
        with suppress(BadInputError, AccessDeniedError):
            if found := self.present.get(seen[:3]):
                file = _opened(*found, entry.since, seen.until, Spool())
                return list(map(digest, Arrival(seen, file).rows(strings, entry.rows, erased)))
        try:
            splits = {at: listed_split(self._blobs, self._snapshot, at) for at, _ in entry.excerpts}
            excerpts = [splits[at].excerpts[place] for at, place in entry.excerpts]
            read = (checked_rows(each.file.reader(self._blobs), each, erased=erased) for each in excerpts)
            return list(map(digest, read)) or None
        except BlobUnreachedError as error:
            if not self._is_following:
                raise
            raise ForNowError(f"a new file may repeat {seen.name}, whose copy is out of reach") from error
        except (BadInputError, AccessDeniedError, BlobLostError):
            return None

    def since_of(self, table: str) -> float:
        """Where the night's window began for it."""
        return self._since.get(table, self._times.since)

    def note(self, finished: Iterable[Seen], pieces: Iterable[tuple[FileKey, Span]] = ()) -> None:
        """What a step has dealt with."""
        for seen in finished:
            self.seen[seen[:3]] = seen
        for file, span in pieces:
            self._begun.add(file)
            self._readings.setdefault(file[0], "")
            self._folders.note(file[1], span.latest)

    def find(
        self,
        source: tuple[Graph, InputSettings],
        catalog: Catalog,
        reach: float = -math.inf,
        watched: Iterable[FileKey] = (),
        waits: Callable[[FileKey, Set[FileKey]], bool] = lambda *_: False,
    ) -> Found:
        """One that is following looks only into some `Folders`, which get `reach` and `watched`.

        A file that `waits`, given those that have gone, is passed over.
        """
        self._memory = memory = Memory(self._memory)
        with self._folders.look(source, reach, (key[1] for key in watched)) as is_worthwhile:
            enters = is_worthwhile if self._is_following else None
            listings = list_tables(
                *source, self._blobs, catalog, (), enters, memory, forgives=self._is_following
            )
        keys = table_keys(listing.table for listing in listings)
        self._require_same_readings(keys)
        self.present, pending, growing = {}, [], {}
        for table, _, passed_over, *_ in listings:
            self.present |= {key_of(keys[table], file): (table, file) for file in passed_over}
            for file in table.files:
                key = key_of(keys[table], file)
                is_pending = file.holds == "edges" and self._is_pending(key, table)
                if is_pending and self._is_following and _is_growing(file, table):
                    since = growing[key[:2]] = self._growing.get(key[:2], time.monotonic())
                    key, is_pending = (
                        (*key[:2], f"{key[2]}{_SO_FAR}"),
                        time.monotonic() - since > _GROWING_SECONDS,
                    )
                    is_pending = is_pending and self._is_pending(key, table)
                self.present[key] = table, file
                pending += [key] * is_pending
        self._growing = growing
        has_listed = {keys[listing.table]: listing.has_listed for listing in listings}
        absent = (self.seen.keys() | self._begun) - self.present.keys()
        self._gone = {key for key in absent if key in self._gone or has_listed.get(key[0], any_name)(key[1])}
        gone = {
            key
            for key in self._gone
            if not ((seen := self.seen.get(key)) and seen.span.earliest >= seen.until)
        }
        spool, faults = Spool(), []

        def look_at(key: FileKey) -> Arrival | None:
            table, file = self.present[key]
            try:
                if file.flaw:
                    raise BadInputError(file.flaw)
                if key[2].endswith(_SO_FAR):
                    file = _so_far(file)
                return self._arrival(key, table, file, spool) if file.size else None
            except (BadInputError, AccessDeniedError) as error:
                faults.append(str(error))
                return None

        arrivals = sorted(
            filter(None, in_parallel(look_at, [key for key in pending if not waits(key, gone)])),
            key=lambda each: (
                self.present[each.seen[:3]][1].written,
                each.seen.span.latest,
                each.file.metadata.rows if each.file else 0,
                each.seen,
            ),
        )
        return Found(
            arrivals, gone, sorted(faults), {key: table for table, key in keys.items()}, self.seen.keys()
        )

    def _require_same_readings(self, keys: dict[FoundTable, str]) -> None:
        """Or all of a table's rows would look new. One may still be added, or be found in another place."""
        left = {reading for key, reading in self._readings.items() if key not in keys.values()}
        now = {key: reading_of(table) for table, key in keys.items()}
        moved = {reading for key, reading in now.items() if key not in self._since}
        for table, key in keys.items():
            is_known = key in self._readings
            is_same = self._readings[key] in ("", now[key]) if is_known else now[key] in left or left <= moved
            if not is_same:
                raise BadInputError(
                    f"{table.name} is read in another way than the night or its steps read it, with other "
                    "columns, names or options. Undo that, or make a night"
                )
        self._readings |= {key: now[key] for key in self._readings.keys() & now.keys()}

    def _is_pending(self, key: FileKey, table: FoundTable) -> bool:
        if (seen := self.seen.get(key)) is None:
            return True
        until = Window.of(table.settings).bounds[1]
        return seen.until < until and seen.span.latest >= seen.until and seen.span.earliest < until

    def _arrival(self, key: FileKey, table: FoundTable, source: SourceFile, spool: Spool) -> Arrival:
        since, until = Window.of(table.settings).bounds
        try:
            file = opened_file(source, table, KnownFiles(), spool)
        except ArchivedError:
            if not is_named_long_before(source.name, _narrowed(table, self.since_of(key[0]), until).settings):
                raise
            file = None
        if file is None:
            return Arrival(Seen(*key, ANY_TIME, math.inf), None)
        span = span_of(file)
        if "time" not in file.binding:
            return Arrival(Seen(*key, span, math.inf), file)
        if self.end == math.inf:
            raise BadInputError(f"{source.name}: its edges have times, and those of the night had none")
        earlier, seen = self.seen.get(key), Seen(*key, span, until)
        start = max(since, earlier.until if earlier else self.since_of(key[0]))
        if start > span.latest or start >= until or (not self.has_roster and span.latest <= self.end):
            return Arrival(seen, None)
        if start > max(since, span.earliest):
            return Arrival(seen, _opened(table, source, start, until, spool))
        return Arrival(seen, within_window(file, keeps_undated=False))


def _is_growing(file: SourceFile, table: FoundTable) -> bool:
    """An object appears whole."""
    may_be_text = file.is_text or (table.settings.csv_delimiter and not file.name.endswith(PARQUET_SUFFIXES))
    is_local = file.path and file.version is None
    return bool(
        may_be_text and is_local and not file.flaw and 0 <= time.time() - file.written < _QUIET_SECONDS
    )


def _so_far(file: SourceFile) -> SourceFile:
    if file.name.lower().endswith(tuple(CODECS)):
        raise BadInputError(f"{file.name}: it is compressed, and is still being written")
    return whole_lines(file)


def _opened(
    table: FoundTable, source: SourceFile, since: float, until: float, spool: Spool
) -> BoundFile | None:
    """With only the rows between those times."""
    file = opened_file(source, _narrowed(table, since, until), KnownFiles(), spool)
    return file and within_window(file, keeps_undated=False)


def _narrowed(table: FoundTable, since: float, until: float) -> FoundTable:
    bounds = {
        name: datetime.fromtimestamp(bound, UTC) if math.isfinite(bound) else None
        for name, bound in (("since", since), ("until", until))
    }
    return replace(table, settings=table.settings.model_copy(update=bounds))
