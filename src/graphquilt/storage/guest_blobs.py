"""Blobs whose scratch lies on workers that come and go.

The driver keeps the *directory*: each store's address, and each space's roster. It puts every new version in
the home as a blob, and the *directions* that it gives a task are that blob's ref. A worker fetches it once.
"""

import secrets
import threading
import zlib
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from typing import Final

from pydantic import TypeAdapter

from graphquilt.errors import BlobLostError, UnavailableError
from graphquilt.settings import Frozen
from graphquilt.storage.blobs import BlobRef, Blobs, step_space
from graphquilt.storage.catalog import ABSENT, Catalog
from graphquilt.storage.disk import OwnDisk
from graphquilt.storage.folder import FolderBlobs, SingleCopyBlobs
from graphquilt.storage.placement import Rosters
from graphquilt.storage.replicated import ReplicatedBlobs
from graphquilt.storage.split import SplitBlobs, fill_from

_ROSTERS: Final = "rosters/"
_REF: Final = TypeAdapter(BlobRef)


class _Directory(Frozen):
    urls: Mapping[str, str]
    rosters: Mapping[str, str]
    """The names in each space's roster, with spaces between them."""


class GuestBlobs(SplitBlobs):
    def __init__(
        self,
        *,
        home: SingleCopyBlobs,
        stores: ReplicatedBlobs,
        here: OwnDisk | None,
        catalog: Callable[[], Catalog],
    ) -> None:
        """`here` is None on the driver, which alone opens the `catalog`."""
        super().__init__(home=home, scratch=stores, fill=stores.fill if here else None)
        self._stores = stores
        self._open_catalog = catalog
        self._lock = threading.Lock()
        """Never held during a request, so `note_stores` never waits."""
        self._loading = threading.Lock()
        self._directory = _Directory(urls={}, rosters={})
        self._directions = ""
        self._own_space = f"directions-{secrets.token_hex(4)}"
        self._has_published = False
        self._through_own_disk: Blobs = home
        if here:
            self._through_own_disk = SplitBlobs(
                home=home, scratch=FolderBlobs(here.root), fill=fill_from(home, here)
            )

    def note_stores(self, urls: Mapping[str, str]) -> None:
        with self._lock:
            self._use(_Directory(urls=dict(urls), rosters=self._directory.rosters))

    def homes_of(self, space: str) -> Sequence[str]:
        space = step_space(space)
        while space not in self._directory.rosters:
            if not (names := " ".join(sorted(self._directory.urls))):
                raise UnavailableError("waiting for a worker that can keep scratch")
            key = _ROSTERS + space
            self._catalog.commit(expect={key: ABSENT}, put={key: names.encode()})
            self._load_rosters()
        return self._directory.rosters[space].split()

    def directions(self) -> str:
        with self._lock:
            directory = self._directory
            directions = self._directions
        if not directions:
            self._has_published = True
            ref = self.put_sections(self._own_space, [zlib.compress(directory.model_dump_json().encode())])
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
            raise UnavailableError("the driver that gave this task has ended") from error
        self._use(_Directory.model_validate_json(zlib.decompress(section)))
        self._directions = directions

    def sweep(self, space: str, keep: Sequence[BlobRef] = (), *, decided_by: str | None = None) -> None:
        """Only spaces whose run has ended are swept, so their rosters are of no more use."""
        super().sweep(space, keep, decided_by=decided_by)
        if (key := _ROSTERS + step_space(space)) in self._catalog.scan(_ROSTERS):
            self._catalog.commit(expect={}, delete=[key])
            self._load_rosters()

    def spaces(self) -> set[str]:
        """A space may have nothing left but its roster."""
        return super().spaces() | {key.removeprefix(_ROSTERS) for key in self._catalog.scan(_ROSTERS)}

    def close(self) -> None:
        if self._has_published:
            with suppress(UnavailableError):
                self._home.sweep(self._own_space)
        if "_catalog" in vars(self):
            self._catalog.close()
        super().close()

    @cached_property
    def _catalog(self) -> Catalog:
        return self._open_catalog()

    def _load_rosters(self) -> None:
        """This also finds the rosters of an earlier driver, whose blobs our tasks may read."""
        with self._loading:
            entries = self._catalog.scan(_ROSTERS)
            rosters = {key.removeprefix(_ROSTERS): entry.value.decode() for key, entry in entries.items()}
            with self._lock:
                self._use(_Directory(urls=self._directory.urls, rosters=rosters))

    def _use(self, directory: _Directory) -> None:
        if directory != self._directory:
            self._directory = directory
            self._directions = ""
            rosters = {space: tuple(names.split()) for space, names in directory.rosters.items()}
            self._stores.use(directory.urls, Rosters(directory.urls, rosters))
