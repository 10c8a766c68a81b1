"""Reading a table of attributes, and reading it again whenever its files have changed."""

import re
import time
from dataclasses import replace
from typing import Final

from graphquilt.errors import BadInputError, UnavailableError
from graphquilt.inputs import schema
from graphquilt.inputs.files import FileChangedError, SourceFile
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.inspection import inspect, list_tables
from graphquilt.inputs.rows import by_table, check_tallies
from graphquilt.inputs.sieve import Memory
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.tables import FlaggedTable
from graphquilt.published.matching import Attributes
from graphquilt.serving.stock import is_open_for_writing
from graphquilt.serving.watcher import Version, Watcher
from graphquilt.settings import InputSettings

_USABLE: Final = re.compile(
    r"((large_)?list<\w+: )?(bool|decimal|(half)?float|double|u?int|(large_)?string|dictionary"
    r"|text|extension<arrow.uuid)"
)
"""The kinds of columns whose values a request can name."""
_SHARE_FOR_LISTING: Final = 0.01
_LONGEST_REST_SECONDS: Final = 3
_LONGEST_WAIT_SECONDS: Final = 5
_MOST_BYTES_AT_ONCE: Final = 256 << 20


def _kinds(file: BoundFile) -> dict[str, str]:
    """Of its columns. A table's log has the same for all its files."""
    if file.source.names:
        return {name: str(field.type) for name, field in file.source.names.declared.items()}
    fields = schema.fields_of(file.source, file.metadata, file.table.settings)
    return {name: "text" if field.is_text else field.kind for name, field in fields.items()}


class AttributesWatcher(Watcher[Attributes]):
    """Its `latest` is the last version that was sound."""

    def __init__(self, type: str, source: str, max_bad_rows: float) -> None:
        super().__init__(f"the attributes {source}")
        self._table = FlaggedTable(source, id="id", type=type)
        self._reading = InputSettings.model_construct(csv_ids="string", max_bad_rows=max_bad_rows)
        self._seen: object = None
        self._judged: object = None
        self._mistake: BadInputError | None = None
        self._due = 0.0
        self._changed_at: float | None = None
        self._memory = Memory()

    def look(self) -> None:
        if (began := time.monotonic()) >= self._due:
            now, before, files = time.time(), self._seen, self._files()
            self._seen = [(file.name, file.edition, file.version, file.names) for file in files]
            if self._seen == self._judged:
                self._changed_at = None
                self._due = began + min(
                    (time.monotonic() - began) / _SHARE_FOR_LISTING, _LONGEST_REST_SECONDS
                )
            elif self._seen == before or not self.latest or self._has_settled_enough(files):
                try:
                    self.latest, self._mistake = Version(self._read(files), now), None
                except FileChangedError:
                    if not self.latest:
                        raise
                    return
                except BadInputError as error:
                    self._mistake = error
                self._judged, self._changed_at = self._seen, None
            if self.latest and self._seen == self._judged and not self._mistake:
                self.latest.current_at = now
        if self._mistake:
            raise BadInputError(str(self._mistake))

    def _has_settled_enough(self, files: list[SourceFile]) -> bool:
        """Someone may still be writing what only one look has seen. But a table may never stop changing."""
        if files[0].version is not None:  # Its log names only what is whole.
            return True
        self._changed_at = self._changed_at or time.monotonic()
        if time.monotonic() - self._changed_at < _LONGEST_WAIT_SECONDS:
            return False
        newest = max(files, key=lambda file: file.written)
        if newest.path and is_open_for_writing(newest.path.resolve()):
            raise UnavailableError(f"waiting for the program that is writing {newest.name}")
        return True

    def _files(self) -> list[SourceFile]:
        self._memory = Memory(self._memory)
        [listing] = list_tables(self._table, self._reading, None, None, memory=self._memory)
        return listing.table.files

    def _read(self, listed: list[SourceFile]) -> Attributes:
        """One file is read at once, since another may take its name before all its columns have been."""
        source, [first, *others] = self._table.source, listed
        if not (others or first.flaw or first.names or "=" in first.name or first.size > _MOST_BYTES_AT_ONCE):
            source = SourceFile.of_bytes(first.name, first.holds, first.read(0, first.size))
        files = inspect(replace(self._table, source=source), self._reading, None, None).files
        kinds = [_kinds(file) for file in files]
        shared = {
            name: {each[name] for each in kinds} - {"null"} for name in set(kinds[0]).intersection(*kinds)
        }
        columns = sorted(
            name for name, own in shared.items() if name not in ("id", "") and all(map(_USABLE.match, own))
        )
        if not columns:
            raise BadInputError(f"{self._table.source} has no column beside id by which to choose nodes")
        table = replace(self._table, source=source, attributes=columns)
        all_rows = list(read_rows(table, self._reading))
        check_tallies(by_table(rows.tally for rows in all_rows))
        return Attributes.of(
            columns,
            {name for name in columns if all("string" in kind for kind in shared[name])},
            (
                (excerpt.binding["dst"].name, each["src"], each["dst"])
                for excerpt, each, *_ in all_rows
                if "dst" in each
            ),
        )

    def close(self) -> None:
        """It keeps nothing open."""
