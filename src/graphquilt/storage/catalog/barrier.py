"""The objects that keep older releases out of a log. They sort after every commit, so each listing has them.

From 0.5 on, a release reads the home's format from the name of the *notice*, at which 0.3 fails too. Version
0.4 ignores what it does not know, and answers damage with `adopt`, which would set the catalog aside. So it
gets a *decoy*: a sound checkpoint that outranks the real log, and then a commit that nobody can replay.
journal/keeping-older-releases-out.md has the other options.
"""

import re
from collections.abc import Collection, Iterable
from typing import Final

from graphquilt.storage.catalog.commit_log import (
    CHECKPOINT,
    FENCE,
    FOLDER,
    Commit,
    Files,
    Names,
    State,
    name_of,
)
from graphquilt.storage.catalog.versions import FORMAT, UNSTATED

_NOTICE: Final = f"{FENCE}9-needs-format-"
_NOTICE_NAME: Final = re.compile(rf"{_NOTICE}([0-9]+){CHECKPOINT}")


def _objects() -> dict[str, bytes]:
    """In this order, 0.4 sees at each moment either the real log with a stray, or the decoy.

    That begins at the number of a restore's fence, which 0.4 would otherwise take for a damaged commit.
    """
    start = State(revision=int(FENCE), nonce="decoy")
    beside = Commit(nonce=start.nonce, needs_copy=True)
    unplayable = Commit(nonce="upgrade", parent=start.nonce, needs_copy=True, renew=-1)
    last = Names.of_commit(start.revision + 1, start.nonce)
    checkpoint = Names.of_checkpoint(start)
    return {
        f"{_NOTICE}{FORMAT}{CHECKPOINT}": b"This keeps older releases of graphquilt out.\n",
        last.copy: unplayable.encode(),
        checkpoint.original: start.encode(),
        Names.of_commit(start.revision, "").copy: beside.encode(),
        checkpoint.copy: start.encode(),
        last.original: unplayable.encode(),
        Names.of_commit(start.revision, start.nonce).copy: beside.encode(),
    }


_OBJECTS: Final = _objects()


def format_of(names: Iterable[str]) -> int:
    """By a listing of the log's folder."""
    return max((int(match[1]) for name in names if (match := _NOTICE_NAME.fullmatch(name))), default=UNSTATED)


def was_begun(files: Files) -> bool:
    """Whether a release from 0.5 on has written to the log. Any one of the objects may have been lost."""
    names = files.list(FOLDER, after=name_of(int(FENCE) - 2))
    return format_of(names) > UNSTATED or not names.keys().isdisjoint(_OBJECTS)


def stands(names: Collection[str]) -> bool:
    return all(name in names for name in _OBJECTS)


def put_up(files: Files) -> None:
    for name, content in _OBJECTS.items():
        files.create(f"{FOLDER}/{name}", content)
