"""`graphquilt cluster status`: every node's state, promptly, whatever state the cluster is in."""

import threading
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field

from graphquilt.cluster import election, processes, reports
from graphquilt.cluster.concerns import concerns
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port, Role
from graphquilt.runs.ledger import Ledger
from graphquilt.settings import Frozen
from graphquilt.storage.ownership import IDENTITY_KEY

_LEADER_SECONDS = 2.0


class NodeStatus(Frozen):
    name: str
    roles: tuple[Role, ...]
    host: str
    leader: bool
    """Whether it is the elected coordinator."""
    up: bool
    paused: bool
    ready: bool
    waiting: dict[Role, str]
    failing: str | None
    """The latest failure of a worker that the leader has rested, until it succeeds again."""
    version: str | None
    code_version: str | None
    """Of the pipeline. A run's coordinator and workers must share it."""
    pgid: int | None
    data_dir: str
    metrics_url: str

    def summary(self) -> str:
        notes = [
            self._state(),
            self.version and f"version {self.version}",
            self.code_version and f"code version {self.code_version}",
            self.failing and f"rested because it keeps failing: {self.failing}",
        ]
        return "; ".join(filter(None, notes))

    def _state(self) -> str:
        if not self.up or self.paused:
            return "paused" if self.paused else "down"
        if self.ready:
            return "ready, leader" if self.leader else "ready"
        return "; ".join(f"{role} waits for {what}" for role, what in self.waiting.items()) or "starting"


class ClusterStatus(Frozen):
    nodes: list[NodeStatus]
    warnings: list[str]


@dataclass
class _CatalogView:
    """As much as the catalog said in time."""

    leader: str | None = None
    identity: str | None = None
    """Empty if the catalog has never written to a store."""
    failing: dict[str, str] = field(default_factory=dict)


def cluster_status(home: Home) -> ClusterStatus:
    nodes = home.require_cluster().nodes
    paused = {node.name for node in nodes if processes.is_paused(home, node.name)}
    heard = reports.ask_addresses(
        [n for n in nodes if n.name not in paused], home.credentials.client_context()
    )
    answers = reports.genuine(heard)
    members = [
        n for n in nodes if n.name in answers and "catalog" in set(n.roles) - answers[n.name].waiting.keys()
    ]
    known = _ask_catalog(home, members) if members else _CatalogView()

    def status(node: Node) -> NodeStatus:
        report = answers.get(node.name)
        pgid = report.pgid if report else processes.supervisor_pid(home, node.name)
        return NodeStatus(
            name=node.name,
            roles=node.roles,
            host=node.host,
            leader=node.name == known.leader and pgid is not None,
            up=pgid is not None,
            paused=node.name in paused,
            ready=report is not None and not report.waiting,
            waiting=report.waiting if report else {},
            failing=known.failing.get(node.name),
            version=report.version if report else None,
            code_version=report.code_version if report else None,
            pgid=pgid,
            data_dir=report.data_dir if report else str(home.data_dir(node.name)),
            metrics_url=f"{node.url(Port.SUPERVISOR)}/metrics",
        )

    return ClusterStatus(
        nodes=[status(node) for node in nodes], warnings=concerns(home, heard, known.identity)
    )


def _ask_catalog(home: Home, members: Sequence[Node]) -> _CatalogView:
    """The catalog's client is patient and a person is not, so a read without a quorum is left behind."""
    view = _CatalogView()

    def read() -> None:
        with closing(home.catalog_through(members)) as catalog, suppress(UnavailableError):
            leader = election.leader(catalog)
            view.leader = leader.name if leader else None
            identity = catalog.get(IDENTITY_KEY)
            view.identity = identity.value.decode() if identity else ""
            view.failing = Ledger(catalog).failing_workers()

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    reader.join(_LEADER_SECONDS)
    return view
