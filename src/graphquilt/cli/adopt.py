"""`graphquilt adopt`."""

from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from graphquilt.cli.options import HomeOption
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home


def adopt(
    home: HomeOption,
    delete_unknown: Annotated[
        bool, typer.Option("--delete-unknown", help="Also delete, for good, what the catalog does not know.")
    ] = False,
) -> None:
    """Start over: give the stores to this home's catalog, after the one that they belonged to was lost."""
    from graphquilt.runs.ledger import Ledger
    from graphquilt.runs.retention import sweeper, unknown_spaces

    installation = Home(home)
    if not (installation.exists() or Path(installation.location).is_dir()):
        raise UsageError(f"there is no home at {installation.location}")
    with closing(installation.catalog(start_over=True)) as catalog, closing(installation.blobs()) as blobs:
        missed = blobs.adopt()
        sweep = sweeper(Ledger(catalog), blobs)
        unknown = unknown_spaces(Ledger(catalog), blobs)
        for space in unknown if delete_unknown else ():
            sweep(space, ())
    if unknown:
        fate = "were deleted" if delete_unknown else "are kept, and `--delete-unknown` would delete them"
        print(
            f"{len(unknown)} space(s) that this catalog does not know {fate}: {', '.join(unknown[:3])}, ..."
        )
    if missed:
        raise UnavailableError(f"no answer came from {', '.join(missed)}: repeat this when they are back")
    print("The stores belong to this catalog.")
