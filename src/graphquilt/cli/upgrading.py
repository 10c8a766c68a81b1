"""`graphquilt upgrade`."""

from typing import Final

from typer import echo

from graphquilt.cli.options import HomeOption
from graphquilt.errors import UsageError

PATIENCE_SECONDS: Final = 60
"""The lease of a driver that was just killed has ended by then."""


def upgrade(home: HomeOption) -> None:
    """Bring a home of 0.4 or earlier up to date, and shut earlier releases out. Stop all of theirs first."""
    from graphquilt.cluster import upgrades
    from graphquilt.embedding import once_reached
    from graphquilt.runs.noted_end import require_noted_end

    if not home.exists():
        raise UsageError(f"there is no home at {home.location}")
    was_old = upgrades.upgrade(home) if home.cluster else once_reached(home.storage.upgrade, PATIENCE_SECONDS)
    require_noted_end(home, "upgrade")
    echo(f"Upgraded {home.location}." if was_old else f"{home.location} is up to date.")
