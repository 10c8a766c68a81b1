"""`graphquilt node`: runs one machine's roles, restarts them, and reports on them.

There is no orderly shutdown. Every role must survive a power cut, so being killed is the way it stops.
"""

import logging
import os
import resource
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

from prometheus_client import PROCESS_COLLECTOR, Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from graphquilt.cluster import metrics, processes
from graphquilt.cluster.reports import NodeReport
from graphquilt.cluster.supervisor.endpoint import Endpoint
from graphquilt.cluster.supervisor.roles import PythonRole
from graphquilt.errors import UsageError
from graphquilt.home import Home, Node, Role

log = logging.getLogger(__name__)


class Service(Protocol):
    """One role of a node."""

    def run(self) -> None:
        """Start its process, and return once that has ended."""

    def waiting_for(self) -> str | None:
        """None if it is ready."""

    def metrics(self) -> Iterable[Metric]: ...


def supervise(home: Home, name: str, data_dir: Path) -> None:
    node = home.require_cluster().node(name)
    if not home.credentials.is_node:
        raise UsageError(f"{home.credentials.folder} does not hold a node's credentials")
    if "coordinator" in node.roles:
        _ = home.config  # A mistake in it is named now, and not on the night that this node is elected.
    processes.claim(home, name)
    if os.getpgrp() != os.getpid():
        os.setpgrp()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    supervisor = Supervisor(home, node, data_dir)
    endpoint = Endpoint(node, home.credentials, supervisor)
    supervisor.start()
    endpoint.serve_forever(poll_interval=3600)


class Supervisor:
    def __init__(self, home: Home, node: Node, data_dir: Path) -> None:
        self._data_dir = data_dir
        self._starts = dict.fromkeys(node.roles, 0)
        self._services: dict[Role, Service] = {
            role: PythonRole(home, node, role, data_dir) for role in node.roles if role != "catalog"
        }
        self._member, self.gateway = None, None
        if "catalog" in node.roles:
            # Imported here to spare the other nodes, which are nearly all, an HTTP client.
            from graphquilt.cluster.gateway import Gateway
            from graphquilt.cluster.membership.member import Member

            self._services["catalog"] = self._member = Member(home, node, data_dir / "catalog")
            self.gateway = Gateway(node, home.credentials)

    def start(self) -> None:
        for role in self._services:
            threading.Thread(target=self._keep_running, args=(role,), name=role, daemon=True).start()

    def report(self) -> NodeReport:
        reasons = {role: service.waiting_for() for role, service in self._services.items()}
        return NodeReport(
            pgid=os.getpgrp(),
            data_dir=str(self._data_dir),
            waiting={role: reason for role, reason in reasons.items() if reason},
            catalog_disk=self._member.disk.state() if self._member else None,
        )

    def collect(self) -> list[Metric]:
        """As a Prometheus collector."""
        by_role: dict[str, list[Metric]] = {"supervisor": list(PROCESS_COLLECTOR.collect())}
        for role, service in self._services.items():
            by_role[role] = [
                GaugeMetricFamily(metrics.READY_NAME, metrics.READY_HELP, service.waiting_for() is None),
                CounterMetricFamily("graphquilt_starts", "Times the role was started.", self._starts[role]),
                *(family for family in service.metrics() if family.name != metrics.READY_NAME),
            ]
        return metrics.merge(by_role)

    def _keep_running(self, role: Role) -> None:
        for _ in processes.attempts():
            self._starts[role] += 1
            try:
                self._data_dir.mkdir(parents=True, exist_ok=True)
                self._services[role].run()
            except Exception:
                # A full or missing disk, say. Giving up would need a person, and trying again does not.
                log.exception("could not run a role", extra={"role": role})
