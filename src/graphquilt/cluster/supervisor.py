"""`graphquilt node`: runs one machine's roles, restarts them, and reports on them.

On SIGTERM a worker first hands over its scratch. Then every role is simply killed, as by a power cut.
"""

import logging
import os
import signal
import threading
from contextlib import suppress
from functools import cached_property
from http import HTTPStatus
from importlib.metadata import version
from pathlib import Path
from typing import Final, NoReturn

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, PROCESS_COLLECTOR, Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from graphquilt.cluster import forks, processes
from graphquilt.cluster.endpoint import Endpoint, Reply, Request
from graphquilt.cluster.gateway import HINT_SECONDS, Gateway, for_external_etcd, gateway_to, is_hint
from graphquilt.cluster.handicaps import LossMeter
from graphquilt.cluster.membership.member import Member
from graphquilt.cluster.membership.witnesses import MARK_PATH, Witness, want_of_a_fourth
from graphquilt.cluster.reports import REPORT_PATH, THIS_PROCESS, NodeReport
from graphquilt.cluster.restore_steps import RESTORE_PATH, RestoreSteps
from graphquilt.cluster.role_process import RoleProcess
from graphquilt.errors import GraphquiltError, UnavailableError
from graphquilt.home import Home, Node, Port, Role
from graphquilt.home.credentials import Rank
from graphquilt.home.description import quorum_of
from graphquilt.paths import close_to_others
from graphquilt.storage.blobs.notice import Notice
from graphquilt.storage.catalog import Catalog, value_of
from graphquilt.storage.catalog.etcd_members import KEY_PATH
from graphquilt.storage.catalog.ownership import Stamp
from graphquilt.storage.catalog.versions import FORMAT
from graphquilt.storage.transport import wire

log = logging.getLogger(__name__)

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

    if node in home.require_cluster().gateways:
        home.credentials.rank = Rank.INNER
    supervisor = Supervisor(home, node, data_dir)
    try:
        listener = wire.listen(node.listen, node.port)
    except OSError as error:
        raise GraphquiltError(f"{name} cannot listen on port {node.port}: {error}") from error
    endpoint = Endpoint(listener, home.credentials, supervisor.answer)
    processes.end_with_any_thread()
    for role in node.services:
        threading.Thread(target=supervisor.keep_running, args=[role], name=role, daemon=True).start()
    threading.Thread(target=processes.reap_orphans, name="reaper", daemon=True).start()
    supervisor.loss.start()
    supervisor.watch_for_forks()
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=supervisor.leave).start())
    endpoint.serve()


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
            self._gateway = gateway_to(home, self._member.answer) if self._member else for_external_etcd(home)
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

    def answer(self, request: Request) -> Reply:
        if request.method == "POST":
            status, body = self._answer_post(request)
            may_repeat = request.is_from_node and is_hint(request.path, request.body)
            return Reply(status, body, lasts=HINT_SECONDS * may_repeat)
        if request.path == REPORT_PATH:
            return Reply(HTTPStatus.OK, self.report().model_dump_json().encode())
        if request.path == "/metrics":
            return Reply(HTTPStatus.OK, generate_latest(self), CONTENT_TYPE_PLAIN_0_0_4)
        if request.path.startswith(KEY_PATH) and request.is_from_node:
            try:
                return Reply(HTTPStatus.OK, value_of(self._catalog, request.path.removeprefix(KEY_PATH)))
            except UnavailableError as error:
                return Reply(HTTPStatus.SERVICE_UNAVAILABLE, str(error).encode())
        return Reply(HTTPStatus.NOT_FOUND, b"no such page")

    def _answer_post(self, request: Request) -> tuple[int, bytes]:
        """Only nodes may use our own paths. Anything else calls the catalog of the gateways that it names."""
        path, body, is_from_node = request.path, request.body, request.is_from_node
        named = set(request.members.split())
        alike = int(request.alike) if request.alike.isdecimal() else 0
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
            if 1 < alike < quorum_of(len(self._member_urls)):
                return (
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    b"no leader: your cluster.toml lists too few catalog members, so update it or graphquilt",
                )
            return self._gateway.forward(path, body, is_from_node=is_from_node, proof=request.proof)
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

    @cached_property
    def _catalog(self) -> Catalog:
        return self._home.clients.catalog()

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
