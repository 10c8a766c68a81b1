"""What several commands share."""

from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import closing, contextmanager
from inspect import Parameter, Signature, signature
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

from typer import Option

from graphquilt.errors import UsageError
from graphquilt.home import Home
from graphquilt.published.export.options import Precision
from graphquilt.settings import DIMENSION, InputSettings

if TYPE_CHECKING:
    from graphquilt.runs.ledger import Ledger

Command = TypeVar("Command", bound=Callable[..., None])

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


def _flag(kind: Any, metavar: str | None, says: str, *names: str) -> Any:
    return Annotated[kind | None, Option(*names, metavar=metavar, help=says, rich_help_panel="Input")]


_INPUT_FLAGS = {
    "column": _flag(list[str], "src=NAME", "What the files call it, if anything."),
    "default": _flag(list[str], "src_type=TYPE", "For files that lack the column."),
    "since": _flag(str, "TIME", "Leave out earlier edges, as in 2027-01-05."),
    "until": _flag(str, "TIME", "Leave out edges at this time or later."),
    "where": _flag(str, "CONDITION", "Keep only the edges that meet this, in SQL."),
    "time_unit": _flag(str, "s|ms|us|ns", "For times that are numbers since 1970."),
    "max_bad_rows": _flag(float, "N", "Skip so many bad rows; below 1, a share."),
    "csv_ids": _flag(str, "auto|int|string", "What the ids in text files are."),
    "csv_header": _flag(bool, None, "Whether text has a header.", "--csv-header/--no-csv-header"),
    "csv_delimiter": _flag(str, None, "The character between fields."),
}


def input_flags(*only: str, but: Collection[str] = ()) -> Callable[[Command], Command]:
    """Gives a command these options for reading files, or else all, which it gets as its `**flags`."""

    def declare(command: Command) -> Command:
        *own, _ = signature(command).parameters.values()
        added = [
            Parameter(name, Parameter.KEYWORD_ONLY, default=None, annotation=_INPUT_FLAGS[name])
            for name in only or _INPUT_FLAGS
            if name not in but
        ]
        vars(command)["__signature__"] = Signature([*own, *added])
        command.__annotations__ |= {each.name: each.annotation for each in added}
        return command

    return declare


def input_settings(
    configured: InputSettings,
    column: Sequence[str] | None = None,
    default: Sequence[str] | None = None,
    **flags: object,
) -> InputSettings:
    """The home's settings, overridden by the flags that were given."""
    return configured.amended(
        dict(_assignment("--column", text) for text in column or ()),
        dict(_assignment("--default", text) for text in default or ()),
        **flags,
    )


def _assignment(flag: str, text: str) -> tuple[str, str]:
    column, equals, value = text.partition("=")
    if not equals or (flag == "--default" and not value):
        raise UsageError(f"{flag} {text}: expected COLUMN=VALUE")
    return column, value
