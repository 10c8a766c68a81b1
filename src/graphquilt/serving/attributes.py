"""Reading a table of attributes, and reading it again whenever its files have changed."""

import re
import time
from typing import Final

from graphquilt.errors import BadInputError
from graphquilt.inputs import schema
from graphquilt.inputs.inspection import inspect, list_tables
from graphquilt.inputs.rows import by_table, check_tallies
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.tables import FlaggedTable
from graphquilt.published.matching import Attributes
from graphquilt.serving.watcher import Version, Watcher
from graphquilt.settings import InputSettings

_USABLE: Final = re.compile(r"((large_)?list<\w+: )?(bool|decimal|float|u?int|(large_)?string|dictionary)")
"""The kinds of columns whose values a request can name."""
_SHARE_FOR_LISTING: Final = 0.01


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

    def look(self) -> None:
        """A new version is read once two looks have seen it, since someone may still be writing it."""
        if (began := time.monotonic()) >= self._due:
            now, before = time.time(), self._seen
            self._seen = self._files()
            self._due = began + (time.monotonic() - began) / _SHARE_FOR_LISTING * bool(self.latest)
            if self._seen != self._judged and (self._seen == before or not self.latest):
                try:
                    self.latest, self._mistake = Version(self._read(), now), None
                except BadInputError as error:
                    self._mistake = error
                self._judged = self._seen
            if self.latest and self._seen == self._judged and not self._mistake:
                self.latest.current_at = now
        if self._mistake:
            raise BadInputError(str(self._mistake))

    def _files(self) -> object:
        [listing] = list_tables(self._table, self._reading, None, None)
        return [(file.name, file.edition, file.version) for file in listing.table.files]

    def _read(self) -> Attributes:
        files = inspect(self._table, self._reading, None, None).files
        fields = [schema.fields_of(file.source, file.metadata, self._reading) for file in files]
        usable = {name for each in fields for name, field in each.items() if _USABLE.match(field.kind)}
        columns = sorted(usable.intersection(*fields) - {"id", ""})
        if not columns:
            raise BadInputError(f"{self._table.source} has no column beside id by which to choose nodes")
        table = FlaggedTable(self._table.source, id="id", type=self._table.type, attributes=columns)
        all_rows = list(read_rows(table, self._reading))
        check_tallies(by_table(rows.tally for rows in all_rows))
        return Attributes.of(
            columns,
            (
                (excerpt.binding["dst"].name, each["src"], each["dst"])
                for excerpt, each, *_ in all_rows
                if "dst" in each
            ),
        )

    def close(self) -> None:
        """It keeps nothing open."""
