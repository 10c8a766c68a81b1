"""What a supervisor says about its node, and how to ask."""

import ssl
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from typing import Final, Literal

from graphquilt.home import Node, Port, Role
from graphquilt.settings import Frozen

REPORT_PATH: Final = "/report"
_TIMEOUT_SECONDS = 1.5

DiskState = Literal["empty", "sound", "suspect"]


class NodeReport(Frozen):
    pgid: int
    data_dir: str
    waiting: dict[Role, str]
    """What each role that is not ready is waiting for."""
    catalog_disk: DiskState | None


def ask(nodes: Sequence[Node], tls: ssl.SSLContext) -> dict[str, NodeReport]:
    """The reports of those that answer promptly, by name."""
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
    except (OSError, HTTPException):
        return None
