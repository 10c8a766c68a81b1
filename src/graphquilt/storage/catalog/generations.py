"""A restore gives a folder or a bucket a new *generation*, whose names no earlier request can know.

The first generation is the home's top, and each later one is `restored/NAME`, with a random name. A restore
takes effect by one conditional write, of the *fence* at the end of the last generation's log. That names the
next generation, and stops every client of the last. `pointers/NAME.follows.LAST` then says the same, so that
the last generation may be deleted. So does its twin, `NAME.after.LAST`.

The `restore` of 0.4 reads nothing of its target but pointers and fences. It stops at a generation that has
no fence and several successors. So one that a later release writes to gets *decoys*, which we pass over.
That of 0.5 passes over those too, and would follow a single other. So one leads it to a dead end, whose name
its error then shows.
"""

import re
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from itertools import pairwise
from typing import Final

from graphquilt.crashpoints import crash_point
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.storage.catalog import CatalogDamagedError, commit_log
from graphquilt.storage.catalog.commit_log import FENCE, Files

FIRST: Final = ""
FOLDER: Final = "restored"
POINTERS: Final = "pointers"
_FOLLOWS: Final = (".follows.", ".after.")
_DECOYS: Final = tuple(f"{number}-keeps-older-releases-out" for number in range(6))
_DEAD_END: Final = "9-a-newer-graphquilt-has-changed-this-home-so-upgrade-this-machine"
_NAME: Final = re.compile(rb"[0-9]{8}-[0-9]{6}-[0-9a-f]{16}")


def new_name() -> str:
    return f"{datetime.now(UTC):%Y%m%d-%H%M%S}-{secrets.token_hex(8)}"


def prefix_of(generation: str) -> str:
    return f"{FOLDER}/{generation}/" if generation else ""


def fence_of(generation: str) -> str:
    return f"{prefix_of(generation)}{commit_log.FOLDER}/{FENCE}"


def lineage(home: Files) -> list[str]:
    """The home's generations in turn, of which the last is in use."""
    pointers = home.list(POINTERS)
    found = [FIRST]
    while found[-1] not in found[:-1]:
        named = _successors(pointers, found[-1])
        if len(named) == 1:  # A second is a late request's, from before the home was emptied.
            found.append(named[0])
            continue
        fence = home.get(fence_of(found[-1]))
        if fence is None and not named:
            return found
        if not _NAME.fullmatch(fence or b""):
            advice = f"write into it the name of the folder in {FOLDER}/ that came next"
            raise CatalogDamagedError(f"{home.url}/{fence_of(found[-1])} is damaged: {advice}")
        found.append(bytes(fence or b"").decode())
    raise CatalogDamagedError(
        f"{home.url}/{fence_of(found[-2])} names {found[-1]}, which cannot have come after it: "
        "if it was made by hand, delete it"
    )


def _successors(pointers: Iterable[str], generation: str) -> list[str]:
    parts = (name.partition(word) for name in pointers for word in _FOLLOWS)
    named = {later for later, follows, last in parts if follows and last == (generation or "first")}
    return sorted(named.difference(_DECOYS, [_DEAD_END]))


def keep_older_restores_out(home: Files, generation: str) -> None:
    decoys = {f"{decoy}{_FOLLOWS[0]}{generation or 'first'}" for decoy in _DECOYS[:3]}
    decoys |= {f"{_DEAD_END}{word}{generation or 'first'}" for word in _FOLLOWS}
    decoys |= {f"{decoy}{_FOLLOWS[0]}{_DEAD_END}" for decoy in _DECOYS[3:]}
    log = f"{prefix_of(generation)}{commit_log.FOLDER}"
    if (missing := decoys - home.list(POINTERS).keys()) and home.list(log):  # Its mount may have gone.
        for name in sorted(missing):
            home.create(f"{POINTERS}/{name}", b"", through=log)


def switch(home: Files, earlier: list[str], generation: str) -> bool:
    """Make this generation follow the `earlier` ones. Returns False if another restore was first."""
    fence = fence_of(earlier[-1])
    name = generation.encode()
    log = f"{prefix_of(generation)}{commit_log.FOLDER}"
    if _successors(home.list(POINTERS), earlier[-1]):
        return False
    if not home.list(log):
        raise GraphquiltError(f"{home.url}/{log} was deleted while it was being written, so it is not used")
    if not home.create(fence, name, through=log) and bytes(home.get(fence) or b"") != name:
        return False
    if set(_successors(home.list(POINTERS), earlier[-1])) - {generation}:
        return False  # Its fence was deleted with the last generation, and its pointer outranks ours.
    crash_point("restore-after-switch")
    with after_the_switch():
        for last, later in pairwise([*earlier, generation]):  # An earlier restore may have been killed here.
            for word in _FOLLOWS:
                home.create(f"{POINTERS}/{later}{word}{last or 'first'}", b"", through=log)
    return True


@contextmanager
def after_the_switch() -> Iterator[None]:
    """No error from here on may read like a refusal, which leaves the home as it was."""
    try:
        yield
    except (GraphquiltError, OSError) as error:
        raise UnavailableError(f"the home is restored, but delete nothing in it: {error}") from error
