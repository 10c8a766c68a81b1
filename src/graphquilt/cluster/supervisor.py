"""`graphquilt node`: runs one machine's roles, restarts them, and reports on them.

There is no orderly shutdown. Every role must survive a power cut anyway, so it is simply killed.
"""

import logging
import os
import ssl
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from importlib.metadata import version
from pathlib import Path
from socketserver import ThreadingTCPServer
from typing import Any, Protocol

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from pydantic import TypeAdapter

from graphquilt.cluster import metrics, processes, reports
from graphquilt.cluster.gateway import Gateway
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.witnesses import HEARTBEAT_PATH, Heartbeat, Witness
from graphquilt.cluster.reports import PERMIT_PATH, REPORT_PATH, NodeReport, Permission
from graphquilt.cluster.roles import PythonRole
from graphquilt.errors import GraphquiltError
from graphquilt.home import Credentials, Home, Node, Port, Role
from graphquilt.storage import wire
from graphquilt.storage.ownership import Stamp

log = logging.getLogger(__name__)

_TOKEN_POLL_SECONDS = 10
_IDLE_SECONDS = 30
_MAX_REQUEST_BYTES = 1 << 14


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
    home.credentials.require_node()
    if "coordinator" in node.roles or "catalog" in node.roles:
        _ = home.config  # Report a mistake in the settings now, and not when this node is elected.
    processes.claim(home, name)
    if os.getpgrp() != os.getpid():
        os.setpgrp()
    wire.allow_many_sockets()

    supervisor = Supervisor(home, node, data_dir)
    endpoint = Endpoint(node, home.credentials, supervisor)
    supervisor.start()
    endpoint.serve_forever(poll_interval=3600)


class Supervisor:
    def __init__(self, home: Home, node: Node, data_dir: Path) -> None:
        self._home = home
        self._node = node
        self._data_dir = data_dir
        self._credentials_expire = home.credentials.expiry()  # The roles are about to load these credentials.
        self.witness = Witness(home.require_cluster(), data_dir)
        self._version = version("graphquilt")
        self._starts = dict.fromkeys(node.services, 0)
        self._services: dict[Role, Service] = {
            role: PythonRole(home, node, role, data_dir) for role in node.services if role != "catalog"
        }
        self.member: Member | None = None
        self.gateway: Gateway | None = None
        if "catalog" in node.roles:
            self.member = Member(home, node, data_dir / "catalog")
            self._services["catalog"] = self.member
            self.gateway = Gateway(node, home.credentials)

    def start(self) -> None:
        for role in self._services:
            threading.Thread(target=self._keep_running, args=(role,), name=role, daemon=True).start()
        threading.Thread(target=self._spend_founding_token, name="token", daemon=True).start()

    def report(self) -> NodeReport:
        reasons = {role: service.waiting_for() for role, service in self._services.items()}
        heartbeats = {}
        owner = None
        with suppress(OSError):  # A node whose disk has failed still reports.
            heartbeats = self.witness.counts()
            owner = Stamp(self._data_dir / "store", self._node.name).owner()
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
        members = self._home.require_cluster().having("catalog")
        tls = self._home.credentials.client_context()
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


class Endpoint(ThreadingTCPServer):
    """The HTTPS server for metrics, the node's report, catalog heartbeats and the readers' gateway."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, node: Node, credentials: Credentials, supervisor: Supervisor) -> None:
        self.supervisor = supervisor
        self.name = node.name
        self._tls = credentials.server_context(admit_readers=True)
        address = node.listen, node.port_of(Port.SUPERVISOR)
        try:
            super().__init__(address, _Handler)
        except OSError as error:
            raise GraphquiltError(f"{node.name} cannot listen on {address}: {error}") from error

    def finish_request(self, request: Any, client_address: Any) -> None:
        # The handshake happens here, in the request's thread, so that a silent caller holds up nobody.
        request.settimeout(_IDLE_SECONDS)
        with suppress(OSError), self._tls.wrap_socket(request, server_side=True) as secured:
            _Handler(secured, client_address, self)


class _Handler(BaseHTTPRequestHandler):
    server: Endpoint
    connection: ssl.SSLSocket
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        supervisor = self.server.supervisor
        if self.path == REPORT_PATH:
            self._send(HTTPStatus.OK, supervisor.report().model_dump_json().encode())
        elif self.path == "/metrics":
            self._send(HTTPStatus.OK, generate_latest(supervisor), CONTENT_TYPE_PLAIN_0_0_4)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def do_POST(self) -> None:
        gateway = self.server.supervisor.gateway
        length = self.headers.get("Content-Length", "")
        route, _, addressee = self.path.rpartition("/")
        if not length.isdecimal() or len(length) > 9 or int(length) > _MAX_REQUEST_BYTES:
            self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "request is too large")
        elif route in (HEARTBEAT_PATH, PERMIT_PATH):
            status, reply = self._handle_node_request(route, addressee, self.rfile.read(int(length)))
            self._send(status, reply)
        elif gateway:
            status, reply = gateway.forward(self.path, self.rfile.read(int(length)))
            self._send(status, reply)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _handle_node_request(self, route: str, addressee: str, body: bytes) -> tuple[int, bytes]:
        """Handle a heartbeat or an operator's permission, which only nodes may send."""
        supervisor = self.server.supervisor
        if wire.common_name(self.connection) != wire.WRITER:
            return HTTPStatus.FORBIDDEN, b"this needs a node's certificate"
        if addressee != self.server.name:
            return HTTPStatus.MISDIRECTED_REQUEST, b"this address leads to another node"
        try:
            if route == HEARTBEAT_PATH:
                heard = supervisor.witness.hear(Heartbeat.model_validate_json(body))
                return HTTPStatus.OK, heard.model_dump_json().encode()
            if supervisor.member is None:
                return HTTPStatus.NOT_FOUND, b"this node is no catalog member"
            supervisor.member.permit(TypeAdapter(Permission).validate_python(body.decode()))
        except ValueError as error:
            return HTTPStatus.BAD_REQUEST, str(error).encode()
        return HTTPStatus.OK, b""

    def log_message(self, format: str, *args: object) -> None:
        """Requests are not logged, since nearly all of them are scrapes."""

    def _send(self, status: int, body: bytes, content_type: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
