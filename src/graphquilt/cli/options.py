"""What several commands share."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import Precision
from graphquilt.settings import DIMENSION, InputSettings

if TYPE_CHECKING:
    from graphquilt.runs.ledger import Ledger

_HOME = Option(
    "--home", envvar="GRAPHQUILT_HOME", parser=Home, metavar="HOME", help="A folder or an s3:// URL."
)
HomeOption = Annotated[Home, _HOME]
OptionalHome = Annotated[Home | None, _HOME]
# Gives output that a program can parse; nothing was measured, and no journal entry covers it. Off, because
# people read tables more easily. Give it in scripts.
JsonOption = Annotated[bool, Option("--json", help="Print JSON.")]
PrecisionOption = Annotated[Precision, Option(help="Of the exported vectors.")]
# 64 halves an export. Off, because it costs recall, where int8 costs none. Turn it on for a store that keeps
# only floats, or with int8 if that is still too large. See journal/smaller-exports.md.
DimensionsOption = Annotated[
    int, Option(min=1, max=DIMENSION, help="Reduce the exported vectors to so many.")
]
RunOption = Annotated[str | None, Option("--run", "--run-id", help="By default, the current run.")]
RelationOption = Annotated[str | None, Option(help="Export biases and degrees for this relation only.")]
SchedulerOption = Annotated[
    str | None, Option(help="Do the work on this Dask scheduler, or on ray://ADDRESS.")
]
WorkersOption = Annotated[int | None, Option(min=1, help="Embedded only; by default one a core.")]


@contextmanager
def open_ledger(home: Home) -> Iterator["Ledger"]:
    from graphquilt.runs.ledger import Ledger

    with closing(home.existing_catalog()) as catalog:
        yield Ledger(catalog)


def _flag(*names: str, metavar: str | None = None, says: str) -> Any:
    return Option(*names, metavar=metavar, help=says, rich_help_panel="Input")


Columns = Annotated[list[str] | None, _flag(metavar="src=NAME", says="What the files call it, if anything.")]
Defaults = Annotated[list[str] | None, _flag(metavar="src_type=TYPE", says="For files that lack the column.")]
Since = Annotated[str | None, _flag(metavar="TIME", says="Leave out earlier edges, as in 2027-01-05.")]
Until = Annotated[str | None, _flag(metavar="TIME", says="Leave out edges at this time or later.")]
Where = Annotated[str | None, _flag(metavar="CONDITION", says="Keep only the edges that meet this, in SQL.")]
TimeUnit = Annotated[str | None, _flag(metavar="s|ms|us|ns", says="For times that are numbers since 1970.")]
MaxBadRows = Annotated[float | None, _flag(metavar="N", says="Skip so many bad rows; below 1, a share.")]
CsvIds = Annotated[str | None, _flag(metavar="auto|int|string", says="What the ids in text files are.")]
CsvHeader = Annotated[bool | None, _flag("--csv-header/--no-csv-header", says="Whether text has a header.")]
CsvDelimiter = Annotated[str | None, _flag(says="The character between fields.")]


def input_settings(
    configured: InputSettings, columns: Sequence[str] | None, defaults: Sequence[str] | None, **flags: object
) -> InputSettings:
    """The home's settings, overridden by the flags that were given."""
    return configured.amended(
        dict(_assignment("--column", text) for text in columns or ()),
        dict(_assignment("--default", text) for text in defaults or ()),
        **flags,
    )


def _assignment(flag: str, text: str) -> tuple[str, str]:
    column, equals, value = text.partition("=")
    if not equals or (flag == "--default" and not value):
        raise UsageError(f"{flag} {text}: expected COLUMN=VALUE")
    return column, value
