"""Finding the files that have rows which neither the night nor a step has dealt with, and reading those.

A new file may repeat rows of the others. `following.copies` sees to that.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple, TypeVar

from graphquilt.errors import BadInputError, BlobLostError
from graphquilt.inputs.erased import Erased
from graphquilt.inputs.files import SourceFile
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
    period_of,
    read_roster,
    span_of,
    table_keys,
)
from graphquilt.inputs.rows import CheckedRows, check_tallies, checked_rows
from graphquilt.inputs.snapshot import rows_of
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.splits import Snapshot, listed_split
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.tables import Graph
from graphquilt.inputs.windowing import within_window
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog

T = TypeVar("T")
_HOUR = 3600
_INSTANT = 1e-3
_SHARE_FOR_LISTING = 0.05
MOST_LISTED = 10_000
"""To list more of the night's files again would hold up the fresh rows."""
_QUIET_SECONDS = 2
"""Text that is still being written has no flaw to show it, and its last line may be cut short."""


class Arrival(NamedTuple):
    seen: Seen
    """As it will be once the file has been read."""
    file: BoundFile | None
    """Its table's window has just the rows that are new. It is None if there are none."""

    def rows(self, strings: set[str], most: int, erased: Erased | None = None) -> Iterator[CheckedRows]:
        """At most so many at a time. `strings` are the types whose ids are such."""
        if self.file and self.file.metadata.rows:
            for rows in rows_of(with_kinds_of_ids(bound([self.file], None), strings.copy)[0], erased=erased):
                check_tallies([rows.tally] if rows.tally.skipped else [])
                for start in range(0, len(rows.columns["src"]), most):
                    yield rows._replace(
                        columns={name: each[start : start + most] for name, each in rows.columns.items()}
                    )


class Found(NamedTuple):
    arrivals: list[Arrival]
    """Oldest first, and a file that may be a compaction after its originals."""
    gone: set[FileKey]
    """The files that were rewritten or removed, other than by expiry."""
    faults: list[str]
    """Why some files cannot be read, at least for now."""


class Times(NamedTuple):
    """Those of a night."""

    since: float
    end: float
    """Of its newest edge. Like the next, it is infinite if the edges had no times."""
    last: float
    """Of its latest, even if it did not believe that date."""


class Arrivals:
    def __init__(self, snapshot: Snapshot, blobs: Blobs, times: Times, *, is_following: bool) -> None:
        self._snapshot, self._blobs, self._is_following = snapshot, blobs, is_following
        self._times, self.end = times, times.end
        roster = read_roster(blobs, snapshot.known_files)
        self.has_roster = roster is not None
        self.roster = roster or [Entry(Seen("", "", "", ANY_TIME, math.inf), times.since, 1, [])]
        """If it is lost, all that the night read stands there as one file that cannot be read again."""
        self._seen = {each.seen[:3]: each.seen for each in roster or ()}
        self._since = {each.seen.table: each.since for each in self.roster}
        self._present: dict[FileKey, tuple[FoundTable, SourceFile]] = {}
        self.begun: set[FileKey] = set()
        """The files of which steps have taken rows, though perhaps not yet all."""
        self._latest_folder = self._look_further_at = -math.inf
        self._lists_all = self.has_roster and len(self.roster) <= MOST_LISTED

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
        return Span(max(span.earliest, entry.since), min(span.latest, until - _INSTANT, self._times.last))

    def read_again(
        self, entry: Entry, strings: set[str], erased: Erased, digest: Callable[[CheckedRows], T]
    ) -> list[T] | None:
        """Those rows: from the input, or else as the snapshot pinned them. None if neither has them now."""
        seen = entry.seen
        with suppress(BadInputError):
            if found := self._present.get(seen[:3]):
                file = _opened(*found, entry.since, seen.until, Spool())
                return list(map(digest, Arrival(seen, file).rows(strings, entry.rows, erased)))
        try:
            splits = {at: listed_split(self._blobs, self._snapshot, at) for at, _ in entry.excerpts}
            excerpts = [splits[at].excerpts[place] for at, place in entry.excerpts]
            read = (checked_rows(each.file.reader(self._blobs), each, erased=erased) for each in excerpts)
            return list(map(digest, read)) or None
        except (BadInputError, BlobLostError):
            return None

    def note(self, seen: Seen) -> None:
        self._seen[seen[:3]] = seen
        if period := period_in(seen.name):
            self._latest_folder = max(self._latest_folder, period.earliest)

    def find(self, graph: Graph, settings: InputSettings, catalog: Catalog) -> Found:
        """One that is following looks into the folders of the night's window, unless it has a `blind_spot`.

        If that is slow, it mostly looks only into those of the latest hours.
        """
        began = time.monotonic()
        is_quick = began < self._look_further_at
        start, faults = self._times.since if self._lists_all else self.end, []

        def is_recent(name: str) -> bool:
            name += "/"
            if is_quick and (period := period_in(name)) and period.latest < self._latest_folder - _HOUR:
                return False
            return not self._is_following or self.end == math.inf or period_of(name).latest >= start

        enters = is_recent if self._is_following else None
        try:
            listings = list_tables(graph, settings, self._blobs, catalog, enters=enters)
        except BadInputError as error:
            if not (enters and start < self.end):
                raise
            start, faults = self.end, [f"{error}. Until then, the folders of earlier days are not listed"]
            listings = list_tables(graph, settings, self._blobs, catalog, enters=enters)
        if self._is_following and not is_quick:
            self._look_further_at = began + (time.monotonic() - began) / _SHARE_FOR_LISTING
        keys = table_keys(listing.table for listing in listings)
        self._present = present = {
            key_of(keys[table], file): (table, file)
            for table, _, passed_over, *_ in listings
            for file in table.files + passed_over
        }
        gone = {key for key in self._seen.keys() - present.keys() if is_recent(key[1])}
        gone -= {key for key in gone if self._seen[key].span.earliest >= self._seen[key].until}
        wanted = {id(file) for table in keys for file in table.files if file.holds == "edges"}
        spool = Spool()

        def look_at(key: FileKey) -> Arrival | None:
            table, file = present[key]
            try:
                if file.flaw:
                    raise BadInputError(file.flaw)
                return self._arrival(key, table, file, spool)
            except BadInputError as error:
                faults.append(str(error))
                return None

        pending = [
            key
            for key, (table, file) in present.items()
            if id(file) in wanted
            and self._is_pending(key, table)
            and not (self._is_following and file.is_text and 0 <= time.time() - file.written < _QUIET_SECONDS)
        ]
        arrivals = sorted(
            filter(None, in_parallel(look_at, pending)),
            key=lambda each: (each.seen.span.latest, each.file.metadata.rows if each.file else 0, each.seen),
        )
        gone -= self._expired(gone, keys, arrivals)
        gone |= {key for key in self.begun - self._seen.keys() - present.keys() if is_recent(key[1])}
        return Found(arrivals, gone, sorted(faults))

    def _expired(self, gone: set[FileKey], tables: dict[FoundTable, str], new: list[Arrival]) -> set[FileKey]:
        """Those that the window has left behind. Without one, those that are older than all that remain.

        A `new` file that is as old may be their rewrite.
        """
        if self._is_following:
            return set()
        starts: dict[str, float] = {}
        for key, seen in self._seen.items():
            if key not in gone:
                starts[seen.table] = min(starts.get(seen.table, math.inf), seen.span.earliest)
        for seen, _ in new:
            starts[seen.table] = min(starts.get(seen.table, -math.inf), seen.span.earliest)
        starts |= {key: since for table, key in tables.items() if (since := Window.of(table.settings).since)}
        return {key for key in gone if self._seen[key].span.latest < starts.get(key[0], -math.inf)}

    def _is_pending(self, key: FileKey, table: FoundTable) -> bool:
        if (seen := self._seen.get(key)) is None:
            return True
        until = Window.of(table.settings).bounds[1]
        return seen.until < until and seen.span.latest >= seen.until and seen.span.earliest < until

    def _arrival(self, key: FileKey, table: FoundTable, source: SourceFile, spool: Spool) -> Arrival:
        since, until = Window.of(table.settings).bounds
        if (file := opened_file(source, table, KnownFiles(), spool)) is None:
            return Arrival(Seen(*key, ANY_TIME, math.inf), None)
        span = span_of(file)
        if "time" not in file.binding:
            return Arrival(Seen(*key, span, math.inf), file)
        if self.end == math.inf:
            raise BadInputError(f"{source.name}: its edges have times, and those of the night had none")
        earlier, seen = self._seen.get(key), Seen(*key, span, until)
        start = max(since, earlier.until if earlier else self._since.get(key[0], self._times.since))
        if start > span.latest or start >= until or (not self.has_roster and span.latest <= self.end):
            return Arrival(seen, None)
        if start > max(since, span.earliest):
            return Arrival(seen, _opened(table, source, start, until, spool))
        return Arrival(seen, within_window(file, keeps_undated=False))


def _opened(
    table: FoundTable, source: SourceFile, since: float, until: float, spool: Spool
) -> BoundFile | None:
    """With only the rows between those times."""
    bounds = {
        name: datetime.fromtimestamp(bound, UTC) if math.isfinite(bound) else None
        for name, bound in (("since", since), ("until", until))
    }
    narrowed = replace(table, settings=table.settings.model_copy(update=bounds))
    file = opened_file(source, narrowed, KnownFiles(), spool)
    return file and within_window(file, keeps_undated=False)
