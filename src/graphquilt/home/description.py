"""cluster.toml: which machines there are, what each does, and where it listens.

[[nodes]]
name = "m[0-2]"
roles = ["catalog", "coordinator", "store"]

[[nodes]]
name = "m[3-599]"
roles = ["store", "worker"]
"""

import json
import re
from collections import Counter
from enum import IntEnum
from functools import cached_property
from typing import Final, Literal, Self

from pydantic import Field, field_validator, model_validator

from graphquilt.errors import UsageError
from graphquilt.settings import Frozen

Role = Literal["catalog", "coordinator", "store", "worker"]
DEFAULT_PORT: Final = 7400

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

    name: str = Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*$")
    roles: tuple[Role, ...] = Field(min_length=1)
    host: str = Field(pattern=r"^[A-Za-z0-9._-]+$", description="How the others reach it; by default `name`.")
    listen: str = Field(default="0.0.0.0", description="The IPv4 address that it binds.")
    port: int = Field(default=DEFAULT_PORT, ge=1, le=65_536 - len(Port), description="Its base port.")
    slots: int | None = Field(default=None, ge=1, description="Tasks at once; by default one a core.")

    @property
    def services(self) -> tuple[Role, ...]:
        """What it runs. A worker that is no storage node still runs a store, to serve its own scratch."""
        return (*self.roles, "store") if "worker" in self.roles and "store" not in self.roles else self.roles

    def port_of(self, service: Port) -> int:
        return self.port + service

    def url(self, service: Port, scheme: str = "https") -> str:
        return f"{scheme}://{self.host}:{self.port_of(service)}"


class ClusterDescription(Frozen):
    nodes: tuple[Node, ...]

    @field_validator("nodes", mode="before")
    @classmethod
    def _expand_ranges(cls, entries: object) -> object:
        if not isinstance(entries, list):
            return entries
        return [node for entry in entries for node in _expand_entry(entry)]

    @model_validator(mode="after")
    def _can_keep_the_promises(self) -> Self:
        for name, count in Counter(node.name for node in self.nodes).items():
            if count > 1:
                raise ValueError(f"{name} is described {count} times")
        if (members := len(self.having("catalog"))) not in (3, 5):
            raise ValueError(f"expected 3 or 5 catalog nodes, found {members}")
        if (stores := len(self.having("store"))) < 2:
            raise ValueError(f"two copies need at least 2 store nodes, found {stores}")
        if not (self.having("coordinator") and self.having("worker")):
            raise ValueError("expected at least one coordinator and one worker")
        return self

    @cached_property
    def _by_name(self) -> dict[str, Node]:
        return {node.name: node for node in self.nodes}

    def node(self, name: str) -> Node:
        if name not in self._by_name:
            raise UsageError(f"the cluster has no node named {name!r}")
        return self._by_name[name]

    def having(self, role: Role) -> list[Node]:
        return [node for node in self.nodes if role in node.roles]

    def to_toml(self) -> str:
        """Write the description, with one entry for each run of nodes that differ only by a number."""
        groups: list[tuple[list[str], dict[str, object]]] = []
        for node in self.nodes:
            implied = {"name", "host"} if node.host == node.name else {"name"}
            fields = node.model_dump(exclude=implied, exclude_defaults=True)
            if groups and groups[-1][1] == fields and _successor(groups[-1][0][-1]) == node.name:
                groups[-1][0].append(node.name)
            else:
                groups.append(([node.name], fields))
        entries = ({"name": _abbreviate(names), **fields} for names, fields in groups)
        return "\n".join(
            "[[nodes]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items())
            for entry in entries
        )


def expand(pattern: str) -> list[str]:
    """`a,m[08-10]` gives a, m08, m09 and m10."""
    if "," in pattern:
        return [name for part in pattern.split(",") for name in expand(part.strip())]
    if not (match := _RANGE.search(pattern)):
        return [pattern]
    first, last = match.groups()
    if int(last) < int(first):
        raise ValueError(f"the range in {pattern!r} runs backwards")
    return [
        pattern[: match.start()] + str(number).zfill(len(first)) + rest
        for number in range(int(first), int(last) + 1)
        for rest in expand(pattern[match.end() :])
    ]


def _expand_entry(entry: object) -> list[object]:
    if not isinstance(entry, dict) or not isinstance(entry.get("name"), str):
        return [entry]
    names = expand(entry["name"])
    hosts = expand(str(entry.get("host", entry["name"])))
    if len(names) != len(hosts):
        raise ValueError(f"{entry['name']!r} has {len(names)} names and {len(hosts)} hosts")
    return [{**entry, "name": name, "host": host} for name, host in zip(names, hosts, strict=True)]


def _split_number(name: str) -> tuple[str, str, str]:
    """Split a name around its first number, as in m17.example.com, or around the last in an IP address."""
    match = re.fullmatch(r"([\d.]*\.)(\d+)()", name) or re.fullmatch(r"(\D*)(\d+)(.*)", name)
    return (match[1], match[2], match[3]) if match else (name, "", "")


def _successor(name: str) -> str | None:
    head, digits, tail = _split_number(name)
    return head + str(int(digits) + 1).zfill(len(digits)) + tail if digits else None


def _abbreviate(names: list[str]) -> str:
    head, first, tail = _split_number(names[0])
    return f"{head}[{first}-{_split_number(names[-1])[1]}]{tail}" if len(names) > 1 else names[0]
