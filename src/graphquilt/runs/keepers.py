"""*Keepers* are the machines that may have scratch where the home does not show it.

erased-keepers/FENCE-TOKEN  those of one driver's turn, from before they get any. This outlasts all else
keepers/SPACE               those that a run has used, so that `cancel` can tell what it has not reached

They are the workers of someone else's Dask or Ray, and any machine that works alone for a bucket. Each is
known by a random mark in its folder, since names and paths are used again. It is struck off by whoever sees
it cleared, or by an operator who names it.

What a machine keeps for a bucket lies in its own temporary folder, where no other's retention looks.
"""

import json
import secrets
import socket
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Final

from graphquilt.errors import GraphquiltError
from graphquilt.inputs.erased import ERASED
from graphquilt.paths import mark_of
from graphquilt.runs.ledger import LEADER, Ledger, keepers_key
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.split import SplitBlobs
from graphquilt.storage.catalog import ABSENT, value_of
from graphquilt.storage.formats import CACHED

_OF_TURNS: Final = f"{ERASED}-keepers/"


def keeper(name: str, mark: str) -> str:
    return f"{name}@{mark}"


def turn_key(fence: int) -> str:
    return f"{_OF_TURNS}{fence}-{secrets.token_hex(4)}"


def sweep_local_scratch(ledger: Ledger, blobs: Blobs, *, ending: int = ABSENT) -> None:
    """Delete all that no unfinished run or table needs. A task that misses a cached copy fetches it again.

    If nothing is left, this machine is struck off. A driver gives the fence of the turn that it is `ending`.
    """
    if not isinstance(blobs, SplitBlobs):
        return
    spaces = blobs.scratch.spaces()  # This comes first, so that the catalog knows the owner of each.
    copies = {space for space in spaces if space.endswith(CACHED)}
    for space in copies:
        blobs.scratch.sweep(space)
    with suppress(GraphquiltError):
        if spaces != copies:
            held = ledger.holds.spaces()
            runs, unreadable = ledger.records()
            in_use = held | {each.space for each in unreadable.values()} | {run.space for run, _ in runs}
            in_use -= {run.space for run, _ in runs if not run.is_resumable}
            for space in spaces - copies:
                if not space.startswith(tuple(in_use)):
                    blobs.scratch.sweep(space)
        over = turns_that_are_over(ledger, ending)
        if isinstance(blobs.scratch, FolderBlobs) and not blobs.scratch.spaces():
            if ledger.is_leader(ending):  # So no task is writing one.
                blobs.scratch.drop_drafts()
            if not blobs.scratch.drafts():
                strike_off(ledger, over, here(blobs, may_mark=False))


def of_turns(ledger: Ledger) -> set[str]:
    return {name for entry in ledger.catalog.scan(_OF_TURNS).values() for name in json.loads(entry.value)}


def turns_that_are_over(ledger: Ledger, ending: int = ABSENT) -> list[str]:
    """Their keys. A driver that is at work may give its keepers more."""
    keys, leader = ledger.catalog.scan(_OF_TURNS), ledger.catalog.get(LEADER)
    at_work = leader.revision if leader and leader.revision != ending else ABSENT
    return [key for key in keys if not key.startswith(f"{_OF_TURNS}{at_work}-")]


def of(ledger: Ledger, run: RunRecord) -> set[str]:
    return set(json.loads(value_of(ledger.catalog, keepers_key(run), b"[]")))


def add(ledger: Ledger, key: str, names: Collection[str]) -> None:
    _change(ledger, key, lambda noted: noted.union(names))


def strike_off(ledger: Ledger, keys: Collection[str], names: Collection[str]) -> None:
    """A keeper goes by its mark, under whatever name. One that was noted with no mark goes by its name."""
    struck = {part for each in names for part in (each, *each.rsplit("@", 1))}
    for key in keys if names else ():
        _change(ledger, key, lambda noted: {each for each in noted if each.rpartition("@")[2] not in struck})


def unfinished(ledger: Ledger) -> list[RunRecord]:
    """The runs that have been cancelled, or may yet be."""
    return [run for run, _ in ledger.records()[0] if not run.has_vectors]


def give_up(ledger: Ledger, names: Collection[str]) -> None:
    """Take an operator's word that these have nothing any more."""
    strike_off(ledger, [*turns_that_are_over(ledger), *map(keepers_key, unfinished(ledger))], names)


def here(blobs: Blobs, *, may_mark: bool = True) -> set[str]:
    """This machine, if it keeps scratch for a bucket. Each of its users has another folder."""
    if not (isinstance(blobs, SplitBlobs) and isinstance(blobs.scratch, FolderBlobs)):
        return set()
    folder = blobs.scratch.folder
    mark = mark_of(folder, may_make=may_mark)
    return {keeper(f"{socket.gethostname()}:{folder}", mark)} if mark else set()


def clear_here(ledger: Ledger, blobs: Blobs, *, ending: int = ABSENT) -> None:
    """Sweep this machine's scratch, and strike it off for the ended runs of which it then has none."""
    if not isinstance(blobs, SplitBlobs):
        return
    machine = here(blobs)
    known = {part for each in machine for part in (each, each.rpartition("@")[0])}
    runs = [run for run in unfinished(ledger) if of(ledger, run) & known]
    ended = [run for run in runs if not run.is_resumable]
    if ended or not runs:  # One that may be resumed here has use for the cached copies.
        sweep_local_scratch(ledger, blobs, ending=ending)
    spaces = blobs.scratch.spaces()
    strike_off(ledger, [keepers_key(run) for run in ended if not any(map(run.owns, spaces))], machine)


def _change(ledger: Ledger, key: str, change: Callable[[set[str]], set[str]]) -> None:
    while True:
        entry = ledger.catalog.get(key)
        noted = set(json.loads(entry.value)) if entry else set()
        if (names := change(noted)) == noted:
            return
        put = {key: json.dumps(sorted(names)).encode()} if names else {}
        expect = {key: entry.revision if entry else ABSENT}
        if ledger.catalog.commit(expect=expect, put=put, delete=[] if names else [key]):
            return
