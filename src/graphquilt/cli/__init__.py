"""Commands and terminal output, and nothing else.

Each command imports its heavy libraries when it is called, so that the others start quickly.
"""

import atexit
import gc
import os
import sys
from collections.abc import Callable
from typing import Annotated

import typer

# Otherwise importing NumPy starts a thread for each core, and each spins for a tenth of a second.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from graphquilt.cli import (
    analysis,
    backups,
    cluster,
    embedding,
    erasing,
    graphs,
    reading,
    runs,
    searching,
    serving,
    tools,
)
from graphquilt.errors import GraphquiltError, UnavailableError, UsageError

_BAD_PATH = FileNotFoundError, FileExistsError, NotADirectoryError, IsADirectoryError, PermissionError

app = typer.Typer(
    help="A 128-d vector for every node of a huge typed graph.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"graphquilt {version('graphquilt')}")
        raise typer.Exit


@app.callback()
def _options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Typer takes the options that come before a command from here."""


_COMMANDS: dict[str, list[Callable[..., None]]] = {
    "Runs": [
        embedding.run,
        embedding.follow,
        runs.status,
        runs.runs,
        runs.cancel,
        runs.promote,
        runs.rollback,
        runs.pin,
        runs.unpin,
        erasing.erase,
        backups.verify,
    ],
    "Reading": [reading.export, reading.outputs, searching.recommend, searching.similar, serving.serve],
    "Analysis": [analysis.groups, analysis.explain, analysis.compare],
    "Graphs": [graphs.synth, graphs.upload, graphs.graphs],
    "Tools": [tools.demo, tools.plan, tools.evaluate, tools.report],
    "Operating": [
        cluster.node,
        runs.metrics,
        backups.backup,
        backups.restore,
        backups.adopt,
        backups.upgrade,
    ],
}
for panel, commands in _COMMANDS.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)
app.add_typer(cluster.app, name="cluster", rich_help_panel="Operating")


def main() -> None:
    atexit.register(gc.freeze)  # A last collection of the compiler's objects would take half a second.
    try:
        app(prog_name="graphquilt")
    except GraphquiltError as error:
        # Many of these are worded as a run's status, "waiting for ...", so here we say that the wait is over.
        stopped = "stopped: " if isinstance(error, UnavailableError) else ""
        print(f"error: {stopped}{error}", file=sys.stderr)
        sys.exit(error.exit_code)
    except OSError as error:
        if error.filename is None:
            raise
        # A folder that cannot be made, or a full disk, is not a bug of ours and needs no traceback.
        print(f"error: {error.filename}: {error.strerror}", file=sys.stderr)
        sys.exit(UsageError.exit_code if isinstance(error, _BAD_PATH) else 1)
