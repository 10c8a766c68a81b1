"""A home is the folder that says which installation a command is for. It may hold the following.

graphquilt.toml     settings; optional
cluster.toml        present only if the installation is a cluster
may-found-catalog   lets a new cluster start its first catalog, and is then removed
credentials/        of a node, or of a reader
nodes/NAME/         all of a node's state, unless `node --data-dir` puts it elsewhere
catalog.sqlite      the embedded default's catalog
blobs/              its blobs
log.jsonl           and its log
"""

import os
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Final

from graphquilt.errors import UsageError
from graphquilt.home.config import Config
from graphquilt.home.credentials import Credentials
from graphquilt.home.description import ClusterDescription, Node, Port, Role
from graphquilt.paths import local_path
from graphquilt.settings import read_toml
from graphquilt.storage import ownership
from graphquilt.storage.catalog import Catalog
from graphquilt.storage.durable import sync_folder

if TYPE_CHECKING:
    from graphquilt.storage.blobs import Blobs  # It would bring NumPy into every supervisor.

__all__ = ["ClusterDescription", "Config", "Credentials", "Home", "Node", "Port", "Role"]

DATA_DIR_VARIABLE: Final = "GRAPHQUILT_DATA_DIR"
"""How a supervisor tells its children where their node's state is."""


class Home:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = local_path(path, "a home must be a folder on this machine").expanduser().resolve()
        if self.path.is_file():
            raise UsageError(f"{self.path} is a file, and a home is a folder")
        self.description_file = self.path / "cluster.toml"
        self.embedded_catalog_file = self.path / "catalog.sqlite"
        self.founding_token = self.path / "may-found-catalog"
        self._blobs_folder = self.path / "blobs"
        self.credentials = Credentials(self.path / "credentials")

    @cached_property
    def config(self) -> Config:
        file = self.path / "graphquilt.toml"
        return read_toml(file, Config) if file.exists() else Config()

    @cached_property
    def cluster(self) -> ClusterDescription | None:
        """The cluster's description, or None if this home is for embedded runs."""
        file = self.description_file
        return read_toml(file, ClusterDescription) if file.exists() else None

    def require_cluster(self) -> ClusterDescription:
        if self.cluster is None:
            raise UsageError(f"{self.path} holds no cluster: make one with `cluster up` or `cluster init`")
        return self.cluster

    def spend_founding_token(self) -> None:
        """Delete the token. If the home is read-only it stays, but the witnesses then stop it from being
        used.
        """
        with suppress(OSError):
            self.founding_token.unlink()
            sync_folder(self.path)

    @property
    def log_file(self) -> Path | None:
        """Where an embedded run logs, to keep the terminal clear. A cluster's nodes log to standard error."""
        return self.path / "log.jsonl" if self.cluster is None else None

    def data_dir(self, name: str) -> Path:
        return Path(os.environ.get(DATA_DIR_VARIABLE) or self.path / "nodes" / name)

    # Backends are imported on demand, since most processes need only one and supervisors need none.

    def catalog(self, *, start_over: bool = False) -> Catalog:
        """Open a connection, which the caller must close.

        If there are blobs but the catalog is missing, a new one is created only with `start_over`.
        """
        if self.cluster is None:
            from graphquilt.storage.sqlite import SqliteCatalog

            if any(self._blobs_folder.glob("*")) and not (self.embedded_catalog_file.exists() or start_over):
                raise UsageError(
                    f"{self.path} has blobs, but {self.embedded_catalog_file.name} is missing: "
                    "put it back, or start over with `graphquilt adopt`"
                )
            self.path.mkdir(parents=True, exist_ok=True)
            return SqliteCatalog(self.embedded_catalog_file)
        return self.catalog_through(self.cluster.having("catalog"))

    def existing_catalog(self) -> Catalog:
        """Like `catalog`, but for commands that must not create a home out of a mistyped path."""
        if self.cluster is None and not (self.embedded_catalog_file.exists() or self._blobs_folder.exists()):
            raise UsageError(f"{self.path} holds no run yet; start one with `graphquilt run`")
        return self.catalog()

    def catalog_through(self, members: Sequence[Node]) -> Catalog:
        from graphquilt.storage.etcd import EtcdCatalog

        # etcd admits only nodes. Readers go through the gateway in each member's supervisor.
        port = Port.CATALOG if self.credentials.is_node else Port.SUPERVISOR
        return EtcdCatalog([member.url(port) for member in members], self.credentials.client_context())

    def blobs(
        self,
        *,
        late: float | None = None,
        here: str | None = None,
        catalog_identity: Callable[[], str] | None = None,
    ) -> "Blobs":
        """A new client. `late` is how many seconds a storage node may take before another is asked too.

        `here` names the worker that this process runs on, whose disk it then uses directly.
        A writer asks the catalog for its identity, unless `catalog_identity` has another way to learn it.
        """
        catalog_identity = catalog_identity or self.catalog_identity
        if self.cluster is None:
            from graphquilt.storage.folder import FolderBlobs

            return FolderBlobs(self._blobs_folder, catalog_identity)
        from graphquilt.storage.connections import Timing
        from graphquilt.storage.own_disk import OwnDisk
        from graphquilt.storage.replicated import ReplicatedBlobs

        return ReplicatedBlobs(
            {node.name: node.url(Port.STORE) for node in self.cluster.having("store")},
            self.credentials.client_context(),
            catalog_identity,
            Timing(late) if late else None,
            workers={node.name: node.url(Port.STORE) for node in self.cluster.having("worker")},
            here=OwnDisk(here, self.data_dir(here) / "store") if here else None,
        )

    def catalog_identity(self) -> str:
        with closing(self.catalog()) as catalog:
            return ownership.catalog_identity(catalog)
