"""The last file of a backup, which shows that it is whole, and that nothing has changed it since."""

import hashlib
from pathlib import PurePosixPath
from typing import Final, Literal, Self

from pydantic import ValidationError

from graphquilt.errors import GraphquiltError, UsageError
from graphquilt.home import SETTINGS_FILE, Home
from graphquilt.settings import Frozen
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import commit_log, generations
from graphquilt.storage.catalog.commit_log import Listing, State

FILE: Final = "seal.json"
_LOCAL: Final = ("ballast", "last-ballast")
"""A folder's log makes and deletes these as its disk has room."""


class Seal(Frozen):
    format: Literal["graphquilt-seal-1"]
    generation: str
    catalog: str
    """The SHA-256 of the keys that last. The holds of the backup's readers are not among them."""
    settings: str
    """The SHA-256 of the settings."""
    files: dict[str, int]
    """The size of each. A blob's name is its SHA-256, and each object of the log has a checksum."""

    @classmethod
    def of(cls, backup: Home, state: State) -> Self:
        """As the backup is now, if its catalog has this state."""
        top = Bucket(backup.location)
        folders = commit_log.FOLDER, generations.POINTERS, generations.prefix_of(backup.generation)
        files = {
            name: listed.size
            for folder in folders
            for name, listed in top.walk(folder.rstrip("/")).items()
            if PurePosixPath(name).name not in _LOCAL
        }
        if settings := top.get(SETTINGS_FILE):
            files[SETTINGS_FILE] = len(settings)
        lasting = {key: entry for key, entry in sorted(state.entries.items()) if key not in state.lease_of}
        catalog = hashlib.sha256()
        for key, entry in lasting.items():
            catalog.update(b"%s %d %d %s" % (key.encode(), entry.revision, len(entry.value), entry.value))
        return cls(
            format="graphquilt-seal-1",
            generation=backup.generation,
            catalog=catalog.hexdigest(),
            settings=hashlib.sha256(settings or b"").hexdigest(),
            files=files,
        )


def put_on(backup: Home, state: State) -> None:
    """`state` is what its catalog began with."""
    seal = Seal.of(backup, state)
    log = generations.prefix_of(backup.generation) + commit_log.FOLDER
    if not any(name.startswith(log) for name in seal.files):
        raise GraphquiltError(f"{backup.location} was deleted while it was being written")
    top, data = backup.top(), seal.model_dump_json(indent=1).encode()
    if not top.create(FILE, data, through=log) and bytes(top.get(FILE) or b"") != data:
        raise GraphquiltError(f"another backup has sealed {backup.location}: repeat this in a new place")


def check(place: Home, state: State, *, allow_missing: bool) -> str | None:
    """Say why no seal vouches for this place, whose catalog has this state, or else return None.

    Raises if the seal is that of this catalog, and the place lacks a file that it lists.
    """
    if (data := place.top().get(FILE)) is None:
        return "has no seal"
    try:
        seal = Seal.model_validate_json(bytes(data))
    except ValidationError:
        return "has a damaged seal"
    if place.generation != seal.generation or (now := Seal.of(place, state)).catalog != seal.catalog:
        return "has been changed since it was sealed"
    lacked = {name for name, size in seal.files.items() if now.files.get(name) != size}
    lacked -= _pruned(place, seal) | (now.files.keys() & {SETTINGS_FILE})  # That may have been edited.
    if lacked and not allow_missing:
        raise UsageError(
            f"{place.location} lacks {len(lacked):,} file(s) that its seal lists, or a part of them, such as "
            f"{min(lacked)}, so nothing was copied. `--allow-missing` does without them"
        )
    if any(name.startswith(generations.POINTERS) for name in now.files.keys() - seal.files.keys()):
        return "has had another backup copied over it"
    if SETTINGS_FILE in now.files and now.settings != seal.settings:
        return f"has another {SETTINGS_FILE} than it was sealed with"
    return None


def _pruned(place: Home, seal: Seal) -> set[str]:
    """After many holds, a later checkpoint takes the place of the objects that the log began with."""
    log = Listing(place.storage.files())
    if log.checkpoints.keys().isdisjoint(log.commits):
        return set()
    numbered = f"{generations.prefix_of(seal.generation)}{commit_log.FOLDER}/0"
    return {name for name in seal.files if name.startswith(numbered)}
