"""cluster.toml: which machines there are, what each does, and where it listens.

[[nodes]]
name = "m[0-3]"
roles = ["catalog", "coordinator", "store"]

[[nodes]]
name = "m[4-42]"
roles = ["store", "worker"]
zone = "rack-1"
"""

import re
from collections import Counter
from enum import IntEnum
from typing import Annotated, Final, Literal, Self

from pydantic import BeforeValidator, Field, model_validator

from graphquilt.errors import UsageError
from graphquilt.settings import Frozen

Role = Literal["catalog", "coordinator", "store", "worker"]
DEFAULT_PORT: Final = 7400

_NAME: Final = r"^[A-Za-z0-9][A-Za-z0-9._-]*$"
_RANGE = re.compile(r"\[(\d+)-(\d+)\]")


class Port(IntEnum):
    """A node's ports, counted from its base port."""

    SUPERVISOR = 0
    STORE = 1
    CATALOG = 2
    CATALOG_PEER_A = 3
    CATALOG_PEER_B = 4
    SCHEDULER = 5
    WORKER = 6


class Node(Frozen):
    """One machine."""

    name: str = Field(pattern=_NAME)
    roles: tuple[Role, ...] = Field(min_length=1)
    host: str = Field(pattern=r"^[A-Za-z0-9._-]+$", description="How the others reach it; by default `name`.")
    listen: str = Field(default="0.0.0.0", description="The IPv4 address that it binds.")
    port: int = Field(default=DEFAULT_PORT, ge=1, le=65_536 - len(Port), description="Its base port.")
    slots: int | None = Field(default=None, ge=1, description="Tasks at once; by default one a core.")
    zone: str | None = Field(default=None, pattern=_NAME, description="What may fail with it: its rack, say.")

    @property
    def services(self) -> tuple[Role, ...]:
        """What it runs. A worker that is no storage node still runs a store, to serve its own scratch."""
        return (*self.roles, "store") if "worker" in self.roles and "store" not in self.roles else self.roles

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    def port_of(self, service: Port) -> int:
        return self.port + service

    def url(self, service: Port, scheme: str = "https") -> str:
        return f"{scheme}://{self.host}:{self.port_of(service)}"


def expand(pattern: str) -> list[str]:
    """`a,m[08-10]` gives a, m08, m09 and m10."""
    if "," in pattern:
        return [name for part in pattern.split(",") for name in expand(part.strip())]
    if not (match := _RANGE.search(pattern)):
        return [pattern]
    first, last = match.groups()
    if int(last) < int(first):
        raise UsageError(f"the range in {pattern!r} runs backwards")
    return [
        pattern[: match.start()] + str(number).zfill(len(first)) + rest
        for number in range(int(first), int(last) + 1)
        for rest in expand(pattern[match.end() :])
    ]


def _expand_entries(entries: object) -> list[object]:
    """One entry for each machine. Whatever has the wrong shape is left for the validation to name."""
    nodes: list[object] = []
    for entry in entries if isinstance(entries, list) else [entries]:
        if not isinstance(entry, dict) or not isinstance(entry.get("name"), str):
            return [entry]
        names = expand(entry["name"])
        hosts = expand(str(entry.get("host", entry["name"])))
        if len(names) != len(hosts):
            raise ValueError(f"{entry['name']!r} has {len(names)} names and {len(hosts)} hosts")
        nodes += [entry | {"name": name, "host": host} for name, host in zip(names, hosts, strict=True)]
    return nodes


class ExternalEtcd(Frozen):
    """An etcd that someone else runs. Its CA and our certificate are in credentials/etcd."""

    endpoints: tuple[Annotated[str, Field(pattern=r"^https://[^/\s]+$")], ...] = Field(min_length=1)
    prefix: str = Field(pattern=r"^[A-Za-z0-9._/-]+/$")


def quorum_of(members: int) -> int:
    """How many catalog members must answer alike. Two quorums share two, since one may have gone back."""
    return (members + 3) // 2


def default_copies(stores: int) -> int:
    """Three outlast two lost disks, and a fourth store gives a lost one's copies somewhere to go."""
    return 3 if stores > 3 else min(stores, 2)


class ClusterDescription(Frozen):
    nodes: Annotated[tuple[Node, ...], BeforeValidator(_expand_entries)]
    etcd: ExternalEtcd | None = None
    stated_copies: int | None = Field(default=None, ge=2, alias="copies")

    @model_validator(mode="after")
    def _can_keep_the_promises(self) -> Self:
        for name, count in Counter(node.name for node in self.nodes).items():
            if count > 1:
                raise ValueError(f"{name} is described {count} times")
        members = len(self.having("catalog"))
        if self.etcd and members:
            raise ValueError("expected either catalog nodes or an etcd of your own, found both")
        if not self.etcd and not 3 <= members <= 6:
            raise ValueError(f"expected 3 to 6 catalog nodes, found {members}")
        if (stores := len(self.having("store"))) < (copies := self.stated_copies or 2):
            raise ValueError(f"{copies} copies need at least {copies} store nodes, found {stores}")
        if not (self.having("coordinator") and self.having("worker")):
            raise ValueError("expected at least one coordinator and one worker")
        return self

    @property
    def copies(self) -> int:
        """Of published runs, saved partitions and uploads."""
        return self.stated_copies or default_copies(len(self.having("store")))

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise UsageError(f"the cluster has no node named {name!r}")

    @property
    def gateways(self) -> list[Node]:
        """The nodes through which readers use the catalog."""
        return self.having("coordinator" if self.etcd else "catalog")

    @property
    def member_addresses(self) -> dict[str, str]:
        return {node.name: node.address for node in self.having("catalog")}

    @property
    def quorum(self) -> int:
        return quorum_of(len(self.having("catalog")))

    @property
    def key_prefix(self) -> str:
        return self.etcd.prefix if self.etcd else ""

    @property
    def zones(self) -> dict[str, str]:
        """The zone of each node that has one."""
        return {node.name: node.zone for node in self.nodes if node.zone}

    def having(self, role: Role) -> list[Node]:
        return [node for node in self.nodes if role in node.roles]
