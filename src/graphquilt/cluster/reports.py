"""What a supervisor reports about its node, and how to ask for it."""

import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import datetime
from typing import Final, Literal

import httpx
from pydantic import Field, ValidationError

from graphquilt.cluster.marks import Mark
from graphquilt.home import Home, Node, Port, Role
from graphquilt.settings import Frozen
from graphquilt.storage.catalog.etcd_members import pause_after
from graphquilt.storage.catalog.ownership import Epoch
from graphquilt.storage.catalog.poster import LaterError, Poster
from graphquilt.storage.catalog.versions import UNSTATED

REPORT_PATH: Final = "/report"
NO_CATALOG: Final = (
    "its data: every member's disk is empty. Mount their volumes, "
    "give `graphquilt cluster restore FILE`, or start a new catalog with `graphquilt cluster found`"
)
"""What a catalog member says that it waits for when only an operator can help."""
FORMER_STORES: Final = "former"
"""Stands among the starts that a leader has counted, if it uses stores that have been taken out."""
NO_LEADER: Final = "a coordinator to join"
"""What a worker waits for until it can take a leader's calls."""
THIS_PROCESS: Final = secrets.token_hex(4)
_TIMEOUT_SECONDS: Final = 1.5
_CROWD_SECONDS: Final = 15

DiskState = Literal["empty", "sound", "suspect", "moved", "outdated"]
"""Only a sound disk runs. The last three are a copy, another host's, and one of an earlier epoch."""


class RoleState:
    """What one role says about itself. Threads may share it."""

    def __init__(self) -> None:
        self.waiting_for: str | None = "its process to answer"
        """None once the role is ready."""
        self.code_version: str | None = None
        self.is_cut_off = False
        """Whether it cannot reach most of the stores, or enough of them to write a blob."""
        self._unreachable_since: dict[str, float] = {}

    def note_unreachable(self, names: Iterable[str]) -> None:
        """Record that these nodes, and no others, are out of its reach now."""
        now = time.monotonic()
        self._unreachable_since = {name: self._unreachable_since.get(name, now) for name in names}

    def seconds_unreachable(self) -> dict[str, float]:
        return {name: time.monotonic() - since for name, since in self._unreachable_since.items()}


class NodeReport(Frozen):
    """During an upgrade a report may come from an older version, so new fields must have defaults."""

    name: str
    pgid: int | None
    data_dir: str
    process: str = ""
    """It tells a supervisor from that of a clone of its machine, whose name, paths and pids are the same."""
    version: str | None = None
    """The release of graphquilt that it runs."""
    format: int = UNSTATED
    code_version: str | None = None
    """The version of its pipeline, if it is a worker or a coordinator."""
    waiting: dict[Role, str] = Field(default_factory=dict)
    """What each role that is not ready is waiting for."""
    catalog_disk: DiskState | None = None
    catalog_epoch: str = ""
    """The last that its member has entered."""
    catalog_addresses: dict[str, str] = Field(default_factory=dict)
    """Where its own cluster.toml now has each member."""
    catalog_voters: list[str] = Field(default_factory=list)
    """The members that vote, if its own has a quorum."""
    catalog_set_aside: list[str] = Field(default_factory=list)
    """The folders that may hold what the catalog has lost."""
    marks: list[Mark] = Field(default_factory=list)
    """Its own member's, and all that it has witnessed, of every epoch."""
    store_catalog: str = ""
    """The identity of the catalog that its store belongs to, once it has been written to."""
    store_start: str | None = None
    """It differs after each start of its store and each change of its disk, which may have cost it copies."""
    credentials_expire: datetime | None = None
    unreachable: dict[Role, dict[str, float]] = Field(default_factory=dict)
    """For how many seconds its catalog member has not reached each peer, and its coordinator each store."""
    loss: float = 0
    """The share of its TCP segments that were lately sent again."""

    def has_heard(self, member: str, epoch: str) -> bool:
        """Only then can it vouch for that member. A new disk in its place soon hears of those that run."""
        return any((mark.member, mark.epoch) == (member, epoch) for mark in self.marks)

    def epochs(self) -> list[Epoch]:
        """Those that its member and its store are in."""
        return [Epoch.parse(identity) for identity in (self.catalog_epoch, self.store_catalog) if identity]


def ask(home: Home, nodes: Sequence[Node]) -> dict[str, NodeReport]:
    """The reports of the nodes that answer promptly, by name. An answer from the wrong node is ignored."""
    return {name: report for name, report in ask_addresses(home, nodes).items() if report.name == name}


def ask_addresses(home: Home, nodes: Sequence[Node]) -> dict[str, NodeReport]:
    """The report of whichever node answers at each node's address."""

    def ask_one(node: Node) -> NodeReport | None:
        """One that says "later" is up."""
        began = time.monotonic()
        with suppress(OSError, ValidationError):
            while (seconds := time.monotonic() - began) < _CROWD_SECONDS:
                with suppress(LaterError):
                    _, content = poster.get(node.url(Port.SUPERVISOR) + REPORT_PATH, _TIMEOUT_SECONDS)
                    return NodeReport.model_validate_json(content)
                time.sleep(pause_after(seconds, _CROWD_SECONDS))
        return None

    with closing(Poster(home.credentials.client_context())) as poster, ThreadPoolExecutor(128) as pool:
        reports = pool.map(ask_one, nodes)
    return {node.name: report for node, report in zip(nodes, reports, strict=True) if report}


def store_starts(
    answers: Mapping[str, NodeReport], stores: Iterable[Node], copies: int = 2
) -> dict[str, str]:
    """The latest start of each of these stores that is ready. It changes with its zone and `copies` too."""
    return {
        store.name: f"{report.store_start}.{store.zone or ''}.{copies}"
        for store in stores
        if (report := answers.get(store.name)) and report.store_start and "store" not in report.waiting
    }


def client(home: Home, timeout: float) -> httpx.Client:
    """For requests to the cluster's own machines, which never go through a proxy."""
    return httpx.Client(verify=home.credentials.client_context(), timeout=timeout, trust_env=False)
