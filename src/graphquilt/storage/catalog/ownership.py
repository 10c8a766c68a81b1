"""Records which catalog a folder of blobs belongs to, and which store's disk it is.

Every catalog has a random identity. The first catalog to write to a store leaves that identity in a file, its
*stamp*, and from then on the store accepts writes and deletions from no other. So a new or mistaken catalog
cannot delete another's runs. A cluster's store asks its own catalog for that identity, so that no other can
be first. A restore gives a cluster's catalog a later *epoch*, which is part of its identity. A store takes
that too only from its own catalog. journal/identity.md and journal/epochs.md give the reasons.
"""

import re
import secrets
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple, Self

from graphquilt.errors import OutcomeUnknownError, UnavailableError, UsageError
from graphquilt.paths import close_to_others, locked
from graphquilt.storage.catalog import ABSENT, Catalog
from graphquilt.storage.durable import create_checked, make_folder, read_checked, sync_parents, write_checked

IDENTITY_KEY: Final = "identity"
IDENTITY_PATTERN: Final = r"^([A-Za-z0-9]+)(?:-([0-9]{1,6})-([a-f0-9]+))?$"
OF_A_HOME: Final = "embedded"
"""The name of a disk that is no node's. Other users may share it."""
_CANARY: Final = "whole"
"""An empty file beside the stamp. `rm -r *` takes it, and does so after all the spaces."""


class WrongOwnerError(UsageError):
    """The folder belongs to another catalog, or to a store of another name."""


class Epoch(NamedTuple):
    """One life of a catalog, from its founding or a restore to the next restore. As text, it is the identity.

    Only a catalog whose members graphquilt runs has any but epoch 0.
    """

    catalog: str
    number: int = 0
    nonce: str = ""
    """Two restores that know nothing of each other may choose the same number."""

    @classmethod
    def parse(cls, identity: str) -> Self:
        if not (match := re.fullmatch(IDENTITY_PATTERN, identity)):
            return cls(identity)
        return cls(match[1], int(match[2] or 0), match[3] or "")

    @classmethod
    def draw(cls, number: int, catalog: str = "") -> Self:
        """Of this catalog, or else of a new one."""
        return cls(catalog or secrets.token_hex(8), number, secrets.token_hex(4))

    def __str__(self) -> str:
        return f"{self.catalog}-{self.number}-{self.nonce}" if self.number else self.catalog

    def follows(self, other: "Epoch") -> bool:
        return self.catalog == other.catalog and self > other


def check_epoch(identity: str, own: str) -> None:
    if identity != own and Epoch.parse(identity).catalog == Epoch.parse(own).catalog:
        raise WrongOwnerError(
            f"the catalog was restored: this store is in epoch {own}, and not in {identity}"
        )


def no_catalog() -> str:
    """The identity of a client that only reads, or that writes to a folder which no catalog owns."""
    return ""


def catalog_identity(catalog: Catalog, *beside: str) -> str:
    """The catalog's identity. One that has none yet is given one, and these keys `beside` it."""
    while (entry := catalog.get(IDENTITY_KEY)) is None:
        with suppress(OutcomeUnknownError):
            put = {IDENTITY_KEY: secrets.token_hex(8).encode(), **dict.fromkeys(beside, b"1")}
            catalog.commit(expect={IDENTITY_KEY: ABSENT}, put=put)
    return entry.value.decode()


def check_same_catalog(decided_by: str | None, now: str) -> None:
    if decided_by not in (None, now):
        raise UnavailableError("the catalog was replaced after a deletion was decided, so nothing is deleted")


def _identity(path: Path) -> str:
    try:
        file = path.stat()
    except OSError:
        return "none"
    return f"{file.st_dev:x}-{file.st_ino:x}-{file.st_mtime_ns:x}"


class Owner(NamedTuple):
    store: str
    catalog: str
    """Empty until a catalog first writes."""


class Stamp:
    """The file in a store's folder that names its owner. Safe to share between threads and processes.

    It is read afresh each time, because a disk can be emptied or swapped under a running process.
    """

    def __init__(self, folder: Path, store: str, *, is_private: bool = False) -> None:
        self.store = store
        self._is_private = is_private
        self._folder = folder
        self._file = folder / ".owner"

    def owner(self) -> Owner | None:
        if not (text := read_checked(self._file)):
            return None
        store, catalog = text.split(" ")
        return Owner(store, catalog)

    def names(self, catalog: str) -> bool:
        return self.owner() == (self.store, catalog)

    def exists(self) -> bool:
        return self._file.exists()

    def disk_id(self) -> str:
        """It differs once the disk has been swapped or emptied, even if the hidden files were left."""
        canary = self._folder / _CANARY
        if self.is_readable():
            with suppress(OSError):
                canary.touch(exist_ok=False)
        return f"{_identity(self._file)}.{_identity(canary)}"

    def is_readable(self) -> bool:
        try:
            return bool(self._file.read_bytes())
        except OSError:
            return False

    def share(self) -> None:
        """It holds no secret, and whoever may write to the folder must read it."""
        with suppress(OSError):
            self._file.chmod(self._folder.stat().st_mode & 0o666)

    def check(self, catalog: str = "") -> None:
        """Raise `WrongOwnerError` if the folder belongs to another store or to another catalog."""
        if (owner := self.owner()) is None:
            return
        if owner.store != self.store:
            raise WrongOwnerError(f"{self._folder} is the disk of {owner.store}, and not of {self.store}")
        if catalog and owner.catalog and catalog != owner.catalog:
            check_epoch(catalog, owner.catalog)
            raise WrongOwnerError(
                f"{self._folder} belongs to catalog {owner.catalog}, and this is catalog {catalog}: "
                "bring the right catalog back, or start over with `graphquilt adopt`"
            )

    def claim(self, catalog: str = "", *, take_over: bool = False) -> None:
        """Like `check`, but a folder that has no owner yet is stamped first."""
        if self.names(catalog) and not take_over:
            return
        if not (take_over or self.exists()):  # This takes no lock, so a paused writer keeps nobody out.
            make_folder(self._folder)
            if self._is_private:
                close_to_others(self._folder)
            sync_parents(self._folder)
            with suppress(OSError):  # The file system may have no links.
                create_checked(self._file, f"{self.store} {catalog}", self._folder.stat().st_mode & 0o666)
        self._rewrite_if(lambda: take_over or self.is_unclaimed(catalog), catalog)
        self.check(catalog)

    def advance(self, catalog: str) -> None:
        """Take this identity if it is a later epoch of the owner's."""
        self._rewrite_if(lambda: self.is_behind(catalog), catalog)

    def is_behind(self, catalog: str) -> bool:
        owner = self.owner()
        return owner is not None and Epoch.parse(catalog).follows(Epoch.parse(owner.catalog))

    def is_unclaimed(self, catalog: str) -> bool:
        owner = self.owner()
        return owner is None or bool(catalog and not owner.catalog)

    def _rewrite_if(self, is_due: Callable[[], bool], catalog: str) -> None:
        if not is_due():
            return
        make_folder(self._folder)
        with locked(self._folder):
            if is_due():
                self.check()
                write_checked(self._file, f"{self.store} {catalog}")
                self.share()
                sync_parents(self._folder)


class Decision:
    """Ties a deletion to the catalog whose records allowed it, which may be replaced or restored meanwhile.

    Make it before reading the records that say what to delete.
    """

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._identity = catalog_identity(catalog)
        self._leaps = _leaps(catalog)

    def confirm(self, identity: str) -> None:
        """Raise `UnavailableError` unless that catalog is still in place, and has this identity."""
        # A plain copy has the same identity. But a client of its log fails if it knew a later commit.
        self._catalog.get(IDENTITY_KEY)
        if _leaps(self._catalog) != self._leaps:
            raise UnavailableError("the catalog moved far on after a deletion was decided, so that waits")
        check_same_catalog(self._identity, identity)


def _leaps(catalog: Catalog) -> int:
    """Only a log has them. See `LogCatalog.leaps`."""
    return getattr(catalog, "leaps", 0)
