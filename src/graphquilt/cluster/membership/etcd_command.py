"""Builds the command line that starts etcd."""

import secrets
import shutil
from collections.abc import Mapping
from pathlib import Path

from graphquilt.cluster.membership.member_disk import SLOTS
from graphquilt.errors import UsageError
from graphquilt.home import Home, Node, Port
from graphquilt.home.authority import issue_for_host

_TUNING = {
    "logger": "zap",
    "log-level": "error",
    "pre-vote": "true",  # A member that was cut off does not unseat the leader when it returns.
    "auto-compaction-retention": "10m",
    "snapshot-count": 20_000,  # Bounds the log that is held in memory.
    "max-txn-ops": 1024,
    "max-request-bytes": 8 << 20,
    # The check refuses any new member while one is down, and ours is down whenever it rejoins.
    "strict-reconfig-check": "false",
    # Behind NAT, or with several interfaces, a peer does not call from the address that it is known by.
    "experimental-peer-skip-client-san-verification": "true",
}


def find_etcd() -> str:
    if path := shutil.which("etcd"):
        return path
    raise UsageError("a catalog node needs etcd on its PATH: on Debian, install etcd-server")


def etcd_command(
    home: Home, node: Node, folder: Path, slot: str, peers: Mapping[str, str], *, found: bool
) -> list[str]:
    """`peers` has the other members' URLs. Both it and `found` matter only if the slot is empty."""
    credentials = home.credentials
    folder.mkdir(parents=True, exist_ok=True)
    certificate, key = folder / "host.pem", folder / "host.key"
    issue_for_host(credentials, node.host, certificate, key)
    members = {**peers, node.name: node.url(SLOTS[slot])}
    flags = {
        "name": node.name,
        "data-dir": folder / slot,
        "listen-client-urls": f"https://{node.listen}:{node.port_of(Port.CATALOG)}",
        "advertise-client-urls": node.url(Port.CATALOG),
        "listen-peer-urls": f"https://{node.listen}:{node.port_of(SLOTS[slot])}",
        "initial-advertise-peer-urls": members[node.name],
        "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
        "initial-cluster-state": "new" if found else "existing",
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
        **_TUNING,
    }
    return [find_etcd(), *(f"--{flag}={value}" for flag, value in flags.items())]
