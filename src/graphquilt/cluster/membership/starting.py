"""How a member starts when the others have no quorum. If they have one, it joins as a new member.

Raft is safe only if every voter remembers what it has acknowledged, so a member whose disk may be old must
not vote. Nor does a disk run on another host or in another epoch than its own. Nothing overrules that: if too
few disks may run, `cluster.restore` begins a new epoch. journal/etcd-membership.md has the reasons.
"""

import logging
from collections.abc import Mapping, Set
from enum import Enum, auto
from typing import Final

from graphquilt.cluster import reports
from graphquilt.cluster.membership.checkup import QUORUM
from graphquilt.cluster.membership.member_disk import MemberDisk
from graphquilt.cluster.membership.witnesses import Panel, majority_of
from graphquilt.cluster.reports import DiskState, NodeReport
from graphquilt.home import Home, Node
from graphquilt.storage.ownership import Epoch

log = logging.getLogger(__name__)

OTHERS: Final = "the other catalog members"
RESTORE: Final = "`graphquilt cluster restore`"
_ITS_OWN_CATALOG: Final = (
    "an operator, since its disk holds another catalog than most members' do: "
    "put back the other members' folders too, or move this one's `catalog` folder aside"
)
_FLAWS: Final = {
    "sound": "may be an old copy",
    "suspect": "is an old copy",
    "moved": "is from another host",
    "outdated": "is of an earlier epoch or version",
}


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    WAIT = auto()


class Age(Enum):
    """Whether a disk is the latest that its member had, or an older copy."""

    CURRENT = auto()
    OLD = auto()
    UNKNOWN = auto()


def age_of_disk(own: int, listeners: Set[str], remembered: Mapping[str, int], panel: Panel) -> Age:
    """Compare the disk's count with the counts that are `remembered` by the witnesses that answered."""
    if any(count > own for count in remembered.values()):
        return Age.OLD
    return Age.CURRENT if panel.can_vouch(remembered.keys(), listeners) else Age.UNKNOWN


def start_without_quorum(me: str, disks: Mapping[str, DiskState | None], age: Age = Age.CURRENT) -> Start:
    """`disks` has every member's disk, in the order of cluster.toml. A silent member's is None."""
    silent = [name for name, state in disks.items() if state is None]
    if disks[me] == "sound":
        if silent and age is not Age.CURRENT:
            return Start.WAIT  # The silent member may be the only one that knows that this disk is old.
        # If it cannot reach a majority it cannot help, and the others may have a quorum without it.
        return Start.RESUME if len(disks) - len(silent) >= majority_of(len(disks)) else Start.WAIT
    return Start.FOUND if set(disks.values()) == {"empty"} and me == next(iter(disks)) else Start.WAIT


class Starter:
    def __init__(self, home: Home, node: Node, disk: MemberDisk) -> None:
        self._home = home
        self._name = node.name
        self._address = node.address
        self._disk = disk
        cluster = home.require_cluster()
        self._members = cluster.having("catalog")
        self._majority = majority_of(len(self._members))
        self._panel = Panel.of(cluster, node)
        self._witnesses = [cluster.node(name) for name in self._panel.names]

    def decide(self) -> tuple[Start, str]:
        """How to start now, and what the member waits for meanwhile."""
        answers = self._ask()
        age = self._check_age(answers)
        if self._is_outnumbered(answers):
            return Start.WAIT, _ITS_OWN_CATALOG
        known = {name: report.catalog_disk for name, report in answers.items()}
        own = self._disk.state()
        own = known[self._name] = "outdated" if own != "empty" and self._is_outdated(answers) else own
        disks = {member.name: known.get(member.name) for member in self._members}
        if set(disks.values()) == {"empty"} and (objection := self._objection_to_founding(answers)):
            return Start.WAIT, objection
        start = start_without_quorum(self._name, disks, age)
        if start is Start.RESUME and self._lacks_company(answers):
            return Start.WAIT, QUORUM
        silent = [name for name, state in disks.items() if state is None]
        names = ", ".join(silent)
        if start is not Start.WAIT:
            return start, OTHERS
        if own == "empty":
            return start, f"{OTHERS}: no answer from {names}" if silent else OTHERS
        if own == "sound" and len(disks) - len(silent) < self._majority:
            return start, f"{QUORUM}: no answer from {names}"
        without = f" without {names}" if silent else " if they cannot"
        return start, f"{names or OTHERS}, since its own disk {_FLAWS[own]}; {RESTORE} goes on{without}"

    def objection_to_joining(self, leader: NodeReport) -> str | None:
        """A copy's cluster.toml may name a member of the original, so the leader's own must name us."""
        if leader.catalog_addresses.get(self._name) != self._address:
            return f"the cluster.toml of {leader.name} to name it at {self._address}"
        own, its = Epoch.parse(self._disk.epoch()), Epoch.parse(leader.catalog_epoch)
        if own.catalog not in ("", its.catalog) and self._disk.slot():
            return _ITS_OWN_CATALOG
        if own.follows(its):
            return f"{RESTORE}, since it has entered a later epoch than {leader.name}"
        return None

    def is_alone(self) -> bool:
        answers = self._ask()
        return self._lacks_company(answers) or self._is_outnumbered(answers) or self._is_outdated(answers)

    def age(self) -> Age:
        return self._check_age(self._ask())

    def highest_count(self, epoch: str) -> int:
        """The highest count of heartbeats that this member's disk, or any witness that answers, has."""
        slot = self._disk.slot()
        own = self._disk.count(slot).heartbeats if slot else 0
        return max([own, *self._remembered(self._ask(), epoch).values()])

    def _ask(self) -> dict[str, NodeReport]:
        return reports.ask(self._home, self._witnesses)

    def _is_outdated(self, answers: Mapping[str, NodeReport]) -> bool:
        own = Epoch.parse(self._disk.epoch())
        return any(epoch.follows(own) for each in answers.values() for epoch in each.epochs())

    def _is_outnumbered(self, answers: Mapping[str, NodeReport]) -> bool:
        own = Epoch.parse(self._disk.epoch()).catalog
        others = [Epoch.parse(each.catalog_epoch).catalog for each in answers.values()]
        return bool(own) and sum(catalog not in ("", own) for catalog in others) >= self._majority

    def _lacks_company(self, answers: Mapping[str, NodeReport]) -> bool:
        """Whether a member is silent, and too few of the others could vote. Then no etcd may run and wait.

        What it met might be a machine that is resumed with its memory, whose etcd runs before any check.
        """
        others = [answers[member.name] for member in self._members if member.name in answers]
        ours = [each for each in others if each.catalog_epoch == self._disk.epoch()]
        able = [each for each in ours if each.catalog_disk == "sound" and not _is_behind(each, answers)]
        return len(others) + 1 < len(self._members) and len(able) + 1 < self._majority

    def _check_age(self, answers: Mapping[str, NodeReport]) -> Age:
        """An old disk loses its seal, so that it stays suspect even if the witness goes away."""
        if (slot := self._disk.slot()) is None:
            return Age.UNKNOWN
        own = self._disk.count(slot).heartbeats
        listeners = self._disk.listeners(slot)
        age = age_of_disk(own, listeners, self._remembered(answers, self._disk.epoch_of(slot)), self._panel)
        if age is Age.OLD and not self._disk.is_condemned():
            log.warning("this catalog disk is older than the one that its witnesses last heard from")
            self._disk.condemn()
        if self._disk.is_condemned():
            return Age.OLD
        # This process may itself be from a snapshot, which only a listener would know.
        is_trusted = self._disk.is_as_we_left_it(slot) and (not listeners or listeners & answers.keys())
        return Age.CURRENT if age is Age.UNKNOWN and is_trusted else age

    def _remembered(self, answers: Mapping[str, NodeReport], epoch: str) -> dict[str, int]:
        counts = {name: report.witnessed(self._name, epoch) for name, report in answers.items()}
        return {name: count for name, count in counts.items() if count is not None}

    def _objection_to_founding(self, answers: Mapping[str, NodeReport]) -> str | None:
        """A copy of a spent token may turn up, so we trust one only if no node knows of a catalog."""
        is_used = any(report.heartbeat_counts or report.epochs() for report in answers.values())
        if is_used or not self._home.founding_token.exists():
            return reports.NO_CATALOG
        stores = self._panel.stores
        silent = [store for store in stores if store not in answers]
        if silent and len(stores) - len(silent) < majority_of(len(stores)):
            return f"{', '.join(silent)} to confirm that this cluster is new"
        return None


def _is_behind(member: NodeReport, answers: Mapping[str, NodeReport]) -> bool:
    """Whether a witness knows that this member's disk is old. The member itself may not know it yet."""
    remembered = max(each.witnessed(member.name, member.catalog_epoch) or 0 for each in answers.values())
    return member.catalog_count is not None and member.catalog_count < remembered
