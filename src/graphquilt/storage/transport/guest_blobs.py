"""Blobs whose scratch lies on workers that come and go.

The driver keeps the *directory*: each store's address, and the rosters. It puts every new version in the home
as a blob, and the *directions* that it gives a task are that blob's ref. A worker fetches each version once.
While the workers stay the same, so does the directory, and a new step costs no request at all.
"""

import secrets
import threading
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from typing import Final

from pydantic import TypeAdapter

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import DIRECTIONS, BlobRef, Blobs
from graphquilt.storage.blobs.disk import Disk
from graphquilt.storage.blobs.folder import FolderBlobs
from graphquilt.storage.blobs.split import SplitBlobs, fill_from
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.formats import step_space
from graphquilt.storage.transport.placement import ChangingRing, Roster
from graphquilt.storage.transport.replicated import ReplicatedBlobs

_ROSTERS_KEY: Final = "rosters"
_REF: Final = TypeAdapter(BlobRef)


class _Rosters(Frozen):
    latest: Roster = ()
    earlier: tuple[tuple[Roster, frozenset[str]], ...] = ()
    """Each earlier roster, with its spaces. Every other space has the latest."""
    zones: Mapping[str, str] = {}
    """Those of the rosters' workers. They decide where blobs lie, also once a worker has left."""

    def of(self, space: str) -> Roster:
        return next((roster for roster, spaces in self.earlier if space in spaces), self.latest)

    def followed_by(self, roster: Roster, zones: Mapping[str, str], *, in_use: Iterable[str]) -> "_Rosters":
        """The spaces that are in use keep the rosters that they have. The others are forgotten."""
        kept = defaultdict(set)
        for space in in_use:
            kept[self.of(space)].add(space)
        named = set(roster).union(*kept)
        return _Rosters(
            latest=roster,
            earlier=tuple((old, frozenset(kept[old])) for old in kept if old),
            zones={name: zone for name, zone in {**self.zones, **zones}.items() if name in named},
        )


class _Directory(Frozen):
    urls: Mapping[str, str] = {}
    zones: Mapping[str, str] = {}
    rosters: _Rosters = _Rosters()


class GuestBlobs(SplitBlobs):
    def __init__(
        self,
        *,
        home: Blobs,
        stores: ReplicatedBlobs,
        here: Disk | None,
        catalog: Callable[[], Catalog],
        fence: Mapping[str, int],
        checkpoints: bool,
    ) -> None:
        """`here` is None on the driver, which alone opens the `catalog`, and commits if its `fence` holds."""
        super().__init__(
            home=home, scratch=stores, fill=stores.fill if here else None, checkpoints=checkpoints
        )
        self._stores = stores
        self._open_catalog = catalog
        self._fence = fence
        self._lock = threading.Lock()
        """Never held during a request, so `note_stores` never waits."""
        self._opening = threading.Lock()
        self._opened: set[str] = set()
        """The spaces whose rosters this driver has given out."""
        self._directory = _Directory()
        self._directions = ""
        self._own_space = DIRECTIONS + secrets.token_hex(4)
        self._has_published = False
        self._through_own_disk: Blobs = home
        if here:
            self._through_own_disk = SplitBlobs(
                home=home, scratch=FolderBlobs(here.root), fill=fill_from(home, here)
            )

    def note_stores(self, urls: Mapping[str, str], zones: Mapping[str, str] | None = None) -> None:
        with self._lock:
            self._use(_Directory(urls=dict(urls), zones=dict(zones or {}), rosters=self._directory.rosters))

    def roster_of(self, space: str) -> Sequence[str]:
        space = step_space(space)
        with self._opening:
            present = tuple(sorted(self._directory.urls))
            if space not in self._opened and not present:
                raise UnavailableError("waiting for a worker that can keep scratch")
            if space not in self._opened and present != self._directory.rosters.latest:
                self._begin_roster(present)
            self._opened.add(space)
            return list(self._directory.rosters.of(space))

    def directions(self) -> str:
        with self._lock:
            directory = self._directory
            directions = self._directions
        if not directions:
            self._has_published = True
            ref = self.put_sections(self._own_space, [_compressed(directory)])
            directions = _REF.dump_json(ref).decode()
            with self._lock:
                if self._directory is directory:
                    self._directions = directions
        return directions

    def follow(self, directions: str) -> None:
        if directions == self._directions:
            return
        try:
            [section] = self._through_own_disk.read_sections([(_REF.validate_json(directions), 0)])
        except BlobLostError as error:
            raise UnavailableError("waiting for a driver: the one that gave this task has ended") from error
        self._use(_Directory.model_validate_json(zlib.decompress(section)))
        self._directions = directions

    def close(self) -> None:
        if self._has_published:
            with suppress(UnavailableError):
                self._home.sweep(self._own_space)
        super().close()

    def _begin_roster(self, roster: Roster) -> None:
        """A driver that resumes a run finds the rosters in the catalog, and the spaces on the stores."""
        in_use = self._opened | {step_space(space) for space in self._stores.spaces()}
        with closing(self._open_catalog()) as catalog:
            rosters = self._directory.rosters
            if not self._opened and (entry := catalog.get(_ROSTERS_KEY)):
                rosters = _Rosters.model_validate_json(zlib.decompress(entry.value))
            rosters = rosters.followed_by(roster, self._directory.zones, in_use=in_use)
            if catalog.commit(expect=self._fence, put={_ROSTERS_KEY: _compressed(rosters)}) is None:
                raise UnavailableError("waiting for a turn: another driver has taken over")
        with self._lock:
            self._use(self._directory.model_copy(update={"rosters": rosters}))

    def _use(self, directory: _Directory) -> None:
        if directory != self._directory:
            self._directory = directory
            self._directions = ""
            zones = {**directory.rosters.zones, **directory.zones}
            self._stores.use(directory.urls, ChangingRing(directory.urls, directory.rosters.of, zones))


def _compressed(document: Frozen) -> bytes:
    return zlib.compress(document.model_dump_json().encode())
