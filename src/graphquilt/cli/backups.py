"""The commands that look after what a home stores: `backup`, `restore`, `upgrade`, `verify` and `adopt`."""

from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

from typer import Argument, Option, echo

from graphquilt.cli.cluster import carry_erasures_over, warn_of_a_weak_layout
from graphquilt.cli.options import HomeOption, RunOption, open_ledger
from graphquilt.errors import AccessDeniedError, GraphquiltError, UnavailableError, UsageError
from graphquilt.home import Home
from graphquilt.runs.noted_end import require_noted_end
from graphquilt.storage.catalog.commit_log import NotWrittenError

if TYPE_CHECKING:
    from graphquilt.runs.backups import Copied
    from graphquilt.runs.retention import Sweep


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
PROBLEMS_LISTED = 20
_SWEEPS: Final = 3


def backup(
    place: Annotated[str, Argument(help="A new folder or s3:// prefix.")],
    home: HomeOption,
    allow_missing: AllowMissing = False,
) -> None:
    """Copy a folder or a bucket as of one moment, and check and seal the copy. Runs may go on meanwhile."""
    from graphquilt.runs import backups

    target = Home(place)
    is_noted = []

    def note() -> None:
        is_noted.append(_note_backup(home, target))

    copied = backups.back_up(home, target, allow_missing=allow_missing, before_copying=note)
    if all(is_noted):
        _note_backup(home, Home(place))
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
    _note_backup(home, Home(backup))
    root = Home(home.location).storage.root
    echo(f"It now uses {root}. Any other blobs/ in the home may be deleted.")
    if moment := copied.erased_as_of:
        echo(f"The list of erased nodes is whole only as of {moment}. Repeat any later `graphquilt erase`.")


def _note_backup(home: Home, backup: Home) -> bool:
    """As a reader, we shut no older release out. Returns whether it is noted."""
    from graphquilt.runs import backups, erasing

    try:
        if backups.is_sealed(home := Home(home.location, is_reader=True)):
            raise UsageError(f"{home.location} is a sealed backup itself, and a note would void its seal")
        erasing.note_backup(home, backup.location, is_sealed=backups.is_sealed(backup))
    except GraphquiltError as error:
        echo(f"warning: `graphquilt erase --status` may not know of {backup.location}: {error}", err=True)
        return False
    return True


def _announce(copied: "Copied", what: str) -> None:
    current = f"run {copied.current} is current" if copied.current else "no run is current"
    echo(f"{what}: {copied.blobs:,} blob(s), and {current}.")
    if copied.missing:
        echo(f"warning: {copied.missing:,} blob(s) are missing; `graphquilt verify` names them", err=True)


def upgrade(home: HomeOption) -> None:
    """Bring a home of 0.4 or earlier up to date, and shut earlier releases out. Stop all of theirs first."""
    from graphquilt.cluster import upgrades
    from graphquilt.embedding import once_reached
    from graphquilt.runs.closing import close_to_readers

    if not home.exists():
        raise UsageError(f"there is no home at {home.location}")
    was_old = upgrades.upgrade(home) if home.cluster else once_reached(home.storage.upgrade, PATIENCE_SECONDS)
    if not home.cluster:
        with open_ledger(home) as ledger, closing(home.blobs()) as blobs:
            close_to_readers(ledger, blobs)
    require_noted_end(home, "upgrade")
    echo(f"Upgraded {home.location}." if was_old else f"{home.location} is up to date.")


def verify(home: HomeOption, run_id: RunOption = None, accept_cut: AcceptCut = False) -> None:
    """Read every copy of all that the home keeps, or of one run's blobs. Exits 0 only if all are sound."""
    from graphquilt.inputs.stored import StoredGraphs
    from graphquilt.progress import say
    from graphquilt.runs import copies
    from graphquilt.runs.status import chosen_run

    home = Home(home.location, is_reader=True)
    warn_of_a_weak_layout(home)
    verdicts: dict[str, copies.Verdict] = {}
    if not home.cluster:
        if accept_cut:
            home.storage.accept_cut()
        if run_id is None:
            home.storage.require_readable()
            home.storage.guard_if_put_back()
    with open_ledger(home) as ledger, closing(home.blobs()) as blobs, ExitStack() as stack:
        has_only_graphs = not (run_id or ledger.runs()) and StoredGraphs(ledger.catalog, blobs).urls()
        record = None if has_only_graphs else chosen_run(ledger, run_id, blobs)
        absent = copies.absent_stores(blobs, say)
        verified = []
        if record:
            with suppress(AccessDeniedError, NotWrittenError):
                stack.callback(ledger.hold(record.night).release)
            if lock := ledger.holds.lock(record.space):  # Unlike a hold, that outlasts a pause.
                stack.enter_context(lock)
            verdict = copies.verify(ledger, blobs, record, absent)
            if ledger.stored(record.night) is None:
                raise GraphquiltError(f"run {record.id} was deleted while it was being verified")
            verdicts[f"run {record.id}" + ("" if verdict.problems else f" ({record.state})")] = verdict
            verified = verdict.refs
        if run_id is None and (verdict := copies.verify_the_rest(ledger, blobs, verified, absent)).refs:
            verdicts["the rest of the home"] = verdict
        for remark in copies.remarks(ledger, blobs, absent) if run_id is None else ():
            echo(f"note: {remark}")
        each = "one copy" if blobs.copies == 1 else f"{blobs.copies} copies"
    uncounted = f", not counting any on {', '.join(absent)}, which gave no answer" if absent else ""
    failures = []
    for what, (refs, problems) in verdicts.items():
        for problem in problems[:PROBLEMS_LISTED]:
            echo(problem)
        if problems:
            found = f"{len(problems):,} problem(s) with the copies of its {len(refs):,} blobs"
            failures.append(f"{what} is not sound: {found}")
        else:
            found = f"{len(refs):,} blobs, {sum(ref.size for ref in refs) / 1e6:,.1f} MB, {each} of each"
            echo(f"{what} is sound: {found}{uncounted}")
    if failures:
        raise GraphquiltError("; ".join(failures) + uncounted)
    try:
        if not home.cluster:
            home.storage.mend_the_logs_end()
    except AccessDeniedError:  # This command has changed nothing, so it has nothing to confirm.
        echo("note: catalog/last-commit is behind. `verify` mends that with keys that may write")
    except GraphquiltError:
        require_noted_end(home)


def _sweep_for_good(spaces: list[str], sweep: "Sweep", find_again: Callable[[], list[str]]) -> list[str]:
    """A repair or a reader may put a copy back on a store that has been swept. Returns what is left."""
    for _ in range(_SWEEPS):
        for space in spaces:
            sweep(space, ())
        if not (spaces := spaces and sorted(set(spaces).intersection(find_again()))):
            break
    return spaces


def adopt(
    home: HomeOption,
    # Frees the room that a lost catalog's runs take; how much was not measured. Off, because they may be the
    # last copies. Give it once no backup of that catalog will be restored. See journal/identity.md.
    delete_unknown: Annotated[
        bool, Option("--delete-unknown", help="Also delete, for good, what the catalog does not know.")
    ] = False,
) -> None:
    """Start over: give the stores to this home's catalog, after the one that they belonged to was lost."""
    from graphquilt.runs.ledger import Ledger
    from graphquilt.runs.retention import free_abandoned, free_old_directions, sweeper, unknown_spaces
    from graphquilt.runs.unknown import give_up, preserve

    if not (home.exists() or Path(home.location).is_dir()):
        raise UsageError(f"there is no home at {home.location}")
    with closing(home.catalog(start_over=True)) as catalog, closing(home.blobs()) as blobs:
        missed = blobs.adopt()
        carry_erasures_over(home)  # At once, since a night can be made from now on.
        sweep = sweeper(ledger := Ledger(catalog), blobs)
        unknown = unknown_spaces(ledger, blobs)
        if delete_unknown:
            left = _sweep_for_good(unknown, sweep, lambda: unknown_spaces(ledger, blobs))
            free_abandoned(ledger, blobs)
            free_old_directions(ledger, blobs)
            blobs.require_swept()
            give_up(ledger)
            if left and not missed:
                raise UnavailableError(
                    f"{len(left)} space(s), such as {left[0]}, are still there: repeat this"
                )
        else:
            preserve(ledger, blobs)  # Now, so that it covers none of the runs to come.
    if unknown:
        fate = "were deleted" if delete_unknown else "are kept, and `--delete-unknown` would delete them"
        echo(f"{len(unknown)} space(s) that this catalog does not know {fate}: {', '.join(unknown[:3])}, ...")
    if missed:
        raise UnavailableError(f"no answer came from {', '.join(missed)}: repeat this when they are back")
    echo("The stores belong to this catalog.")
