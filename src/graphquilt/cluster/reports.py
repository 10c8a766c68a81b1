"""The report that a supervisor gives about its node, and the functions that ask for it."""

import ssl
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime
from http.client import HTTPException, HTTPSConnection
from typing import Final, Literal

from pydantic import Field, ValidationError

from graphquilt.home import Node, Port, Role
from graphquilt.settings import Frozen

REPORT_PATH: Final = "/report"
PERMIT_PATH: Final = "/permit"
NO_CATALOG: Final = (
    "its data: every member's disk is empty. Mount their volumes, "
    "or start a new catalog with `graphquilt cluster found`"
)
"""What a catalog member says that it waits for when only an operator can help."""
_TIMEOUT_SECONDS = 1.5

DiskState = Literal["empty", "sound", "suspect"]
Permission = Literal["found", "resume"]
"""What an operator may allow a catalog member that has no quorum to do."""


class NodeReport(Frozen):
    """During an upgrade a report may come from an older version, so new fields must have defaults."""

    name: str
    pgid: int
    data_dir: str
    version: str | None = None
    """The release of graphquilt that it runs."""
    code_version: str | None = None
    """The version of its pipeline, if it is a worker or a coordinator."""
    waiting: dict[Role, str]
    """What each role that is not ready is waiting for."""
    catalog_disk: DiskState | None
    heartbeats: dict[str, int] = Field(default_factory=dict)
    """The highest count that this node has witnessed from each catalog member."""
    store_catalog: str = ""
    """The identity of the catalog that its store belongs to, once it has been written to."""
    credentials_expire: datetime | None = None
    unreachable: dict[Role, dict[str, float]] = Field(default_factory=dict)
    """For how many seconds its catalog member has not reached each peer, and its coordinator each store."""


def ask(nodes: Sequence[Node], tls: ssl.SSLContext) -> dict[str, NodeReport]:
    """The reports of the nodes that answer promptly, by name. An answer from the wrong node is ignored."""
    return {name: report for name, report in ask_addresses(nodes, tls).items() if report.name == name}


def ask_addresses(nodes: Sequence[Node], tls: ssl.SSLContext) -> dict[str, NodeReport]:
    """The report of whichever node answers at each node's address."""
    with ThreadPoolExecutor(max_workers=128) as pool:
        reports = pool.map(lambda node: _ask_one(node, tls), nodes)
    return {node.name: report for node, report in zip(nodes, reports, strict=True) if report}


def _ask_one(node: Node, tls: ssl.SSLContext) -> NodeReport | None:
    connection = HTTPSConnection(
        node.host, node.port_of(Port.SUPERVISOR), timeout=_TIMEOUT_SECONDS, context=tls
    )
    try:
        with closing(connection):
            connection.request("GET", REPORT_PATH)
            return NodeReport.model_validate_json(connection.getresponse().read())
    except (OSError, HTTPException, ValidationError):
        return None


class Unreachable:
    """Times how long each of some nodes has been out of reach. Threads may share it."""

    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def update(self, names: Iterable[str]) -> None:
        """Record that these nodes, and no others, are out of reach now."""
        now = time.monotonic()
        self._since = {name: self._since.get(name, now) for name in names}

    def seconds(self) -> dict[str, float]:
        now = time.monotonic()
        return {name: now - since for name, since in self._since.items()}
