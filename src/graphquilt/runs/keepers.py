"""A run's *keepers* are the machines that may have its scratch where the home does not show it.

They are the workers of someone else's Dask or Ray, and any machine that ran it alone for a bucket. A driver
notes them as it goes, and whoever clears one strikes it off. So `cancel` can tell what it has not reached.

What a machine keeps for a bucket lies in its own temporary folder, where no other's retention looks.
"""

import json
import socket
from collections.abc import Callable, Collection
from contextlib import suppress

from graphquilt.errors import GraphquiltError
from graphquilt.runs.ledger import Ledger, keepers_key
from graphquilt.runs.records import RunRecord
from graphquilt.storage.blobs import Blobs
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.split import SplitBlobs
from graphquilt.storage.catalog import ABSENT, value_of
from graphquilt.storage.formats import CACHED


def sweep_local_scratch(ledger: Ledger, blobs: Blobs) -> None:
    """Delete all that no unfinished run or table needs. A task that misses a cached copy fetches it again."""
    if not isinstance(blobs, SplitBlobs):
        return
    spaces = blobs.scratch.spaces()  # This comes first, so that the catalog knows the owner of each.
    copies = {space for space in spaces if space.endswith(CACHED)}
    for space in copies:
        blobs.scratch.sweep(space)
    if spaces == copies:
        return
    with suppress(GraphquiltError):
        held = ledger.holds.spaces()
        runs, unreadable = ledger.records()
        in_use = held | {each.space for each in unreadable.values()} | {run.space for run, _ in runs}
        in_use -= {run.space for run, _ in runs if not run.is_resumable}
        for space in spaces - copies:
            if not space.startswith(tuple(in_use)):
                blobs.scratch.sweep(space)


def of(ledger: Ledger, run: RunRecord) -> set[str]:
    return set(json.loads(value_of(ledger.catalog, keepers_key(run), b"[]")))


def add(ledger: Ledger, run: RunRecord, names: Collection[str]) -> None:
    _change(ledger, run, lambda noted: noted.union(names))


def strike_off(ledger: Ledger, run: RunRecord, names: Collection[str]) -> None:
    _change(ledger, run, lambda noted: noted.difference(names))


def runs_on(ledger: Ledger, names: Collection[str]) -> list[RunRecord]:
    """The runs that have one of these keepers, and have been or may yet be cancelled."""
    runs = (run for run, _ in ledger.records()[0] if not run.has_vectors)
    return [run for run in runs if not of(ledger, run).isdisjoint(names)]


def here(blobs: Blobs) -> set[str]:
    """This machine, if it keeps scratch for a bucket. Each of its users has another folder."""
    if isinstance(blobs, SplitBlobs) and isinstance(blobs.scratch, FolderBlobs):
        return {f"{socket.gethostname()}:{blobs.scratch.folder}"}
    return set()


def clear_here(ledger: Ledger, blobs: Blobs) -> None:
    """Sweep this machine's scratch, and strike it off for the ended runs of which it then has none."""
    if not isinstance(blobs, SplitBlobs):
        return
    ended = [run for run in runs_on(ledger, here(blobs)) if not run.is_resumable]
    if ended:
        sweep_local_scratch(ledger, blobs)
    for run in ended:
        if not any(map(run.owns, blobs.scratch.spaces())):
            strike_off(ledger, run, here(blobs))


def _change(ledger: Ledger, run: RunRecord, change: Callable[[set[str]], set[str]]) -> None:
    key = keepers_key(run)
    while True:
        entry = ledger.catalog.get(key)
        noted = set(json.loads(entry.value)) if entry else set()
        if (names := change(noted)) == noted:
            return
        put = {key: json.dumps(sorted(names)).encode()}
        if ledger.catalog.commit(expect={key: entry.revision if entry else ABSENT}, put=put):
            return
