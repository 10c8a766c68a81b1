"""Whether a member may start from its disk, found a catalog, or join one with a new copy.

A disk that lacks a head which its member has shown must not vote. Nor does a disk run on another host or in
another epoch than its own. Nothing overrules that: if too few disks may run, `cluster.restore` begins a new
epoch.
"""

import logging
from collections.abc import Iterator
from typing import Final

from graphquilt.cluster import reports
from graphquilt.cluster.marks import Mark
from graphquilt.cluster.membership.checkup import QUORUM, RESTORE
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.cluster.reports import NodeReport
from graphquilt.home import Home, Node
from graphquilt.storage.catalog.ownership import Epoch

log = logging.getLogger(__name__)

OTHERS: Final = "the other catalog members"
_ITS_OWN_CATALOG: Final = (
    "an operator, since its disk holds another catalog than most members' do: "
    "put back the other members' folders too, or move this one's `catalog` folder aside"
)
_FLAWS: Final = {
    "suspect": "is an old copy",
    "moved": "is from another host",
    "outdated": "is of an earlier epoch, or of 0.4 and needs `graphquilt upgrade`",
}


class Evidence:
    """What a member's witnesses report at one moment. Each objection says what the member waits for."""

    def __init__(self, home: Home, node: Node, disk: MemberDisk) -> None:
        self._home = home
        self._node = node
        self._disk = disk
        self._cluster = home.require_cluster()
        self._panel = Panel.of(self._cluster, node)
        self._answers = reports.ask(home, [node, *map(self._cluster.node, self._panel.names)])
        self._silent = ", ".join(sorted(self._panel.members - self._answers.keys()))

    def objection_to_its_host(self) -> str | None:
        """A clone of a machine has the original's cluster.toml, and would take its place over and over."""
        report = self._answers.get(self._node.name)
        if report and report.process == reports.THIS_PROCESS:
            return None
        return (
            f"{self._node.address} to lead to it, but {'another' if report else 'no'} machine answers there"
        )

    def objection_to_resuming(self) -> str | None:
        """An old disk loses its seal here, so that it stays suspect even if the witness goes away."""
        own = self._disk.own_mark()
        if own and self._disk.state() == "sound" and self._is_behind(own):
            log.warning("this catalog disk is older than the one that its witnesses last heard from")
            self._disk.condemn()
        if self._is_outnumbered():
            return _ITS_OWN_CATALOG
        if (state := self._disk.state()) == "empty":
            if self._silent:
                return f"{OTHERS}: no answer from {self._silent}"
            return f"{OTHERS}, since its own disk is empty; {RESTORE} goes on if they cannot"
        state = "outdated" if self.is_outdated() else state
        silent = self._silent
        answered = self._panel.members & self._answers.keys()
        is_a_quorum = self._panel.complete_a_quorum(answered)
        if state != "sound":
            without = f"without {silent}" if silent and is_a_quorum else "if they cannot"
            return f"{silent or OTHERS}, since its own disk {_FLAWS[state]}; {RESTORE} goes on {without}"
        if not silent and self._disk.is_as_we_left_it():
            return None
        # An etcd that ran and waited in vain might be found by a machine that is resumed with its memory.
        if own and is_a_quorum and self._panel.can_vouch(set(filter(self._is_fit, answered))):
            return None
        return f"{QUORUM}: no answer from {silent}" if silent else f"{QUORUM} of sound disks, or {RESTORE}"

    def is_all_empty(self) -> bool:
        others = (self._answers.get(name) for name in self._panel.members)
        return self._disk.state() == "empty" and all(each and each.catalog_disk == "empty" for each in others)

    def objection_to_founding(self) -> str | None:
        """A copy of a spent token may turn up, so we trust one only if no node knows of a catalog."""
        is_used = any(report.marks or report.epochs() for report in self._answers.values())
        if is_used or not self._home.founding_token.exists():
            return reports.NO_CATALOG
        stores = self._panel.stores
        silent = sorted(stores - self._answers.keys())
        if silent and 2 * len(silent) >= len(stores):
            return f"{', '.join(silent)} to confirm that this cluster is new"
        return None

    def sealed_report(self, member: Node) -> NodeReport | None:
        """Only a sealed leader is joined. Any other would return empty after a crash."""
        report = self._answers.get(member.name)
        return report if report and report.catalog_disk == "sound" else None

    def is_named_by(self, member: Node) -> bool:
        """A copy's cluster.toml may name a member of the original, whose own does not name us."""
        report = self._answers.get(member.name)
        return report is not None and report.catalog_addresses.get(self._node.name) == self._node.address

    def objection_to_joining(self, leader: NodeReport) -> str | None:
        if not self.is_named_by(self._cluster.node(leader.name)):
            return f"the cluster.toml of {leader.name} to name it at {self._node.address}"
        own, its = Epoch.parse(self._disk.epoch()), Epoch.parse(leader.catalog_epoch)
        if own.catalog not in ("", its.catalog) and self._disk.slot():
            return _ITS_OWN_CATALOG
        if own.follows(its):
            return f"{RESTORE}, since it has entered a later epoch than {leader.name}"
        return None

    def witnessed(self, epoch: str) -> list[Mark]:
        """What the other machines have heard from this member."""
        name = self._node.name
        marks = (mark for report in self._answers.values() if report.name != name for mark in report.marks)
        return [mark for mark in marks if (mark.member, mark.epoch) == (name, epoch)]

    def _marks_of(self, member: str, epoch: str) -> Iterator[Mark]:
        marks = (mark for report in self._answers.values() for mark in report.marks)
        return (mark for mark in marks if (mark.member, mark.epoch) == (member, epoch))

    def _is_behind(self, mark: Mark) -> bool:
        return not all(map(mark.follows, self._marks_of(mark.member, mark.epoch)))

    def _is_fit(self, member: str) -> bool:
        """Whether it could vote, or has yet to join for the first time."""
        report, epoch = self._answers[member], self._disk.epoch()
        own = next((mark for mark in report.marks if (mark.member, mark.epoch) == (member, epoch)), None)
        if own is None:
            return not any(self._marks_of(member, epoch))
        return report.catalog_disk == "sound" and not self._is_behind(own)

    def is_outdated(self) -> bool:
        own = Epoch.parse(self._disk.epoch())
        return any(epoch.follows(own) for each in self._answers.values() for epoch in each.epochs())

    def _is_outnumbered(self) -> bool:
        own = Epoch.parse(self._disk.epoch()).catalog
        others = [Epoch.parse(each.catalog_epoch).catalog for each in self._answers.values()]
        return bool(own) and 2 * sum(each not in ("", own) for each in others) > len(self._cluster.gateways)
