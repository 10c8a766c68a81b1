"""Copies a folder or a bucket into a backup, and a backup into a home.

Both read the catalog as of one moment, copy and check the blobs into a new generation of the target, and then
switch to it. Neither changes its source, nor anything that the target had, however late it wakes. The copy
has a new identity, no leases, no cache and no open exports. A backup then gets its `Seal`.
"""

import hashlib
import secrets
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import partial
from itertools import compress
from pathlib import PurePosixPath
from typing import Final, Literal, NamedTuple, Self, TypeAlias, cast

from pydantic import ValidationError

from graphquilt.crashpoints import crash_point
from graphquilt.errors import (
    AccessDeniedError,
    BlobMissedError,
    GraphquiltError,
    UnavailableError,
    UsageError,
)
from graphquilt.home import SETTINGS_FILE, Home
from graphquilt.runs import erasures, sharing, unknown
from graphquilt.runs.access import Access
from graphquilt.runs.closing import close_to_readers
from graphquilt.runs.copies import Inventory, name_of
from graphquilt.runs.exporting import restores
from graphquilt.runs.ledger import Ledger
from graphquilt.runs.steps import Steps
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import DIRECTIONS, BlobRef, Blobs, Sealed, bucket_blobs, is_scratch
from graphquilt.storage.blobs.disk import DAMAGED
from graphquilt.storage.bucket import Bucket
from graphquilt.storage.catalog import (
    ABSENT,
    Catalog,
    CatalogDamagedError,
    Entry,
    commit_log,
    generations,
    value_of,
)
from graphquilt.storage.catalog.commit_log import Listing, State
from graphquilt.storage.catalog.ownership import IDENTITY_KEY

TRIES: Final = 3
_BLOBS_AT_ONCE: Final = 8
_DIGEST_LENGTH: Final = 64
_ORIGIN_KEY: Final = "copied-from"
_LACKED_KEY: Final = "lacked-when-copied"

Excused: TypeAlias = Callable[[Ledger, list[BlobRef]], set[str]]
"""Which of these blobs a copy may lack."""
SEAL_FILE: Final = "seal.json"
_LOCAL: Final = ("ballast", "last-ballast")
"""A folder's log makes and deletes these as its disk has room."""


class Copied(NamedTuple):
    current: str | None
    """The ID of the copy's current run."""
    blobs: int
    missing: int
    """How many blobs the copy needs and lacks."""
    generation: str
    catalog: State
    erased_as_of: str = ""
    """The time of its list of erased nodes, if a restore found no catalog whose own list it could keep."""


class _OvertakenError(Exception):
    """Retention has removed blobs that were needed at the moment which was being copied."""


class _Moment:
    """As much of a `Catalog` as reading needs."""

    def __init__(self, state: State) -> None:
        self._entries = state.entries

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def scan(self, prefix: str) -> dict[str, Entry]:
        return {key: entry for key, entry in self._entries.items() if key.startswith(prefix)}


def back_up(
    home: Home,
    backup: Home,
    *,
    allow_missing: bool = False,
    before_copying: Callable[[], None] = lambda: None,
) -> Copied:
    """The backup is itself a home. Runs and readers may go on meanwhile."""
    _require_no_cluster(home, backup)
    home.storage.require_readable()
    backup.storage.make_top()
    begun = (
        Home(backup.location, generation=name) for name in backup.storage.files().folders(generations.FOLDER)
    )
    is_sealed = backup.top().get(SEAL_FILE) is not None
    if is_sealed or backup.exists() or any(each.storage.blobs().spaces() for each in begun):
        raise UsageError(f"{backup.location} holds a home, or the start of a backup: choose a new place")
    # The new seal would hide what the home lacks, if that is a copy itself.
    state = _read_catalog(home)
    home.storage.require_whole()
    _check_seal(home, state, allow_missing=allow_missing)
    excused = partial(_done_without, home.storage.blobs())
    before_copying()
    copied = _copy_and_switch(home, backup, [generations.FIRST], excused, allow_missing=allow_missing)
    crash_point("before-the-seal")
    _put_seal_on(Home(backup.location, generation=copied.generation), copied.catalog)
    return copied


def restore(
    backup: Home,
    home: Home,
    *,
    allow_missing: bool = False,
    is_whole: bool = False,
    say: Callable[[str], object] = lambda _: None,
) -> Copied:
    """Until its switch, the home is as it was. What it had before stays where it is.

    `is_whole` is the user's word for a copy that no seal vouches for.
    """
    _require_no_cluster(backup, home)
    state = _read_catalog(backup)
    if not allow_missing:
        backup.storage.require_whole()
    if doubt := _check_seal(backup, state, allow_missing=allow_missing):
        found = f"{backup.location} {doubt}. {_how_far_it_goes(backup, state)}"
        if not is_whole:
            raise UsageError(
                f"{found} A copy that was cut short can look just like an earlier one, so nothing was "
                "copied. If this is the one that you mean, give `--is-whole`"
            )
        say(found)
    home.storage.make_top()
    earlier = generations.lineage(home.top())
    has_all_erasures = _is_the_whole_original(Home(home.location, generation=earlier[-1]), state)
    erased_as_of = "" if has_all_erasures else _time(state.changed or state.written or 0)
    copied = _copy_and_switch(
        backup, home, earlier, _never_copied, allow_missing=allow_missing, is_sealed=not doubt
    )
    restored = Home(home.location, generation=copied.generation)
    with generations.after_the_switch(), closing(restored.storage.new_log()) as catalog:
        restores.after_the_switch(restored, catalog)
        restored.storage.record_the_notes_time()
    return copied._replace(erased_as_of=erased_as_of)


def _is_the_whole_original(home: Home, copy: State) -> bool:
    """Only then does the home know of every erasure since the copy was made."""
    with suppress(GraphquiltError):
        values = {key: entry.value for key, entry in _read_catalog(home).entries.items()}
        home.storage.require_whole()
        erasures.require_sound(home.storage.blobs(), values)
        origins = {copy.entries[key].value for key in (IDENTITY_KEY, _ORIGIN_KEY) if key in copy.entries}
        return values.get(IDENTITY_KEY) in origins
    return False


def _how_far_it_goes(copy: Home, state: State) -> str:
    current = Steps(Ledger(cast(Catalog, _Moment(state)))).current()
    run = f"Its current run is {current.id}" if current else "It has no current run"
    if current and (ended := current.step.made if current.step else current.ended):
        run += f", which ended at {_time(ended)}"
    if state.changed:
        return f"{run}. Its last commit was made at {_time(state.changed)}."
    files = copy.storage.files().list(commit_log.FOLDER).values()
    dated = state.written or max((listed.written for listed in files), default=0)
    return f"{run}. Its last commit is dated {_time(dated)}, though copying may have made that later."


def _time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _copy_and_switch(
    source: Home,
    target: Home,
    earlier: list[str],
    excused: Excused,
    *,
    allow_missing: bool,
    is_sealed: bool = False,
) -> Copied:
    last = Home(target.location, generation=earlier[-1])
    for _ in range(TRIES):
        new = Home(target.location, generation=generations.new_name())
        with suppress(_OvertakenError):
            copied = _copy(source, new, last, excused, allow_missing=allow_missing, is_sealed=is_sealed)
            break
    else:
        raise GraphquiltError(
            f"{source.location} kept removing blobs before they could be copied, so nothing was: repeat this"
        )
    last.storage.new_log().prepare()
    crash_point("restore-before-switch")
    if not generations.switch(target.top(), earlier, new.generation):
        raise GraphquiltError(
            f"another restore or backup to {target.location} was first, so this one did nothing"
        )
    with generations.after_the_switch():
        if settings := new.restored_settings():
            target.top().create(SETTINGS_FILE, settings)
            with suppress(AccessDeniedError):  # A backup's keys often may not delete. The top's copy wins.
                target.top().delete([generations.prefix_of(new.generation) + SETTINGS_FILE])
        new.storage.close_the_top()
        new.storage.mark_as_in_use()
    return copied


def _require_no_cluster(*homes: Home) -> None:
    for home in homes:
        if home.cluster:
            raise UsageError(f"{home.location} is a cluster's: see `graphquilt cluster backup` and `restore`")


def _copy(
    source: Home, target: Home, replaced: Home, excused: Excused, *, allow_missing: bool, is_sealed: bool
) -> Copied:
    state = _fresh_start(moment := _read_catalog(source))
    identity = state.entries[IDENTITY_KEY].value.decode()
    ledger = Ledger(cast(Catalog, _Moment(state)))
    blobs = source.storage.blobs()
    lasting = _precious(ledger, blobs)
    needed = _needed(ledger, lasting, excused)
    cached = _cached(ledger, blobs).difference(map(name_of, lasting))
    files = {
        name: file
        for name, file in _precious_files(source.storage.files(), blobs).items()
        if name not in cached
    }
    if not allow_missing:
        _require_all(source, needed - files.keys(), "lacks", excused)

    log = target.storage.new_log()
    log.prepare()
    access = Access(target, replaced)
    access.give_to_writers()
    copies = target.storage.blobs(lambda: identity)
    with ThreadPoolExecutor(_BLOBS_AT_ONCE) as pool:
        copy = partial(_copy_blob, source.storage.files(), copies)
        sound = set(compress(files, pool.map(copy, files.values())))
    # A list of blobs that could not be read just then may have been copied since.
    lasting += _precious(ledger, copies)
    needed = _needed(ledger, lasting, excused)
    spoilt = files.keys() - sound if is_sealed else set()  # Each was sound when the seal was put on.
    missing = set(map(name_of, lasting)) - sound | spoilt
    if (lacking := needed - sound | spoilt) and (
        not allow_missing or (not is_sealed and _was_overtaken(source, moment, lacking))
    ):
        for space in copies.spaces():
            copies.sweep(space)
        if allow_missing:
            raise _OvertakenError
        if spoilt:
            raise _refusal(source, lacking, "has lost or damaged")
        _require_all(source, lacking, "has lost or damaged", excused)
    if sound - _precious_files(target.storage.files(), copies).keys():
        raise GraphquiltError(
            f"{target.storage.root} was deleted while it was being written, so it is not used"
        )
    if settings := source.top().get(SETTINGS_FILE) or source.restored_settings():
        target.top().create(generations.prefix_of(target.generation) + SETTINGS_FILE, bytes(settings))
    state.entries.pop(_LACKED_KEY, None)
    if lacked := sorted(missing - needed - spoilt):
        state.entries[_LACKED_KEY] = Entry(" ".join(lacked).encode(), state.revision)
    restores.before_the_switch(state, copies, replaced)
    access.give_to_writers()
    close_to_readers(ledger, copies)
    access.let_readers_in()
    log.begin_with(state)
    current = Steps(ledger).current()
    return Copied(current.id if current else None, len(sound), len(missing), target.generation, state)


def _precious(ledger: Ledger, blobs: Blobs) -> list[BlobRef]:
    """All that nobody can make again, also of the runs that the catalog does not know."""
    named = Inventory(ledger, blobs).refs(with_caches=False)
    return named + unknown.unnamed_blobs(ledger, blobs, named)


def _cached(ledger: Ledger, blobs: Blobs) -> set[str]:
    """Only what a cache names may be left out."""
    names: set[str] = set()
    for run in ledger.runs():
        with suppress(BlobMissedError):
            names.update(map(name_of, sharing.cached(blobs, run)))
    return names


def _done_without(blobs: Blobs, ledger: Ledger, lasting: list[BlobRef]) -> set[str]:
    """The losses that a home has left behind, and that need not stop its backups.

    The current run needs all that it has. A run that did without a blob may have made an equal one, and so
    may a later run. Those are needed too.
    """
    runs, current = ledger.runs(), ledger.current()
    if current is None:
        return set()
    in_use = set(map(name_of, ledger.kept(current)))
    with suppress(BlobMissedError):  # Its manifest is needed anyway.
        in_use.update(map(name_of, sharing.published_again(blobs, current)))
    orders = {digest: run.order for run in runs if run.order <= current.order for digest in run.spec.lost}
    return {
        name_of(ref)
        for ref in lasting
        if ref.digest in orders
        and not any(run.order >= orders[ref.digest] and run.owns(ref.space) for run in runs)
    } - in_use


def _never_copied(ledger: Ledger, _: list[BlobRef]) -> set[str]:
    """What a backup lacked from the start. Anything else it has lost since."""
    return set((value_of(ledger.catalog, _LACKED_KEY) or b"").decode().split())


def _needed(ledger: Ledger, lasting: list[BlobRef], excused: Excused) -> set[str]:
    return set(map(name_of, lasting)) - excused(ledger, lasting)


def _read_catalog(home: Home) -> State:
    try:
        state = home.storage.peek()
    except CatalogDamagedError as error:
        what, _, _ = str(error).rpartition(": ")  # The advice is for a home.
        raise UsageError(f"{what}, so nothing was copied") from error
    if state.revision == ABSENT:
        raise UsageError(f"{home.location} has no catalog, so it is no home and no whole backup of one")
    return state


def _fresh_start(state: State) -> State:
    """Whoever held a lease, or acts for the old identity, has no part in the copy."""
    revision = state.revision + 1
    entries = {key: entry for key, entry in state.entries.items() if key not in state.lease_of}
    if origin := entries.get(IDENTITY_KEY):
        entries[_ORIGIN_KEY] = Entry(origin.value, revision)
    entries[IDENTITY_KEY] = Entry(secrets.token_hex(8).encode(), revision)
    nonce = secrets.token_hex(8)
    return State(revision=revision, nonce=nonce, log=nonce, entries=entries, changed=state.changed)


def _precious_files(files: Bucket, blobs: Blobs) -> dict[str, tuple[str, BlobRef]]:
    """The file of each blob, by the blob's name. One that the catalog does not know may be a last copy."""
    found = {}
    for space in blobs.spaces():
        if not is_scratch(space) and not space.startswith(DIRECTIONS):
            folder = f"{bucket_blobs.FOLDER}/{space}"
            for name, listed in files.list(folder).items():
                ref = BlobRef.listed(space, name[:_DIGEST_LENGTH], listed.size)
                found[name_of(ref)] = (f"{folder}/{name}", ref)
    return found


def _copy_blob(source: Bucket, target: Blobs, file: tuple[str, BlobRef]) -> bool:
    """Returns whether it was sound."""
    path, ref = file
    try:
        data = source.get(path, ref.size)
    except UnavailableError as error:
        if not any(f"(os error {number})" in str(error) for number in DAMAGED):
            raise
        return False
    if data is None or hashlib.sha256(data).hexdigest() != ref.digest:
        return False
    target.put(Sealed(ref, data))
    crash_point("while-copying-a-home")
    return True


def _was_overtaken(source: Home, moment: State, missing: set[str]) -> bool:
    """Whether the catalog has since given up one of these blobs, whatever else the home has lost."""
    now = _read_catalog(source)
    if now.revision == moment.revision:
        return False
    lasting = _precious(Ledger(cast(Catalog, _Moment(now))), source.storage.blobs())
    return not missing.issubset(map(name_of, lasting))


def _require_all(source: Home, missing: Collection[str], how: str, excused: Excused) -> None:
    """They are damage only if the catalog still needs them. Retention writes to it before it deletes."""
    if not missing:
        return
    ledger = Ledger(cast(Catalog, _Moment(_read_catalog(source))))
    lasting = _precious(ledger, source.storage.blobs())
    if lost := _needed(ledger, lasting, excused).intersection(missing):
        raise _refusal(source, lost, how)
    raise _OvertakenError


def _refusal(source: Home, lost: Collection[str], how: str) -> UsageError:
    return UsageError(
        f"{source.location} {how} {len(lost):,} blob(s) that its catalog names, "
        f"such as {min(lost)}, so nothing was copied. `--allow-missing` does without them"
    )


class Seal(Frozen):
    """The last file of a backup, which shows that it is whole, and that nothing has changed it since."""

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


def _put_seal_on(backup: Home, state: State) -> None:
    """`state` is what its catalog began with."""
    seal = Seal.of(backup, state)
    log = generations.prefix_of(backup.generation) + commit_log.FOLDER
    if not any(name.startswith(log) for name in seal.files):
        raise GraphquiltError(f"{backup.location} was deleted while it was being written")
    top, data = backup.top(), seal.model_dump_json(indent=1).encode()
    if not top.create(SEAL_FILE, data, through=log) and bytes(top.get(SEAL_FILE) or b"") != data:
        raise GraphquiltError(f"another backup has sealed {backup.location}: repeat this in a new place")


def is_sealed(place: Home) -> bool:
    """Whether it has a seal, and has had no commit since."""
    with suppress(ValidationError):
        seal = Seal.model_validate_json(bytes(place.top().get(SEAL_FILE) or b""))
        return (
            place.generation == seal.generation
            and Seal.of(place, _read_catalog(place)).catalog == seal.catalog
        )
    return False


def _check_seal(place: Home, state: State, *, allow_missing: bool) -> str | None:
    """Say why no seal vouches for this place, whose catalog has this state, or else return None.

    Raises if the seal is that of this catalog, and the place lacks a file that it lists.
    """
    if (data := place.top().get(SEAL_FILE)) is None:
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
