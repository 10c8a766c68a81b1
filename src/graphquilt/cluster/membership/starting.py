"""How a member starts when the others have no quorum. If they have one, it joins as a new member.

Raft is safe only if every voter remembers what it has acknowledged, so a member whose disk may be old must
not vote. Two pure functions hold the rules, and `Starter` gathers the evidence for them.
journal/etcd-membership.md and journal/identity.md describe the options that we considered.
"""

import logging
import ssl
from collections.abc import Collection, Mapping
from enum import Enum, auto
from typing import Final, NamedTuple

from graphquilt.cluster import reports
from graphquilt.cluster.membership.member_disk import Count, MemberDisk
from graphquilt.cluster.membership.witnesses import majority_of, store_witnesses
from graphquilt.cluster.reports import DiskState, NodeReport, Permission
from graphquilt.home import Home, Node

log = logging.getLogger(__name__)

OTHERS: Final = "the other catalog members"


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    WAIT = auto()


class Age(Enum):
    """Whether a disk is the latest that its member had, or an older copy."""

    CURRENT = auto()
    OLD = auto()
    UNKNOWN = auto()


def age_of_disk(own: Count, remembered: Collection[int], witnesses: int) -> Age:
    """Compare the disk's count with the counts that are `remembered` by the witnesses that answered."""
    if any(count > own.heartbeats for count in remembered):
        return Age.OLD
    # With so many answers, one of them comes from the majority that would have heard a later heartbeat.
    enough = len(remembered) + majority_of(witnesses) > witnesses
    return Age.CURRENT if own.witnessed and enough else Age.UNKNOWN


def start_without_quorum(me: str, disks: Mapping[str, DiskState | None], age: Age = Age.CURRENT) -> Start:
    """`disks` has every member's disk, in the order of cluster.toml. A silent member's is None."""
    majority = majority_of(len(disks))
    sound = [name for name, state in disks.items() if state == "sound"]
    suspect = [name for name, state in disks.items() if state == "suspect"]
    silent = [name for name, state in disks.items() if state is None]

    if me in sound:
        if silent and age is not Age.CURRENT:
            return Start.WAIT  # The silent member may be the only one that knows that this disk is old.
        # If it cannot reach a majority it cannot help, and the others may have a quorum without it.
        return Start.RESUME if len(disks) - len(silent) >= majority else Start.WAIT
    if silent:
        return Start.WAIT  # The silent member may hold what this one has lost.
    if not sound and not suspect:
        return Start.FOUND if me == next(iter(disks)) else Start.WAIT
    # Most disks are restored copies, so waiting will not help. Only just enough copies take part to make a
    # quorum. A leader then needs the votes of the sound disks, which refuse a candidate with a shorter log.
    missing = max(0, majority - len(sound))
    return Start.RESUME if me in suspect[:missing] else Start.WAIT


class Decision(NamedTuple):
    start: Start
    waiting_for: str = OTHERS


class Starter:
    def __init__(self, home: Home, node: Node, disk: MemberDisk, tls: ssl.SSLContext) -> None:
        self._home = home
        self._node = node
        self._disk = disk
        self._tls = tls
        self._members = home.require_cluster().having("catalog")
        self._stores = store_witnesses(home.require_cluster())
        self.witnesses = [member for member in self._members if member != node] + self._stores

    def decide(self, permission: Permission | None) -> Decision:
        answers = reports.ask(self.witnesses, self._tls)
        age = self._check_age(answers)
        known = {name: report.catalog_disk for name, report in answers.items()}
        known[self._node.name] = self._disk.state()
        disks = {member.name: known.get(member.name) for member in self._members}
        if all(state == "empty" for state in disks.values()):
            return self._decide_on_founding(disks, answers, permission)
        silent = ", ".join(name for name, state in disks.items() if state is None)
        if permission == "resume" and self._disk.slot():
            disks = {name: state or "empty" for name, state in disks.items()}
        start = start_without_quorum(self._node.name, disks, age)
        return Decision(start, self._why_it_waits(silent, age) if start is Start.WAIT else OTHERS)

    def highest_count(self) -> int:
        """The highest count of heartbeats that this member's disk, or any witness that answers, has."""
        slot = self._disk.slot()
        own = self._disk.count(slot).heartbeats if slot else 0
        return max([own, *self._remembered(reports.ask(self.witnesses, self._tls))])

    def _check_age(self, answers: Mapping[str, NodeReport]) -> Age:
        """An old disk loses its seal, so that it stays suspect even if the witness goes away."""
        if (slot := self._disk.slot()) is None:
            return Age.UNKNOWN
        age = age_of_disk(self._disk.count(slot), self._remembered(answers), len(self.witnesses))
        if age is Age.OLD and self._disk.state() == "sound":
            log.warning("this catalog disk is older than the one that its witnesses last heard from")
            self._disk.break_seal()
        return age

    def _remembered(self, answers: Mapping[str, NodeReport]) -> list[int]:
        name = self._node.name
        return [report.heartbeats[name] for report in answers.values() if name in report.heartbeats]

    def _decide_on_founding(
        self,
        disks: Mapping[str, DiskState | None],
        answers: Mapping[str, NodeReport],
        asked: Permission | None,
    ) -> Decision:
        start = start_without_quorum(self._node.name, disks)
        if asked == "found":
            return Decision(start)
        # A copy of a spent token may turn up, so we trust one only if no node knows of a catalog.
        used = any(report.heartbeats or report.store_catalog for report in answers.values())
        if used or not self._home.founding_token.exists():
            return Decision(Start.WAIT, reports.NO_CATALOG)
        silent = [node.name for node in self._stores if node.name not in answers]
        if silent and len(self._stores) - len(silent) < majority_of(len(self._stores)):
            return Decision(Start.WAIT, f"{', '.join(silent)} to confirm that this cluster is new")
        return Decision(start)

    def _why_it_waits(self, silent: str, age: Age) -> str:
        state = self._disk.state()
        if not silent:
            return OTHERS
        if state == "empty" or (state == "sound" and age is Age.CURRENT):
            return f"{OTHERS}: no answer from {silent}"
        doubt = "is an old copy" if state == "suspect" else "may be an old copy"
        return f"{silent}, since its own disk {doubt}; `graphquilt cluster resume` goes on without {silent}"
