"""What may be given as a graph: a path, a table in memory, or tables that are described one by one."""

import os
from collections import Counter
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, replace
from datetime import date, datetime, timedelta
from pathlib import Path
from typing import Annotated, Any, Literal, Protocol, TypeAlias, get_args

from pydantic import Field, SkipValidation, ValidationError

from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.paths import local_path, refuse_secrets
from graphquilt.settings import (
    IGNORED,
    LONGEST_SPAN,
    Frozen,
    InputColumn,
    InputSettings,
    Label,
    TimeUnit,
    as_span,
    describe_mistakes,
    read_toml,
)

LabelSource: TypeAlias = str | dict[Literal["column"], str]
"""The name of a type or a relation, or `{"column": NAME}` if each row gives its own."""

Bound: TypeAlias = Annotated[str | date | None, SkipValidation]
"""Text, a date or a datetime. It is left to `InputSettings`, since pydantic would drop a midnight's zone."""


_LONGEST_NAME = 60
_NO_SETTINGS = ("source", "name", "kind", "feed", "keep", "closed", "version", "attributes", "where")
_SAME_SCHEMES = {"s3a": "s3", "abfss": "abfs"}


class InMemory(Protocol):
    """A pandas, Polars or Arrow table, or anything else that Arrow can read."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


class _TableSettings(InputSettings):
    def advice(self, flag: str, key: str) -> str:
        return f"Table({key})"


@dataclass(frozen=True, eq=False)
class Table:
    """A table of edges as you have it, and what its columns mean.

        Table("orders.csv.gz", src="household_id", dst="product_id", time="ordered_at",
              src_type="shopper", relation="bought", dst_type="product")

    A column that you do not name is looked for under its standard name. With `id` or `type`, the table
    lists nodes instead of edges.

    Attributes:
        source: A file, a folder, a URL, or a pandas, Polars or Arrow table.
        name: What the checks know the table by, however the list of tables changes.
        kind: A "log" only gains rows, until they expire. The rows of a "state", such as offers, may go or get
            another time, and the checks treat them as if they had none.
        feed: Tables with the same feed are checked as one, such as an archive and its live table.
        keep: For how long the feed keeps its rows, such as "90d" or "forever". By default, the run's window.
        closed: Whether the table has ended, and so need gain no rows.
        src: The column of the sources' ids.
        dst: The column of the targets' ids.
        weight: The column of weights. With "", a column named `weight` is ignored.
        time: The column of times. With "", a column named `time` is ignored.
        src_type: The sources' type, or `{"column": NAME}` if each row gives its own.
        relation: The edges' relation, in either of those forms.
        dst_type: The targets' type, in either of those forms.
        id: The column of ids, in a table of nodes.
        type: The type of those nodes, in either of those forms.
        attributes: Columns that describe those nodes, such as a brand or a list of categories. Each value is
            a node too, whose type is the column's name. By them, a product is placed before it has sold.
        since: Edges before this time are left out.
        until: Edges at this time or later are left out.
        where: A condition in SQL on the table's own columns, such as "not is_bot". Other rows are left out.
        time_unit: What the times count since 1970, if they are numbers.
        max_bad_rows: How many bad rows may be skipped or, if it is below 1, what share of the rows.
        version: The version of a Delta table, or the snapshot ID of an Iceberg table. By default, the latest.
        csv_ids: Whether the ids in text files are integers or strings.
        csv_header: Whether text files have a header.
        csv_delimiter: The character between the fields of text files.
    """

    source: Any
    _: KW_ONLY
    name: str | None = None
    kind: Literal["log", "state"] = "log"
    feed: str | None = None
    keep: Annotated[str | timedelta | None, SkipValidation] = None  # Pydantic would take 90 for seconds.
    closed: bool = False
    src: str | None = None
    dst: str | None = None
    weight: str | None = None
    time: str | None = None
    src_type: LabelSource | None = None
    relation: LabelSource | None = None
    dst_type: LabelSource | None = None
    id: str | None = None
    type: LabelSource | None = None
    attributes: Sequence[str] = ()
    since: Bound = None
    until: Bound = None
    where: str | None = None
    time_unit: TimeUnit | None = None
    max_bad_rows: float | None = None
    version: int | None = None
    csv_ids: Literal["auto", "int", "string"] | None = None
    csv_header: bool | None = None
    csv_delimiter: str | None = None

    @property
    def lists_nodes(self) -> bool:
        return self.id is not None or self.type is not None

    @property
    def kept_seconds(self) -> int:
        if self.keep is None:
            return 0
        return LONGEST_SPAN if self.keep == "forever" else as_span(self.keep, "keep")

    def __post_init__(self) -> None:
        if self.kind not in ("log", "state"):
            raise UsageError(f'expected the kind of a table to be "log" or "state", found {self.kind!r}')
        for key, given in (("name", self.name), ("feed", self.feed)):
            if given is not None and not (isinstance(given, str) and 0 < len(given) <= _LONGEST_NAME):
                raise UsageError(
                    f"expected a table's {key} of 1 to {_LONGEST_NAME} characters, found {given!r}"
                )
        if not isinstance(self.closed, bool):
            raise UsageError(f"expected closed to be true or false, found {self.closed!r}")
        if (self.kept_seconds or self.feed or self.closed) and (self.kind == "state" or self.lists_nodes):
            raise UsageError("only a log of edges has a feed or a keep, or is closed")
        if self.lists_nodes and (self.src or self.dst or self.src_type or self.relation or self.dst_type):
            raise UsageError(
                "a table lists either nodes (id, type) or edges (src, dst and the rest), not both"
            )
        if self.lists_nodes and (self.time or self.weight):
            raise UsageError(
                "a table of nodes is read whole, so its time and weight would have no effect. Leave them "
                "out, or give each attribute that has them as a table of edges, with its column as dst"
            )
        if isinstance(self.attributes, str) or not all(
            isinstance(each, str) and each for each in self.attributes
        ):
            raise UsageError(f"expected attributes to be a list of columns, found {self.attributes!r}")
        if len(set(self.attributes)) < len(self.attributes):
            raise UsageError(f"a column is repeated in the attributes {', '.join(self.attributes)}")
        if len(self.attributes) and self.type is None:
            raise UsageError('only a table of nodes has attributes, and it must give their type="NAME"')


class AttributeTable(Table):
    """The edges from a table's nodes to the values of one of its attributes: see `values.of_attribute`."""


class FlaggedTable(Table):
    """A path that we have described for the user, who is therefore advised of flags, and not of keys."""


Source: TypeAlias = str | os.PathLike[str] | InMemory | Table
Graph: TypeAlias = Source | Sequence[Source]


class _TablesFile(Frozen):
    table: list[Table] = Field(min_length=1)


def location(table: Table) -> str | None:
    """The table's path or URL. A table in memory has none."""
    if not isinstance(table.source, str | os.PathLike):
        return None
    given = str(table.source)
    if not given:
        raise UsageError("expected a path or a URL, found an empty one")
    refuse_secrets(given)
    return str(Path(given).expanduser()) if given.startswith("~/") else given


def canonical(where: str) -> str:
    """The one spelling of a path or a URL, which does not depend on links or on the working directory."""
    scheme, colon, rest = where.partition(":")
    if colon and scheme.isalnum() and (rest.startswith("//") or scheme == "memory"):
        return _SAME_SCHEMES.get(scheme, scheme) + colon + rest.rstrip("/")
    return os.path.realpath(where)


def name_of(graph: Graph) -> str:
    """What to call a graph before it has been read."""
    table = graph if isinstance(graph, Table) else Table(graph)
    return location(table) or "the input given in Python"


def tables_of(graph: Graph, settings: InputSettings) -> list[tuple[Table, InputSettings]]:
    """List a graph's tables, each with `settings` as its own description amends them."""
    if not isinstance(graph, str | os.PathLike):
        sources = graph if isinstance(graph, list | tuple) else [graph]
        tables = [source if isinstance(source, Table) else Table(source) for source in sources]
    elif str(graph).endswith(".toml"):
        tables = _read_tables(local_path(graph, "a file that describes tables must be on this machine"))
    else:
        return [(Table(graph), settings)]
    if not tables:
        raise UsageError("expected at least one table, found an empty list")
    tables += [_attribute(table, column, settings) for table in tables for column in table.attributes]
    for name, count in Counter(table.name for table in tables).items():
        if name and count > 1:
            raise UsageError(f"{count} tables have the name {name!r}")
    keeps: dict[str, int] = {}
    for table in tables:
        if (
            table.feed
            and table.keep
            and keeps.setdefault(table.feed, table.kept_seconds) != table.kept_seconds
        ):
            raise UsageError(f"the tables of feed {table.feed!r} differ in their keep: give it once, for all")
    described = [(table, _amended(settings, table)) for table in tables]
    readings = set()
    for table, own in described:
        where = location(table)
        reading = (
            canonical(where) if where else id(table.source),
            table.version,
            repr(own),
            *table.attributes,
        )
        if reading in readings:
            raise UsageError(
                f"{canonical(where) if where else 'a table in memory'} is listed twice in the same way, and "
                "its rows would be read twice"
            )
        readings.add(reading)
    return described


def conditions_of(graph: Graph, settings: InputSettings) -> str:
    """Those of all its tables, by which a step knows that it leaves out what its night did."""
    return "; ".join(own.where for _, own in tables_of(graph, settings) if own.where)


def ending_by(graph: Graph, settings: InputSettings, until: datetime) -> Graph:
    """The same graph, in which no table has an `until` of its own that is later than this one."""
    tables = tables_of(graph, settings)
    if not any(table.until for table, _ in tables):
        return graph
    given = [(table, own) for table, own in tables if not isinstance(table, AttributeTable)]
    return [replace(table, until=min(until, own.until or until)) for table, own in given]


def _attribute(nodes: Table, column: str, settings: InputSettings) -> AttributeTable:
    return AttributeTable(
        nodes.source,
        name=nodes.name and f"{column} of {nodes.name}"[:_LONGEST_NAME],
        kind="state",
        src=nodes.id or settings.columns.get("id", "id"),
        src_type=nodes.type,
        relation=f"has_{column}",
        dst=column,
        dst_type=column,
        weight=IGNORED,
        time=IGNORED,
        where=nodes.where,
        max_bad_rows=nodes.max_bad_rows,
        version=nodes.version,
        csv_ids=nodes.csv_ids,
        csv_header=nodes.csv_header,
        csv_delimiter=nodes.csv_delimiter,
    )


def _read_tables(path: Path) -> list[Table]:
    """A relative path in the file starts from the file's own folder."""
    tables = []
    for table in read_toml(path, _TablesFile, on_failing_disk=GraphquiltError).table:
        source = str(table.source)
        refuse_secrets(source)
        is_relative = "://" not in source and not source.startswith("~/")
        tables.append(replace(table, source=path.parent / source) if is_relative else table)
    return tables


def _amended(settings: InputSettings, table: Table) -> InputSettings:
    # The package imports this module, and must not load NumPy before the command has limited its threads.
    from graphquilt.inputs.conditions import both

    chosen = settings.model_dump()
    is_of_nodes = table.lists_nodes or isinstance(table, AttributeTable)
    chosen["where"] = both(None if is_of_nodes else settings.where, table.where)
    for key, value in vars(table).items():
        if value is None or key in _NO_SETTINGS:
            continue
        if key not in get_args(InputColumn):
            chosen[key] = value
        elif key not in get_args(Label):
            chosen["columns"][key] = value
        elif isinstance(value, dict) and value.keys() == {"column"}:
            chosen["columns"][key] = value["column"]
        else:
            chosen["columns"][key] = IGNORED
            chosen["defaults"][key] = value
    try:
        return (InputSettings if isinstance(table, FlaggedTable) else _TableSettings).model_validate(chosen)
    except ValidationError as error:
        raise UsageError(f"{location(table) or 'a table'}: {describe_mistakes(error)}") from error
