"""Finding the files that have rows which neither the night nor a step has dealt with, and reading those.

A night has every row up to its newest edge, but for those that came late. A follower cannot tell those from
the copies that a compaction makes, so they wait. One step takes them, since a compaction brings it a night.
"""

import math
import time
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple

from graphquilt.errors import BadInputError
from graphquilt.inputs.files import SourceFile
from graphquilt.inputs.found import BoundFile, FoundTable
from graphquilt.inputs.inspection import bound, list_tables, opened_file, with_kinds_of_ids
from graphquilt.inputs.known import KnownFiles
from graphquilt.inputs.naming import period_in
from graphquilt.inputs.roster import ANY_TIME, FileKey, Seen, key_of, period_of, span_of, table_keys
from graphquilt.inputs.rows import CheckedRows, check_tallies
from graphquilt.inputs.snapshot import rows_of
from graphquilt.inputs.spans import Span, Window
from graphquilt.inputs.spool import Spool
from graphquilt.inputs.tables import Graph
from graphquilt.inputs.windowing import within_window
from graphquilt.settings import InputSettings
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.bucket import in_parallel
from graphquilt.storage.catalog import Catalog

_HOUR = 3600
_SHARE_FOR_LISTING = 0.05
_QUIET_SECONDS = 2
"""Text that is still being written has no flaw to show it, and its last line may be cut short."""


class Arrival(NamedTuple):
    seen: Seen
    """As it will be once the file has been read."""
    file: BoundFile | None
    """Its table's window has just the rows that are new. It is None if there are none."""

    def rows(self, strings: set[str], most: int) -> Iterator[CheckedRows]:
        """At most so many at a time. `strings` are the types whose ids are such."""
        if self.file and self.file.metadata.rows:
            for rows in rows_of(with_kinds_of_ids(bound([self.file], None), strings.copy)[0]):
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

    end: int | None
    """Of its newest edge."""
    last: int | None
    """Of its latest, even if it did not believe that date."""
    listed: float
    """When it began to list its files."""


class Arrivals:
    def __init__(self, roster: list[Seen] | None, times: Times, *, is_following: bool) -> None:
        self._is_following = is_following
        self.has_roster = roster is not None
        self._of_the_night = {seen[:3] for seen in roster or ()}
        self._seen = {seen[:3]: seen for seen in roster or ()}
        self._times, self._end = times, math.inf if times.end is None else times.end
        self.begun: set[FileKey] = set()
        """The files of which steps have taken rows, though perhaps not yet all."""
        self._latest_folder = self._look_further_at = -math.inf

    def note(self, seen: Seen) -> None:
        self._seen[seen[:3]] = seen
        if period := period_in(seen.name):
            self._latest_folder = max(self._latest_folder, period.earliest)

    def find(self, graph: Graph, settings: InputSettings, blobs: Blobs, catalog: Catalog) -> Found:
        """One that is following looks only into the folders since the night.

        If that is slow, it mostly looks only into those of the latest hours.
        """
        began = time.monotonic()
        is_quick = began < self._look_further_at

        def is_recent(name: str) -> bool:
            if is_quick and (period := period_in(name)) and period.latest < self._latest_folder - _HOUR:
                return False
            return not self._is_following or self._end == math.inf or period_of(name).latest >= self._end

        listings = list_tables(
            graph, settings, blobs, catalog, enters=is_recent if self._is_following else None
        )
        if self._is_following and not is_quick:
            self._look_further_at = began + (time.monotonic() - began) / _SHARE_FOR_LISTING
        keys = table_keys(listing.table for listing in listings)
        present = {
            key_of(keys[table], file): (table, file)
            for table, _, passed_over, _ in listings
            for file in table.files + passed_over
        }
        gone = {key for key in self._seen.keys() - present.keys() if is_recent(key[1])}
        gone -= {key for key in gone if self._seen[key].span.earliest >= self._seen[key].until}
        missing = set(gone)
        gone -= self._expired(missing, keys, [])
        wanted = {id(file) for table in keys for file in table.files if file.holds == "edges"}
        faults, spool = [], Spool()

        def look_at(key: FileKey) -> Arrival | None:
            table, file = present[key]
            try:
                if file.flaw:
                    raise BadInputError(file.flaw)
                return self._arrival(key, table, file, gone, spool)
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
        gone = missing - self._expired(missing, keys, arrivals)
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

    def _arrival(
        self,
        key: FileKey,
        table: FoundTable,
        source: SourceFile,
        gone: set[FileKey],
        spool: Spool,
    ) -> Arrival:
        since, until = Window.of(table.settings).bounds
        if (file := opened_file(source, table, KnownFiles(), spool)) is None:
            return Arrival(Seen(*key, ANY_TIME, math.inf), None)
        span = span_of(file)
        if "time" not in file.binding:
            is_new = self._may_add_to(key[0], ANY_TIME, gone)
            return Arrival(Seen(*key, span, math.inf), file if is_new else None)
        if self._end == math.inf:
            raise BadInputError(f"{source.name}: its edges have times, and those of the night had none")
        if earlier := self._seen.get(key):
            start = earlier.until
        elif not self._is_following:
            start = since
        elif not self.has_roster and 0 < source.written < self._times.listed:
            start = max(self._end, self._times.last or self._end) + 1
        else:  # If times are only dates or hours, the night's last goes on.
            goes_on = self._end % _HOUR == 0 and span.earliest >= self._end
            start = self._end + (not (goes_on and self._may_add_to(key[0], Span(self._end, math.inf), gone)))
        seen = Seen(*key, span, until)
        if max(start, since) > span.latest or max(start, since) >= until:
            return Arrival(seen, None)
        if start > since:
            narrowed = table.settings.model_copy(update={"since": datetime.fromtimestamp(start, UTC)})
            file = opened_file(source, replace(table, settings=narrowed), KnownFiles(), spool)
        return Arrival(seen, file and within_window(file, keeps_undated=False))

    def _may_add_to(self, table: str, span: Span, gone: set[FileKey]) -> bool:
        """Whether a new file's rows of these times are new, though the night has rows of them too."""
        is_known = any(key[0] == table for key in self._of_the_night)
        lost = (self._seen[key] for key in gone & self._of_the_night if key[0] == table or not is_known)
        return self.has_roster and not any(seen.span.latest >= span.earliest for seen in lost)
