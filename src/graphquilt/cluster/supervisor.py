"""`graphquilt node`: runs one machine's roles, restarts them, and reports on them.

On SIGTERM a worker first hands over its scratch. Then every role is simply killed, as by a power cut.
"""

import errno
import logging
import os
import signal
import socket
import ssl
import threading
import time
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from importlib.metadata import version
from pathlib import Path
from socketserver import ThreadingTCPServer
from typing import Any, Final, NoReturn

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from graphquilt.cluster import forks, processes
from graphquilt.cluster.gateway import Gateway, for_external_etcd
from graphquilt.cluster.handicaps import LossMeter
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.witnesses import MARK_PATH, Witness, want_of_a_fourth
from graphquilt.cluster.reports import REPORT_PATH, THIS_PROCESS, NodeReport
from graphquilt.cluster.restore_steps import RESTORE_PATH, RestoreSteps
from graphquilt.cluster.role_process import RoleProcess
from graphquilt.errors import GraphquiltError
from graphquilt.home import Home, Node, Port, Role
from graphquilt.paths import close_to_others
from graphquilt.storage.blobs.notice import Notice
from graphquilt.storage.catalog.etcd_members import ALIKE_HEADER, MEMBERS_HEADER
from graphquilt.storage.catalog.ownership import Stamp
from graphquilt.storage.catalog.versions import FORMAT
from graphquilt.storage.transport import handshakes, wire

log = logging.getLogger(__name__)

_MAX_READER_BYTES: Final = 1 << 14
_FIXED_PORTS: Final = {
    "catalog": [Port.CATALOG, Port.CATALOG_PEER_A, Port.CATALOG_PEER_B],
    "coordinator": [Port.SCHEDULER],
    "store": [Port.STORE],
    "worker": [],
}
"""The ports that each role cannot do without."""


def supervise(home: Home, name: str, data_dir: Path) -> None:
    node = home.require_cluster().node(name)
    home.credentials.require_node()
    if "coordinator" in node.roles or "catalog" in node.roles:
        _ = home.config  # Report a mistake in the settings now, and not when this node is elected.
    processes.claim(home, name)
    if os.getpgrp() != os.getpid():
        os.setpgrp()
    wire.allow_many_sockets()
    if warning := want_of_a_fourth(home.require_cluster()):
        log.warning(warning)

    supervisor = Supervisor(home, node, data_dir)
    try:
        endpoint = _Endpoint((node.listen, node.port), _Handler)
    except OSError as error:
        raise GraphquiltError(f"{name} cannot listen on port {node.port}: {error}") from error
    endpoint.supervisor = supervisor
    # Each handshake is left to its request's thread, so that a silent caller holds up nobody.
    tls = handshakes.guarded(home.credentials.server_context())
    endpoint.socket = tls.wrap_socket(endpoint.socket, server_side=True, do_handshake_on_connect=False)
    processes.end_with_any_thread()
    for role in node.services:
        threading.Thread(target=supervisor.keep_running, args=[role], name=role, daemon=True).start()
    threading.Thread(target=processes.reap_orphans, name="reaper", daemon=True).start()
    supervisor.loss.start()
    supervisor.watch_for_forks()
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=supervisor.leave).start())
    endpoint.serve_forever(poll_interval=3600)


class Supervisor:
    def __init__(self, home: Home, node: Node, data_dir: Path) -> None:
        self.loss = LossMeter()
        self._home = home
        self._node = node
        self._data_dir = data_dir
        self._stamp = Stamp(data_dir / "store", node.name)
        self._notice = Notice(data_dir / "store")
        self._is_leaving = False
        self._volume = home.volume(node.name, data_dir)
        self._witness = Witness(data_dir, home.require_cluster().member_addresses, self._own_epochs)
        self._credentials_expire = home.credentials.expiry()  # The roles are about to load these credentials.
        self._version = version("graphquilt")
        self._starts = dict.fromkeys(node.services, 0)
        self._obstacles: dict[Role, str | None] = {}
        """Why each role could not be started at the last try."""
        self._member = Member(home, node, data_dir / "catalog") if "catalog" in node.roles else None
        self._restore = RestoreSteps(home, node, self._member) if self._member else None
        self._member_urls = {each.url(Port.SUPERVISOR) for each in home.require_cluster().having("catalog")}
        self._gateway: Gateway | None = None
        if node in home.require_cluster().gateways:
            secret = home.credentials.ca_key.read_bytes()
            self._gateway = (
                Gateway(self._member.answer, secret=secret) if self._member else for_external_etcd(home)
            )
        self._roles = {
            role: self._member
            if role == "catalog" and self._member
            else RoleProcess(home, node, role, data_dir)
            for role in node.services
        }

    def keep_running(self, role: Role) -> None:
        for _ in processes.attempts():
            self._starts[role] += 1
            try:
                close_to_others(self._data_dir)
                obstacle = self._obstacles[role] = self._find_obstacle(role)
                if obstacle:
                    log.warning("waiting for %s", obstacle, extra={"role": role})
                    continue
                if not self._is_leaving:  # The disk may have been mounted only now.
                    self._notice.withdraw()
                self._roles[role].run()
            except Exception:
                # The disk may be full or missing. If we keep trying, nobody has to restart us afterwards.
                log.exception("could not run a role", extra={"role": role})

    def watch_for_forks(self) -> None:
        if self._member:
            arguments = self._home, self._node, self._member
            threading.Thread(target=forks.keep_mending, args=arguments, name="forks", daemon=True).start()

    def leave(self) -> NoReturn:
        """A worker that has scratch waits long enough for another leader to be elected."""
        self._is_leaving = True
        worker = self._roles.get("worker")
        if worker and self._notice.has_scratch():
            log.info("handing over the scratch")
            self._notice.give_and_wait()
        elif worker and not worker.state.waiting_for:
            self._notice.give_and_wait(unheard_seconds=10)  # It may be given some at this moment.
        os._exit(0)

    def report(self) -> NodeReport:
        states = {role: runner.state for role, runner in self._roles.items()}
        reasons = {role: self._obstacles.get(role) or state.waiting_for for role, state in states.items()}
        marks = []
        owner = None
        epoch = ""
        member = self._member
        with suppress(OSError):  # A node whose disk has failed still reports.
            marks = self._witness.marks()
            owner = self._stamp.owner()
            epoch = member.disk.epoch() if member else ""
            if member and (own := member.disk.own_mark()):
                marks.append(own)
        return NodeReport(
            name=self._node.name,
            pgid=os.getpgrp(),
            data_dir=str(self._data_dir),
            process=THIS_PROCESS,
            version=self._version,
            format=FORMAT,
            code_version=next((state.code_version for state in states.values() if state.code_version), None),
            waiting={role: reason for role, reason in reasons.items() if reason},
            catalog_disk=self._member.disk.state() if self._member else None,
            catalog_epoch=epoch,
            catalog_addresses=self._home.latest_cluster().member_addresses if member else {},
            catalog_voters=member.voters if member else [],
            catalog_set_aside=member.disk.folders_set_aside() if member else [],
            marks=marks,
            loss=self.loss.share,
            store_catalog=owner.catalog if owner else "",
            store_start=f"{THIS_PROCESS}.{self._starts.get('store', 0)}.{self._stamp.disk_id()}",
            credentials_expire=self._credentials_expire,
            unreachable={role: state.seconds_unreachable() for role, state in states.items()},
        )

    def collect(self) -> list[Metric]:
        """Every role's metrics, labelled with the role. This makes the supervisor a Prometheus collector."""
        merged: dict[str, Metric] = {}

        def add(role: str, family: Metric) -> None:
            into = merged.setdefault(family.name, Metric(family.name, family.documentation, family.type))
            for sample in family.samples:
                into.add_sample(sample.name, sample.labels | {"role": role}, sample.value)

        expiry = GaugeMetricFamily(
            "graphquilt_credentials_expiry_timestamp_seconds",
            "When the certificates that this node has loaded expire.",
            self._credentials_expire.timestamp(),
        )
        for family in [expiry, *PROCESS_COLLECTOR.collect()]:
            add("supervisor", family)
        for role, runner in self._roles.items():
            is_ready = not runner.state.waiting_for
            add(role, GaugeMetricFamily("graphquilt_ready", "1 while the role is ready.", is_ready))
            add(role, CounterMetricFamily("graphquilt_starts", "Starts of the role.", self._starts[role]))
            for family in runner.metrics():
                add(role, family)
        return list(merged.values())

    def answer_post(
        self,
        path: str,
        body: bytes,
        *,
        is_from_node: bool,
        named: set[str],
        alike: int,
    ) -> tuple[int, bytes]:
        """Only nodes may use our own paths. Anything else calls the catalog of the `named` gateways."""
        route, _, addressee = path.rpartition("/")
        if route != MARK_PATH and not route.startswith(RESTORE_PATH):
            if self._gateway is None:
                return HTTPStatus.SERVICE_UNAVAILABLE, b"no leader: this node has no gateway"
            # One gateway makes a whole commit, so a copy of the cluster that still names this one could.
            if 0 < 2 * len(named & self._member_urls) <= len(named):
                return (
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    b"no leader: our cluster.toml has other members than yours",
                )
            if 1 < alike < self._home.require_cluster().quorum:
                return (
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    b"no leader: your cluster.toml lists too few catalog members, so update it or graphquilt",
                )
            return self._gateway.forward(path, body, is_from_node=is_from_node)
        if not is_from_node:
            return HTTPStatus.FORBIDDEN, b"this needs a node's certificate"
        if addressee != self._node.name:
            return HTTPStatus.MISDIRECTED_REQUEST, b"this address leads to another node"
        try:
            if route == MARK_PATH:
                return HTTPStatus.OK, self._witness.hear(body)
            if self._restore is None:
                return HTTPStatus.NOT_FOUND, b"this node is no catalog member"
            return HTTPStatus.OK, self._restore.take(route.removeprefix(RESTORE_PATH), body)
        except (GraphquiltError, OSError) as error:
            return HTTPStatus.SERVICE_UNAVAILABLE, str(error).encode()
        except ValueError as error:
            return HTTPStatus.BAD_REQUEST, str(error).encode()

    def _own_epochs(self) -> list[str]:
        owner = self._stamp.owner()
        return [self._member.disk.epoch() if self._member else "", owner.catalog if owner else ""]

    def _find_obstacle(self, role: Role) -> str | None:
        for port in map(self._node.port_of, _FIXED_PORTS[role]):
            if processes.is_taken(self._node.listen, port):
                return f"port {port}, which another program has taken"
        if (
            role in ("store", "worker")
            and "store" in self._node.roles
            and (awaited := self._volume.awaited())
        ):
            return awaited
        with suppress(OSError):
            if role == "store" and (owner := self._stamp.owner()) and owner.store != self._node.name:
                return f"a disk of its own: {self._data_dir} is the disk of {owner.store}"
        return None


class _Endpoint(ThreadingTCPServer):
    """The HTTPS server for metrics, the node's report, the members' marks and the catalog's gateway."""

    supervisor: Supervisor
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def get_request(self) -> tuple[socket.socket, Any]:
        try:
            return super().get_request()
        except OSError as error:
            # Asking again at once would only spin. A caller can cause other errors, and must not slow us.
            if error.errno in (errno.EMFILE, errno.ENFILE):
                time.sleep(0.01)
            raise

    def handle_error(self, request: object, client_address: object) -> None:
        log.exception("could not answer a request")


class _Handler(BaseHTTPRequestHandler):
    server: _Endpoint
    connection: ssl.SSLSocket
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    wbufsize = -1  # The headers and the body then go in one packet.
    timeout = 30

    def handle(self) -> None:
        with suppress(OSError):  # The caller is a stranger, or has gone.
            self.connection.do_handshake()
            super().handle()

    def finish(self) -> None:
        with suppress(OSError):
            super().finish()

    def do_GET(self) -> None:
        supervisor = self.server.supervisor
        if self.path == REPORT_PATH:
            self._send(HTTPStatus.OK, supervisor.report().model_dump_json().encode())
        elif self.path == "/metrics":
            self._send(HTTPStatus.OK, generate_latest(supervisor), CONTENT_TYPE_PLAIN_0_0_4)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "")
        is_from_node = wire.common_name(self.connection) == wire.WRITER
        if (
            not length.isdecimal()
            or len(length) > 12
            or (int(length) > _MAX_READER_BYTES and not is_from_node)
        ):
            self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "request is too large")
            return
        body = self.rfile.read(int(length))
        named = set(self.headers.get(MEMBERS_HEADER, "").split())
        alike = self.headers.get(ALIKE_HEADER, "")
        status, reply = self.server.supervisor.answer_post(
            self.path,
            body,
            is_from_node=is_from_node,
            named=named,
            alike=int(alike) if alike.isdecimal() else 0,
        )
        self._send(status, reply)

    def log_message(self, format: str, *args: object) -> None:
        """Requests are not logged, since nearly all of them are scrapes."""

    def _send(self, status: int, body: bytes, content_type: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
