"""A graph's tables and files, as the client has found them."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import pyarrow as pa

from graphquilt.inputs import schema
from graphquilt.inputs.conditions import paths_in
from graphquilt.inputs.declared_types import narrowed
from graphquilt.inputs.deletions import Deleted
from graphquilt.inputs.files import Metadata, PackedMetadata, SourceFile
from graphquilt.inputs.splits import Declared
from graphquilt.inputs.tables import canonical
from graphquilt.settings import InputSettings


@dataclass(frozen=True, eq=False)
class FoundTable:
    name: str
    """What messages call it. No two tables of a graph have the same name."""
    location: str
    settings: InputSettings
    files: list[SourceFile]
    asked_version: int | None
    declared: Declared
    lists_nodes: bool = False

    def condition_on(self, file: SourceFile) -> str | None:
        """That of a folder with edges/ and nodes/ is about its edges."""
        return self.settings.where if self.lists_nodes or file.holds == "edges" else None

    @property
    def versions(self) -> list[int]:
        """Its edges and its nodes may each be a Delta or Iceberg table."""
        return list({file.holds: file.version for file in self.files if file.version is not None}.values())

    @property
    def origin(self) -> str:
        return self.location + "".join(f" at version {version}" for version in self.versions)

    @property
    def place(self) -> str:
        """By this a later run knows that it was given the same table."""
        return canonical(self.location) + self.origin.removeprefix(self.location)

    @property
    def asked(self) -> str:
        return canonical(self.location) if self.asked_version is None else self.place


class BoundFile(NamedTuple):
    table: FoundTable
    source: SourceFile
    packed: PackedMetadata
    binding: schema.Binding
    deleted: Mapping[int, Deleted]
    """By block."""

    @property
    def metadata(self) -> Metadata:
        """A block that lies outside the window on time has no rows here."""
        return self.packed.unpacked()

    def with_metadata(self, **changes: object) -> "BoundFile":
        return self._replace(packed=self.metadata.model_copy(update=changes).packed())

    @property
    def tested(self) -> tuple[schema.Field, ...]:
        """The columns that its table's condition reads."""
        if not (condition := self.table.condition_on(self.source)):
            return ()
        fields = schema.fields_of(self.source, self.metadata, self.table.settings)
        return schema.tested_by(condition, self.source.name, fields)

    @property
    def declared(self) -> list[pa.Field]:
        """As much as is read of the columns whose types matter, if its table has a log that gives those."""
        if not (names := self.source.names):
            return []
        whole = [self.binding["dst"].name] if self.table.declared.is_attribute else []
        paths = [*paths_in(self.table.condition_on(self.source)), *((name,) for name in whole)]
        with schema.as_bad_input(self.source.name):
            return [
                narrowed(names.declared[name], paths) for name in dict.fromkeys(path[0] for path in paths)
            ]

    @property
    def read_columns(self) -> set[str]:
        """By the file's own names for them."""
        return {field.stored_as for field in (*self.binding.values(), *self.tested) if field.stored_as}
