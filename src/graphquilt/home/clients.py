"""Makes the clients of a cluster's catalog and of its stores."""

import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import TYPE_CHECKING, NamedTuple

from graphquilt.errors import UsageError
from graphquilt.home.credentials import Credentials
from graphquilt.home.description import ClusterDescription, Node, Port
from graphquilt.storage.catalog.etcd import EtcdCatalog
from graphquilt.upgrade.own_etcd import OwnEtcdCatalog

if TYPE_CHECKING:  # These would bring NumPy into every supervisor.
    from graphquilt.storage.blobs import BlobRef
    from graphquilt.storage.blobs.disk import Disk
    from graphquilt.storage.transport.replicated import ReplicatedBlobs, Topology


class Clients(NamedTuple):
    cluster: ClusterDescription
    credentials: Credentials
    latest_cluster: Callable[[], ClusterDescription]
    answering: list[str]
    """The catalog's members that answered last. All the clients of one home share this."""

    def catalog(
        self, gateways: Sequence[Node] = (), *, believes_one: bool = False, patience: float = 10
    ) -> EtcdCatalog:
        """As it is stored. A client that `believes_one` member costs least, but its reads are only hints."""
        cluster = self.cluster
        kind = OwnEtcdCatalog if cluster.etcd else EtcdCatalog
        if cluster.etcd and self.credentials.is_node:
            return kind(
                *self.external_etcd(), prefix=cluster.key_prefix, patience=patience, answering=self.answering
            )
        return kind(
            [node.url(Port.SUPERVISOR) for node in gateways or cluster.gateways],
            self.credentials.client_context(),
            prefix=cluster.key_prefix,
            patience=patience,
            # The gateways compare an external etcd's members.
            alike=1 if cluster.etcd or believes_one else cluster.quorum,
            answering=None if believes_one else self.answering,
            confirms=True,
        )

    def external_etcd(self) -> tuple[Sequence[str], ssl.SSLContext]:
        """The URLs of the user's own etcd, and a node's way to connect to them."""
        if not (etcd := self.cluster.etcd):
            raise UsageError("this cluster runs its own catalog")
        return etcd.endpoints, self.credentials.etcd.client_context(check_hostname=True)

    def blobs(
        self,
        catalog_identity: Callable[[], str],
        *,
        late: float | None,
        here: "Disk | None",
        multiplexer: socket.socket | None,
    ) -> "ReplicatedBlobs":
        from graphquilt.storage.transport.connections import Timing
        from graphquilt.storage.transport.replicated import ReplicatedBlobs

        stores, workers, zones, copies = _topology(self.cluster)
        return ReplicatedBlobs(
            stores,
            self.credentials.keys(),
            catalog_identity,
            Timing(late) if late else None,
            workers=workers,
            zones=zones,
            copies=copies,
            latest=lambda: _topology(self.latest_cluster()),
            here=here,
            given_up=self._given_up,
            multiplexer=multiplexer,
        )

    def _given_up(self) -> set["BlobRef"]:
        from graphquilt.storage.catalog import given_up

        with closing(self.catalog()) as catalog:
            return given_up.blobs(catalog)


def _topology(cluster: ClusterDescription) -> "Topology":
    from graphquilt.storage.transport.replicated import Topology

    return Topology(
        stores={node.name: node.url(Port.STORE) for node in cluster.having("store")},
        workers={node.name: node.url(Port.STORE) for node in cluster.having("worker")},
        zones=cluster.zones,
        copies=cluster.copies,
    )
