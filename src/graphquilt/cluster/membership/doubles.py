"""Tells a copy of a catalog that still runs elsewhere from a catalog that has moved.

A copy's etcd has the identity of its original, and calls the addresses on its disk, so it would join the
original's Raft group. A member that has moved is in one place. But it takes most members to resume a copy,
and most to run the original, so then at least one of them is in both.
"""

from collections.abc import Mapping

from graphquilt.cluster import reports
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.reports import NodeReport
from graphquilt.home import Home, Port


def find(home: Home, disk: MemberDisk, slot: str) -> list[str]:
    """The members that answer where cluster.toml has them, and also at an address that the slot names."""
    members = home.require_cluster().having("catalog")
    described = {(member.host, member.port_of(Port.CATALOG)) for member in members}
    former = [
        members[0].model_copy(update={"name": f"{host}:{port}", "host": host, "port": port - Port.CATALOG})
        for host, port in sorted(disk.addresses(slot) - described)
    ]
    if not former:
        return []
    while True:
        here = _processes(reports.ask(home, members))
        elsewhere = reports.ask_addresses(home, former)
        # One that has only restarted meanwhile is no double.
        if not elsewhere or here == _processes(reports.ask(home, members)):
            break
    return [
        f"{report.name} at {node.host}:{node.port}"
        for node in former
        if (report := elsewhere.get(node.name))
        and report.catalog_disk in ("sound", "suspect")
        and report.catalog_id in (None, disk.catalog(slot))  # Version 0.3 does not say.
        and here.get(report.name) not in (None, _process(report))
    ]


def _processes(answers: Mapping[str, NodeReport]) -> dict[str, object]:
    return {name: _process(report) for name, report in answers.items()}


def _process(report: NodeReport) -> object:
    """One machine may answer at two addresses."""
    return report.pgid, report.data_dir, report.catalog_peer_url
