"""A home is the folder or the bucket that says which installation a command is for. A folder may hold these:

graphquilt.toml     settings; optional
cluster.toml        present only if the installation is a cluster
may-found-catalog   lets a new cluster start its first catalog, and is then removed
credentials/        of a node, or of a reader
nodes/NAME/         all of a node's state, unless `node --data-dir` puts it elsewhere
locks/              which nodes run here
catalog/            the embedded default's catalog
blobs/              its blobs
log.jsonl           and its log
restored/NAME/      the catalog/ and blobs/ that a restore made, and that are used in place of those above
pointers/           which of those is in use
owner/              what tells the home from its copies, once it has an [[output]]

A bucket holds only the settings, the catalog and the blobs. Its log, and the scratch of embedded runs, stay
on this machine.
"""

import hashlib
import os
import secrets
import socket
from collections.abc import Callable
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import TYPE_CHECKING, Final

from graphquilt.errors import UsageError
from graphquilt.forks import cached_property
from graphquilt.home.config import Config
from graphquilt.home.credentials import Credentials
from graphquilt.home.description import ClusterDescription, Node, Port, Role
from graphquilt.paths import local_path, private_folder, refuse_secrets
from graphquilt.settings import parse_toml, read_toml
from graphquilt.storage.catalog import Catalog, ownership
from graphquilt.storage.object_stores import is_object_url, tidy_url
from graphquilt.storage.volume import Volume

if TYPE_CHECKING:
    from graphquilt.home.clients import Clients
    from graphquilt.home.own_storage import OwnStorage
    from graphquilt.storage.blobs import Blobs  # It would bring NumPy into every supervisor.
    from graphquilt.storage.bucket import Bucket
    from graphquilt.storage.catalog.commit_log import Files

__all__ = ["ClusterDescription", "Config", "Credentials", "Home", "Node", "Port", "Role"]

DATA_DIR_VARIABLE: Final = "GRAPHQUILT_DATA_DIR"
"""How a supervisor tells its children where their node's state is."""
SETTINGS_FILE: Final = "graphquilt.toml"
_BUCKET_KEEP_HOURS: Final = 24


def _local_folder(parent: Path, url: str, *, is_needed: bool = True) -> Path:
    """What this machine keeps for a bucket. Anyone can predict its name, and its scratch holds the graph."""
    name = f"graphquilt-{os.getuid()}-{hashlib.sha256(url.encode()).hexdigest()[:16]}"
    if is_needed:
        with suppress(OSError):
            return private_folder(parent, name, must_last=True)
    # A reader needs no disk, and a guest has its own, so any name will do that nobody else can prepare.
    return parent / f"{name}+{secrets.token_hex(8)}"


@lru_cache(4)
def _described(content: bytes, source: str) -> ClusterDescription:
    """Parsing 600 entries takes as long as a hundred reports."""
    return parse_toml(content, ClusterDescription, source=source)


class Home:
    def __init__(
        self,
        location: str | os.PathLike[str],
        *,
        is_reader: bool = False,
        is_guest: bool = False,
        generation: str | None = None,
    ) -> None:
        """A guest runs on someone else's worker, where it must leave nothing.

        A task is told the `generation` that its driver uses.
        """
        self._given_generation = generation
        refuse_secrets(os.fspath(location))
        self._is_reader = is_reader
        self._bucket: Bucket | None = None
        if isinstance(location, str) and is_object_url(location):
            from graphquilt.storage import bucket

            if not location.split("/")[2]:
                raise UsageError(f"{location} names no bucket")
            self._bucket = bucket.Bucket(tidy_url(location))
            temporary = Path(os.environ.get("TMPDIR") or "/tmp")
            self.path = _local_folder(temporary, self._bucket.url, is_needed=not is_guest)
            """The home itself if it is a folder, and otherwise what this machine keeps for it."""
        else:
            expected = "a home must be a folder or, unless it is a cluster's, in s3://, gs:// or az://"
            self.path = local_path(location, expected).expanduser().resolve()
        if self.path.is_file():
            raise UsageError(f"{self.path} is a file, and a home is a folder")
        self.location = self._bucket.url if self._bucket else str(self.path)
        """How another process, or another machine, names this home."""
        self._answering: list[str] = []
        self.description_file = self.path / "cluster.toml"
        self.founding_token = self.path / "may-found-catalog"
        self.credentials = Credentials(self.path / "credentials")

    @cached_property
    def config(self) -> Config:
        if not self._bucket and (file := self.path / SETTINGS_FILE).exists():
            return read_toml(file, Config)
        own = self._bucket.get(SETTINGS_FILE) if self._bucket else None
        content = self.restored_settings() if own is None else bytes(own)
        return parse_toml(content, Config, source=f"{self.location}/{SETTINGS_FILE}")

    def restored_settings(self) -> bytes:
        """A backup's settings lie in the new generation until the switch, and then move to the top."""
        if not self.generation:
            return b""
        from graphquilt.storage.catalog.generations import prefix_of

        return bytes(self.top().get(prefix_of(self.generation) + SETTINGS_FILE) or b"")

    @cached_property
    def generation(self) -> str:
        """The one that was in use when we first looked. What was decided in it must never reach the next."""
        if self._given_generation is not None or self.cluster:
            return self._given_generation or ""
        from graphquilt.storage.catalog.generations import lineage

        return lineage(self.top())[-1]

    @cached_property
    def storage(self) -> "OwnStorage":
        """That generation's catalog and blobs. A cluster has neither in its home."""
        from graphquilt.home.own_storage import OwnStorage

        return OwnStorage(self.location, self._bucket, self.generation, is_reader=self._is_reader)

    def top(self) -> "Files":
        """The home's own files, which are above any later generation."""
        from graphquilt.storage.catalog.folder_files import FolderFiles

        return self._bucket or FolderFiles(self.path)

    @property
    def keep_hours(self) -> float:
        """A bucket's readers may have no way to hold a run. But whoever lowers `keep_runs` wants the room."""
        if self.config.keep_hours is not None:
            return self.config.keep_hours
        return _BUCKET_KEEP_HOURS if self._bucket and self.config.keep_runs >= Config().keep_runs else 0

    @cached_property
    def cluster(self) -> ClusterDescription | None:
        """The cluster's description, or None if this home is for embedded runs."""
        file = self.description_file
        return read_toml(file, ClusterDescription) if file.exists() and not self._bucket else None

    def require_cluster(self) -> ClusterDescription:
        if self.cluster is None:
            raise UsageError(
                f"{self.location} holds no cluster: make one with `cluster up` or `cluster init`"
            )
        return self.cluster

    def latest_cluster(self) -> ClusterDescription:
        """As the file has it now, and not as it was when this process started."""
        with suppress(OSError, UsageError):  # Someone may be editing the file.
            return _described(self.description_file.read_bytes(), str(self.description_file))
        return self.require_cluster()

    @property
    def log_file(self) -> Path | None:
        """Where an embedded run logs, to keep the terminal clear. A cluster's nodes log to standard error."""
        return self.path / "log.jsonl" if self.cluster is None else None

    def data_dir(self, name: str) -> Path:
        return Path(os.environ.get(DATA_DIR_VARIABLE) or self.path / "nodes" / name)

    def volume(self, name: str, data_dir: Path | None = None) -> Volume:
        """That of the node's store."""
        folder = (data_dir or self.data_dir(name)) / "store"
        return Volume(folder, old_note=self.path / "locks" / f"{name}.volume")

    # Backends are imported on demand, since most processes need only one and supervisors need none.

    @property
    def clients(self) -> "Clients":
        from graphquilt.home.clients import Clients

        return Clients(self.require_cluster(), self.credentials, self.latest_cluster, self._answering)

    def catalog(self, *, start_over: bool = False) -> Catalog:
        """Open a connection, which the caller must close.

        If there are blobs but the catalog is missing, a new one is created only with `start_over`.
        """
        if self.cluster:
            from graphquilt.upgrade import clusters

            return clusters.opened(self.clients.catalog(), self.location, is_reader=self._is_reader)
        return self.storage.catalog(start_over=start_over)

    def exists(self) -> bool:
        return bool(self.cluster) or self.storage.exists()

    def existing_catalog(self) -> Catalog:
        """Like `catalog`, but for commands that must not create a home out of a mistyped path."""
        if not self.exists():
            raise UsageError(f"{self.location} holds no run yet; start one with `graphquilt run`")
        return self.catalog()

    def blobs(
        self,
        *,
        late: float | None = None,
        here: str | None = None,
        catalog_identity: Callable[[], str] | None = None,
        multiplexer: socket.socket | None = None,
    ) -> "Blobs":
        """A new client. `late` is how many seconds a storage node may take before another is asked too.

        `here` names the worker that this process runs on, whose disk it then uses directly.
        A writer asks the catalog for its identity, unless `catalog_identity` has another way to learn it.
        """
        catalog_identity = catalog_identity or self.catalog_identity
        if self._bucket:
            return self._with_local_scratch(self.storage.blobs(catalog_identity), for_tasks=here is not None)
        if self.cluster is None:
            return self.storage.blobs(catalog_identity)
        from graphquilt.storage.blobs.disk import Disk

        disk = Disk(self.data_dir(here) / "store", here, volume=self.volume(here)) if here else None
        return self.clients.blobs(catalog_identity, late=late, here=disk, multiplexer=multiplexer)

    def _with_local_scratch(self, precious: "Blobs", *, for_tasks: bool) -> "Blobs":
        from graphquilt.storage.blobs.disk import Disk
        from graphquilt.storage.blobs.folder import FolderBlobs
        from graphquilt.storage.blobs.split import SplitBlobs, fill_from

        folder = _local_folder(self.config.scratch.folder or self.path.parent, self.location) / "scratch"
        fill = fill_from(precious, Disk(folder, is_private=True)) if for_tasks else None
        return SplitBlobs(home=precious, scratch=FolderBlobs(folder, is_private=True), fill=fill)

    def catalog_identity(self) -> str:
        """Whoever writes or deletes a blob asks for this first."""
        if self.cluster:
            with closing(self.clients.catalog()) as catalog:
                return ownership.catalog_identity(catalog)
        with closing(self.storage.catalog(start_over=False)) as log:
            log.shut_out_older_releases()
            return ownership.catalog_identity(log)
