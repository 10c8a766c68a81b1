"""The two ways of starting the catalog that need an operator: `cluster found` and `cluster resume`."""

import time
from collections.abc import Sequence
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.membership.witnesses import majority_of
from graphquilt.cluster.reports import PERMIT_PATH, Permission
from graphquilt.errors import UnavailableError, UsageError
from graphquilt.home import Home, Node, Port

_PATIENCE_SECONDS: Final = 120


def found(home: Home) -> None:
    """Start a new catalog, and wait until it has a quorum."""
    members = home.require_cluster().having("catalog")
    answers = reports.ask(members, home.credentials.client_context())
    for member in members:
        if member.name not in answers:
            raise UnavailableError(
                f"{member.name} does not answer, and it may hold a catalog: start it first"
            )
        if answers[member.name].catalog_disk != "empty":
            raise UsageError(f"{member.name} holds a catalog, so no new one is founded")
    _permit(home, members[:1], "found")


def resume(home: Home) -> None:
    """Give up on the members that do not answer, and wait until the others have a quorum."""
    members = home.require_cluster().having("catalog")
    answers = reports.ask(members, home.credentials.client_context())
    names = {name for name, report in answers.items() if report.catalog_disk != "empty"}
    with_data = [member for member in members if member.name in names]
    if len(with_data) < (needed := majority_of(len(members))):
        raise UsageError(f"a quorum needs {needed} members with data, and {len(with_data)} of those answer")
    _permit(home, with_data, "resume")


def _permit(home: Home, members: Sequence[Node], permission: Permission) -> None:
    home.credentials.require_node()
    tls = home.credentials.client_context()
    everyone = home.require_cluster().having("catalog")
    deadline = time.monotonic() + _PATIENCE_SECONDS
    with httpx.Client(verify=tls, trust_env=False) as http:
        while time.monotonic() < deadline:
            for member in members:
                try:
                    url = f"{member.url(Port.SUPERVISOR)}{PERMIT_PATH}/{member.name}"
                    http.post(url, content=permission).raise_for_status()
                except httpx.HTTPError as error:
                    raise UnavailableError(f"{member.name} did not take the request: {error}") from error
            time.sleep(1)
            ready = [
                report for report in reports.ask(everyone, tls).values() if "catalog" not in report.waiting
            ]
            if len(ready) >= majority_of(len(everyone)):
                return
    raise UnavailableError("the catalog still has no quorum: `graphquilt cluster status` says why")
