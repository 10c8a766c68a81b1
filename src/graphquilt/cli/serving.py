"""The command `serve`."""

import signal
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

from typer import Option, echo

import graphquilt
from graphquilt import logs
from graphquilt.cli.options import HomeOption, input_flags
from graphquilt.cli.searching import ApproximateOption
from graphquilt.errors import UsageError


@input_flags("max_bad_rows")
def serve(
    home: HomeOption,
    port: Annotated[int, Option(help="0 takes any free port.")] = 8000,
    host: Annotated[str, Option(help="The address to bind. Any but loopback needs a token.")] = "127.0.0.1",
    workers: Annotated[int, Option(help="Processes that answer. Each can use about a core.")] = 1,
    only: Annotated[
        list[str] | None,
        Option(metavar="TYPE=FILE", help="Searches offer only these ids. It is read again when it changes."),
    ] = None,
    attributes: Annotated[
        list[str] | None,
        Option(metavar="TYPE=TABLE", help="Has the column id, and those that a request's `where` may name."),
    ] = None,
    # Spares requests every read of the home. Off, because each worker then holds the whole type, at 400 to
    # 550 bytes a node. Turn it on if that fits. See journal/a-page-from-memory.md.
    preload: Annotated[
        list[str] | None, Option(metavar="TYPE", help="Keep this type in memory, however large it is.")
    ] = None,
    approximate: ApproximateOption = False,
    token_file: Annotated[
        Path | None, Option(help="Holds the token that clients must send. By default, $GRAPHQUILT_TOKEN.")
    ] = None,
    tls_certificate: Annotated[Path | None, Option(help="A PEM file, with which to serve HTTPS.")] = None,
    tls_key: Annotated[Path | None, Option(help="Its key, unless that is in the same file.")] = None,
    **flags: Any,
) -> None:
    """Answer lookups and searches over HTTP, from whichever run is current."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    logs.configure()
    with (
        suppress(KeyboardInterrupt),
        graphquilt.serve(
            home.location,
            port=port,
            host=host,
            workers=workers,
            only=_by_type("--only", only or []),
            attributes=_by_type("--attributes", attributes or []),
            max_bad_rows=flags["max_bad_rows"] or 0,
            preload=preload or (),
            approximate=approximate,
            token=token_file.read_text("utf-8-sig", errors="replace").strip() if token_file else None,
            tls_certificate=tls_certificate,
            tls_key=tls_key,
        ) as server,
    ):
        echo(f"serving {home.location} at {server.url}")
        server.wait()


def _by_type(flag: str, assignments: list[str]) -> dict[str, str]:
    files = {}
    for assignment in assignments:
        type, _, file = assignment.partition("=")
        if not file or type in files:
            raise UsageError(f"{flag} {assignment}: expected TYPE=FILE, at most once for each type")
        files[type] = file
    return files
