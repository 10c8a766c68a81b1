"""`graphquilt cluster status`: every node's state, promptly, whatever state the cluster is in."""

import threading
from collections.abc import Sequence
from contextlib import closing, suppress

from graphquilt.cluster import election, processes, reports
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node, Port, Role
from graphquilt.settings import Frozen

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
    pgid: int | None
    data_dir: str
    metrics_url: str

    def summary(self) -> str:
        if not self.up or self.paused:
            return "paused" if self.paused else "down"
        if self.ready:
            return "ready, leader" if self.leader else "ready"
        return "; ".join(f"{role} waits for {what}" for role, what in self.waiting.items()) or "starting"


class ClusterStatus(Frozen):
    nodes: list[NodeStatus]


def cluster_status(home: Home) -> ClusterStatus:
    nodes = home.require_cluster().nodes
    paused = {node.name for node in nodes if processes.is_paused(home, node.name)}
    answers = reports.ask([n for n in nodes if n.name not in paused], home.credentials.client_context())
    members = [
        n for n in nodes if n.name in answers and "catalog" in set(n.roles) - answers[n.name].waiting.keys()
    ]
    leader = _leader(home, members) if members else None

    def status(node: Node) -> NodeStatus:
        report = answers.get(node.name)
        pgid = report.pgid if report else processes.supervisor_pid(home, node.name)
        return NodeStatus(
            name=node.name,
            roles=node.roles,
            host=node.host,
            leader=node.name == leader and pgid is not None,
            up=pgid is not None,
            paused=node.name in paused,
            ready=report is not None and not report.waiting,
            waiting=report.waiting if report else {},
            pgid=pgid,
            data_dir=report.data_dir if report else str(home.data_dir(node.name)),
            metrics_url=f"{node.url(Port.SUPERVISOR)}/metrics",
        )

    return ClusterStatus(nodes=[status(node) for node in nodes])


def _leader(home: Home, members: Sequence[Node]) -> str | None:
    """The catalog's client is patient and a person is not, so a read without a quorum is left behind."""
    found: list[str | None] = []

    def read() -> None:
        with closing(home.catalog_through(members)) as catalog, suppress(UnavailableError):
            leader = election.leader(catalog)
            found.append(leader.name if leader else None)

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    reader.join(_LEADER_SECONDS)
    return found[0] if found else None
