"""Replaces a member in etcd's own way: its identity is removed, and a learner catches up and is promoted."""

import random
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import Final

import httpx

from graphquilt.cluster import reports
from graphquilt.cluster.marks import HEAD_KEY, Head, Mark
from graphquilt.cluster.membership.checkup import RESTORE
from graphquilt.cluster.membership.etcd import Admin, Identity, Process, compare_copies, while_running
from graphquilt.cluster.membership.member_disk import SLOTS, MemberDisk
from graphquilt.cluster.membership.witnesses import Panel
from graphquilt.crashpoints import crash_point
from graphquilt.errors import UnavailableError
from graphquilt.home import Home, Node
from graphquilt.storage.catalog import value_of

CATCHING_UP: Final = "its copy to catch up"
_COMPARISONS: Final = 3
"""How often a new copy must differ from the others before we believe it. They may be compacting."""


def find_leader(http: httpx.Client, members: Sequence[Node]) -> Admin | None:
    """The one of these that leads a quorum of etcd."""
    for admin in (Admin(http, node) for node in members):
        with suppress(UnavailableError):
            if admin.status().is_leader:
                admin.confirm()
                return admin
    return None


class Joining:
    def __init__(self, home: Home, node: Node, disk: MemberDisk, http: httpx.Client, leader: Admin) -> None:
        self._home = home
        self._node = node
        self._others = [member for member in home.require_cluster().having("catalog") if member != node]
        self._panel = Panel.of(home.require_cluster(), node)
        self._disk = disk
        self._http = http
        self._leader = leader
        self._head = Head()
        self._serial = 0

    def prepare(self, witnessed: Sequence[Mark]) -> str | None:
        """What it must wait for, unless it may go on. `witnessed` has the marks of its earlier disks."""
        own = self._disk.own_mark()
        if (slot := self._disk.slot()) and not (own and any(mark.head == own.head for mark in witnessed)):
            # A higher head proves nothing: the catalog and all its witnesses may have gone back, and on.
            self._disk.keep(slot)
        self._serial = 1 + max((mark.serial for mark in witnessed), default=0)
        try:
            if not self._leader.awaited():
                establish = self._agree_with_all if self._panel.needs_all else self._commit_beyond
                establish(witnessed)
            return None if self._learner_place_is_free() else "another member to join first"
        except UnavailableError:
            return f"a quorum of the other members to confirm a commit; {RESTORE} goes on if they cannot"

    def take_place(self, slot: str) -> dict[str, str]:
        """Become the learner. Returns the other identities' URLs."""
        if self._disk.state() == "sound":
            self._disk.condemn()
        for identity in filter(self._is_mine, self._leader.identities()):
            self._leader.remove(identity)
        crash_point("member-removed")
        identities = self._leader.add_learner(self._node.url(SLOTS[slot]))
        crash_point("member-added")
        if [each.is_learner for each in identities if self._is_mine(each)] != [True]:
            raise UnavailableError("another member has taken the learner's place")
        return {each.id: each.peer_url for each in identities if not self._is_mine(each)}

    def catch_up(self, etcd: Process, slot: str) -> None:
        """Return once the new copy is whole. A damaged copy of the leader's must not gain a second vote."""
        me, leader = Admin(self._http, self._node), self._leader
        target = leader.status().committed
        for _ in while_running(etcd):
            if not leader.status().is_leader:
                raise UnavailableError("the catalog's leader changed")
            with suppress(UnavailableError):
                if me.status().applied >= target:
                    break
        for _ in zip(range(_COMPARISONS), while_running(etcd, pause=1), strict=False):
            identities = leader.identities()
            found = compare_copies(self._http, self._node.url(SLOTS[slot]), identities, self._node)
            if found.bears_out(leader.node.name, is_its_copy=self._disk.came_as_a_whole(slot)):
                return
        if sources := [each for each in identities if each.node in found.others.keys() - {leader.node.name}]:
            leader.hand_over(random.choice(sources))
        raise UnavailableError("its new copy differs from the others, so it will take another member's")

    def first_mark(self, epoch: str) -> Mark:
        return Mark(self._node.name, epoch, self._head, self._serial, self._node.address)

    def promote(self) -> None:
        for identity in filter(self._is_mine, self._leader.identities()):
            if identity.is_learner:
                self._leader.promote(identity)

    def _agree_with_all(self, witnessed: Sequence[Mark]) -> None:
        """No commit passes without us. But both others have each that did, and only one may go back."""
        heads = set()
        for other in self._others:
            with closing(self._home.clients.catalog([other], believes_one=True)) as catalog:
                heads.add(Head.parse(value_of(catalog, HEAD_KEY)))
        self._head = heads.pop()
        if heads or not all(self._head.includes(mark.head) for mark in witnessed):
            raise UnavailableError("the other members differ, or lack a commit that this one has shown")

    def _commit_beyond(self, witnessed: Sequence[Mark]) -> None:
        """This proves that a quorum of the others has every commit, and outdates all of our earlier marks.

        It also has them tell their witnesses anew, which makes up for any records that our disk has lost.
        """
        number = max((mark.head.number for mark in witnessed), default=0)
        with closing(self._home.clients.catalog(self._others)) as catalog:
            while self._head.number <= number:
                catalog.commit(expect={})
                self._head = Head.parse(value_of(catalog, HEAD_KEY))
                if self._head.number < number and (slot := self._disk.slot()):
                    self._disk.keep(slot)

    def _learner_place_is_free(self) -> bool:
        """etcd allows one learner at a time. This removes any learner that nobody is going to promote."""
        for learner in (identity for identity in self._leader.identities() if identity.is_learner):
            owners = [node for node in self._others if learner.peer_url in _peer_urls(node)]
            answers = reports.ask(self._home, owners).values()
            if any(report.waiting.get("catalog") == CATCHING_UP for report in answers):
                return False
            # Its owner may have stopped catching up because it has just been promoted.
            if any(each.id == learner.id and each.is_learner for each in self._leader.identities()):
                self._leader.remove(learner)
        return True

    def _is_mine(self, identity: Identity) -> bool:
        return identity.node == self._node.name or identity.peer_url in _peer_urls(self._node)


def _peer_urls(node: Node) -> set[str]:
    return {node.url(port) for port in SLOTS.values()}
