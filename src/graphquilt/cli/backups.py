"""The commands `backup` and `restore`, for a folder or a bucket, and `upgrade`."""

from functools import partial
from typing import TYPE_CHECKING, Annotated, Final

from typer import Argument, Option, echo

from graphquilt.cli.options import HomeOption
from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import Home

if TYPE_CHECKING:
    from graphquilt.runs.backups import Copied


# Saves what is left of a damaged home or backup; nothing was measured. Off, because the runs that lack a blob
# cannot be read in full. Give it when there is no whole copy. See journal/restoring-under-new-names.md.
AllowMissing = Annotated[bool, Option("--allow-missing", help="Do without blobs that are lost or damaged.")]
# Restores what has no seal. Off, because a copy that was cut short may look just like an earlier, whole one.
# Give it if the run and the time that `restore` shows are right. See journal/sealing-backups.md.
IsWhole = Annotated[bool, Option("--is-whole", help="Vouch for a copy that has no seal.")]
# Lets a home be opened again that lacks its last commits, or the note of them. Off, because a rollback that
# it lacks is undone. Give it if there is no more to copy. See journal/sealing-backups.md.
AcceptCut = Annotated[bool, Option("--accept-cut", help="Take a cut catalog as far as it goes.")]
PATIENCE_SECONDS: Final = 60
"""The lease of a driver that was just killed has ended by then."""


def backup(
    place: Annotated[str, Argument(help="A new folder or s3:// prefix.")],
    home: HomeOption,
    allow_missing: AllowMissing = False,
) -> None:
    """Copy a folder or a bucket as of one moment, and check and seal the copy. Runs may go on meanwhile."""
    from graphquilt.runs import backups

    target = Home(place)
    note = partial(_note_backup, home, target, is_new=True)
    copied = backups.back_up(home, target, allow_missing=allow_missing, before_copying=note)
    _announce(copied, f"Backed up to {target.location}")


def restore(
    backup: Annotated[str, Argument(help="What `backup` wrote, or a plain copy of a home.")],
    home: HomeOption,
    allow_missing: AllowMissing = False,
    is_whole: IsWhole = False,
) -> None:
    """Take a folder or a bucket back to a backup. What it has now is kept, and is no longer used."""
    from graphquilt.runs import backups

    copied = backups.restore(Home(backup), home, allow_missing=allow_missing, is_whole=is_whole, say=echo)
    _announce(copied, f"Restored {home.location}")
    _note_backup(home, Home(backup), is_new=False)
    root = Home(home.location).storage.root
    echo(f"It now uses {root}. Any other blobs/ in the home may be deleted.")
    if moment := copied.erased_as_of:
        echo(
            f"The list of erased nodes is the backup's, as of {moment}. Repeat any later `graphquilt erase`."
        )


def _note_backup(home: Home, backup: Home, *, is_new: bool) -> None:
    """A home that is a backup itself would lose its seal. As a reader, we shut no older release out."""
    from graphquilt.runs import backups, erasing

    try:
        if home.top().get(backups.SEAL_FILE) is None:
            erasing.note_backup(Home(home.location, is_reader=True), backup.location, is_new=is_new)
    except GraphquiltError as error:
        echo(f"warning: `graphquilt erase --status` will not know of {backup.location}: {error}", err=True)


def _announce(copied: "Copied", what: str) -> None:
    current = f"run {copied.current} is current" if copied.current else "no run is current"
    echo(f"{what}: {copied.blobs:,} blob(s), and {current}.")
    if copied.missing:
        echo(f"warning: {copied.missing:,} blob(s) are missing; `graphquilt verify` names them", err=True)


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
