"""Starts an etcd member, and administers one through its JSON API."""

import logging
import re
import secrets
import shutil
import socket
import subprocess
import threading
import time
from base64 import b64decode
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Final, NamedTuple

import httpx
from pydantic import AliasChoices, AliasPath, BaseModel, Field

from graphquilt.cluster import processes, reports
from graphquilt.cluster.membership import proxy
from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home, Node, Port
from graphquilt.home.authority import issue_for_host
from graphquilt.storage.catalog.etcd import FORMING, as_text, is_forming

log = logging.getLogger(__name__)

_REQUEST_BYTES: Final = 8 << 20
_TUNING = {
    "logger": "zap",
    "log-level": "error",
    "pre-vote": "true",  # A member that was cut off does not unseat the leader when it returns.
    "auto-compaction-retention": "10m",
    "snapshot-count": 20_000,  # Bounds the log that is held in memory.
    "backend-batch-limit": 1,  # The database has whatever is read from it, even without the log.
    "max-txn-ops": 1024,
    "max-request-bytes": _REQUEST_BYTES,
    # The check refuses any new member while one is down. Ours is that a quorum has confirmed a commit.
    "strict-reconfig-check": "false",
}
_ENVIRONMENT: Final = {
    "GOMAXPROCS": "2",  # With more, Go spends longer on waking idle threads than on our small requests.
}
_MAINTENANCE_SECONDS: Final = 300
_HASH_SECONDS: Final = 30
_ALONE_SECONDS: Final = 60
_COMMIT_SECONDS: Final = 5
_PROBE_KEY: Final = "probe" * 400
"""It does not fit in one packet."""
_FULL_SHARE: Final = 0.9
_ACTIVE_PEER: Final = re.compile(r'^etcd_network_active_peers\{.*Remote="(\w+)"\} [1-9]', re.MULTILINE)


Process = subprocess.Popen[bytes]


def while_running(etcd: Process, pause: float = 0.05) -> Iterator[None]:
    while etcd.poll() is None:
        yield
        time.sleep(pause)
    raise UnavailableError(f"etcd ended with exit code {etcd.returncode}")


def find_etcd() -> str:
    if path := shutil.which("etcd"):
        return path
    raise UsageError("a catalog node needs etcd on its PATH: on Debian, install etcd-server")


@contextmanager
def running_etcd(
    home: Home, node: Node, folder: Path, *, slot: str, peers: Mapping[str, str]
) -> Iterator[tuple[Process, str]]:
    """etcd behind its proxy, and the URL by which this machine can do without that.

    `peers` has the other members' URLs, and matters only if the slot is empty.
    """
    with _spare_port() as for_clients, _spare_port() as for_peers:
        ports = {node.port_of(Port.CATALOG): for_clients, node.port_of(SLOTS[slot]): for_peers}
        command = _command(_flags(home, node, folder, slot, peers), for_clients, for_peers)
        # etcd also takes settings, and a proxy, from the environment. Ours must be the only ones.
        with (
            processes.child(proxy.command(node.listen, ports, str(folder))) as its_proxy,
            processes.child(command, env=_ENVIRONMENT) as etcd,
        ):

            def end_with_the_proxy() -> None:
                its_proxy.wait()
                etcd.kill()

            threading.Thread(target=end_with_the_proxy, name="proxy", daemon=True).start()
            yield etcd, f"https://{proxy.LOOPBACK}:{for_clients}"


@contextmanager
def etcd_alone(home: Home, node: Node, folder: Path, *, slot: str, is_a_copy: bool) -> Iterator["Admin"]:
    """An etcd that no client can find and no member can hear: a new one, or that of a throwaway copy."""
    flags = _flags(home, node, folder, slot, {})
    # A copy calls the members that its log names. It trusts none of them, so nothing passes.
    flags |= {"peer-trusted-ca-file": flags["peer-cert-file"], "initial-cluster-state": "new"}
    flags["force-new-cluster"] = str(is_a_copy).lower()
    with (
        _spare_port() as for_clients,
        _spare_port() as for_peers,
        processes.child(_command(flags, for_clients, for_peers), env={}) as etcd,
        reports.client(home, _ALONE_SECONDS) as http,
    ):
        admin = Admin(
            http, node.model_copy(update={"host": proxy.LOOPBACK, "port": for_clients - Port.CATALOG})
        )
        deadline = time.monotonic() + _ALONE_SECONDS
        while etcd.poll() is None and time.monotonic() < deadline:
            try:
                admin.confirm()
            except UnavailableError:
                time.sleep(0.05)
            else:
                yield admin
                return
        raise UnavailableError(f"etcd did not start on {folder / slot}")


@contextmanager
def _spare_port() -> Iterator[int]:
    """etcd can listen on it, and meanwhile it is given to nobody else."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((proxy.LOOPBACK, 0))
        yield holder.getsockname()[1]


def _command(flags: Mapping[str, object], for_clients: int, for_peers: int) -> list[str]:
    return [
        find_etcd(),
        *(f"--{flag}={value}" for flag, value in flags.items()),
        f"--listen-client-urls=https://{proxy.LOOPBACK}:{for_clients}",
        f"--listen-peer-urls=https://{proxy.LOOPBACK}:{for_peers}",
    ]


def _flags(home: Home, node: Node, folder: Path, slot: str, peers: Mapping[str, str]) -> dict[str, object]:
    credentials = home.credentials
    folder.mkdir(parents=True, exist_ok=True)
    certificate = folder / "host.pem"
    key = folder / "host.key"
    issue_for_host(credentials, node.host, certificate=certificate, key=key)
    members = {**peers, node.name: node.url(SLOTS[slot])}
    return {
        "name": node.name,
        "data-dir": folder / slot,
        "advertise-client-urls": node.url(Port.CATALOG),
        "initial-advertise-peer-urls": members[node.name],
        "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
        "initial-cluster-state": "existing",
        "initial-cluster-token": secrets.token_hex(8),
        "client-cert-auth": "true",
        "trusted-ca-file": credentials.ca,
        "cert-file": certificate,
        "key-file": key,
        "peer-client-cert-auth": "true",
        "peer-trusted-ca-file": credentials.ca,
        "peer-cert-file": certificate,
        "peer-key-file": key,
        "quota-backend-bytes": home.config.catalog_quota_mib << 20,
        # Behind NAT, or with several interfaces, a peer does not call from the address that it is known by.
        _skip_address_check(find_etcd()): "true",
        **_TUNING,
    }


def _skip_address_check(etcd: str) -> str:
    """The flag was renamed in etcd 3.6, and 3.7 knows only the new name."""
    version = subprocess.run([etcd, "--version"], env={}, capture_output=True, text=True, check=False).stdout
    is_old = re.search(r"etcd Version: 3\.[0-5]\.", version)
    return f"{'experimental-' if is_old else ''}peer-skip-client-san-verification"


class Identity(BaseModel):
    """An entry in etcd's list of members."""

    id: str = Field(validation_alias=AliasChoices("ID", "id"), coerce_numbers_to_str=True)
    node: str = Field("", alias="name")
    """The node's name, which is empty until the member has started for the first time."""
    peer_url: str = Field(validation_alias=AliasPath("peerURLs", 0))
    is_learner: bool = Field(False, alias="isLearner")


class Status(NamedTuple):
    is_leader: bool
    has_leader: bool
    is_learner: bool
    committed: int
    applied: int


class Fingerprint(NamedTuple):
    """A hash of a member's data, from the revision that it has `compacted` up to `revision`."""

    revision: int
    compacted: int
    hash: int


class Peer:
    """A member's peer port, which answers even if it is a learner or has no quorum. Errors are `Admin`'s."""

    def __init__(self, http: httpx.Client, url: str) -> None:
        self._http = http
        self._url = url

    def identities(self) -> list[Identity]:
        return [Identity.model_validate(member) for member in self._get("members")]

    def fingerprint(self, revision: int = 0) -> Fingerprint:
        """At this revision, or else at its latest. etcd refuses to be given the one that it has compacted."""
        answer = self._get("members/hashkv", _HASH_SECONDS, revision=0)
        latest = answer["header"]["revision"]
        if revision not in (0, latest):
            answer = self._get("members/hashkv", _HASH_SECONDS, revision=revision)
        return Fingerprint(revision or latest, answer.get("compact_revision", 0), answer.get("hash", 0))

    def _get(self, path: str, seconds: float | None = None, /, **request: object) -> Any:
        timeout = (
            httpx.Timeout(seconds, connect=self._http.timeout.connect) if seconds else self._http.timeout
        )
        try:
            response = self._http.request("GET", f"{self._url}/{path}", json=request, timeout=timeout)
            return response.raise_for_status().json()
        except (httpx.HTTPError, ValueError) as error:
            raise UnavailableError(f"{self._url} did not answer {path}: {error!r}") from error


class Admin:
    """Any call raises `UnavailableError` if the member does not answer, or declines."""

    def __init__(self, http: httpx.Client, node: Node) -> None:
        self._http = http
        self.node = node
        self._defragmented_at = ""
        """The revision at which a full member last did so. It has nothing to gain until there is another."""

    def status(self) -> Status:
        status = self.call("maintenance/status")
        return Status(
            is_leader=status.get("leader") == status["header"]["member_id"],
            has_leader="leader" in status,
            is_learner=status.get("isLearner", False),
            committed=int(status.get("raftIndex", 0)),
            applied=int(status.get("raftAppliedIndex", 0)),
        )

    def confirm(self) -> None:
        """Make a linearisable read, which succeeds only if the member has a quorum and is up to date."""
        self.call("kv/range", key="AA==")

    def probe(self) -> None:
        """Pass an entry through the log. Deleting a key that is not there works even in a full catalog."""
        self.delete(_PROBE_KEY)

    def awaited(self) -> list[str]:
        """The members that a new catalog began with, until it has formed."""
        value = self.get(FORMING)
        return value.split() if is_forming(value.encode()) else []

    def get(self, key: str) -> str:
        found = self.call("kv/range", key=as_text(key)).get("kvs", [{}])
        return b64decode(found[0].get("value", "")).decode()

    def put(self, key: str, value: str = "") -> None:
        self.call("kv/put", _COMMIT_SECONDS, key=as_text(key), value=as_text(value))

    def delete(self, key: str) -> None:
        self.call("kv/deleterange", _COMMIT_SECONDS, key=as_text(key))

    def delete_if(self, key: str, value: str) -> None:
        is_same = {"key": as_text(key), "target": "VALUE", "result": "EQUAL", "value": as_text(value)}
        deletion = {"request_delete_range": {"key": as_text(key)}}
        self.call("kv/txn", _COMMIT_SECONDS, compare=[is_same], success=[deletion])

    def identities(self) -> list[Identity]:
        return _identities(self.call("cluster/member/list"))

    def metrics(self) -> str:
        try:
            return self._http.get(f"{self.node.url(Port.CATALOG)}/metrics").raise_for_status().text
        except httpx.HTTPError as error:
            raise UnavailableError(f"{self.node.name} did not give its metrics: {error!r}") from error

    def unreachable_peers(self) -> list[str]:
        """The other members to which this one has no working connection. Only etcd's metrics tell."""
        active = {int(peer, 16) for peer in _ACTIVE_PEER.findall(self.metrics())}
        peers = (peer for peer in self.identities() if peer.node not in ("", self.node.name))
        return [peer.node for peer in peers if int(peer.id) not in active]

    def add_learner(self, peer_url: str) -> list[Identity]:
        return _identities(self.call("cluster/member/add", peerURLs=[peer_url], isLearner=True))

    def promote(self, identity: Identity) -> None:
        self.call("cluster/member/promote", ID=identity.id)

    def hand_over(self, identity: Identity) -> None:
        self.call("maintenance/transfer-leadership", _COMMIT_SECONDS, targetID=identity.id)

    def remove(self, identity: Identity) -> None:
        self.call("cluster/member/remove", ID=identity.id)

    def make_room(self, quota_bytes: int) -> bool:
        """If etcd has filled its quota, drop its old revisions and clear the alarm that blocks all writes.

        Returns False if the catalog is still too full to be written.
        """
        alarms = self.call("maintenance/alarm", action="GET").get("alarms", [])
        status = self.call("maintenance/status")
        # The quota limits the size of the file, together with that of a request.
        is_large = int(status["dbSize"]) > max(_FULL_SHARE * quota_bytes - _REQUEST_BYTES, quota_bytes / 2)
        if not (alarms := [alarm for alarm in alarms if alarm.get("alarm") == "NOSPACE"]):
            if is_large and int(status["dbSizeInUse"]) < quota_bytes / 2:  # Another has cleared our alarm.
                self.call("maintenance/defragment", _MAINTENANCE_SECONDS)
            return True
        revision = status["header"]["revision"]
        with suppress(UnavailableError):  # Another member may have compacted this far already.
            self.call("kv/compaction", _MAINTENANCE_SECONDS, revision=revision, physical=True)
        # `dbSizeInUse` would not tell whether this helps. It lags until a write, and the alarm stops those.
        if is_large and revision != self._defragmented_at:
            self.call("maintenance/defragment", _MAINTENANCE_SECONDS)
            self._defragmented_at = revision
        if int(self.call("maintenance/status")["dbSize"]) > _FULL_SHARE * quota_bytes:
            return False
        # Clear other members' alarms too, since they may have left. One that is still full raises it again.
        for alarm in alarms:
            self.call("maintenance/alarm", action="DEACTIVATE", **alarm)
        log.warning("the catalog was full, and dropping its old revisions has made room")
        return True

    def call(self, method: str, seconds: float | None = None, /, **request: object) -> dict[str, Any]:
        url = f"{self.node.url(Port.CATALOG)}/v3/{method}"
        try:
            response = self._http.post(url, json=request, timeout=seconds or self._http.timeout)
        except httpx.HTTPError as error:
            raise UnavailableError(f"{self.node.name} did not answer {method}: {error!r}") from error
        if response.is_success:
            return dict(response.json())
        raise UnavailableError(f"{self.node.name} declined {method}: {response.text}")


def _identities(answer: dict[str, Any]) -> list[Identity]:
    return [Identity.model_validate(member) for member in answer["members"]]


class Comparison(NamedTuple):
    own: Fingerprint
    others: dict[str, Fingerprint | None]
    """For each voter that is up. It is None if that one cannot be compared just now."""

    def has_a_majority(self, members: int) -> bool:
        """Whether most of all the members agree with each other, and not with our copy."""
        differing = Counter(each for each in self.others.values() if each not in (None, self.own))
        return any(2 * count > members for count in differing.values())

    def bears_out(self, leader: str, *, is_its_copy: bool) -> bool:
        """Whether our new copy is sound. It is no surprise that a copy of the leader's equals that."""
        if is_its_copy and self.others.keys() - {leader}:
            return any(each == self.own for name, each in self.others.items() if name != leader)
        return self.own in self.others.values()


def compare_copies(http: httpx.Client, peer_url: str, identities: Sequence[Identity], me: Node) -> Comparison:
    """A member's copy of the catalog beside the others'. etcd itself never notices that one has rotted."""
    own = Peer(http, peer_url).fingerprint()
    others: dict[str, Fingerprint | None] = {}
    for voter in (each for each in identities if not each.is_learner and each.node != me.name):
        peer = Peer(http, voter.peer_url)
        with suppress(UnavailableError):
            peer.identities()
            others[voter.node] = None
            if (theirs := peer.fingerprint(own.revision)).compacted == own.compacted:
                others[voter.node] = theirs
    return Comparison(own, others)
