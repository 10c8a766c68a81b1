"""Reading a table of attributes, and reading it again whenever its files have changed."""

import re
import time
from typing import Final

from graphquilt.errors import BadInputError
from graphquilt.inputs import schema
from graphquilt.inputs.found import BoundFile
from graphquilt.inputs.inspection import inspect, list_tables
from graphquilt.inputs.rows import by_table, check_tallies
from graphquilt.inputs.snapshot import read_rows
from graphquilt.inputs.tables import FlaggedTable
from graphquilt.published.matching import Attributes
from graphquilt.serving.watcher import Version, Watcher
from graphquilt.settings import InputSettings

_USABLE: Final = re.compile(
    r"((large_)?list<\w+: )?(bool|decimal|(half)?float|double|u?int|(large_)?string|dictionary"
    r"|text|extension<arrow.uuid)"
)
"""The kinds of columns whose values a request can name."""
_SHARE_FOR_LISTING: Final = 0.01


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
        kinds = [_kinds(file) for file in files]
        shared = {
            name: {each[name] for each in kinds} - {"null"} for name in set(kinds[0]).intersection(*kinds)
        }
        columns = sorted(
            name for name, own in shared.items() if name not in ("id", "") and all(map(_USABLE.match, own))
        )
        if not columns:
            raise BadInputError(f"{self._table.source} has no column beside id by which to choose nodes")
        table = FlaggedTable(self._table.source, id="id", type=self._table.type, attributes=columns)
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
