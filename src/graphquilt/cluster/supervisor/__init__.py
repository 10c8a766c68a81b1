"""`graphquilt node`: runs one machine's roles, restarts them, and reports on them.

There is no orderly shutdown. Every role must survive a power cut anyway, so it is simply killed.
"""

import logging
import os
import resource
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from typing import Protocol

from prometheus_client import PROCESS_COLLECTOR, Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from graphquilt.cluster import metrics, processes, reports
from graphquilt.cluster.membership.witnesses import Witness
from graphquilt.cluster.reports import NodeReport
from graphquilt.cluster.supervisor.endpoint import Endpoint
from graphquilt.cluster.supervisor.roles import PythonRole
from graphquilt.errors import UsageError
from graphquilt.home import Home, Node, Role
from graphquilt.storage.ownership import Stamp

log = logging.getLogger(__name__)

_TOKEN_POLL_SECONDS = 10


class Service(Protocol):
    """One role of a node."""

    def run(self) -> None:
        """Start its process, and return once that has ended."""

    def waiting_for(self) -> str | None:
        """What the role is waiting for, or None if it is ready."""

    def unreachable(self) -> dict[str, float]:
        """The nodes that it watches and cannot reach, each with the seconds for which that has been so."""

    def metrics(self) -> Iterable[Metric]: ...


def supervise(home: Home, name: str, data_dir: Path) -> None:
    node = home.require_cluster().node(name)
    if not home.credentials.is_node:
        raise UsageError(f"{home.credentials.folder} does not hold a node's credentials")
    if "coordinator" in node.roles or "catalog" in node.roles:
        _ = home.config  # Report a mistake in the settings now, and not when this node is elected.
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
        self._home, self._node, self._data_dir = home, node, data_dir
        self._credentials_expire = home.credentials.expiry()  # The roles are about to load these credentials.
        self.witness = Witness(home.require_cluster(), data_dir)
        self._version = version("graphquilt")
        self._starts = dict.fromkeys(node.services, 0)
        self._services: dict[Role, Service] = {
            role: PythonRole(home, node, role, data_dir) for role in node.services if role != "catalog"
        }
        self.member, self.gateway = None, None
        if "catalog" in node.roles:
            # Imported here, so that the many nodes without this role need not load an HTTP client.
            from graphquilt.cluster.membership.member import Member
            from graphquilt.cluster.supervisor.gateway import Gateway

            self._services["catalog"] = self.member = Member(home, node, data_dir / "catalog")
            self.gateway = Gateway(node, home.credentials)

    def start(self) -> None:
        for role in self._services:
            threading.Thread(target=self._keep_running, args=(role,), name=role, daemon=True).start()
        threading.Thread(target=self._spend_founding_token, name="token", daemon=True).start()

    def report(self) -> NodeReport:
        reasons = {role: service.waiting_for() for role, service in self._services.items()}
        heartbeats, owner = {}, None
        with suppress(OSError):  # A node whose disk has failed still reports.
            heartbeats, owner = (
                self.witness.counts(),
                Stamp(self._data_dir / "store", self._node.name).owner(),
            )
        roles = [service for service in self._services.values() if isinstance(service, PythonRole)]
        return NodeReport(
            name=self._node.name,
            pgid=os.getpgrp(),
            data_dir=str(self._data_dir),
            version=self._version,
            code_version=next((role.code_version for role in roles if role.code_version), None),
            waiting={role: reason for role, reason in reasons.items() if reason},
            catalog_disk=self.member.disk.state() if self.member else None,
            heartbeats=heartbeats,
            store_catalog=owner.catalog if owner else "",
            credentials_expire=self._credentials_expire,
            unreachable={role: service.unreachable() for role, service in self._services.items()},
        )

    def collect(self) -> list[Metric]:
        """The metrics of every role. This method makes the supervisor a Prometheus collector."""
        expiry = GaugeMetricFamily(
            "graphquilt_credentials_expiry_timestamp_seconds",
            "When the certificates that this node has loaded expire.",
            self._credentials_expire.timestamp(),
        )
        by_role: dict[str, list[Metric]] = {"supervisor": [*PROCESS_COLLECTOR.collect(), expiry]}
        for role, service in self._services.items():
            by_role[role] = [
                GaugeMetricFamily(metrics.READY_NAME, metrics.READY_HELP, service.waiting_for() is None),
                CounterMetricFamily("graphquilt_starts", "Times the role was started.", self._starts[role]),
                *(family for family in service.metrics() if family.name != metrics.READY_NAME),
            ]
        return metrics.merge(by_role)

    def _spend_founding_token(self) -> None:
        """Delete this machine's copy of the founding token once a catalog exists."""
        members, tls = self._home.require_cluster().having("catalog"), self._home.credentials.client_context()
        while self._home.founding_token.exists():
            time.sleep(_TOKEN_POLL_SECONDS)
            if any(report.catalog_disk != "empty" for report in reports.ask(members, tls).values()):
                self._home.spend_founding_token()
                return

    def _keep_running(self, role: Role) -> None:
        for _ in processes.attempts():
            self._starts[role] += 1
            try:
                self._data_dir.mkdir(parents=True, exist_ok=True)
                self._services[role].run()
            except Exception:
                # The disk may be full or missing. If we keep trying, nobody has to restart us afterwards.
                log.exception("could not run a role", extra={"role": role})
